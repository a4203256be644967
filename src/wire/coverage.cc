#include "wire/coverage.h"

#include <optional>

#include "wire/cluster_map.h"

namespace gimbal {

// Some clients refuse a map with a gap, and none does anything useful with a dead address. So a
// tablet's primary is its first live member, which is about to be made owner if it is not yet. With
// none it is the next tablet's primary, or any live node, which will say what is wrong. Every node
// must name the same one, or the coordinator could not know where clients look for the slots.
std::vector<ServerId> ClusterMap::Primaries() const {
  const auto first_live_member = [&](const Tablet& tablet) -> std::optional<ServerId> {
    for (const NodeId member : tablet.members) {
      if (IsLive(member.server)) return member.server;
    }
    return std::nullopt;
  };
  std::optional<ServerId> next;
  for (size_t i = 0; i < tablets_.size() && !next; ++i) next = first_live_member(tablets_[i]);
  for (auto server = servers_.begin(); server != servers_.end() && !next; ++server) {
    if (IsLive(server->first)) next = server->first;
  }
  std::vector<ServerId> primaries(tablets_.size());
  for (size_t i = tablets_.size(); i-- > 0;) {
    if (const std::optional<ServerId> member = first_live_member(tablets_[i])) next = member;
    primaries[i] = next.value_or(tablets_[i].Owner().server);
  }
  return primaries;
}

ClientAddress ClusterMap::AddressOf(ServerId primary) const {
  const ServerInfo* server = FindServer(primary);
  return server == nullptr ? ClientAddress{} : server->AddressForClients();
}

BySweep<SlotSet> ClusterMap::CoverageOf(const ClientAddress& address) const {
  const auto found = coverage_.find(address);
  return found == coverage_.end() ? BySweep<SlotSet>{} : found->second;
}

}  // namespace gimbal
