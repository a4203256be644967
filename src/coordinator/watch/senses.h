#pragma once

#include "coordinator/awake_clock.h"
#include "coordinator/event_log.h"
#include "coordinator/watch/failure_detector.h"
#include "coordinator/watch/latencies.h"
#include "coordinator/watch/load.h"
#include "coordinator/watch/pulse.h"
#include "coordinator/watch/reports.h"

namespace gimbal::coordination {

// What a coordinator gathers whether it is active or not.
struct Senses {
  Senses(const Clock& real, Duration grace)
      : real_clock(real), clock(real), detector(clock, reports, events, grace) {}

  const Clock& real_clock;
  AwakeClock clock;
  EventLog events{clock};
  Reports reports{clock};
  FailureDetector detector;
  Load load;
  Latencies latencies{clock, load};
  Pulse pulse{clock};
};

}  // namespace gimbal::coordination
