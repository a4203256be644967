#include "command/node/topology.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace gimbal {
namespace {

constexpr size_t kReplicas = kCopies - 1;

// All servers must list the same replicas, or they would redirect each other's readers. Those of
// 0.3 use any of a server's ports, and so do simulated ones that name no version.
bool MayKeepAddresses(const ClusterMap& map) {
  return std::ranges::none_of(map.servers(), [&](const auto& entry) {
    const std::string& version = entry.second.version;
    return map.IsLive(entry.first) && (version.empty() || version.starts_with("0.3."));
  });
}

// Gives every primary one of its backups, and then a second. A server has ports for only so many
// primaries, so this is a bipartite matching.
class ReplicaMatching {
 public:
  explicit ReplicaMatching(const ClusterMap& map)
      : map_(map), keeps_addresses_(MayKeepAddresses(map)) {}

  // The other shards' client ports, and then the ports for peers, which serve clients too.
  size_t CountPorts(const ServerInfo& server) const {
    const size_t all = size_t{2} * server.shards - 1;
    return keeps_addresses_ ? std::min(all, kReplicas) : all;
  }

  void AddTablet(const Tablet& tablet, ServerId primary) {
    std::vector<Candidate>& candidates = candidates_[primary];
    for (const NodeId member : tablet.members) {
      if (member.server == primary) continue;
      auto found = std::ranges::find(candidates, member.server, &Candidate::server);
      if (found == candidates.end()) found = candidates.insert(found, {member.server});
      found->slots += tablet.slots.Size();
    }
  }

  // For each server, the primaries that it is a replica of.
  const std::map<ServerId, std::vector<ServerId>>& Match() {
    if (keeps_addresses_ && candidates_.size() > kReplicas) ChooseAmongPrimaries();
    for (auto& [primary, candidates] : candidates_) {
      std::erase_if(candidates, [&](const Candidate& one) { return !map_.IsLive(one.server); });
      std::ranges::stable_sort(candidates, std::greater(), &Candidate::slots);
    }
    for (size_t round = 0; round < kReplicas; ++round) {
      for (const auto& [primary, candidates] : candidates_) {
        if (AddOne(primary)) full_.clear();
      }
    }
    return primaries_at_;
  }

 private:
  struct Candidate {
    ServerId server{};
    size_t slots = 0;
  };

  // The primaries have no more ports than they need, and can always fill them all with their
  // successors in a ring. So the matching uses every one, whichever slots each server backs up.
  void ChooseAmongPrimaries() {
    for (auto at = candidates_.begin(); at != candidates_.end(); ++at) {
      std::vector<Candidate>& candidates = at->second;
      std::erase_if(candidates,
                    [&](const Candidate& one) { return !candidates_.contains(one.server); });
      auto next = at;
      for (size_t i = 0; i < kReplicas; ++i) {
        if (++next == candidates_.end()) next = candidates_.begin();
        if (std::ranges::count(candidates, next->first, &Candidate::server) == 0) {
          candidates.push_back({next->first});
        }
      }
    }
  }

  bool AddOne(ServerId primary) {
    for (const bool displaces : {false, true}) {
      for (const Candidate& candidate : candidates_.at(primary)) {
        if (TakePort(candidate.server, primary, displaces)) return true;
      }
    }
    return false;
  }

  bool TakePort(ServerId server, ServerId primary, bool displaces) {
    std::vector<ServerId>& present = primaries_at_[server];
    if (std::ranges::count(present, primary) > 0) return false;
    if (present.size() < CountPorts(*map_.FindServer(server))) {
      present.push_back(primary);
      return true;
    }
    if (!displaces || !full_.insert(server).second) return false;
    const auto moved = std::ranges::find_if(present, [&](ServerId other) { return AddOne(other); });
    if (moved != present.end()) *moved = primary;
    return moved != present.end();
  }

  const ClusterMap& map_;
  const bool keeps_addresses_;
  std::map<ServerId, std::vector<Candidate>> candidates_;
  std::map<ServerId, std::vector<ServerId>> primaries_at_;
  // Where no port could be freed since the matching last grew.
  std::set<ServerId> full_;
};

}  // namespace

// The server comes early in the id, since tools show only the first few digits.
ClientNode::ClientNode(const ServerInfo& server, PortOffset offset)
    : id(fmt::format("{:03x}{:016x}{:021}", offset, static_cast<uint64_t>(server.id), 0)),
      address(server.AddressForClients(offset)),
      peer_port(server.PeerPort(0)),
      has_tls(server.has_tls) {}

Topology::Topology(const ClusterMap& map, const ServerInfo& self) {
  const auto group_of = [&](const ServerInfo& server) -> Group& {
    const auto found = groups_.find(server.id);
    if (found != groups_.end()) return found->second;
    return groups_.emplace(server.id, Group{{server, kPrimaryPort}}).first->second;
  };
  group_of(self);
  for (const auto& [id, server] : map.servers()) {
    if (map.IsLive(id)) group_of(server);
  }
  ReplicaMatching matching(map);
  std::set<std::pair<ServerId, ServerId>> fills_from;
  for (const Tablet* next = map.tablets().data(); const ServerId primary : map.Primaries()) {
    const Tablet& tablet = *next++;
    const ServerInfo* listed = map.FindServer(primary);
    const ServerInfo& server = listed != nullptr ? *listed : self;
    Group& group = group_of(server);
    group.slots.Add(tablet.slots);
    if (ranges_.empty() || ranges_.back().group != &group)
      ranges_.push_back({tablet.slots, &group});
    ranges_.back().slots.last = tablet.slots.last;
    matching.AddTablet(tablet, server.id);
    for (const NodeId filler : tablet.filling) fills_from.emplace(filler.server, server.id);
  }
  for (const auto& [server, primaries] : matching.Match()) {
    const ServerInfo& info = *map.FindServer(server);
    for (const ServerId primary : primaries) {
      AddReplica(info, matching.CountPorts(info), primary, fills_from.contains({server, primary}));
    }
  }
}

// The search for a port starts from the primary's id, so that the replica mostly keeps its address,
// and its clients their connections, as others come and go. A port for peers comes last, because
// one thread serves all its connections.
void Topology::AddReplica(const ServerInfo& server, size_t ports, ServerId primary,
                          bool is_filling) {
  const size_t client_ports = std::min<size_t>(server.shards - 1, ports);
  for (size_t i = 0;; ++i) {
    const auto offset = static_cast<PortOffset>(
        1 + (i < client_ports ? (static_cast<uint32_t>(primary) + i) % client_ports : i));
    if (primary_of_.try_emplace({server.id, offset}, primary).second) {
      groups_.at(primary).replicas.emplace_back(server, offset).is_filling = is_filling;
      return;
    }
  }
}

const Topology::Group& Topology::GroupOf(Slot slot) const {
  const auto is_before = [&](const Range& range) { return range.slots.last < slot; };
  return *std::ranges::partition_point(ranges_, is_before)->group;
}

std::optional<ServerId> Topology::PrimaryOf(ServerId server, PortOffset offset) const {
  const auto found = primary_of_.find({server, offset});
  return found == primary_of_.end() ? std::nullopt : std::optional(found->second);
}

bool Topology::IsReplicaOf(Slot slot, ServerId server, PortOffset offset) const {
  const std::optional<ServerId> primary = PrimaryOf(server, offset);
  return primary && &GroupOf(slot) == &groups_.at(*primary);
}

}  // namespace gimbal
