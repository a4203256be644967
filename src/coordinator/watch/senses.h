#pragma once

#include "coordinator/awake_clock.h"
#include "coordinator/event_log.h"
#include "coordinator/watch/links.h"
#include "coordinator/watch/load.h"
#include "coordinator/watch/pulse.h"
#include "coordinator/watch/reports.h"

namespace gimbal::coordination {

// What a coordinator gathers whether it is active or not.
struct Senses {
  Senses(const Clock& real, Duration grace)
      : real_clock(real), clock(real), links(clock, reports, grace) {}

  const Clock& real_clock;
  AwakeClock clock;
  Reports reports{clock};
  Links links;
  Load load;
  Pulse pulse{clock};
  EventLog events{clock};
};

}  // namespace gimbal::coordination
