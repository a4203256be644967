#pragma once

#include <string>

#include "server/coordinator/coordinator_thread.h"
#include "server/monitor/monitor.h"

namespace gimbal {

// Only the active coordinator has metrics of the cluster.
absl::StatusOr<HealthReport> CoordinatorHealth(const std::string& name, CoordinatorThread& thread);

}  // namespace gimbal
