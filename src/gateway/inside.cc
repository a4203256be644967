#include "gateway/inside.h"

#include <utility>

namespace gimbal::gateway {

Peers Peers::Of(const ClusterMap& map, const ServerInfo& self) {
  Peers peers;
  std::vector<ClientAddress> elsewhere;
  for (const auto& [id, server] : map.servers()) {
    if (!map.IsLive(id)) continue;
    peers.some_need_passwords |= server.version.starts_with("0.3.");
    if (server.gateway.port != 0 && server.name != self.name && server.state == ServerState::kUp &&
        server.absence == PlannedAbsence::kNone) {
      (server.zone == self.zone ? peers.successors : elsewhere).push_back(server.gateway);
    }
    if (server.announced == ClientAddress{}) continue;
    peers.aliases.push_back({server.AddressForClients(),
                             {server.host, server.port},
                             static_cast<uint16_t>(2 * server.shards)});
  }
  if (peers.successors.empty()) peers.successors = std::move(elsewhere);
  return peers;
}

ClientAddress Peers::RealAddressOf(const ClientAddress& announced) const {
  for (const Alias& alias : aliases) {
    const int offset = announced.port - alias.announced.port;
    if (announced.host == alias.announced.host && offset >= 0 && offset < alias.ports) {
      return {alias.real.host, static_cast<uint16_t>(alias.real.port + offset)};
    }
  }
  return announced;
}

}  // namespace gimbal::gateway
