#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "cli/credential_flags.h"
#include "io/net/address.h"
#include "server/coordinator/admin_json.h"

namespace gimbal {

// Long enough to outlast the loss of a coordinator and of etcd's leader together.
inline constexpr Duration kAdminTimeout = 10s;

// Calls the active coordinator, starting from any of those given. While none is active, or it asks
// for a repeat, the call is repeated for as long as `timeout`, and then fails with kUnavailable.
class AdminClient {
 public:
  AdminClient(std::vector<Endpoint> coordinators, AdminLogin login)
      : known_(std::move(coordinators)), login_(std::move(login)) {}

  absl::StatusOr<Json> Get(const std::string& path, Duration timeout = kAdminTimeout);
  absl::StatusOr<Json> Post(const std::string& path, const Json& body,
                            Duration timeout = kAdminTimeout);

 private:
  absl::StatusOr<Json> Call(const std::string& path, const Json* body, Duration timeout);
  absl::StatusOr<Json> Attempt(const std::string& path, const Json* body, Duration timeout);
  void TurnTo(const std::string& address);

  std::vector<Endpoint> known_;
  AdminLogin login_;
  size_t current_ = 0;
  // The current coordinator answered the last call as the active one.
  bool found_active_ = false;
  // The last refusal from any coordinator, which tells the operator more than another's silence.
  std::string last_refusal_;
};

}  // namespace gimbal
