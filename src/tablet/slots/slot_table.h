#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <set>
#include <vector>

#include "base/slot.h"
#include "tablet/context.h"
#include "tablet/slots/absent_keys.h"
#include "tablet/slots/brief_slots.h"
#include "tablet/slots/copy.h"
#include "tablet/slots/deletion_counts.h"
#include "tablet/slots/glimpses.h"
#include "tablet/slots/shared_slot.h"

namespace gimbal {

class Replica;

struct alignas(kCacheLineBytes) SlotState {
  // Set while the shard is an installed and unsealed member; `copy` is then that member's.
  Replica* replica = nullptr;
  // The newest copy, and through it any older ones.
  std::unique_ptr<Copy> copy;
  // No epoch before this one may be installed or served here.
  Epoch fence{};
  // The last recovery that the shard has heard of. Its copies are limited by all up to that one.
  Epoch recovered{};
  // Since the last load report.
  uint32_t writes = 0;
  SharedSlot shared;

  // Shows other threads the member's copy as it is now.
  void Publish() { shared.Publish(replica, copy->records.get(), copy->IsComplete()); }
  // How far one of this slot's copies goes at present.
  Version CommitOf(const Copy& of) const;
  // Takes one of them as far as that point, if it can.
  bool TakeTo(Copy& one, ProvenCommit point, TabletEvents& events) const;
};

// Everything that a shard holds, by slot. Splits and merges are simple because nothing lasting
// belongs to a tablet: a seal leaves single slots, and an install gathers them again.
class SlotTable {
 public:
  explicit SlotTable(Context& context)
      : context_(context), slots_(kSlotCount), absent_keys_(context.store) {
    context.store.SetLatches([this](Slot slot) -> SlotLatch& { return slots_[slot].shared.latch; });
  }

  SlotState& operator[](Slot slot) { return slots_[slot]; }
  const SlotState& operator[](Slot slot) const { return slots_[slot]; }

  const HashSecret& secret() const { return context_.store.secret(); }
  Glimpses& glimpses() { return glimpses_; }
  AbsentKeys& absent_keys() { return absent_keys_; }
  const AbsentKeys& absent_keys() const { return absent_keys_; }
  BriefSlots& brief_slots() { return brief_slots_; }
  DeletionCounts& deletions() { return deletions_; }

  // An empty copy that follows the log from `commit`, and so has every write after the last one
  // before that. Any present one becomes its `older`.
  Copy& StartCopy(Slot slot, Version commit, Version last_write = kUnknownWrite, WallMs as_of = 0);

  // Every copy from before them must be sealed.
  void ApplyVoids(const Voids& voids);
  // When the shard last heard of a recovery that was new to it.
  Instant recovered_at() const { return recovered_at_; }
  void SetFrozen(SlotRange slots, bool frozen);

  // The copy has been installed in a new epoch.
  void NoteAdopted(Copy& copy);

  // Completes a member's copy without copying the old records: what it has goes into its complete
  // `older`, which takes its place. False if that does not reach its `since`, or would take long;
  // it may take longer if it `is_the_only_way`, since the memory for a second copy is lacking.
  bool FoldIntoOlder(Slot slot, bool is_the_only_way);

  // The other way round, for changes of any size: the older copy leaves the table, and its records
  // move into the member's copy in slices, each freeing what it takes. False if the older copy does
  // not reach `since`, after which the member's copy has every change to it.
  bool BeginToAbsorbOlder(Slot slot, Version since);
  bool IsAbsorbing() const { return !absorbing_.empty(); }
  // Returns a copy that now has all its records, for the caller to extend; mostly null.
  Copy* AbsorbSome();
  bool HasADisk() const { return watcher_ != nullptr; }

  // Whether a new copy of the slot can be completed while the copies from the disk are kept.
  bool FitsBesideLoadedCopies(Slot slot) const;
  // A recovery may have no other whole copies than loaded ones, so two members must have saved
  // theirs.
  bool MayGiveUpLoadedCopies(const Tablet& tablet) const;
  // Frees those, unless one could complete the new copy. Call it only when another shard has shown
  // a complete copy that can: that one goes further, so the best copy of a slot is never freed.
  void FreeLoadedCopiesThatAreBehind(Slot slot);

  // For a sealed copy from the disk, before any is started.
  void AddLoaded(std::unique_ptr<Copy> copy);
  size_t loaded_count() const { return loaded_count_; }
  void SetWatcher(CopyWatcher* watcher);

  // Whether the shard knows of a later epoch in any of the tablet's slots.
  bool IsSuperseded(const TabletRef& tablet) const;

  // The sealed logs of these slots.
  std::vector<LogTail> Tails(SlotRange slots) const;
  LastWrites LastWritesOf(SlotRange slots) const;

  // Frees, a slice at a time, the copies that are older than their slot's settled epoch. Any
  // replica that old must have been sealed.
  void ScheduleFreeing(SlotRange slots);
  bool HasFreeingWork() const { return !to_free_.empty(); }
  void FreeSome();
  // A complete copy makes the older ones of its slot needless, even as donors. They go as soon as
  // it is complete, so that a server needs room for two copies of only a few slots at a time. With
  // a disk they normally wait until it has been saved, when the saver calls FreeOlderThan().
  void FreeReplacedCopies(const Tablet& tablet, Slot slot);
  void FreeOlderThan(Copy& copy);
  void FreeAllLoaded();

 private:
  // After a loss even a disk from before the settled epoch may be the best that is left, and then
  // it is a donor like any other.
  bool MayFreeLoaded(const Tablet& tablet) const;
  // Old copies that are kept for the disk's sake may hold the very memory that a repair needs. They
  // go early if two members have saved it all.
  bool AreOldCopiesInTheWay(const Tablet& tablet) const;
  void FreeIf(std::unique_ptr<Copy>& first, absl::FunctionRef<bool(const Copy&)> unwanted);

  Context& context_;
  std::vector<SlotState> slots_;
  DeletionCounts deletions_;
  BriefSlots brief_slots_;
  Glimpses glimpses_;
  AbsentKeys absent_keys_;
  Instant recovered_at_;
  uint64_t copies_made_ = 0;
  size_t loaded_count_ = 0;
  CopyWatcher* watcher_ = nullptr;
  // Holds no range twice, and drains far faster than maps change.
  std::set<SlotRange> to_free_;
  std::set<Slot> absorbing_;
};

}  // namespace gimbal
