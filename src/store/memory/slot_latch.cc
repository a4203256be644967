#include "store/memory/slot_latch.h"

#include <thread>

#include "base/check.h"
#include "base/cpu_pause.h"

namespace gimbal {
namespace {

// Together they take longer than a write does, and less than forwarding a request.
constexpr int kLatchSpins = 64;
constexpr int kPausesPerLatchSpin = 2;

}  // namespace

void SlotLatch::AwaitReaders() {
  CHECK(word_.load(std::memory_order_relaxed) < 2 * kWriter);
  // A reader is done within a microsecond, unless it has lost its CPU.
  for (int64_t spins = 0; word_.load(std::memory_order_acquire) != kWriter; ++spins) {
    spins < kLatchSpins ? PauseCpu(kPausesPerLatchSpin) : std::this_thread::yield();
  }
}

bool SlotLatch::AwaitWriter() {
  for (int spins = 0; spins < kLatchSpins; ++spins) {
    PauseCpu(kPausesPerLatchSpin);
    if (word_.load(std::memory_order_relaxed) < kWriter && TryRead()) return true;
  }
  return false;
}

}  // namespace gimbal
