#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "gimbal/client.h"
#include "node/http/http_server.h"
#include "node/identity.h"
#include "node/monitor/monitor.h"
#include "node/server/gateway_port.h"
#include "node/server/handshaker.h"
#include "store/memory/memory_pool.h"

namespace gimbal {

struct ProxyOptions {
  Identity identity{.name = "proxy", .credentials = {.has_peers = false, .users = Users()}};
  std::vector<Endpoint> servers;
  // With which it logs in to the cluster, for all its clients.
  client::Login login;
  // See client::Options.
  std::string zone;
  std::string socket_path;
  uint16_t threads = 1;
  uint64_t memory_bytes = uint64_t{512} << 20;
  gateway::Timeouts timeouts;
};

// A gateway in a process of its own, without shards.
// See docs/clients.md.
class Proxy {
 public:
  // It listens at once. Requests wait until it has the cluster's map, or for their timeout.
  static absl::StatusOr<std::unique_ptr<Proxy>> Start(const ProxyOptions& options);

  explicit Proxy(const ProxyOptions& options);
  ~Proxy();

  absl::Status ReloadCredentials();
  void Leave();
  bool HasLeft() const;

 private:
  absl::StatusOr<Checkup> CheckUp() const;
  void ReportFirstContact() const;

  const std::string name_;
  Credentials credentials_;
  // It holds no data, and only gives the connections their budget.
  MemoryPool pool_;
  std::optional<GatewayPort> gateway_;
  // It calls the gateway, so it must end before that is destroyed.
  Handshaker handshaker_;
  // Empty unless it has made that file.
  std::string socket_path_;
  std::atomic<bool> leaving_ = false;
  std::unique_ptr<HttpServer> http_;
};

}  // namespace gimbal
