#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "crypto/tls.h"
#include "io/net/address.h"
#include "io/net/host_addresses.h"

namespace httplib {
class ClientImpl;
}

namespace gimbal {

struct EtcdCluster {
  // http://HOST:PORT[,...], or all with https, for which `files` are used.
  static absl::StatusOr<EtcdCluster> Parse(const std::string& urls, const TlsFiles& files);

  std::vector<Endpoint> members;
  std::optional<TlsFiles> tls;
  // Copies share it. When it is raised, each gateway reads the files again before its next call.
  std::shared_ptr<std::atomic<uint32_t>> tls_version = std::make_shared<std::atomic<uint32_t>>();
};

// Blocking calls to an etcd cluster's JSON gateway. Each call is one attempt, at one member; after
// a failure the next goes to another.
class EtcdGateway {
 public:
  explicit EtcdGateway(const EtcdCluster& cluster);
  ~EtcdGateway();

  // It allows time for the request, and for a reply of `reply_bytes`.
  absl::StatusOr<nlohmann::json> Call(const std::string& path, const nlohmann::json& request,
                                      size_t reply_bytes = 0);

 private:
  // How one kind of call has fared lately. Writes wait for disks, so reads say nothing of them.
  struct Pace {
    Duration Timeout(size_t bytes) const;

    int failures_in_a_row = 0;
    Duration latency{};
    Instant called_at;
  };

  void MakeClients();
  absl::StatusOr<nlohmann::json> Post(const std::string& path, const std::string& body,
                                      Duration timeout);

  const EtcdCluster cluster_;
  uint32_t tls_version_ = 0;
  std::vector<std::unique_ptr<httplib::ClientImpl>> clients_;
  std::vector<HostAddresses> addresses_;
  size_t current_ = 0;
  int failures_in_a_row_ = 0;
  // By path.
  std::map<std::string, Pace> paces_;
};

}  // namespace gimbal
