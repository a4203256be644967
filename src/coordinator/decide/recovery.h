#pragma once

// Going on from the servers' disks after every copy in memory was lost. See docs/disk.md.

#include <absl/status/statusor.h>

#include <vector>

#include "coordinator/decide/context.h"
#include "coordinator/decide/repair.h"

namespace gimbal::coordination {

// The disks of live servers have each of its slots, in a complete copy that is not known to be old.
bool IsAllOnDisks(const Context& context, const Tablet& tablet);

// It is unavailable, or a source of its recovery failed before any epoch of that had started. An
// owner of format 3 then waits for a new acceptance, and does not report that it does.
bool NeedsAnAcceptance(const Context& context, const Tablet& tablet);

// Accepts the loss of the last moments before a crash, and no more: it refuses while a server is
// away, or unless the disks have all of the unavailable slots. If etcd has lost the map, it makes
// one from the disks.
absl::StatusOr<std::vector<SlotRange>> RecoverFromDisks(const Context& context, Repair& repair);

}  // namespace gimbal::coordination
