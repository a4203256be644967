#pragma once

#include <cstddef>
#include <cstdint>

#include "store/memory/block.h"
#include "store/memory/hole_lists.h"
#include "store/memory/memory_pool.h"

namespace gimbal {

// One shard's heap: blocks and holes, packed from the bottom of a region up to an end mark. Blocks
// can move, so whatever is freed, and wherever, Compact() turns it into whole pages at the top.
// See journal/segments-and-allocation.md.
class Arena {
 public:
  explicit Arena(MemoryPool& pool);
  ~Arena();

  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;

  // Rather than grow, it settles for a hole of less than `wanted_bytes`, down to `least_bytes`.
  Block Allocate(size_t least_bytes, size_t wanted_bytes);
  void Shrink(Block& block, size_t bytes);
  void Free(Block& block);

  // Holes included.
  size_t Bytes() const { return static_cast<size_t>(end_ - first_) * sizeof(BlockHeader); }
  size_t HoleBytes() const { return holes_.Bytes() + (skipped_ ? skipped_.Footprint() : 0); }

  // Whether Compact() can do anything now.
  bool CanCompact() const;

  // Moves at most one block down, and returns its size.
  size_t Compact();

 private:
  size_t Slide();
  BlockHeader* Grow(uint32_t units);
  BlockHeader* Append(uint32_t units);
  size_t TopFor(const BlockHeader* end) const;
  // Makes a block of `units` from the start of `hole`.
  BlockHeader* Carve(BlockHeader* hole, uint32_t units);
  void Trim(BlockHeader* header, uint32_t units);
  void MakeHole(BlockHeader* header);

  MemoryPool& pool_;
  Region& region_;
  BlockHeader* first_;
  BlockHeader* end_;
  BlockHeader* hand_;  // Of Slide().
  HoleLists holes_;
  // Covers pages that the pager was giving back when the arena had to grow past them.
  Block skipped_;
};

}  // namespace gimbal
