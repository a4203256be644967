#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <optional>

#include "node/identity.h"
#include "node/server/client_spread.h"
#include "node/server/cpus.h"
#include "node/server/gateway_port.h"

namespace gimbal {

struct GatewayFlags {
  // Zero for no gateway.
  uint16_t port = 0;
  // What clients are told, if not that port on the host that the server announces.
  std::optional<Endpoint> announced;
  // Zero for one to every two shards, or none if the shards leave no core to spare.
  uint16_t threads = 0;

  ClientAddress AddressForClients(const ServerInfo& server) const;
  // A server uses `ports_used` ports from its identity's.
  absl::Status Check(const Identity& identity, int ports_used) const;
};

// The gateway of a server. It refuses connections until the server has a map, so a load balancer
// sends it no client that it could not serve.
class ServerGateway {
 public:
  // The gateway is assured of a third of the memory for clients, and the shards of the rest.
  static constexpr size_t MemorySharesOfShards(size_t shards) { return (3 * shards + 1) / 2; }

  // `bound` does not listen yet. `node` is what the server's shards share.
  ServerGateway(const GatewayFlags& flags, SpareCore spare, Socket bound, const ServerInfo& server,
                const Credentials& credentials, const SharedNodeState& node,
                std::shared_ptr<ClientSpread> shards, MemoryPool& pool, Handshaker& handshaker);

  // For one of the shards, with each new map.
  void FollowMap(const ClusterMap& map);
  GatewayPort& port() { return port_; }
  // What that shard's thread must run. Null if the gateway has threads of its own.
  gateway::Worker* GuestOf(uint16_t shard) { return are_guests_ ? &port_.worker(shard) : nullptr; }

 private:
  const ServerInfo server_;
  // Otherwise its clients may come through a load balancer, and reach no server by themselves.
  const bool names_successors_;
  const bool are_guests_;
  GatewayPort port_;
  // Until it listens.
  std::optional<Socket> bound_;
  gateway::Peers peers_;
};

}  // namespace gimbal
