#pragma once

#include <atomic>
#include <cstdint>

#include "base/slot.h"

namespace gimbal {

// Of memory that no other thread reads.
inline constexpr Slot kNoSlot = kSlotCount;

// Lets any thread read one slot's records. Only the slot's shard changes them, and it holds the
// latch just while it does, so a read waits for no work on other slots. See
// journal/reads-from-any-thread.md.
//
// Nobody waits for one latch while holding another, so there is no deadlock.
class SlotLatch {
 public:
  // For the shard's own thread, with the names that std::lock_guard needs. It keeps new readers
  // out, and waits for those that are in.
  void lock() {
    if (word_.fetch_add(kWriter, std::memory_order_acquire) != 0) AwaitReaders();
  }
  void unlock() { word_.fetch_sub(kWriter, std::memory_order_release); }

  // If either returns true, EndRead() must follow. The second tries for a few microseconds.
  bool TryRead() {
    if (word_.fetch_add(1, std::memory_order_acquire) < kWriter) return true;
    word_.fetch_sub(1, std::memory_order_relaxed);
    return false;
  }
  bool TryReadPatiently() { return TryRead() || AwaitWriter(); }
  void EndRead() { word_.fetch_sub(1, std::memory_order_release); }

 private:
  // The lower bits count the readers.
  static constexpr uint32_t kWriter = uint32_t{1} << 30;

  void AwaitReaders();
  bool AwaitWriter();

  std::atomic<uint32_t> word_ = 0;
};

}  // namespace gimbal
