#pragma once

// What follows from servers stopping cleanly and coming back with their disks. See
// docs/architecture.md.

#include <absl/status/status.h>

#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// Tells every server to save its state and exit. Refuses, unless forced, if that would lose data.
absl::Status ShutDown(const Context& context, bool force);

// Puts each server that has the exact last state of an earlier incarnation in that one's place.
// This loses nothing, and so needs no operator.
void SeatHeirs(const Context& context);

// Gives a server that has just started seats for what it has loaded, if it would be given copies
// anyway. Lets it free the rest, once all of that is served without it.
void ReleaseLoadedCopies(const Context& context);

}  // namespace gimbal::coordination
