#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "store/memory/block.h"

namespace gimbal {

// An arena's holes, by size: 16 classes to each power of two. The links lie inside the holes, so a
// hole that is only a header is not listed; it joins the next neighbour to be freed.
class HoleLists {
 public:
  void Add(BlockHeader* hole);
  void Remove(BlockHeader* hole);

  // Nearly the smallest hole of at least `units`, or null.
  BlockHeader* BestFit(uint32_t units) const;

  // The newest hole of the largest class, or null.
  BlockHeader* Largest() const;

  // Of those listed.
  size_t Bytes() const { return bytes_; }

 private:
  static constexpr size_t kClasses = 512;
  static constexpr size_t kWordBits = 64;

  std::array<BlockHeader*, kClasses> first_{};
  std::array<uint64_t, kClasses / kWordBits> occupied_{};
  size_t bytes_ = 0;
};

}  // namespace gimbal
