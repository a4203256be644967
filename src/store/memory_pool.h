#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <memory>

#include "store/memory/region_list.h"

namespace gimbal {

class Pager;

// The memory of one server, shared by its shards, which it must outlive. Thread-safe.
class MemoryPool {
 public:
  // kMapped keeps a thread that faults a small reserve in ahead and gives freed pages back to the
  // kernel. kHeap is for the simulator: no thread, same accounting.
  enum class Backing { kMapped, kHeap };

  MemoryPool(size_t budget_bytes, Backing backing);
  ~MemoryPool();

  size_t Budget() const { return budget_; }

  // Segments and indexes, with the dead records and the gaps between them.
  size_t Used() const { return used_.load(std::memory_order_relaxed); }

  // How many more bytes may be admitted. It reaches 0 short of the budget: the rest is for the
  // cleaner, deletions, and writes that were admitted but are not stored yet.
  size_t Room() const { return admitted_max_ - std::min(admitted_max_, Used()); }

  // Freed, and on its way back to the kernel.
  size_t Returning() const;

  // Whether another chunk of bulk data can be stored without a page fault. Asking enlarges the
  // reserve for a while, so ask only with bulk work in hand, and if the answer is no, again soon.
  // It also says yes when the machine is too busy to refill the reserve at all.
  bool Warm() const;

 private:
  friend class Arena;

  Region& AddRegion();
  // Region::SetTop(), accounted for.
  size_t SetTop(Region& region, size_t top);

  size_t budget_;
  size_t admitted_max_;
  std::atomic<size_t> used_ = 0;
  RegionList regions_;
  std::unique_ptr<Pager> pager_;
};

}  // namespace gimbal
