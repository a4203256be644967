#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "io/net/socket.h"

namespace gimbal {

// Listens on a Unix socket. A socket file that nobody listens on any more is replaced.
absl::StatusOr<Socket> ListenAtPath(const std::string& path);

}  // namespace gimbal
