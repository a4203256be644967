#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "command/users.h"
#include "crypto/tls.h"
#include "io/peer/peer_link.h"

namespace gimbal {

// Whoever can reach a peer port gets a signature, and can then guess at leisure.
inline constexpr size_t kSecretBytesMin = 16;

// The token of the HTTP ports. Copies share its value, and may be used by different threads.
class Token {
 public:
  Token() = default;
  explicit Token(std::string value) { Set(std::move(value)); }

  std::string Get() const;
  void Set(std::string value);

 private:
  struct Shared {
    std::mutex mutex;
    std::string value;
  };

  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

// The paths of the credentials that can be reloaded; empty for those that are not in use.
struct CredentialFiles {
  std::string token;
  std::string users;
  TlsFiles tls;
};

// What a server, a coordinator or a proxy demands of others. Whatever is empty is not demanded.
struct Credentials {
  // False for a proxy, which needs no secret.
  bool has_peers = true;
  // Shared by all servers and coordinators.
  std::string peer_secret;
  Token token;
  // Nothing on a coordinator, which has no port for clients.
  std::optional<Users> users;
  bool scripts_are_off = false;
  // For every port, and for dialling peers.
  TlsContext tls;
  CredentialFiles files;

  // Reads `files` again. The new token and certificates take effect in every copy of this object,
  // and the new users only in this one. If any file is bad, nothing changes.
  absl::Status Reload();

  PeerSecurity ForPeers() const { return {peer_secret, tls}; }
  // The flags that would close the ports that are open to all; empty if none is.
  std::string MissingFlags() const;
};

// Its first line, which only comments may follow. Errors never quote the file's contents.
absl::StatusOr<std::string> ReadSecret(const std::string& path, size_t bytes_min);
// Lines of NAME read-only|read-write PASSWORD; blank ones and those that start with # are skipped.
absl::StatusOr<Users> ReadUsers(const std::string& path);

}  // namespace gimbal
