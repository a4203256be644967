#pragma once

#include <cstddef>
#include <memory>

#include "store/memory_pool.h"
#include "store/slot_store.h"

namespace gimbal {

// One shard's slot stores, and the upkeep they share: cleaning, growing indexes and freeing.
// It must outlive them.
class Store {
 public:
  explicit Store(MemoryPool& pool);

  // Cheap: an empty slot takes nothing from the pool.
  std::unique_ptr<SlotStore> Create();

  // Frees the slot a little at a time, in Work().
  void Discard(std::unique_ptr<SlotStore> slot);
  size_t DiscardedBytesLeft() const;

  // Both cheap. Urgent work should run even when the shard is never idle, or writes will soon be
  // refused although there is dead space.
  bool HasWork() const;
  bool HasUrgentWork() const;

  // One slice of upkeep: about 20 microseconds, bounded by bytes rather than by a clock.
  void Work();

  // Sum of RecordCount() over the slots that are not discarded; cheap.
  size_t RecordCount() const;

 private:
  MemoryPool& pool_;
  size_t records_ = 0;
};

}  // namespace gimbal
