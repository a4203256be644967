#pragma once

#include <algorithm>

#include "base/time.h"

namespace gimbal {

// Background work runs when no request is waiting, and then costs a request at most the rest of one
// slice. A shard that is never idle still owes it a small share, so that a move or a repair always
// ends; this counts that debt. See journal/only-when-idle.md.
class BackgroundShare {
 public:
  void NoteRequests(Duration took) { owed_ = std::min(owed_ + took / kDivisor, 2 * kDebtMax); }
  void NoteSlice(Duration took) { owed_ = std::max(owed_ - took, Duration{}); }
  void NoteNothingToDo() { owed_ = {}; }

  bool IsOverdue() const { return owed_ > kDebtMax; }

 private:
  static constexpr int kDivisor = 16;
  // A busy spell of a few milliseconds passes undisturbed: that is when a slice would hurt most.
  static constexpr Duration kDebtMax = 250us;

  Duration owed_{};
};

}  // namespace gimbal
