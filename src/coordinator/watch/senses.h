#pragma once

#include "coordinator/awake_clock.h"
#include "coordinator/event_log.h"
#include "coordinator/watch/latencies.h"
#include "coordinator/watch/links.h"
#include "coordinator/watch/load.h"
#include "coordinator/watch/patience.h"
#include "coordinator/watch/pulse.h"
#include "coordinator/watch/reports.h"

namespace gimbal::coordination {

// What a coordinator gathers whether it is active or not.
struct Senses {
  Senses(const Clock& real, Duration grace)
      : real_clock(real), clock(real), patience(clock, events, grace) {}

  const Clock& real_clock;
  AwakeClock clock;
  EventLog events{clock};
  Patience patience;
  Reports reports{clock, patience};
  Links links{clock, reports, patience};
  Load load;
  Latencies latencies{clock, load};
  Pulse pulse{clock};
};

}  // namespace gimbal::coordination
