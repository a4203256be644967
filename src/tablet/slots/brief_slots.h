#pragma once

#include <bitset>
#include <utility>
#include <vector>

#include "base/slot.h"
#include "base/time.h"

namespace gimbal {

// The slots that have lately got keys which live for less than a round of expiry.
class BriefSlots {
 public:
  static constexpr WallMs kLifeMax = 3000;

  void Add(Slot slot) {
    if (is_listed_[slot]) return;
    is_listed_[slot] = true;
    slots_.push_back(slot);
  }

  std::vector<Slot> Take() {
    is_listed_.reset();
    return std::exchange(slots_, {});
  }

 private:
  std::bitset<kSlotCount> is_listed_;
  std::vector<Slot> slots_;
};

}  // namespace gimbal
