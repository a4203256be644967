#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace gimbal {

// How much of the last few milliseconds a shard has spent on requests.
class Busyness {
 public:
  // `took` is the part of the time since the last call that went on requests.
  void NoteTurn(Instant now, Duration took) {
    const Duration passed = now - std::exchange(noted_at_, now);
    if (passed <= Duration{}) return;
    const double weight = std::min(Seconds(passed) / Seconds(kMemory), 1.0);
    share_ += weight * (Seconds(took) / Seconds(passed) - share_);
  }

  // From here on its turns lengthen steeply with whatever is added to them.
  bool IsHigh() const { return share_ > kHigh; }

 private:
  static constexpr Duration kMemory = 2ms;
  static constexpr double kHigh = 2.0 / 3;

  Instant noted_at_;
  double share_ = 0;
};

}  // namespace gimbal
