#pragma once

#include <CLI/CLI.hpp>

#include "transfer/redis/follow/follow.h"

namespace gimbal {

// Adds --follow, which it returns, and the flags that go with that.
CLI::Option* AddFollowFlags(CLI::App& app, transfer::FollowOrder& order);

// Takes the operator's wishes from signals, and tells how it goes on standard error.
absl::StatusOr<transfer::Tally> RunFollow(const transfer::Options& options,
                                          transfer::FollowOrder order);

}  // namespace gimbal
