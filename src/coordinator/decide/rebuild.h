#pragma once

#include <absl/status/status.h>

#include "coordinator/admin.h"
#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// For a map that etcd has lost: makes one from the servers' disks, unless it is a dry run. All of
// its tablets are unavailable, until a recovery has chosen their cuts. A dry run of an
// accepted loss gets kNotFound, since no shard says what it has before it has a map.
absl::Status RebuildMap(const Context& context, const RecoveryRequest& request);

}  // namespace gimbal::coordination
