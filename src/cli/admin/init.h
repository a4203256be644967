#pragma once

#include "cli/admin/admin_client.h"

namespace gimbal {

// Waits for that many servers, lays the tablets out, and returns the status once they serve.
// Harmless to repeat.
absl::StatusOr<Json> InitCluster(AdminClient& client, size_t servers, Duration patience);

}  // namespace gimbal
