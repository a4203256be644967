#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <memory>
#include <vector>

#include "io/etcd/etcd_gateway.h"
#include "node/identity.h"

namespace gimbal {

class CoordinatorThread;
class HttpServer;

struct CoordinatorOptions {
  Identity identity{.port = 7400};
  EtcdCluster etcd;
  std::chrono::milliseconds grace{};
  bool auto_recover = false;
};

inline constexpr int kCoordinatorPortCount = 2;

// A running coordinator and its admin API, which serve until it is destroyed.
class CoordinatorService {
 public:
  static absl::StatusOr<std::unique_ptr<CoordinatorService>> Start(
      const CoordinatorOptions& options);

  CoordinatorService(const CoordinatorOptions& options, Socket peer_listener,
                     std::unique_ptr<HttpServer> http);
  ~CoordinatorService();

  // See Credentials::Reload(). The certificates for etcd are read again too.
  absl::Status ReloadCredentials();

  // Lets a standby take over. HasLeft() is true within a bounded time.
  void Leave();
  bool HasLeft() const;

 private:
  Credentials credentials_;
  EtcdCluster etcd_;
  std::unique_ptr<CoordinatorThread> coordinator_;
  std::unique_ptr<HttpServer> http_;
};

}  // namespace gimbal
