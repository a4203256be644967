#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>

#include "base/bytes.h"

namespace gimbal {

class HelperPool;

// A range of addresses that one shard uses from the bottom up, while the pager keeps the pages
// just above present and gives back the rest. Neither thread ever waits for the other.
//
//   | in use | reserve | surplus | not resident
//   0       top                 edge
class Region {
 public:
  Region(size_t capacity, bool huge_pages);
  ~Region();

  Region(const Region&) = delete;
  Region& operator=(const Region&) = delete;

  // The shard calls these.

  char* Base() const { return base_; }

  // Normally returns 0. If the new part holds pages that the pager is giving back at this moment,
  // it returns where those end. Nothing may then be stored between the old top and there until
  // Releasing() has been false.
  size_t SetTop(size_t top);
  bool Releasing() const { return releasing_.load().end != 0; }

  // Bulk data is coming, and is expected to raise the top by this much.
  void ExpectBulk(size_t bytes) { expected_top_ = Top() + bytes; }

  // Either thread may call these.

  size_t Top() const { return top_; }
  size_t Reserve() const { return reserve_; }
  size_t BytesAhead() const;
  size_t SurplusBytes() const;

  // The pager calls these. Each step returns whether it had anything to do.

  void SetReserve(size_t bytes) { reserve_ = bytes; }
  // Keeps the pages below this offset resident, however far the top has fallen.
  void SetKept(size_t offset) { kept_ = offset; }
  // The top that was last expected, if any has been since the last call; otherwise 0.
  size_t TakeExpectedTop() { return expected_top_.exchange(0); }
  bool FaultStep(HelperPool& helper_pool);
  bool ReleaseStep();

 private:
  // Both ends are counted in the smallest steps by which the edge moves, so that one atomic read
  // gets them together.
  struct alignas(uint64_t) Pages {
    uint32_t first;
    uint32_t end;
  };

  size_t RoundUpToStep(size_t offset) const;
  size_t SurplusFrom() const;
  void RaiseEdge(size_t edge);

  size_t capacity_;
  size_t huge_from_;
  void* mapping_;
  char* base_;
  std::atomic<size_t> top_ = 0;
  std::atomic<size_t> edge_ = 0;
  std::atomic<size_t> reserve_ = 0;
  std::atomic<size_t> kept_ = 0;
  std::atomic<size_t> expected_top_ = 0;
  std::atomic<Pages> releasing_ = Pages{};
};

// The regions of one pool. It only grows, so any thread may walk it without a lock.
class RegionList {
 public:
  Region& Add(size_t capacity, bool huge_pages) {
    const std::scoped_lock lock(adding_);
    owner_ = std::make_unique<Node>(capacity, huge_pages, std::move(owner_));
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
    Node(size_t capacity, bool huge_pages, std::unique_ptr<Node> rest)
        : region(capacity, huge_pages), next(std::move(rest)) {}

    Region region;
    std::unique_ptr<Node> next;
  };

  std::mutex adding_;
  std::unique_ptr<Node> owner_;
  std::atomic<Node*> first_ = nullptr;
  std::atomic<size_t> size_ = 0;
};

}  // namespace gimbal
