#pragma once

#include <absl/status/status.h>

#include <atomic>

#include "bench/run/plan.h"
#include "bench/run/recorder.h"

namespace gimbal::bench {

// Runs the events, and tells the recorder of each period. It stops early if a command fails. A
// driven schedule may also change the generators' `rate`.
absl::Status Follow(const Schedule& schedule, Recorder& recorder, std::atomic<double>& rate);

}  // namespace gimbal::bench
