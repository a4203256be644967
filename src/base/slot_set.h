#pragma once

#include <algorithm>
#include <cstddef>
#include <functional>
#include <optional>
#include <vector>

#include "base/fields.h"
#include "base/slot.h"

namespace gimbal {

struct SlotSet {
  // In order, with a gap between any two.
  std::vector<SlotRange> ranges;
  GIMBAL_FIELDS(ranges)

  bool Valid() const {
    return std::ranges::adjacent_find(ranges, std::not_fn(Precedes)) == ranges.end();
  }
  bool empty() const { return ranges.empty(); }

  void Add(SlotRange added) {
    const auto first = std::ranges::partition_point(
        ranges, [&](SlotRange range) { return Precedes(range, added); });
    auto end = first;
    for (; end != ranges.end() && !Precedes(added, *end); ++end) {
      added = {std::min(added.first, end->first), std::max(added.last, end->last)};
    }
    ranges.insert(ranges.erase(first, end), added);
  }

  // The first run of slots in the set that are not before `slot`, which may be kSlotCount.
  std::optional<SlotRange> RunFrom(size_t slot) const {
    const auto found =
        std::ranges::partition_point(ranges, [&](SlotRange range) { return range.last < slot; });
    if (found == ranges.end()) return std::nullopt;
    return SlotRange{std::max(found->first, static_cast<Slot>(slot)), found->last};
  }

  bool operator==(const SlotSet&) const = default;

 private:
  static bool Precedes(SlotRange one, SlotRange other) { return one.last + 1 < other.first; }
};

}  // namespace gimbal
