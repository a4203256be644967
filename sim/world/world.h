#pragma once

#include "sim/world/network.h"
#include "sim/world/random.h"
#include "sim/world/scheduler.h"
#include "sim/world/trace.h"

namespace gimbal::sim {

// All that simulated processes share.
struct World {
  World(uint64_t seed, Verbosity verbosity)
      : random(seed), trace(scheduler, verbosity), network(scheduler, random, trace) {}

  Instant now() const { return scheduler.now(); }

  Random random;
  Scheduler scheduler;
  Trace trace;
  Network network;
  // Numbers the clients' connections.
  uint32_t connections_opened = 0;
};

}  // namespace gimbal::sim
