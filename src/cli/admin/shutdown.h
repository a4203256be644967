#pragma once

#include "cli/admin/admin_client.h"

namespace gimbal {

// Stops every server, and returns their names once each has said that its state is on its disk.
absl::StatusOr<Json> ShutDownServers(AdminClient& client, bool force, Duration patience);

}  // namespace gimbal
