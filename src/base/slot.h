#pragma once

#include <algorithm>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <ranges>
#include <string>
#include <string_view>

#include "base/fields.h"

namespace gimbal {

using Slot = uint16_t;
#ifdef GIMBAL_FEW_SLOTS
inline constexpr size_t kSlotCount = 128;
#else
inline constexpr size_t kSlotCount = 16384;
#endif

// Redis Cluster's mapping: CRC16 of the key, or of its {hash tag}.
Slot SlotOfKey(std::string_view key);

// A number that hashes to the slot.
const std::string& ShortKeyOf(Slot slot);

// Both ends are included.
struct SlotRange {
  Slot first = 0;
  Slot last = 0;
  GIMBAL_FIXED_FIELDS(first, last)

  bool Valid() const { return first <= last && last < kSlotCount; }
  size_t Size() const { return size_t{last} - first + 1; }
  bool Contains(Slot slot) const { return first <= slot && slot <= last; }
  bool Contains(SlotRange other) const { return first <= other.first && other.last <= last; }
  bool Overlaps(SlotRange other) const { return first <= other.last && other.first <= last; }
  // The ranges must overlap.
  SlotRange Intersect(SlotRange other) const {
    return {std::max(first, other.first), std::min(last, other.last)};
  }
  auto Each() const { return std::views::iota(first, static_cast<Slot>(last + 1)); }

  auto operator<=>(const SlotRange&) const = default;
};

inline constexpr SlotRange kAllSlots{0, kSlotCount - 1};

}  // namespace gimbal
