#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "check/workload/workload.h"
#include "sim/cluster/cluster.h"

namespace gimbal::sim {

// `gimbal proxy` without its sockets: the real sessions on the real client. The application is on
// the same machine, and pipelines its requests on a few connections.
class ProxyProcess {
 public:
  // No outage of a server excuses a late answer from here.
  static constexpr check::EndpointId kEndpoint = UINT32_MAX;

  static std::unique_ptr<ProxyProcess> Start(World& world, Cluster& cluster, Host host);
  virtual ~ProxyProcess() = default;

  // Gets the request, with its connection and its position noted, and all its replies together.
  using Done = std::function<void(const check::Request&, std::string_view)>;
  virtual void Send(check::Request request, Done done) = 0;
};

}  // namespace gimbal::sim
