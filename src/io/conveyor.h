#pragma once

#include <sys/eventfd.h>

#include <atomic>
#include <cstddef>
#include <memory>
#include <vector>

#include "base/check.h"
#include "io/descriptor.h"

namespace gimbal {

// Carries items from one thread to another, and the emptied ones back for reuse. It has no lock, so
// a busy thread never waits for one of low priority, and it allocates only as the load grows.
template <typename Item>
class Conveyor {
 public:
  explicit Conveyor(size_t items_max)
      : items_max_(items_max),
        full_(items_max),
        emptied_(items_max),
        bell_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
    CHECK(bell_.valid());
  }

  // For the sender.

  // An item to fill, as the receiver left it; null if they are all under way.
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

  void Send(Item* item) {
    full_.Push(item);
    if (receiver_waits_.exchange(false)) eventfd_write(bell_.get(), 1);
  }

  // For the receiver.

  // Null if there is none, in which case the next Send() makes bell() readable.
  Item* Receive() {
    if (Item* item = full_.Pop()) return item;
    return receiver_waits_.exchange(true) ? nullptr : full_.Pop();
  }

  void Return(Item* item) { emptied_.Push(item); }

  int bell() const { return bell_.get(); }
  void Hush() {
    eventfd_t rings = 0;
    eventfd_read(bell_.get(), &rings);
  }

 private:
  // One thread pushes and another pops. It has room for every item, so it is never full. The usual
  // libraries order their queues with fences, which ThreadSanitizer cannot follow.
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

  size_t items_max_;
  Ring full_;
  Ring emptied_;
  std::atomic<bool> receiver_waits_ = true;
  Descriptor bell_;

  // The sender's own.
  std::vector<std::unique_ptr<Item>> items_;
  std::vector<Item*> spare_;
};

}  // namespace gimbal
