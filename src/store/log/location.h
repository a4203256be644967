#pragma once

#include <compare>
#include <cstdint>

namespace gimbal {

// Where a record lies in its slot's log. It is not an address, so segments can move.
struct Location {
  static constexpr uint32_t kSegmentsMax = 255 << 17;
  static constexpr int kOffsetBits = 15;

  uint32_t segment;
  uint32_t offset;

  auto operator<=>(const Location&) const = default;
};

}  // namespace gimbal
