#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <string_view>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "store/memory/block.h"
#include "store/memory/extent.h"
#include "store/memory/hole_lists.h"
#include "store/memory/memory_pool.h"
#include "store/memory/pin.h"

namespace gimbal {

// One shard's heap: blocks and holes, packed from the bottom of a region up to an end mark. Blocks
// can move, so whatever is freed, and wherever, Compact() turns it into whole pages at the top.
// See journal/segments-and-allocation.md.
class Arena {
 public:
  // With kept pages, KeepOnly() must be the first call.
  explicit Arena(MemoryPool& pool, const KeptPages& kept = {});
  ~Arena();

  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;

  // Rather than grow, it settles for a hole of less than `wanted_bytes`, down to `least_bytes`.
  Block Allocate(size_t least_bytes, size_t wanted_bytes);
  void Shrink(Block& block, size_t bytes);
  void Free(Block& block);

  // For the next process. From then on nothing may be allocated, and no block need be freed.
  KeptPages Leave(std::string_view notes);
  bool HasLeft() const { return has_left_; }
  Extent ExtentOf(const Block& block, size_t bytes) const;
  // Makes a block of each, and frees all else. Each must be claimed before anything is compacted.
  // If they do not fit the pages, it frees everything and returns false.
  bool KeepOnly(std::vector<Extent> extents);
  Block Claim(Extent extent) { return Block(HeaderOf(extent)); }
  // Each header is a cache miss, and there may be millions.
  static constexpr size_t kHeadersAhead = 12;
  void PrefetchHeader(Extent extent) const { PrefetchLines(HeaderOf(extent), 1); }

  // For what a slot keeps outside the arena. The change may wrap around.
  void CountHeap(size_t change) { pool_.used_.fetch_add(change, std::memory_order_relaxed); }

  // Pins are numbered from 1. Nothing is compacted while any is held.
  Pin MakePin() { return {pins_released_, ++pins_made_}; }
  bool IsHeld(uint64_t pin) const { return pin > pins_released_.load(std::memory_order_acquire); }
  // Keeps the block until the pins made so far are released, and FreeDeferred() comes to it.
  void DeferFree(Block& block);
  bool CanFreeDeferred() const { return !deferred_.empty() && !IsHeld(deferred_.front().pin); }
  void FreeDeferred();

  // See Store::Warm().
  bool Warm(size_t bytes, size_t bytes_to_come) {
    return pool_.Warm(region_, bytes, bytes_to_come);
  }

  // Holes included.
  size_t Bytes() const { return static_cast<size_t>(end_ - first_) * sizeof(BlockHeader); }
  size_t HoleBytes() const { return holes_.Bytes() + (skipped_ ? skipped_.Footprint() : 0); }

  // Without these, no other thread may read a block that is not pinned.
  void SetLatches(std::function<SlotLatch&(Slot)> latch_of) { latch_of_ = std::move(latch_of); }
  SlotLatch& LatchOf(Slot slot) { return latch_of_ && slot != kNoSlot ? latch_of_(slot) : unread_; }

  // Whether Compact() can do anything now.
  bool CanCompact() const;

  // Moves at most one block down, and returns its size.
  size_t Compact();

 private:
  struct Deferred {
    uint64_t pin = 0;
    Block block;
  };

  BlockHeader* HeaderOf(Extent extent) const {
    return first_ + extent.offset / sizeof(BlockHeader) - 1;
  }
  void Move(BlockHeader& from, BlockHeader* to);
  size_t Slide();
  BlockHeader* Grow(uint32_t units);
  BlockHeader* Append(uint32_t units);
  size_t TopFor(const BlockHeader* end) const;
  // Makes a block of `units` from the start of `hole`.
  BlockHeader* Carve(BlockHeader* hole, uint32_t units);
  void Trim(BlockHeader* header, uint32_t units);
  void MakeHole(BlockHeader* header);

  MemoryPool& pool_;
  std::function<SlotLatch&(Slot)> latch_of_;
  SlotLatch unread_;
  Region& region_;
  BlockHeader* first_;
  BlockHeader* end_;
  BlockHeader* hand_;  // Of Slide().
  HoleLists holes_;
  // Covers pages that the pager was giving back when the arena had to grow past them.
  Block skipped_;
  bool has_left_ = false;

  uint64_t pins_made_ = 0;
  std::atomic<uint64_t> pins_released_ = 0;
  // These still count as used, so the memory budget bounds them.
  std::deque<Deferred> deferred_;
};

}  // namespace gimbal
