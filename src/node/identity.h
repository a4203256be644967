#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <cstdint>
#include <string>

#include "io/net/socket.h"
#include "node/credentials.h"
#include "wire/coverage.h"

namespace gimbal {

// What a server or a coordinator is called, where it listens, and whom it lets in.
struct Identity {
  std::string name;
  // What others are told.
  std::string host = "127.0.0.1";
  // What is listened on; the host if empty.
  std::string bind;
  uint16_t port = 0;
  Credentials credentials;
  bool insecure = false;
  // See ServerInfo::announced.
  ClientAddress announced;

  // Refuses to expose a process that has no credentials, and ports that do not exist.
  absl::Status Check(int ports_used) const;

  Endpoint Bound(uint16_t any_port) const { return {bind.empty() ? host : bind, any_port}; }
};

// A coordinator's --port is for people; servers connect to the next one.
inline uint16_t CoordinatorPeerPort(uint16_t port) { return port + 1; }

// Differs from one start to the next, and is never zero.
uint64_t DrawIncarnation();

}  // namespace gimbal
