#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "io/loop/chute.h"

namespace gimbal {

// A Chute that owns its items, and carries the emptied ones back for reuse. It allocates only as
// the load grows.
template <typename Item>
class Conveyor : public Chute<Item> {
 public:
  explicit Conveyor(size_t items_max)
      : Chute<Item>(items_max), items_max_(items_max), emptied_(items_max) {}

  // For the sender: an item to fill, as the receiver left it; null if they are all under way.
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

  // For the receiver.
  void Return(Item* item) { emptied_.Push(item); }

 private:
  size_t items_max_;
  Ring<Item> emptied_;

  // The sender's own.
  std::vector<std::unique_ptr<Item>> items_;
  std::vector<Item*> spare_;
};

}  // namespace gimbal
