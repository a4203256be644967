#pragma once

#include <string>

#include "node/coordinator/coordinator_thread.h"
#include "node/monitor/monitor.h"

namespace gimbal {

// Only the active coordinator has metrics of the cluster.
absl::StatusOr<Checkup> CheckUpCoordinator(const std::string& name, CoordinatorThread& thread);

}  // namespace gimbal
