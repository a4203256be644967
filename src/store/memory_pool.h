#pragma once

#include <atomic>
#include <cstddef>

namespace gimbal {

// The memory of one server, shared by its shards. Thread-safe.
class MemoryPool {
 public:
  // kMapped takes pages from the kernel, and keeps a helper thread that faults a small reserve in
  // ahead and gives freed pages back. kHeap is for the simulator: no thread, same accounting.
  enum class Backing { kMapped, kHeap };

  MemoryPool(size_t budget_bytes, Backing backing);

  size_t Budget() const;
  size_t Used() const;

  // How many more bytes may be admitted. It reaches 0 short of the budget: the rest is for the
  // cleaner, deletions, and writes that were admitted but are not stored yet.
  size_t Room() const;

  // Freed, and on its way back to the kernel.
  size_t Returning() const;

  // Whether another chunk of bulk data can be stored without a page fault. Bulk work waits for it.
  bool Warm() const;

 private:
  friend class SlotStore;

  size_t budget_;
  std::atomic<size_t> used_ = 0;
};

}  // namespace gimbal
