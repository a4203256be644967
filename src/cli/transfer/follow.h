#pragma once

#include "transfer/follow.h"

namespace gimbal {

// Fills in the order's functions. The first SIGINT or SIGTERM asks for the cut-over, and the second
// ends the program.
absl::StatusOr<transfer::Tally> RunFollow(const transfer::Options& options,
                                          transfer::FollowOrder order);

}  // namespace gimbal
