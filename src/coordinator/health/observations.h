#pragma once

#include <algorithm>

#include "base/time.h"
#include "coordinator/event_log.h"
#include "coordinator/health/failure_detector.h"
#include "coordinator/health/latencies.h"
#include "coordinator/health/latency_history.h"
#include "coordinator/health/load.h"
#include "coordinator/health/reports.h"

namespace gimbal::coordination {

// A coordinator reviews the cluster at least this often.
inline constexpr Duration kCoordinatorTick = 25ms;

// A clock that counts only the time for which this process was running. Silence is measured on it,
// so that a coordinator that was paused or starved does not blame others for the reports that it
// missed.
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

// What a coordinator gathers whether it is active or not.
struct Observations {
  Observations(const Clock& real, Duration extra_timeout)
      : real_clock(real), clock(real), detector(clock, reports, events, extra_timeout) {}

  const Clock& real_clock;
  AwakeClock clock;
  EventLog events{clock};
  Reports reports{clock};
  FailureDetector detector;
  Load load;
  Latencies latencies{clock, load};
  LatencyHistory latency_history{clock};
};

}  // namespace gimbal::coordination
