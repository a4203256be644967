#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "store/memory/reservation.h"
#include "tablet/context.h"
#include "tablet/log/pending_log.h"
#include "tablet/log/promises.h"
#include "tablet/slots/prefetcher.h"
#include "tablet/slots/slot_table.h"
#include "wire/log_messages.h"
#include "wire/report_messages.h"

namespace gimbal {

// A shard's membership of one tablet in one epoch, from its install until its seal: what owners
// and backups have in common.
class Replica {
 public:
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;
  virtual ~Replica() = default;

  const TabletRef& ref() const { return ref_; }
  const RegionRole& role() const { return role_; }
  const Nodes& members() const { return members_; }
  bool IsOwner() const { return members_.front() == context_.self; }
  const PendingLog& log() const { return log_; }
  Promises& promises() { return promises_; }
  const Promises& promises() const { return promises_; }
  // Counted since the last latency report.
  TabletTraffic& traffic() { return traffic_; }
  TabletTraffic TakeTraffic();
  // For any thread. Other threads may use only this, the role and the promises.
  void CountSharedRead(uint16_t thread, bool skips_filling) {
    SharedReads& reads = shared_reads_[thread % shared_reads_.size()];
    (skips_filling ? reads.skipping : reads.exposed).fetch_add(1, std::memory_order_relaxed);
  }

  // Nothing until the epoch starts, when all the inherited entries commit together.
  Version commit() const { return commit_; }
  bool HasStarted() const { return commit_ != Version{}; }
  // The inherited entries have left the log, and are not all in their slots yet.
  bool IsApplyingInherited() const { return is_applying_inherited_; }
  // Of the newest entry of this epoch, or the epoch's start.
  Version last() const { return last_; }
  bool IsGuarded(Version version) const {
    return guarded_after_ != Version{} && version > guarded_after_;
  }

  // It has each record with a later version, or has reserved the room for it.
  Version LacksThrough() const { return has_room_for_all_ ? Version{} : joined_at_; }
  void SetHasRoomForAll(bool has_room) { has_room_for_all_ = has_room; }

  // Notes the keys that Flush() is about to apply, or as many of them as fit.
  void Foresee(Prefetcher& prefetcher) { Foresee(CommitDue(), prefetcher); }
  // Applies what this turn has shown to be committed, and sends what it has gathered.
  virtual void Flush() = 0;
  // Someone waits for the entries so far, so their commit must not wait for the links' ticks. The
  // caller touches the replica.
  virtual void Hurry() = 0;
  // Every member is known to have the entries up to this. Nothing until the epoch starts.
  // This is what a member may tell others, who then show those entries. So an owner's
  // acknowledgements have no part in it: until Flush() has applied an entry, it may read past it.
  Version Everywhere() const { return std::max({commit_, learnt_, agreed_}); }
  // Another member knows as much, so Flush() may apply them. The caller touches the replica.
  virtual void LearnEverywhere(Version version) = 0;
  // Whether Everywhere() then covers all that any member had applied when the query was sent.
  virtual bool Consider(NodeId from, const CommitQuery& query) = 0;
  // Repeats what may have been lost.
  virtual void Tick(Instant now) = 0;

  // Hands the log back to the slots' copies. The replica must then be destroyed.
  void Seal();

  // Applies the entries up to a commit point of this epoch.
  void CommitThrough(Version commit);
  // Has OnChanged() called once the entries that are pending now have been applied.
  void WakeAfterPending() { wake_at_ = wake_at_.value_or(last_); }

 protected:
  // Installs the chosen log in the slots, which must all be sealed.
  Replica(Context& context, SlotTable& slots, const Install& install);

  // The commit point that the messages so far allow. It may be turns until that is applied, so it
  // must go into no message and no reply.
  virtual Version CommitDue() const = 0;

  void Add(Entry entry);
  void PrefetchForAdd(Slot slot) const { PrefetchToWrite(&slots_[slot], 1); }
  // Keeps memory set aside for the pending entries, and for as much of the claim as it can grant.
  void Reserve(const RoomClaim& claim);
  const RoomClaim& granted() const { return granted_; }

  // Clients have lately read from this member.
  bool has_readers() const { return read_at_.has_value(); }

  Context& context_;
  // If set, the entries after this are guarded: the owner does not read past them, so the backups
  // may find without it that they have committed.
  Version guarded_after_{};
  // What other members have said is everywhere. At an owner, only guarded entries can be news.
  Version learnt_{};
  // A backup has told the other that both have so much. It applies that only when a second member
  // is sure to know, since a read elsewhere asks just one.
  Version agreed_{};

 private:
  friend class Replicas;

  // Each has a cache line to itself.
  struct alignas(kCacheLineBytes) SharedReads {
    std::atomic<uint32_t> skipping = 0;
    std::atomic<uint32_t> exposed = 0;
  };

  // See SharedSlot::entries_in_doubt.
  bool IsInDoubt(const Entry& entry) const {
    return !IsOwner() || entry.version < StartOf(ref_.epoch) || IsGuarded(entry.version);
  }
  void Push(Entry entry);
  void Adopt(const LogTail& tail, const Install& install, const std::map<Slot, Voids>& voids);
  void ApplyInherited();
  void Foresee(Version commit, Prefetcher& prefetcher);

  SlotTable& slots_;
  TabletRef ref_;
  const RegionRole role_;
  Nodes members_;
  PendingLog log_;
  Promises promises_;
  std::array<SharedReads, 8> shared_reads_;
  TabletTraffic traffic_;
  Reservation reservation_;
  RoomClaim granted_;
  // The latest `since` that any of its copies began this epoch with.
  Version joined_at_{};
  bool has_room_for_all_ = false;
  Version commit_{};
  Version last_;
  std::optional<Version> wake_at_;
  std::optional<Instant> read_at_;
  // So many entries at the front of the log have been prefetched for.
  size_t foreseen_ = 0;
  // It is in the list of those that Replicas flushes at the end of this turn.
  bool touched_ = false;
  bool is_applying_inherited_ = false;
};

}  // namespace gimbal
