#include "coordinator/placement/placement.h"

#include <algorithm>
#include <set>
#include <string_view>

#include "coordinator/placement/holders.h"
#include "coordinator/placement/proposal.h"

namespace gimbal::coordination {
namespace {

// This many candidates are enough for an even spread, and the cost does not grow with the cluster.
constexpr size_t kCandidatesMax = 64;

// The crowding of two copies on one host, which is more than that of any number of pairs in one
// zone.
constexpr int kSameHost = 4;

// A new peer counts as this share of what an average shard holds. So a shard that has taken one of
// a lost member's tablets takes a second with the same survivors, and the third goes elsewhere.
// See journal/few-peers-for-each-shard.md.
constexpr double kPeerWeightShare = 0.1;

size_t CountNonPeers(const Share::Shard& shard, ServerId server, const Nodes& others) {
  return std::ranges::count_if(
      others, [&](NodeId other) { return other.server != server && !shard.peers.contains(other); });
}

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
  double shards = 0;
  for (const auto& [id, server] : context.map().servers()) {
    if (server.state == ServerState::kDown) continue;
    live_.push_back(id);
    shards += server.shards;
    if (server.state == ServerState::kDraining && context.IsLeaving(id)) leavers_.push_back({id});
  }
  peer_weight_ = kPeerWeightShare * kCopies * census_.Weight(kAllSlots) / std::max(shards, 1.0);
}

std::optional<Nodes> Placement::Complete(const Tablet& old, SlotRange slots, Nodes members,
                                         Need need, const Nodes& avoid) const {
  while (members.size() < kCopies) {
    const std::optional<NodeId> recruit = Recruit(old, slots, members, need, avoid);
    if (!recruit) return std::nullopt;
    members.push_back(*recruit);
  }
  return members;
}

std::optional<NodeId> Placement::Recruit(const Tablet& old, SlotRange slots, const Nodes& members,
                                         Need need, const Nodes& avoid) const {
  const MemoryAccount& memory = census_.memory();
  const double size = memory.SizeOf(slots);
  const double weight = census_.Weight(slots);
  std::optional<std::pair<Rank, NodeId>> best;
  size_t fit_seen = 0;

  const auto consider = [&](ServerId id) {
    if (!context_.map().IsLive(id) || NodeOn(members, id) || NodeOn(avoid, id)) return;
    Nodes joined = members;
    joined.push_back(members.empty() ? OwnerShard(id, old) : BackupShard(id, old, members));
    if (context_.detector.AnyBroken(joined)) return;
    const double lacking = memory.Lacking(id, slots, size);
    const double overflow = std::clamp(lacking - memory.Room(id), 0.0, lacking);
    // What it is already filling counts again, so that a repair is spread.
    const double added = weight * (1 + census_.Of(id).tablets_filling) +
                         peer_weight_ * static_cast<double>(CountNewPeers(joined));
    const Rank rank{.unheard = !context_.reports.Hears(id) || context_.detector.IsAccused(id),
                    .shaky = context_.detector.IsShaky(id),
                    .overflow = overflow / std::max<double>(1, context_.Server(id).memory_budget),
                    .draining = context_.Server(id).state == ServerState::kDraining,
                    .limping = context_.detector.IsLimping(id),
                    .crowding = Crowding(context_, joined),
                    .lacks_most = need == Need::kRelief && lacking > size / 2,
                    .strains_peers = StrainsPeers(joined),
                    .pairs_filling = need == Need::kVital ? census_.Of(id).tablets_filling / 2 : 0,
                    .burden = census_.Fullness(id, added)};
    const bool has_room =
        need == Need::kRelief
            ? memory.WouldAccept(id, slots, context_.map().CountCompleteCopies(old))
            : overflow == 0;
    const bool fit = !rank.unheard && has_room && !rank.draining;
    if (!fit && need != Need::kVital) return;
    if (fit) ++fit_seen;
    if (!best || rank < best->first) best = {rank, joined.back()};
  };

  for (const NodeId member : members) {
    for (const auto& [peer, tablets] : census_.PeersOf(member)) consider(peer.server);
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
    const Share::Shard& shard = census_.Of(member.server).shards[member.shard];
    const size_t new_peers = CountNonPeers(shard, member.server, members);
    return new_peers > 0 && shard.peers.size() + new_peers > kPeersMax;
  });
}

size_t Placement::CountNewPeers(const Nodes& members) const {
  size_t ends = 0;
  for (const NodeId member : members) {
    ends += CountNonPeers(census_.Of(member.server).shards[member.shard], member.server, members);
  }
  return ends / 2;
}

NodeId Placement::BackupShard(ServerId server, const Tablet& old, const Nodes& others) const {
  return ChooseShard(context_, server, old, census_.Of(server), [&](const Share::Shard& shard) {
    return shard.weight + peer_weight_ * static_cast<double>(CountNonPeers(shard, server, others));
  });
}

NodeId Placement::OwnerShard(ServerId server, const Tablet& old) const {
  const Share& share = census_.Of(server);
  // Slots stand for the requests that are yet to come.
  const double per_slot = (1 + share.work) / (1 + share.slots_owned);
  return ChooseShard(context_, server, old, share, [&](const Share::Shard& shard) {
    return shard.work + per_slot * shard.slots_owned;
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
