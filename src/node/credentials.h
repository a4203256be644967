#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>

#include "command/users.h"
#include "crypto/tls.h"
#include "io/peer/peer_link.h"

namespace gimbal {

// What a server or a coordinator demands of others. Whatever is empty is not demanded.
struct Credentials {
  // Shared by all servers and coordinators.
  std::string peer_secret;
  // For the HTTP ports.
  std::string token;
  // Nothing on a coordinator, which has no port for clients.
  std::optional<Users> users;
  // For every port, and for dialling peers.
  TlsContext tls;

  PeerSecurity ForPeers() const { return {peer_secret, tls}; }
  // The flags that would close the ports that are open to all; empty if none is.
  std::string MissingFlags() const;
};

// Its first line. Errors never quote the file's contents.
absl::StatusOr<std::string> ReadSecret(const std::string& path, size_t bytes_min);
// Lines of NAME read-only|read-write PASSWORD; blank ones and those that start with # are skipped.
absl::StatusOr<Users> ReadUsers(const std::string& path);

}  // namespace gimbal
