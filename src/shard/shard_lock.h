#pragma once

#include <atomic>
#include <mutex>

#include "base/cpu_pause.h"

namespace gimbal {

// Lets other threads of a server read a shard's records while its own thread is elsewhere, which
// is most of the time: asleep, or in a system call.
//
// - The shard's own thread holds it whenever it changes the slots, the tablets or the map, or uses
//   what a read changes: the executor and the counts of requests. It may take it again while it
//   holds it, and never holds it while it waits for input or sends.
// - A visitor never waits for more than a few microseconds, so there can be no deadlock. It gives
//   way as soon as the shard's own thread wants the lock.
class alignas(64) ShardLock {
 public:
  // For the shard's own thread, with the names that std::lock_guard needs.
  void lock() {
    if (depth_++ > 0 || mutex_.try_lock()) return;
    owner_waits_.store(true, std::memory_order_relaxed);
    // A visitor is done within a microsecond, unless it has lost its CPU.
    if (!Spin(/*gives_way=*/false)) mutex_.lock();
    owner_waits_.store(false, std::memory_order_relaxed);
  }
  void unlock() {
    if (--depth_ == 0) mutex_.unlock();
  }

  // For other threads. If it returns true, EndVisit() must follow.
  bool TryVisit(bool spins) { return spins ? Spin(/*gives_way=*/true) : Try(/*gives_way=*/true); }
  void EndVisit() { mutex_.unlock(); }

 private:
  // Together they take less than forwarding a request to a thread that then sleeps.
  static constexpr int kSpins = 24;
  static constexpr int kPausesPerSpin = 4;

  bool Try(bool gives_way) {
    return !(gives_way && owner_waits_.load(std::memory_order_relaxed)) && mutex_.try_lock();
  }

  bool Spin(bool gives_way) {
    for (int i = 0; i < kSpins; ++i) {
      if (Try(gives_way)) return true;
      PauseCpu(kPausesPerSpin);
    }
    return false;
  }

  std::mutex mutex_;
  std::atomic<bool> owner_waits_ = false;
  int depth_ = 0;
};

}  // namespace gimbal
