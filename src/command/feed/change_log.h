#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "command/feed/kept_writes.h"
#include "tablet/context.h"
#include "tablet/slots/slot_table.h"

namespace gimbal::feed {

// The latest writes that one shard has applied, as an owner or as a backup, for the readers of the
// change feed. They stay when the slot leaves. See journal/a-change-feed.md.
//
// Each write names a version since which its slot had no other. So a hole shows, whatever made it,
// and nothing here needs to know of moves, repairs or loads. The log knows no reader's position,
// and drops its oldest writes whoever still needs them: it never holds a write up.
class ChangeLog {
 public:
  // It goes on keeping writes for this long after the last request of any reader, at any server.
  static constexpr Duration kWantedFor = 1h;

  ChangeLog(Context& context, SlotTable& slots, size_t shards)
      : context_(context), slots_(slots), shards_(shards) {}

  bool IsOn() const { return context_.feed_demand != 0; }
  void OnRequest() { RaiseDemand(highest_demand_ + 1); }
  // See Ping::feed_demand.
  void OnPeersDemand(uint64_t demand);
  void Advance(Instant now) {
    if (now >= wanted_until_) context_.feed_demand = 0;
  }

  // As in TabletEvents. Call them only while it is on.
  void OnApplying(const Copy& copy, std::span<const Entry> entries, Version commit) {
    KeepEntries(copy.slot, copy, entries, commit);
  }
  void OnCopyEnding(const Copy& copy);

  using Visitor = absl::FunctionRef<bool(Version, const Excerpt&)>;
  // Visits the slot's writes after `position`, until it meets a hole or `visit` returns false.
  // Returns the position that this has led to.
  Version Read(Slot slot, Version position, Visitor visit) const;

  // A member that has left cannot tell which of its entries the next epoch inherited, and the new
  // members may all lack what those replaced. So the reader takes a committed version from these to
  // that. It is the slot's last in the epoch of the hole that follows `position`.
  std::optional<Version> CommittedBeyondAHole(Slot slot, Version position) const;
  // Like Read(), for the entries that were pending here, up to the one that has that version.
  Version ReadUndecided(Slot slot, Version position, Version committed, Visitor visit);

  bool HasWork() const { return !kept_.empty() && kept_.MemoryBytes() > Limit(); }
  void Work();

  size_t MemoryBytes() const {
    return kept_.MemoryBytes() + lulls_.capacity() * sizeof(*lulls_.begin());
  }
  Context& context() { return context_; }
  SlotTable& slots() { return slots_; }

 private:
  using Write = KeptWrites::Write;
  // A slot's committed writes are listed under its own number.
  using ListId = KeptWrites::ListId;
  static ListId UndecidedOf(Slot slot) { return kSlotCount + slot; }

  void RaiseDemand(uint64_t demand);
  size_t Limit() const;
  void KeepEntries(ListId list, const Copy& copy, std::span<const Entry> entries, Version commit);
  void KeepUndecided(const Copy& copy);
  // How far the slot is known to have had no write after `position`.
  Version PassLulls(Slot slot, Version position) const;

  Context& context_;
  SlotTable& slots_;
  const size_t shards_;
  uint64_t highest_demand_ = 0;
  Instant wanted_until_ = Instant::min();

  KeptWrites kept_;
  std::string excerpt_buffer_;
  // From the last write to the end of each of the slot's latest copies that were freed. Its next
  // members cannot tell that nothing happened there.
  absl::flat_hash_map<Slot, std::array<std::pair<Version, Version>, 3>> lulls_;
};

}  // namespace gimbal::feed
