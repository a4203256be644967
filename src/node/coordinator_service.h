#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <thread>
#include <vector>

#include "node/identity.h"

namespace httplib {
class Server;
}

namespace gimbal {

class CoordinatorThread;

struct CoordinatorOptions {
  Identity identity{.port = 7400};
  std::vector<Endpoint> etcd;
};

inline constexpr int kCoordinatorPortCount = 2;

// A running coordinator and its admin API, which serve until it is destroyed.
class CoordinatorService {
 public:
  static absl::StatusOr<std::unique_ptr<CoordinatorService>> Start(
      const CoordinatorOptions& options);

  CoordinatorService(const CoordinatorOptions& options, Socket peer_listener,
                     std::unique_ptr<httplib::Server> http);
  ~CoordinatorService();

 private:
  std::unique_ptr<CoordinatorThread> coordinator_;
  std::unique_ptr<httplib::Server> http_;
  std::thread http_thread_;
};

}  // namespace gimbal
