#pragma once

#include <algorithm>

#include "base/time.h"

namespace gimbal {

// Tells a connection that writes now and then from one that writes in a loop. A wait for the links'
// tick costs the first about a millisecond, but would set the pace of the second.
// See journal/cheap-writes.md.
class WritePace {
 public:
  // Counts a write, and returns whether it can wait.
  bool NoteWrite(Instant now) {
    const Duration owed = std::max(paid_at_, now) - now;
    paid_at_ = now + std::min(owed + kGap, kOwedMax);
    return owed <= kGap;
  }

 private:
  // Writes can wait if they are this far apart on average. Two may come together.
  static constexpr Duration kGap = 10ms;
  // A loop is remembered through a pause of this length.
  static constexpr Duration kOwedMax = 8 * kGap;

  Instant paid_at_ = Instant::min();
};

}  // namespace gimbal
