#pragma once

#include <sys/eventfd.h>

#include <atomic>
#include <cstddef>
#include <memory>
#include <vector>

#include "base/check.h"
#include "io/descriptor.h"
#include "io/loop/event_loop.h"

namespace gimbal {

// A queue in which one thread pushes and another pops. Its capacity must be enough for every item
// that exists. Libraries' queues are not used because they order with fences, which ThreadSanitizer
// cannot follow.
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
class Channel : private Watcher {
 public:
  explicit Channel(size_t items_max)
      : ring_(items_max), bell_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
    CHECK(bell_.valid());
  }

  void Send(Item* item) {
    ring_.Push(item);
    if (receiver_waits_.exchange(false)) eventfd_write(bell_.get(), 1);
  }

  // Returns the next item, or null. After a null, the next Send() makes bell() readable.
  Item* Receive() {
    if (Item* item = ring_.Pop()) return item;
    return receiver_waits_.exchange(true) ? nullptr : ring_.Pop();
  }

  // Like Receive(), for a receiver that will soon look again by itself. That spares the sender a
  // system call, and on a virtual machine several microseconds for waking another core.
  Item* Poll() { return ring_.Pop(); }

  int bell() const { return bell_.get(); }
  void Hush() {
    eventfd_t rings = 0;
    eventfd_read(bell_.get(), &rings);
  }
  // Makes a Send() wake the receiver when it is waiting in this loop.
  void WakeUp(EventLoop& loop) { loop.Watch(bell(), *this, {.read = true}); }

 private:
  void OnReady(Readiness /*ready*/) override { Hush(); }

  Ring<Item> ring_;
  std::atomic<bool> receiver_waits_ = true;
  Descriptor bell_;
};

// A Channel that owns its items, and carries the emptied ones back for reuse. It allocates only as
// the load grows.
template <typename Item>
class RecyclingChannel : public Channel<Item> {
 public:
  explicit RecyclingChannel(size_t items_max)
      : Channel<Item>(items_max), items_max_(items_max), emptied_(items_max) {}

  // The sender calls this for an item to fill, which is as the receiver left it. Returns null if
  // all the items are in use.
  Item* Borrow() {
    while (Item* item = emptied_.Pop()) spare_.push_back(item);
    if (spare_.empty()) {
      return items_.size() < items_max_ ? items_.emplace_back(std::make_unique<Item>()).get()
                                        : nullptr;
    }
    // The most recent is likeliest to be in a cache.
    Item* item = spare_.back();
    spare_.pop_back();
    return item;
  }

  // The receiver calls this when it has finished with an item.
  void Return(Item* item) { emptied_.Push(item); }

 private:
  size_t items_max_;
  Ring<Item> emptied_;

  // Only the sender uses these.
  std::vector<std::unique_ptr<Item>> items_;
  std::vector<Item*> spare_;
};

}  // namespace gimbal
