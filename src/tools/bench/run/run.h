#pragma once

#include <absl/status/statusor.h>

#include "tools/bench/report/recording.h"
#include "tools/bench/run/plan.h"

namespace gimbal::bench {

// Sends the traffic, through the whole schedule.
absl::StatusOr<Recording> Run(const Plan& plan);

}  // namespace gimbal::bench
