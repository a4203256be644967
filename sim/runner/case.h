#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/fields.h"
#include "sim/world/world.h"

namespace gimbal::sim {

// What a run got through, since idle time alone proves nothing.
struct Tally {
  uint64_t operations = 0;
  uint64_t moves = 0;
  uint64_t faults = 0;
  // Of writes, from the last fault on, wherever the run demands service within the bound.
  Duration longest_outage{};
  GIMBAL_FIELDS(operations, moves, faults, longest_outage)
};

// One run of one cluster. It throws Failure, or trips a CHECK, if a promise is broken.
struct Case {
  std::string name;
  std::function<Tally(World&)> run;
  // Beyond this it has hung. Processor time, so that a busy machine does not matter.
  int seconds_max = 60;
};

}  // namespace gimbal::sim
