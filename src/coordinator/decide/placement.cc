#include "coordinator/decide/placement.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <string_view>

#include "base/marks.h"
#include "coordinator/decide/holders.h"
#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

// Enough choice for an even spread, at a cost that does not grow with the cluster.
constexpr size_t kCandidatesMax = 64;

// More than any number of pairs in one zone.
constexpr int kSameHost = 4;

// Of the mean fullness. A server takes no more of a range once it would be fuller than this.
constexpr double kFullnessForARangeMax = 1.15;

// A server's three teams have six donors, so more fillers than this would only wait for those, and
// cut the map into more ranges. Nor does it pay to spread what takes a link half a second.
constexpr double kPortionsOfAServer = 8;
constexpr double kPortionMin = 64e6;

// A tablet is split for a new owner until each part is about half of a shard's work.
constexpr double kPartsOfAShardsWork = 2;

// Shards have one pool of memory, so in choosing among them a share of work outweighs one of data.
constexpr double kWorkOverData = 8;
// In shares of a shard. Writes to few peers batch better, and neighbouring tablets on the same
// shards can be merged. See journal/balancing-by-work.md.
constexpr double kCostOfALink = 0.5;
constexpr double kCostOfABorder = 0.25;

// Pads each number with zeros, so that 10.0.0.9 comes before 10.0.0.10.
std::string SortKey(std::string_view text) {
  std::string key;
  while (!text.empty()) {
    const size_t digits = std::min(text.find_first_not_of("0123456789"), text.size());
    key += digits == 0 ? std::string(1, text[0]) : fmt::format("{:0>8}", text.substr(0, digits));
    text.remove_prefix(std::max<size_t>(1, digits));
  }
  return key;
}

// Where so much has been lost that every server must fill more, it is an even share of that.
double Portion(const Context& context, const Census& census) {
  const auto servers = static_cast<double>(std::max<size_t>(context.Willing().size(), 1));
  const double all = kCopies * census.total().weight;
  double held = 0;
  for (const ServerInfo* server : context.Willing()) held += census.Of(server->id).weight;
  return std::max({kPortionMin, all / servers / kPortionsOfAServer, (all - held) / servers});
}

}  // namespace

void SortByAddress(Servers& servers) {
  std::multimap<std::pair<std::string, std::string>, const ServerInfo*> sorted;
  for (const ServerInfo* server : servers) {
    sorted.emplace(std::pair(SortKey(server->host), SortKey(server->name)), server);
  }
  std::ranges::copy(sorted | std::views::values, servers.begin());
}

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

