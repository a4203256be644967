#include "coordinator/decide/placement.h"

#include <algorithm>
#include <set>
#include <string_view>

#include "coordinator/decide/holders.h"
#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

// Enough choice for an even spread, at a cost that does not grow with the cluster.
constexpr size_t kCandidatesMax = 64;

// More than any number of pairs in one zone.
constexpr int kSameHost = 4;

template <typename Cost>
NodeId ChooseShard(const Context& context, ServerId server, const Tablet& old, const Share& share,
                   Cost cost) {
  if (const auto member = NodeOn(old.members, server)) return *member;
  if (const auto donor = NodeOn(old.donors, server)) return *donor;
  if (const auto holder = HolderOn(context, server, old.slots)) return *holder;
  const auto best = std::ranges::min_element(share.shards, {}, cost);
  return {server, static_cast<uint16_t>(best - share.shards.begin())};
}

}  // namespace

int Crowding(const Context& context, const Nodes& nodes) {
  int crowding = 0;
  for (size_t i = 1; i < nodes.size(); ++i) {
    const ServerInfo& a = context.Server(nodes[i].server);
    for (size_t j = 0; j < i; ++j) {
      const ServerInfo& b = context.Server(nodes[j].server);
      if (a.host == b.host) crowding += kSameHost;
      if (a.zone == b.zone && !a.zone.empty()) ++crowding;
    }
  }
  return crowding;
}

bool IsOnFewerMachines(const Context& context, const Nodes& members, const Nodes& than) {
  const ClusterMap& map = context.map();
  return map.CountMachines(members) < std::min(kCopies, map.CountMachines(than));
}

int LeastCrowding(const Context& context) {
  std::set<std::string_view> hosts;
  std::set<std::string_view> zones;
  size_t unzoned = 0;
  for (const ServerInfo* server : context.Willing()) {
    hosts.insert(server->host);
    if (server->zone.empty()) {
      ++unzoned;
    } else {
      zones.insert(server->zone);
    }
  }
  const auto pairs = [](size_t places) { return places >= kCopies ? 0 : places == 2 ? 1 : 3; };
  return kSameHost * pairs(hosts.size()) + pairs(zones.size() + unzoned);
}

Placement::Placement(const Context& context) : context_(context), census_(context) {
  std::set<std::string_view> hosts;
  for (const auto& [id, server] : context.map().servers()) {
    if (server.state == ServerState::kDown) continue;
    live_.push_back(id);
    hosts.insert(server.host);
    if (server.state == ServerState::kDraining && context.IsLeaving(id)) leavers_.push_back({id});
  }
  machines_ = hosts.size();
}

std::optional<Nodes> Placement::Complete(const Tablet& old, SlotRange slots, Nodes members,
                                         Need need, const Nodes& avoid) const {
  while (members.size() < kCopies) {
    const std::optional<ServerId> server = Recruit(old, slots, members, need, avoid);
    if (!server) return std::nullopt;
    members.push_back(members.empty() ? OwnerShard(*server, old) : BackupShard(*server, old));
  }
  return members;
}

std::optional<ServerId> Placement::Recruit(const Tablet& old, SlotRange slots, const Nodes& members,
                                           Need need, const Nodes& avoid) const {
  const MemoryAccount& memory = census_.memory();
  const double size = memory.SizeOf(slots);
  const double weight = census_.Weight(slots);
  std::optional<std::pair<Rank, ServerId>> best;
  size_t fit_seen = 0;
  const size_t machines_used = context_.map().CountMachines(members);
  const bool machines_matter = machines_used < machines_ && machines_ < live_.size();

  const auto consider = [&](ServerId id) {
    if (!context_.map().IsLive(id) || NodeOn(members, id) || NodeOn(avoid, id)) return;
    Nodes joined = members;
    joined.push_back({id});
    if (context_.detector.AnyBroken(joined)) return;
    const double lacking = memory.Lacking(id, slots, size);
    const double overflow = std::clamp(lacking - memory.Room(id), 0.0, lacking);
    const bool draining = context_.Server(id).state == ServerState::kDraining;
    const auto would_accept = [&] {
      return memory.WouldAccept(id, slots, context_.map().CountCompleteCopies(old));
    };
    const auto adds_a_machine = [&] {
      return !draining && context_.map().CountMachines(joined) > machines_used &&
             (overflow == 0 || would_accept());
    };
    const Rank rank{.unheard = !context_.reports.Hears(id) || context_.detector.IsAccused(id) ||
                               context_.detector.IsUnreachable(id),
                    .shaky = context_.detector.IsShaky(id),
                    .adds_no_machine = machines_matter && !adds_a_machine(),
                    .overflow = overflow / std::max<double>(1, context_.Server(id).memory_budget),
                    .draining = draining,
                    .limping = context_.detector.IsLimping(id),
                    .crowding = Crowding(context_, joined),
                    .lacks_most = need == Need::kRelief && lacking > size / 2,
                    .strains_peers = StrainsPeers(joined),
                    // What it is already filling counts again, so that a repair is spread.
                    .burden = census_.Fullness(id, weight * (1 + census_.Of(id).tablets_filling))};
    const bool has_room = need == Need::kRelief ? would_accept() : overflow == 0;
    const bool fit = !rank.unheard && has_room && !rank.draining;
    if (!fit && need != Need::kVital) return;
    if (fit && !rank.adds_no_machine) ++fit_seen;
    if (!best || rank < best->first) best = {rank, id};
  };

  for (const NodeId member : members) {
    for (const auto& [peer, tablets] : census_.Of(member.server).peers) consider(peer);
  }
  fit_seen = 0;
  const size_t start = slots.first * live_.size() / kSlotCount;
  for (size_t i = 0; i < live_.size() && fit_seen < kCandidatesMax; ++i) {
    consider(live_[(start + i) % live_.size()]);
  }
  return best ? std::optional(best->second) : std::nullopt;
}

bool Placement::StrainsPeers(const Nodes& members) const {
  return std::ranges::any_of(members, [&](NodeId member) {
    const auto& peers = census_.Of(member.server).peers;
    const size_t strangers = std::ranges::count_if(members, [&](NodeId other) {
      return other.server != member.server && !peers.contains(other.server);
    });
    return strangers > 0 && peers.size() + strangers > kPeersMax;
  });
}

NodeId Placement::BackupShard(ServerId server, const Tablet& old) const {
  return ChooseShard(context_, server, old, census_.Of(server), &Share::Shard::weight);
}

NodeId Placement::OwnerShard(ServerId server, const Tablet& old) const {
  const Share& share = census_.Of(server);
  // Slots stand for the requests that are yet to come.
  const double per_slot = (1 + share.requests) / (1 + share.slots_owned);
  return ChooseShard(context_, server, old, share, [&](const Share::Shard& shard) {
    return shard.requests + per_slot * shard.slots_owned;
  });
}

Nodes Placement::HandOver(const Tablet& old, NodeId owner) const {
  const Nodes serving = ServingMembers(old);
  if (Includes(serving, owner)) return OwnedBy(owner, serving);
  const auto replacing = [&](NodeId leaver) { return OwnedBy(owner, Without(serving, leaver)); };
  return replacing(*std::ranges::min_element(
      serving, {}, [&](NodeId leaver) { return Crowding(context_, replacing(leaver)); }));
}

}  // namespace gimbal::coordination
