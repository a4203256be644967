#pragma once

#include <sys/eventfd.h>

#include <atomic>
#include <cstddef>
#include <vector>

#include "base/check.h"
#include "io/descriptor.h"
#include "io/loop/event_loop.h"

namespace gimbal {

// One thread pushes and another pops. It must be given room for every item that there is. The usual
// libraries order their queues with fences, which ThreadSanitizer cannot follow.
template <typename Item>
class Ring {
 public:
  explicit Ring(size_t size) : places_(size) {}

  void Push(Item* item) {
    const size_t pushed = pushed_.load(std::memory_order_relaxed);
    places_[pushed % places_.size()] = item;
    pushed_.store(pushed + 1, std::memory_order_release);
  }

  Item* Pop() {
    if (popped_ == pushed_.load(std::memory_order_acquire)) return nullptr;
    return places_[popped_++ % places_.size()];
  }

 private:
  std::vector<Item*> places_;
  std::atomic<size_t> pushed_ = 0;
  size_t popped_ = 0;
};

// A Ring whose receiver may sleep. It has no lock, so a busy thread never waits for one of low
// priority.
template <typename Item>
class Chute : private Watcher {
 public:
  explicit Chute(size_t items_max)
      : ring_(items_max), bell_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
    CHECK(bell_.valid());
  }

  void Send(Item* item) {
    ring_.Push(item);
    if (receiver_waits_.exchange(false)) eventfd_write(bell_.get(), 1);
  }

  // Null if there is none, in which case the next Send() makes bell() readable.
  Item* Receive() {
    if (Item* item = ring_.Pop()) return item;
    return receiver_waits_.exchange(true) ? nullptr : ring_.Pop();
  }

  // For a receiver that will look again soon by itself. That spares the sender a system call, and
  // on a virtual machine several microseconds for waking another core.
  Item* Poll() { return ring_.Pop(); }

  int bell() const { return bell_.get(); }
  void Hush() {
    eventfd_t rings = 0;
    eventfd_read(bell_.get(), &rings);
  }
  // Has the bell end the receiver's waits in that loop.
  void WakeUp(EventLoop& loop) { loop.Watch(bell(), *this, {.read = true}); }

 private:
  void OnReady(Readiness /*ready*/) override { Hush(); }

  Ring<Item> ring_;
  std::atomic<bool> receiver_waits_ = true;
  Descriptor bell_;
};

}  // namespace gimbal
