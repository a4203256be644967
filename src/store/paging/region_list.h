#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <mutex>

#include "store/paging/region.h"

namespace gimbal {

// The regions of one pool. It only grows, so any thread may walk it without a lock.
class RegionList {
 public:
  Region& Add(const KeptPages& start, bool huge_pages) {
    const std::scoped_lock lock(adding_);
    owner_ = std::make_unique<Node>(start, huge_pages, std::move(owner_));
    first_ = owner_.get();
    ++size_;
    return owner_->region;
  }

  size_t Size() const { return size_; }

  template <typename Visit>
  void ForEach(Visit visit) const {
    for (Node* node = first_; node != nullptr; node = node->next.get()) visit(node->region);
  }

 private:
  struct Node {
    Node(const KeptPages& start, bool huge_pages, std::unique_ptr<Node> rest)
        : region(start, huge_pages), next(std::move(rest)) {}

    Region region;
    std::unique_ptr<Node> next;
  };

  std::mutex adding_;
  std::unique_ptr<Node> owner_;
  std::atomic<Node*> first_ = nullptr;
  std::atomic<size_t> size_ = 0;
};

}  // namespace gimbal
