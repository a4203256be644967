#pragma once

#include <memory>
#include <string>

#include "node/server/server.h"

namespace gimbal {

// For a server that has left, and whose copies are needed until its successor has loaded them.
// It goes on as their donor in a child process, so that this one is free to exit or to start again.
// See journal/a-donor-outlasts-a-restart.md.
void LeaveADonorBehind(std::unique_ptr<Server> server, const std::string& name);

}  // namespace gimbal
