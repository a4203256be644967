#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "cli/credential_flags.h"
#include "io/net/address.h"
#include "io/net/http_client.h"
#include "node/coordinator/admin_json.h"

namespace gimbal {

// Long enough to outlast the loss of a coordinator and of etcd's leader together.
inline constexpr Duration kAdminPatience = 10s;

// Calls the active coordinator, starting from any of those given. While none is active, or it asks
// for a repeat, the call is repeated for as long as `patience`, and then fails with kUnavailable.
class AdminClient {
 public:
  AdminClient(std::vector<Endpoint> coordinators, AdminLogin login)
      : known_(std::move(coordinators)), login_(std::move(login)) {}

  absl::StatusOr<Json> Get(const std::string& path, Duration patience = kAdminPatience);
  absl::StatusOr<Json> Post(const std::string& path, const Json& body,
                            Duration patience = kAdminPatience);

  // Some try of a Post() got no verdict, and so may have been carried out.
  bool has_an_unanswered_change() const { return has_an_unanswered_change_; }

 private:
  absl::StatusOr<Json> Call(const std::string& path, const Json* body, Duration patience);
  absl::Status FindActive(Duration timeout);
  absl::StatusOr<Json> Attempt(const std::string& path, const Json* body, Duration timeout);
  void TurnTo(const std::string& address);

  std::vector<Endpoint> known_;
  std::map<Endpoint, HttpClient> clients_;
  AdminLogin login_;
  size_t current_ = 0;
  // The current one answered the last call as the active coordinator.
  bool found_active_ = false;
  bool has_an_unanswered_change_ = false;
  // What a coordinator last said, which tells more than another's silence.
  std::string last_refusal_;
};

}  // namespace gimbal
