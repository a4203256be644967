#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "store/memory/account.h"
#include "store/memory/arena.h"
#include "store/memory/memory_pool.h"
#include "store/slot_snapshots.h"
#include "store/slot_store.h"

namespace gimbal {

// One shard's slot stores, and the upkeep they share: cleaning, compacting and freeing.
// It must outlive them.
class Store {
 public:
  // With kept pages, Adopt() must come before anything is stored.
  explicit Store(MemoryPool& pool, const KeptPages& kept = {});
  ~Store() { pool_.garbage_ -= garbage_published_; }

  // Slots that are made from now on hash their keys with that cluster's secret. The secret is
  // derived from the cluster's number, which is random, is in every map and every block on disk,
  // and must never be shown to a client.
  void SetCluster(uint64_t cluster) {
    if (std::exchange(cluster_, cluster) != cluster) secret_ = StretchSecret(cluster);
  }
  const HashSecret& secret() const { return secret_; }

  // Cheap: an empty slot takes nothing from the pool.
  // It holds that slot's latch whenever it changes what a Find() reads.
  std::unique_ptr<SlotStore> Create(Slot of = kNoSlot);
  // They must last for as long as any slot is changed, or Work() is called.
  void SetLatches(std::function<SlotLatch&(Slot)> latch_of) {
    arena_.SetLatches(std::move(latch_of));
  }

  // Leaves its pages to the next process, with `notes` that describe the slots to keep. From then
  // on it and its slots may only be destroyed, which changes none of their bytes.
  KeptPages Leave(std::string_view notes);
  // Takes those slots over, in that order, and frees the rest of the pages, the notes included.
  // Returns none if they cannot have been described from these pages.
  std::vector<std::unique_ptr<SlotStore>> Adopt(std::span<const KeptSlot* const> kept);

  // Frees the slot a little at a time, in Work().
  void Discard(std::unique_ptr<SlotStore> slot);
  // Until they have left MemoryPool::Used().
  size_t DiscardedBytesLeft() const;

  // Whether `bytes` of bulk data can be stored without a page fault. Asking has the pager fault
  // pages in for a while, for these and for as much of `bytes_to_come` as it can. So ask only with
  // bulk work in hand, and if the answer is no, again soon. It also says yes when the machine is
  // too busy for the pager to run at all.
  bool Warm(size_t bytes, size_t bytes_to_come = 0);

  // Another thread may work on the store's memory in two ways. Nothing is compacted meanwhile, so
  // neither is allowed while the pool needs the memory that this shard wastes.
  bool CanShare() const;
  // Keeps the lists good, for another thread to gather. The store must not have changed since they
  // were made.
  Pin PinRecords(std::span<const GatherList> lists);
  // Gives the run a block for each segment, for another thread to fill. It may refuse.
  bool Lend(BulkRun& run);
  // Frees the blocks that no slot has taken.
  void EndLoan(BulkRun& run);

  // Both cheap. Urgent work should run even when the shard is never idle, or writes will soon be
  // refused although there is dead space.
  bool HasWork() const;
  bool HasUrgentWork() const;

  // One slice of upkeep: about 20 microseconds, bounded by bytes rather than by a clock.
  void Work();

  // For every turn of a shard: a slice if work is urgent. In a nearly full pool one slice makes
  // room for only a few writes, so there it takes more, in proportion to the writes since the last
  // call, but never more than a few milliseconds' worth.
  void WorkUrgently();

  // Brings this shard's part of MemoryPool::Committed() up to date. Call it now and then.
  void PublishGarbage();

  const MemoryPool& pool() const { return pool_; }
  SlotSnapshots& snapshots() { return snapshots_; }

  // Sum of RecordCount() over the slots that are not discarded; cheap.
  size_t RecordCount() const { return usage_.records; }
  // Of their current records, as encoded.
  size_t LiveBytes() const { return usage_.log_bytes - usage_.dead_bytes; }
  // Sum of their NeededBytes().
  size_t NeededBytes() const { return usage_.held_bytes - usage_.GarbageBytes(); }

 private:
  friend class SlotBuilder;
  friend class SlotStore;

  enum class Chore { kNone, kFree, kCompact, kPack, kClean };

  // Until it is enlisted, the slot is not cleaned, and is in none of the store's sums.
  std::unique_ptr<SlotStore> CreateUnlisted(Slot of);
  void Enlist(SlotStore& slot);
  void Forget(SlotStore& slot);

  Chore NextChore() const;
  bool CanCompact() const { return loans_ == 0 && arena_.CanCompact(); }
  bool IsAboutToFreeMore() const;
  // Whether this shard wastes more than the pool can afford.
  bool IsCrowded(double waste_per_room) const;
  double DeadShareTolerated() const;
  // How far `bytes` exceed the given share of the arena.
  size_t Excess(size_t bytes, double share) const;

  void FreeSlice();
  void CompactSlice();
  void PackSlice();
  void CleanSlice();

  MemoryPool& pool_;
  uint64_t cluster_ = 0;
  HashSecret secret_;
  size_t negligible_bytes_;
  Arena arena_;
  Footprint usage_;
  Footprint unlisted_usage_;
  std::vector<SlotStore*> slots_;
  size_t cleaning_hand_ = 0;
  size_t packing_hand_ = 0;
  size_t loans_ = 0;
  // A sum that halves with each PublishGarbage().
  size_t lately_pinned_bytes_ = 0;
  size_t garbage_published_ = 0;
  size_t writes_ = 0;  // Since WorkUrgently().
  SlotSnapshots snapshots_{pool_};
  Footprint discarded_usage_;
  std::deque<std::unique_ptr<SlotStore>> discarded_;
  bool compacting_after_discard_ = false;
};

}  // namespace gimbal
