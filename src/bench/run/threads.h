#pragma once

#include <absl/status/status.h>

#include <functional>
#include <future>
#include <span>
#include <vector>

#include "bench/run/plan.h"

namespace gimbal::bench {

// Pins the calling thread to its CPU, if there are any, and makes its sleeps end on time.
absl::Status PrepareThread(std::span<const int> cpus, size_t thread);

using Threads = std::vector<std::future<absl::Status>>;

// Starts each of the plan's threads on its CPU, and there calls `work` with its number.
Threads OnEachThread(const Plan& plan, const std::function<absl::Status(size_t)>& work);
// Waits for all, and gives the first failure.
absl::Status Join(Threads threads);

}  // namespace gimbal::bench
