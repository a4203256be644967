#pragma once

#include <absl/status/statusor.h>

#include "bench/report/recording.h"
#include "bench/run/plan.h"

namespace gimbal::bench {

// Sends the traffic, through the whole schedule.
absl::StatusOr<Recording> Run(const Plan& plan);

}  // namespace gimbal::bench
