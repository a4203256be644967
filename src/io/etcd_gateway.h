#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/time.h"
#include "io/address.h"

namespace httplib {
class Client;
}

namespace gimbal {

// Blocking calls to an etcd cluster's JSON gateway. Each call is one attempt, at one member; after
// a failure the next goes to another.
class EtcdGateway {
 public:
  // http://HOST:PORT[,...]
  static absl::StatusOr<std::vector<Endpoint>> ParseUrls(const std::string& urls);

  explicit EtcdGateway(const std::vector<Endpoint>& members);
  ~EtcdGateway();

  absl::StatusOr<nlohmann::json> Call(const std::string& path, const nlohmann::json& request);

 private:
  absl::StatusOr<nlohmann::json> Post(const std::string& path, const std::string& body);
  Duration Timeout(size_t request_bytes) const;

  const std::vector<Endpoint> members_;
  std::vector<std::unique_ptr<httplib::Client>> clients_;
  size_t current_ = 0;
  int failures_in_a_row_ = 0;
  Duration recent_latency_{};
};

}  // namespace gimbal
