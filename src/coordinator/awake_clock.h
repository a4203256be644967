#pragma once

#include <algorithm>

#include "base/time.h"

namespace gimbal::coordination {

// A coordinator looks at the world at least this often.
inline constexpr Duration kCoordinatorTick = 25ms;

// Counts only the time for which this process was running. Silence is measured on it, so that a
// coordinator that was paused or starved does not blame others for what it slept through.
class AwakeClock : public Clock {
 public:
  explicit AwakeClock(const Clock& real) : real_(real), last_(real.Now()) {}

  void Advance() {
    const Instant now = real_.Now();
    awake_ += std::min(now - last_, 2 * kCoordinatorTick);
    last_ = now;
  }

  // Starts at Instant{}.
  Instant Now() const override { return awake_; }
  WallMs WallNow() const override { return real_.WallNow(); }

 private:
  const Clock& real_;
  Instant last_;
  Instant awake_;
};

}  // namespace gimbal::coordination
