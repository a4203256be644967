#include "node/server/server_gateway.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <system_error>
#include <utility>

namespace gimbal {
namespace {

// Each thread has its own connection to every server, so fewer make fuller packets. But the gateway
// takes about half as much CPU time as the shards do.
constexpr size_t kShardsPerThread = 2;

gateway::Worker::Setup SetupFor(const GatewayFlags& flags, bool are_guests,
                                const ServerInfo& server, const Credentials& credentials,
                                const SharedNodeState& node, std::shared_ptr<ClientSpread> shards,
                                const MemoryPool& pool) {
  const size_t usual_threads =
      are_guests ? server.shards : (server.shards + kShardsPerThread - 1) / kShardsPerThread;
  const size_t threads = flags.threads != 0 ? flags.threads : usual_threads;
  const ClientAddress own = server.AddressForClients();
  // Clients in cluster mode must not take it for the server's own node.
  gateway::Worker::Setup setup = GatewayPort::SetupFor({.id = ServerId{DrawIncarnation()},
                                                        .name = server.name,
                                                        .host = server.gateway.host,
                                                        .zone = server.zone,
                                                        .port = server.gateway.port,
                                                        .memory_budget = server.memory_budget,
                                                        .has_tls = server.has_tls},
                                                       threads, pool.ClientLimit(), {});
  setup.cluster.seeds = {Endpoint{own.host, own.port}.ToString()};
  setup.cluster.zone = server.zone;
  setup.cluster.home = setup.cluster.seeds.front();
  if (server.has_tls) setup.cluster.login.tls_ca_file = gateway::Network::kServersOwnTls;
  setup.users = credentials.users.value_or(Users());
  setup.scripts_are_off = credentials.scripts_are_off;
  setup.inside = {credentials.peer_secret, credentials.tls, own,
                  [shards = std::move(shards)](Socket duct) {
                    shards->Deal(kPrimaryPort, {std::move(duct), nullptr, SystemClock().Now()});
                  }};
  setup.shared->rate_limits = node.rate_limits;
  setup.shared->delay_notes = node.delay_notes;
  setup.memory_shares = 3 * threads;
  setup.are_guests = are_guests;
  return setup;
}

bool IsLoopback(const ClientAddress& address) {
  const std::optional<Address> numeric = Address::FromNumeric({address.host, address.port});
  return numeric && numeric->IsLoopback();
}

}  // namespace

ClientAddress GatewayFlags::AddressForClients(const ServerInfo& server) const {
  if (announced) return {announced->host, announced->port};
  return port == 0 ? ClientAddress{} : ClientAddress{server.AddressForClients().host, port};
}

absl::Status GatewayFlags::Check(const Identity& identity, int ports_used) const {
  if (port == 0 && (announced || threads != 0)) {
    return absl::InvalidArgumentError(
        "--gateway-threads and --announce-gateway need a --gateway-port");
  }
  if (port >= identity.port && port < identity.port + ports_used) {
    return absl::InvalidArgumentError(
        fmt::format("--gateway-port {} is among the server's own ports, {} to {}", port,
                    identity.port, identity.port + ports_used - 1));
  }
  return absl::OkStatus();
}

ServerGateway::ServerGateway(const GatewayFlags& flags, SpareCore spare, Socket bound,
                             const ServerInfo& server, const Credentials& credentials,
                             const SharedNodeState& node, std::shared_ptr<ClientSpread> shards,
                             MemoryPool& pool, Handshaker& handshaker)
    : server_(server),
      names_successors_(flags.announced || IsLoopback(server.gateway)),
      are_guests_(flags.threads == 0 && spare == SpareCore::kNone),
      port_(SetupFor(flags, are_guests_, server, credentials, node, std::move(shards), pool), pool,
            handshaker),
      bound_(std::move(bound)) {}

void ServerGateway::FollowMap(const ClusterMap& map) {
  gateway::Peers peers = gateway::Peers::Of(map, server_);
  if (!names_successors_) peers.successors.clear();
  if (!bound_ && peers == peers_) return;
  peers_ = std::move(peers);
  port_.SetPeers(peers_);
  if (!bound_) return;
  Socket listener = *std::exchange(bound_, std::nullopt);
  if (!listener.StartListening()) {
    return spdlog::error("the gateway cannot listen on port {}: {}", listener.LocalPort(),
                         std::generic_category().message(errno));
  }
  spdlog::info("the gateway listens on port {}", listener.LocalPort());
  port_.AcceptFrom(std::move(listener), /*is_unix=*/false);
}

}  // namespace gimbal
