#pragma once

#include <readerwriterqueue/readerwriterqueue.h>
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
    for (Item* item = nullptr; emptied_.try_dequeue(item);) spare_.push_back(item);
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
    full_.enqueue(item);
    if (receiver_waits_.exchange(false)) eventfd_write(bell_.get(), 1);
  }

  // For the receiver.

  // Null if there is none, in which case the next Send() makes bell() readable.
  Item* Receive() {
    Item* item = nullptr;
    if (full_.try_dequeue(item) || receiver_waits_.exchange(true)) return item;
    full_.try_dequeue(item);
    return item;
  }

  void Return(Item* item) { emptied_.enqueue(item); }

  int bell() const { return bell_.get(); }
  void Hush() {
    eventfd_t rings = 0;
    eventfd_read(bell_.get(), &rings);
  }

 private:
  size_t items_max_;
  moodycamel::ReaderWriterQueue<Item*> full_;
  moodycamel::ReaderWriterQueue<Item*> emptied_;
  std::atomic<bool> receiver_waits_ = true;
  Descriptor bell_;

  // The sender's own.
  std::vector<std::unique_ptr<Item>> items_;
  std::vector<Item*> spare_;
};

}  // namespace gimbal
