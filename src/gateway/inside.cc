#include "gateway/inside.h"

namespace gimbal::gateway {

Peers Peers::Of(const ClusterMap& map) {
  Peers peers;
  for (const auto& [id, server] : map.servers()) {
    if (!map.IsLive(id)) continue;
    peers.some_need_passwords |= server.version.starts_with("0.3.");
    if (server.announced == ClientAddress{}) continue;
    peers.aliases.push_back({server.AddressForClients(),
                             {server.host, server.port},
                             static_cast<uint16_t>(2 * server.shards)});
  }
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
