#pragma once

#include <absl/status/statusor.h>

#include "bench/report/recording.h"
#include "bench/run/plan.h"

namespace gimbal::bench {

// Writes every key of the workload once. Returns the bytes of the keys and values.
absl::StatusOr<uint64_t> Load(const Plan& plan);

// Sends the traffic, through the whole schedule.
absl::StatusOr<Recording> Run(const Plan& plan);

}  // namespace gimbal::bench
