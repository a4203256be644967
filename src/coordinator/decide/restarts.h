#pragma once

// What follows from servers stopping and coming back with their disks. See docs/disk.md.

#include <absl/status/statusor.h>

#include <vector>

#include "coordinator/decide/context.h"
#include "coordinator/decide/moves.h"
#include "coordinator/decide/repair.h"

namespace gimbal::coordination {

// Tells every server to save its state and exit. Refuses, unless forced, if that would lose data.
absl::Status ShutDown(const Context& context, bool force);

// Puts each server that has the exact last state of an earlier incarnation in that one's place.
// This loses nothing, and so needs no operator.
void SeatHeirs(const Context& context, Moves& moves);

// Lets a server free what it loaded, once all of that is served without it.
void ReleaseLoadedCopies(const Context& context);

// Accepts the loss of the last moments before a crash, and no more: it refuses while a server is
// away, or unless the disks have all of the unavailable slots. If etcd has lost the map, it makes
// one from the disks.
absl::StatusOr<std::vector<SlotRange>> RecoverFromDisks(const Context& context, Repair& repair);

}  // namespace gimbal::coordination
