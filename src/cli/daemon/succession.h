#pragma once

// How a server's process ends, and what it passes to the next one.

#include <absl/status/status.h>

#include <memory>

#include "cli/daemon/invocation.h"
#include "node/server/server.h"

namespace gimbal {

// With it `gimbal server` only says, by its exit status, whether it accepts TermsForMemory().
inline constexpr const char* kWouldAdoptFlag = "--would-adopt";

// Returns when the process should exit. If the server is told to restart, the process instead runs
// its program anew.
absl::Status ServeAndPassOn(std::unique_ptr<Server> server, const ServerOptions& options,
                            Invocation& invocation);

}  // namespace gimbal
