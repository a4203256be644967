#pragma once

#include <algorithm>
#include <cstddef>

namespace gimbal {

// Tells a shard that is saturated from one that has met a burst. Turns grow with the load until
// they keep up with it, so time spent says little: a shard at half load is busy three quarters of
// the time. What differs is how many clients most turns find waiting.
class Crowding {
 public:
  void NoteTurn(size_t connections, bool left_some) {
    if (connections == 0) return;
    level_ = std::clamp(level_ + (left_some || connections >= kCrowd ? 1 : -1), 0, 2 * kTurns);
  }

  bool IsLasting() const { return level_ > kTurns; }

 private:
  static constexpr size_t kCrowd = 4;
  // A few milliseconds.
  static constexpr int kTurns = 32;

  int level_ = 0;
};

}  // namespace gimbal
