#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <set>
#include <vector>

#include "base/slot.h"
#include "replication/context.h"
#include "replication/slots/absent_keys.h"
#include "replication/slots/copy.h"
#include "replication/slots/transient_records.h"
#include "store/deletion_counts.h"

namespace gimbal {

class Replica;

struct SlotState {
  // Set while the shard is an installed and unsealed member; `copy` is then that member's.
  Replica* replica = nullptr;
  // The newest copy, and through it any older ones.
  std::unique_ptr<Copy> copy;
  // No epoch before this one may be installed or served here.
  Epoch fence{};
  // Requests since the last load report.
  uint32_t reads = 0;
  uint32_t writes = 0;
  // Those of the reads that came on a multiplexed connection.
  uint32_t multiplexed_reads = 0;
};

// Everything that a shard holds, by slot. Splits and merges are simple because nothing lasting
// belongs to a tablet: a seal leaves single slots, and an install gathers them again.
//
// Invariants:
// - A slot has a replica exactly when its newest copy is active.
// - A slot's fence is at least the epoch of each of its copies, except for those from the disk.
// - Every sealed copy knows the leases that were given for it.
// - loaded_count() is the number of copies that are loaded.
class SlotTable {
 public:
  explicit SlotTable(Context& context)
      : context_(context), slots_(kSlotCount), absent_keys_(context.store) {}

  SlotState& operator[](Slot slot) { return slots_[slot]; }
  const SlotState& operator[](Slot slot) const { return slots_[slot]; }

  const HashSecret& secret() const { return context_.store.secret(); }
  TransientRecords& transient_records() { return transient_records_; }
  AbsentKeys& absent_keys() { return absent_keys_; }
  const AbsentKeys& absent_keys() const { return absent_keys_; }
  DeletionCounts& deletions() { return deletions_; }

  // Starts an empty copy that follows the log from `commit`. Any present copy becomes its `older`.
  Copy& StartCopy(Slot slot, Version commit);

  // Takes a sealed copy into an epoch. `commit` is the replica's, and must last until the seal.
  void Activate(Copy& copy, Epoch epoch, const Version& commit);

  // Completes a member's copy without pulling the old records. Its records are merged into its
  // complete `older` copy, which takes its place. Returns false if the older copy does not reach
  // its `since`, or if merging would take long. After a loss merging may take longer, since there
  // may be no memory for a second copy.
  bool FoldIntoOlder(Slot slot, bool after_loss);

  // Whether a new copy of the slot can be completed while the copies from the disk are kept.
  bool FitsBesideLoadedCopies(Slot slot) const;
  // Frees the slot's copies from the disk, except one that could complete the new copy. Call it
  // only when another shard has shown a complete copy that can. That copy goes further, so the best
  // copy of a slot is never freed.
  void FreeLoadedCopiesThatAreBehind(Slot slot);

  // Adds a sealed copy from the disk. Call it before any copy is started.
  void AddLoaded(std::unique_ptr<Copy> copy);
  size_t loaded_count() const { return loaded_count_; }
  void SetWatcher(CopyWatcher* watcher);

  // Whether the shard knows of a later epoch in any of the tablet's slots.
  bool IsSuperseded(const TabletRef& tablet) const;

  // Returns the logs of these slots, which must all be sealed.
  std::vector<LogTail> Tails(SlotRange slots) const;

  // Frees, a slice at a time, the copies that are older than their slot's settled epoch. Any
  // replica that old must have been sealed.
  void ScheduleFreeing(SlotRange slots);
  bool HasFreeingWork() const { return !to_free_.empty(); }
  void FreeSome();
  // Frees the older copies of a slot whose newest copy has become complete, since they are not
  // needed even as donors. So a server needs room for two copies of only a few slots at a time.
  // With a disk they normally stay until the new copy has been saved, when the saver calls
  // FreeOlderThan().
  void FreeReplacedCopies(const Tablet& tablet, Slot slot);
  void FreeOlderThan(Copy& copy);
  void FreeAllLoaded();

  void CheckInvariants(SlotRange slots) const;

 private:
  // Whether the tablet's copies from the disk may be freed. After a loss, even a disk from before
  // the settled epoch may be the best that is left, and it is then a donor like any other.
  bool MayFreeLoaded(const Tablet& tablet) const;
  // Whether old copies that are kept for the disk's sake should go early. They may hold the very
  // memory that a repair needs, and may go if two live members are complete.
  bool AreOldCopiesInTheWay(const Tablet& tablet) const;
  void FreeIf(std::unique_ptr<Copy>& first, absl::FunctionRef<bool(const Copy&)> unwanted);

  Context& context_;
  std::vector<SlotState> slots_;
  DeletionCounts deletions_;
  TransientRecords transient_records_;
  AbsentKeys absent_keys_;
  uint64_t copies_made_ = 0;
  size_t loaded_count_ = 0;
  CopyWatcher* watcher_ = nullptr;
  // The ranges to free. The set is small, because it drains far faster than maps change.
  std::set<SlotRange> to_free_;
};

}  // namespace gimbal
