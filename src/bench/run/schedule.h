#pragma once

#include "bench/run/plan.h"
#include "bench/run/recorder.h"

namespace gimbal::bench {

// Goes through the periods and runs their commands. It stops early if one of those fails.
void Follow(const Schedule& schedule, Recorder& recorder);

}  // namespace gimbal::bench