bool SharesAMachineWith(const Context& context, NodeId node, const Nodes& others) {
  return std::ranges::any_of(others, [&](NodeId other) {
    return context.Server(other.server).host == context.Server(node.server).host;
  });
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

Placement::Placement(const Context& context)
    : context_(context),
      census_(context),
      least_crowding_(LeastCrowding(context)),
      portion_(Portion(context, census_)) {
  std::set<std::string_view> hosts;
  Servers unzoned;
  for (const auto& [id, server] : context.map().servers()) {
    if (server.state == ServerState::kDown) continue;
    live_.push_back(id);
    hosts.insert(server.host);
    if (server.zone.empty()) unzoned.push_back(&server);
    if (server.state != ServerState::kDraining || !context.IsLeaving(id)) continue;
    leavers_.push_back({id});
    if (context.HasStopped(id)) stopped_.push_back({id});
  }
  machines_ = hosts.size();
  SortByAddress(unzoned);
  for (const ServerInfo* server : unzoned) places_.emplace(server->id, places_.size());
}

bool Placement::AreNeighbours(const Nodes& members) const {
  if (members.size() < kCopies) return false;
  size_t first = SIZE_MAX;
  size_t last = 0;
  for (const NodeId member : members) {
    const auto place = places_.find(member.server);
    if (place == places_.end()) return false;
    first = std::min(first, place->second);
    last = std::max(last, place->second);
  }
  return last - first < places_.size() / 4;
}

// The last of the members is the recruit.
bool Placement::ContinuesARange(SlotRange slots, const Nodes& members, double weight) const {
  const Nodes& before = census_.MembersBefore(slots.first);
  const auto has_those = [&](NodeId member) { return NodeOn(before, member.server).has_value(); };
  return std::ranges::all_of(members, has_those) && before[0].server == members[0].server &&
         census_.Fullness(members.back().server, weight) <=
             kFullnessForARangeMax * census_.mean_fullness();
}

std::optional<Nodes> Placement::Complete(const Tablet& old, SlotRange slots, Nodes members,
                                         Need need, const Nodes& avoid) const {
  const double size = census_.memory().SizeOf(slots);
  const double weight = census_.BurdenOf(slots).weight;
  while (members.size() < kCopies) {
    const std::optional<ServerId> server = Recruit(
        {old, slots, members, need, size, weight, context_.AnyLimps(NotIn(members, old.members))},
        avoid);
    if (!server) return std::nullopt;
    members.push_back(members.empty() ? OwnerShard(*server, old)
                                      : BackupShard(*server, old, members));
  }
  return members;
}

std::optional<ServerId> Placement::BestOf(const Servers& candidates, const Tablet& old,
                                          const Nodes& members) const {
  if (candidates.empty()) return std::nullopt;
  const Vacancy seat{old,
                     old.slots,
                     members,
                     Need::kVital,
                     census_.memory().SizeOf(old.slots),
                     census_.BurdenOf(old.slots).weight,
                     false};
  const auto rank = [&](const ServerInfo* server) { return RankOf(server->id, seat); };
  return std::ranges::min(candidates, {}, rank)->id;
}

std::optional<Placement::Rank> Placement::RankOf(ServerId id, const Vacancy& seat) const {
  const auto& [old, slots, members, need, size, weight, is_for_a_limper] = seat;
  const MemoryAccount& memory = census_.memory();
  Nodes joined = members;
  joined.push_back({id});
  const ServerInfo& server = context_.Server(id);
  const double lacking = memory.Lacking(id, slots, size);
  const double overflow = std::clamp(lacking - memory.Room(id), 0.0, lacking);
  const bool draining = server.state == ServerState::kDraining;
  const auto would_accept = [&] {
    return memory.WouldAccept(id, seat.slots, context_.map().CountCompleteCopies(seat.old));
  };
  const auto adds_no_machine = [&] {
    const size_t used = context_.map().CountMachines(seat.members);
    return used < machines_ && (draining || context_.map().CountMachines(joined) == used ||
                                (overflow > 0 && seat.need != Need::kStandIn && !would_accept()));
  };
  const auto is_a_stranger = [&](NodeId node) {
    return !census_.Of(id).peers.contains(node.server);
  };
  const Fitness fitness = context_.FitnessOf(id);
  const bool shaky = fitness.contact > Contact::kSteady;
  Rank rank{
      .unheard = fitness.contact >= Contact::kCutOff || !fitness.is_reachable,
      .is_cut_off = shaky && ((need == Need::kVital && context_.detector.CountBroken(id) > 0) ||
                              Planted("machines.mended_link_outweighs_a_machine")),
      .adds_no_machine = machines_ < live_.size() && adds_no_machine(),
      .shaky = shaky,
      .overflow = overflow / std::max<double>(1, server.memory_budget),
      .draining = draining,
      .limping = fitness.pace == Pace::kLimping,
      .crowding = Crowding(context_, joined),
      .pace = fitness.pace,
      .lacks_most = need == Need::kRelief && lacking > size / 2,
      .among_neighbours = AreNeighbours(joined),
      .strains_peers = StrainsPeers(joined),
      .new_links = is_for_a_limper ? std::ranges::count_if(members, is_a_stranger) : 0,
      .portions = PortionsOf(id, seat),
      .begins_a_range = !ContinuesARange(slots, joined, weight),
      .burden = BurdenWith(id, weight)};
  rank.fit = !rank.unheard && !draining && (need == Need::kRelief ? would_accept() : overflow == 0);
  return rank.fit || need >= Need::kVital ? std::optional(rank) : std::nullopt;
}

// What it is already filling counts again, so that a repair is spread.
double Placement::BurdenWith(ServerId id, double weight) const {
  return census_.Fullness(id, weight * (1 + census_.Of(id).tablets_filling));
}

int Placement::PortionsOf(ServerId id, const Vacancy& seat) const {
  if (seat.need == Need::kStandIn || seat.is_for_a_limper) return 0;
  return static_cast<int>((census_.Of(id).weight_filling + seat.weight / 2) / portion_);
}

std::optional<ServerId> Placement::Recruit(const Vacancy& seat, const Nodes& avoid) const {
  const Nodes& members = seat.members;
  if (context_.detector.AnyBroken(members)) return std::nullopt;
  std::optional<std::pair<Rank, ServerId>> best;
  size_t fit_seen = 0;
  const auto consider = [&](ServerId id) {
    if (NodeOn(members, id) || NodeOn(avoid, id) || !context_.map().IsLive(id)) return;
    if (Includes(stopped_, {id}) || !context_.detector.Reaches(id, members)) return;
    const std::optional<Rank> rank = RankOf(id, seat);
    if (!rank) return;
    if (rank->fit && !rank->adds_no_machine) ++fit_seen;
    if (!best || *rank < best->first) best = {*rank, id};
  };
  // After the loss of a zone this is asked a million times, and most are settled by the burden.
  const auto consider_if_it_may_win = [&](ServerId id) {
    const Rank at_best{.crowding = members.size() + 1 == kCopies ? least_crowding_ : 0,
                       .portions = PortionsOf(id, seat),
                       .begins_a_range = true,
                       .burden = BurdenWith(id, seat.weight),
                       .fit = true};
    if (!best || at_best < best->first) return consider(id);
    ++fit_seen;
  };

  for (const NodeId node : census_.MembersBefore(seat.slots.first)) consider(node.server);
  if (best && best->first.begins_a_range) best.reset();
  for (const NodeId member : members) {
    for (const auto& [peer, tablets] : census_.Of(member.server).peers)
      consider_if_it_may_win(peer);
  }
  fit_seen = 0;
  const size_t start = seat.slots.first * live_.size() / kSlotCount;
  for (size_t i = 0; i < live_.size() && fit_seen < kCandidatesMax; ++i) {
    consider_if_it_may_win(live_[(start + i) % live_.size()]);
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

NodeId Placement::ChooseShard(ServerId server, const Tablet& old, const Nodes& partners,
                              double work_share) const {
  if (const auto member = NodeOn(AllInTheLog(old), server)) return *member;
  if (const auto donor = NodeOn(old.donors, server)) return *donor;
  if (const auto holder = HolderOn(context_, server, old.slots)) return *holder;
  const std::vector<Share::Shard>& shards = census_.Of(server).shards;
  const auto cost = [&](uint16_t shard) {
    const auto is_new = [&](NodeId partner) {
      return !census_.AreLinked({server, shard}, partner);
    };
    return work_share * shards[shard].work / census_.work_of_a_shard() +
           (1 - work_share) * shards[shard].weight / census_.weight_of_a_shard() +
           kCostOfALink * std::ranges::count_if(partners, is_new) -
           (Includes(census_.MembersBefore(old.slots.first), {server, shard}) ? kCostOfABorder : 0);
  };
  uint16_t best = 0;
  for (uint16_t shard = 1; shard < shards.size(); ++shard) {
    if (cost(shard) < cost(best)) best = shard;
  }
  return {server, best};
}

NodeId Placement::BackupShard(ServerId server, const Tablet& old, const Nodes& partners) const {
  const Burden burden = census_.BurdenOf(old.slots);
  const double work = kWorkOverData * burden.as_backup / census_.work_of_a_shard();
  const double data = burden.weight / census_.weight_of_a_shard();
  return ChooseShard(server, old, partners, work / (work + data));
}

NodeId Placement::OwnerShard(ServerId server, const Tablet& old) const {
  return ChooseShard(server, old, old.members, 1);
}

std::vector<Target> Placement::Deal(SlotRange slots, const Nodes& servers, bool may_split) {
  std::vector<Target> targets;
  for (const Tablet& old : context_.map().Overlapping(slots)) {
    const SlotRange own = old.slots.Intersect(slots);
    size_t parts = 1;
    if (may_split && !NodeOn(old.members, servers.front().server)) {
      const auto wanted = static_cast<size_t>(kPartsOfAShardsWork * census_.BurdenOf(own).as_owner /
                                              census_.work_of_a_shard());
      const size_t shards = context_.Server(servers.front().server).shards;
      parts = std::clamp<size_t>(wanted, 1, std::min(shards, own.Size()));
    }
    for (size_t part = 0; part < parts; ++part) {
      Target& target = targets.emplace_back(Target{.slots = PartOf(own, part, parts)});
      for (const NodeId node : servers) {
        target.members.push_back(target.members.empty()
                                     ? OwnerShard(node.server, old)
                                     : BackupShard(node.server, old, target.members));
      }
      census_.Add({.slots = target.slots, .members = target.members});
    }
  }
  for (const Target& part : targets) census_.Remove({.slots = part.slots, .members = part.members});
  return targets;
}

Nodes Placement::HandOver(const Tablet& old, NodeId owner) const {
  const Nodes serving = BestThree(context_.map(), old.members);
  if (Includes(serving, owner)) return OwnedBy(owner, serving);
  const auto replacing = [&](NodeId leaver) { return OwnedBy(owner, Without(serving, leaver)); };
  return replacing(*std::ranges::min_element(
      serving, {}, [&](NodeId leaver) { return Crowding(context_, replacing(leaver)); }));
}

}  // namespace gimbal::coordination
