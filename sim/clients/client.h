#pragma once

#include <compare>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "check/workload/commands.h"
#include "sim/clients/connection.h"
#include "sim/cluster/cluster.h"

namespace gimbal::sim {

using check::Command;

// A port, and the shard that takes the connection. Whichever incarnation is running answers there.
struct Address {
  ServerNumber server = 0;
  uint16_t shard = 0;
  PortOffset port = kPrimaryPort;

  static Address Of(NodeId node) { return {NumberOf(node), node.shard}; }
  static Address Of(const ClientAddress& told);
  check::EndpointId AsEndpoint() const {
    return check::EndpointId{server} * kPortsPerServer + shard;
  }
  auto operator<=>(const Address&) const = default;
};

// Where a MOVED reply points; nothing for any other reply.
std::optional<Address> RedirectIn(std::string_view reply);

// A machine that talks to servers.
class Client {
 public:
  Client(World& world, Cluster& cluster) : cluster_(cluster), host_(world.network.AddHost()) {}

  Client(Cluster& cluster, Host host) : cluster_(cluster), host_(host) {}

  Host host() const { return host_; }

  // The connection on which Call() pipelines its requests. Null if nothing listens there.
  std::shared_ptr<Connection> SharedConnection(Address to, bool read_only);

  // False, and `done` is dropped, if nothing listens there.
  bool Call(Address to, bool read_only, std::span<const std::string> arguments,
            Connection::Done done);

  // The same on a connection of its own, so that it waits behind no other call.
  bool CallAlone(Address to, bool read_only, std::span<const std::string> arguments,
                 Connection::Done done);

  // A new connection. Null if nothing listens there.
  std::shared_ptr<Connection> Connect(Address to, bool read_only);

 private:
  Cluster& cluster_;
  const Host host_;
  std::map<std::pair<Address, bool>, std::shared_ptr<Connection>> connections_;
};

}  // namespace gimbal::sim
