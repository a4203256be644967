#pragma once

#include <algorithm>

#include "base/time.h"

namespace gimbal {

// Background work runs when no request is waiting, and then costs a request at most the rest of one
// slice. A busy shard still owes it a small share, so that a move or a repair always ends; this
// counts that debt. See journal/only-when-idle.md and journal/the-cost-of-a-miss.md.
class BackgroundShare {
 public:
  void NoteIdle() { busy_for_ = {}; }
  void NoteRequests(Duration took) {
    busy_for_ += took;
    const int divisor = busy_for_ < kSpellMax ? kDivisorInASpell : kDivisorWhenSaturated;
    owed_ = std::min(owed_ + took / divisor, 2 * kDebtMax);
  }
  void NoteSlice(Duration took) { owed_ = std::max(owed_ - took, Duration{}); }
  void NoteNothingToDo() { owed_ = {}; }

  bool IsOverdue() const { return owed_ > kDebtMax; }

 private:
  // A shard that still catches up now and then has a tail to lose, and a slice in a busy spell
  // lengthens all of it. One that has not been idle for longer than this has none.
  static constexpr Duration kSpellMax = 50ms;
  static constexpr int kDivisorInASpell = 64;
  static constexpr int kDivisorWhenSaturated = 16;
  // So that a short spell passes undisturbed.
  static constexpr Duration kDebtMax = 250us;

  Duration busy_for_{};
  Duration owed_{};
};

}  // namespace gimbal
