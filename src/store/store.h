#pragma once

#include <cstddef>
#include <deque>
#include <memory>
#include <vector>

#include "store/account.h"
#include "store/memory/arena.h"
#include "store/memory_pool.h"
#include "store/slot_store.h"

namespace gimbal {

// One shard's slot stores, and the upkeep they share: cleaning, compacting and freeing.
// It must outlive them.
class Store {
 public:
  explicit Store(MemoryPool& pool);

  // Cheap: an empty slot takes nothing from the pool.
  std::unique_ptr<SlotStore> Create();

  // Frees the slot a little at a time, in Work().
  void Discard(std::unique_ptr<SlotStore> slot);
  // Until they have left MemoryPool::Used().
  size_t DiscardedBytesLeft() const;

  // Both cheap. Urgent work should run even when the shard is never idle, or writes will soon be
  // refused although there is dead space. With the pool nearly full, a slice makes room for only a
  // few writes.
  bool HasWork() const;
  bool HasUrgentWork() const;

  // One slice of upkeep: about 20 microseconds, bounded by bytes rather than by a clock.
  void Work();

  // Sum of RecordCount() over the slots that are not discarded; cheap.
  size_t RecordCount() const { return usage_.records; }

 private:
  friend class SlotStore;

  enum class Chore { kNone, kFree, kCompact, kClean };

  void Forget(SlotStore& slot);

  Chore NextChore() const;
  bool PoolIsShort() const { return pool_.Room() < room_wanted_; }
  // Bytes beyond the given share of `whole`, or 0.
  size_t Excess(size_t bytes, size_t whole, size_t share) const;

  void FreeSlice();
  void CompactSlice();
  void CleanSlice();

  MemoryPool& pool_;
  size_t room_wanted_;
  size_t negligible_bytes_;
  Arena arena_;
  Footprint usage_;
  std::vector<SlotStore*> slots_;
  size_t cleaning_hand_ = 0;
  Footprint discarded_usage_;
  std::deque<std::unique_ptr<SlotStore>> discarded_;
  bool compacting_after_discard_ = false;
};

}  // namespace gimbal
