#pragma once

#include <absl/status/status.h>

#include <filesystem>

#include "cli/local/local_plan.h"

namespace gimbal {

// etcd's members keep each other's URLs in their data, and those of a folder that 0.2.0 made
// without
// --secure have no TLS. This changes them to the plan's, and leaves nothing running. If it is
// interrupted, the next call goes on.
absl::Status SecureEtcdsPeers(const std::filesystem::path& dir, const LocalPlan& plan);

}  // namespace gimbal
