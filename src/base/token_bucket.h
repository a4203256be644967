#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/time.h"

namespace gimbal {

// Holds a stream of bytes to a rate. Bytes are spent first and paid for afterwards, at whatever the
// rate has become by then, so the size of one piece is not limited.
class TokenBucket {
 public:
  // What is not spent is saved for up to `burst`, which makes up for a loop that wakes late.
  explicit TokenBucket(Duration burst) : burst_(burst) {}

  // A negative number gives back what was spent and not used.
  void Spend(double bytes) { bytes_ -= bytes; }

  // When the debt will have been paid at `rate` bytes a second, which must be positive.
  Instant ReadyAt(double rate, Instant now) {
    bytes_ += rate * Seconds(now - std::exchange(counted_at_, now));
    bytes_ = std::min(bytes_, rate * Seconds(burst_));
    if (bytes_ >= 0) return now;
    return now + std::chrono::ceil<Duration>(std::chrono::duration<double>(-bytes_ / rate));
  }

 private:
  Duration burst_;
  double bytes_ = 0;
  Instant counted_at_;
};

}  // namespace gimbal
