#include "coordinator/decide/layout.h"

#include <algorithm>
#include <array>
#include <map>
#include <ranges>
#include <tuple>

#include "coordinator/decide/holders.h"
#include "coordinator/decide/operations.h"
#include "coordinator/decide/placement.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/refusal.h"

namespace gimbal::coordination {
namespace {

// Every shard has a copy of the map, so a large cluster has fewer tablets for each shard.
constexpr size_t kTabletsWanted = 2048;
// About 49 KB of CLUSTER SLOTS.
constexpr size_t kRangesWanted = 192;
// Within both of these bounds, every tablet is a range of its own.
constexpr size_t kSmallClusterServersMax = 8;
constexpr size_t kSmallClusterTabletsMax = 64;

// An owner's backups are one and two strides further round its group. No stride is a multiple of
// three zones.
constexpr std::array kStrides = {1, -1, 4, -4};
// How far the second and third rows are turned in each round. Two servers meet only once.
constexpr std::array<std::array<size_t, kCopies>, 4> kRowShifts = {
    {{0, 0, 0}, {0, 1, 2}, {0, 2, 1}, {0, 3, 5}}};

struct Shape {
  // In each round every server gets one range of slots to own.
  size_t rounds = 0;
  size_t tablets_per_shard = 0;
  // Past this, shards would outnumber the slots.
  size_t shards_max = 0;
  bool is_small = false;

  size_t ShardsOf(const ServerInfo& server) const {
    return std::min<size_t>(server.shards, shards_max);
  }
};

Shape ChooseShape(const Servers& servers, size_t tablets_per_shard) {
  Shape shape{.shards_max = std::max<size_t>(1, kSlotCount / servers.size())};
  size_t shards = 0;
  for (const ServerInfo* server : servers) shards += shape.ShardsOf(*server);
  const auto [least, most] = std::ranges::minmax(servers, {}, &ServerInfo::shards);
  const size_t tablets = shards * tablets_per_shard;
  shape.is_small = tablets == servers.size() || (servers.size() <= kSmallClusterServersMax &&
                                                 tablets <= kSmallClusterTabletsMax);
  if (shape.is_small) {
    shape.rounds = most->shards * tablets_per_shard;
    shape.tablets_per_shard = tablets_per_shard;
    return shape;
  }
  shape.rounds = 4 * servers.size() <= kRangesWanted && least->shards % 3 != 0 ? 4 : 3;
  if (const char* rounds = getenv("GIMBAL_TRIAL_ROUNDS")) shape.rounds = atoi(rounds);
  // Two tablets let both of a shard's backups take over a part of its slots.
  size_t wanted = 2;
  while (least->shards < shape.rounds && wanted * least->shards % shape.rounds != 0) ++wanted;
  shape.tablets_per_shard =
      std::max<size_t>(1, std::min({wanted, tablets_per_shard, kTabletsWanted / shards}));
  return shape;
}

// Deals the servers out by one of their fields, so that neighbours differ in it where they can.
void Interleave(Servers& ring, std::string ServerInfo::*field) {
  std::map<std::string, size_t> seen;
  std::map<ServerId, size_t> round;
  for (const ServerInfo* server : ring) round[server->id] = seen[server->*field]++;
  std::ranges::stable_sort(ring, {}, [&](const ServerInfo* server) {
    return std::tie(round[server->id], server->*field);
  });
}

Servers MakeRing(Servers servers) {
  std::ranges::sort(servers, {}, &ServerInfo::name);
  Interleave(servers, &ServerInfo::host);
  Interleave(servers, &ServerInfo::zone);
  return servers;
}

const ServerInfo* TakeFromLargestZone(Servers& servers) {
  std::map<std::string_view, size_t> sizes;
  for (const ServerInfo* server : servers) ++sizes[server->zone];
  const auto found = std::ranges::max_element(
      servers, {}, [&](const ServerInfo* server) { return sizes[server->zone]; });
  const ServerInfo* taken = *found;
  servers.erase(found);
  return taken;
}

// In order of zone and address, the servers are cut into three rows, and a group has one from each.
// So its members are in three zones if there are three, and otherwise far apart. A server that is
// left over makes a group of four.
std::vector<Servers> MakeGroups(Servers servers, size_t round) {
  SortByAddress(servers);
  std::ranges::stable_sort(servers, {}, &ServerInfo::zone);
  Servers left_over;
  while (servers.size() % kCopies != 0) left_over.push_back(TakeFromLargestZone(servers));
  const size_t count = servers.size() / kCopies;
  std::vector<Servers> groups(count);
  for (size_t i = 0; i < count; ++i) {
    for (size_t row = 0; row < kCopies; ++row) {
      groups[i].push_back(servers[row * count + (i + kRowShifts.at(round)[row]) % count]);
    }
  }
  for (size_t i = 0; i < left_over.size(); ++i) {
    groups[(round * count / kRowShifts.size() + i) % count].push_back(left_over[i]);
  }
  return groups;
}

// The shards of the tablets that a server owns in one round. Where there are enough shards, each
// serves in a single round, and so has only two peers. Neighbouring tablets have different shards.
std::vector<size_t> DealShards(const Shape& shape, const ServerInfo& server, size_t round) {
  const size_t shards = shape.ShardsOf(server);
  const size_t each = shape.tablets_per_shard;
  const auto round_of = [&](size_t shard, size_t nth) {
    if (shape.is_small) return shard * each + nth;
    return (shard * each + (shards < shape.rounds ? nth : 0)) * shape.rounds / (shards * each);
  };
  std::vector<size_t> dealt;
  for (size_t nth = 0; nth < each; ++nth) {
    for (size_t shard = 0; shard < shards; ++shard) {
      if (round_of(shard, nth) == round) dealt.push_back(shard);
    }
  }
  return dealt;
}

void DealRound(const Shape& shape, const Servers& group, size_t round, std::vector<Nodes>& dealt) {
  const auto size = std::ssize(group);
  ptrdiff_t stride = kStrides[round % kStrides.size()] % size;
  if (2 * stride % size == 0) stride = 1;
  for (ptrdiff_t i = 0; i < size; ++i) {
    for (const size_t shard : DealShards(shape, *group[i], round)) {
      Nodes& members = dealt.emplace_back();
      for (ptrdiff_t copy = 0; copy < static_cast<ptrdiff_t>(kCopies); ++copy) {
        const ServerInfo& server = *group[(i + copy * (stride + size)) % size];
        members.push_back({server.id, static_cast<uint16_t>(shard % server.shards)});
      }
    }
  }
}

std::vector<Nodes> DealMembers(const Servers& servers, size_t tablets_per_shard) {
  const Shape shape = ChooseShape(servers, tablets_per_shard);
  const bool is_one_group = shape.is_small || servers.size() < 2 * kCopies;
  std::vector<Nodes> dealt;
  for (size_t round = 0; round < shape.rounds; ++round) {
    for (const Servers& group :
         is_one_group ? std::vector<Servers>{MakeRing(servers)} : MakeGroups(servers, round)) {
      DealRound(shape, group, round, dealt);
    }
  }
  return dealt;
}

std::vector<Tablet> LayOut(const Context& context, size_t tablets_per_shard) {
  const std::vector<Nodes> dealt = DealMembers(context.Willing(), tablets_per_shard);
  Placement placement(context);
  std::vector<Tablet> tablets;
  for (size_t i = 0; i < dealt.size(); ++i) {
    tablets.push_back(
        {.slots = PartOf(kAllSlots, i, dealt.size()), .epoch = Epoch{1}, .members = dealt[i]});
    placement.census().Add(tablets.back());
  }

  // Uneven zones or hosts leave some neighbours together.
  const int least = LeastCrowding(context);
  for (Tablet& tablet : tablets) {
    const int crowding = Crowding(context, tablet.members);
    if (crowding <= least) continue;
    placement.census().Remove(tablet);
    const auto better =
        placement.Complete(tablet, tablet.slots, {tablet.Owner()}, Placement::Need::kOptional);
    if (better && Crowding(context, *better) < crowding) tablet.members = *better;
    placement.census().Add(tablet);
  }
  return tablets;
}

}  // namespace

MapSize SizeOfFirstMap(const Servers& servers) {
  const Shape shape = ChooseShape(servers, kTabletsPerShard);
  MapSize size;
  for (const ServerInfo* server : servers) {
    const size_t tablets = shape.ShardsOf(*server) * shape.tablets_per_shard;
    size.ranges += std::min(shape.rounds, tablets);
    size.tablets += tablets;
  }
  return size;
}

absl::Status InitTablets(const Context& context, size_t servers, size_t tablets_per_shard) {
  if (servers < kCopies)
    return absl::InvalidArgumentError("a cluster needs at least three servers");
  const ClusterMap& map = context.map();
  const bool is_new = map.tablets().empty();
  const auto is_live = [&](const auto& entry) { return map.IsLive(entry.first); };
  const size_t up =
      is_new ? context.Willing().size() : std::ranges::count_if(map.servers(), is_live);
  if (up < servers) {
    std::string why = fmt::format("{} of {} servers are up", up, servers);
    for (const auto& [id, server] : map.servers()) {
      if (context.detector.FitnessOf(id).is_reachable) continue;
      why += fmt::format("; {} cannot be reached at {}:{}, so check its --host", server.name,
                         server.host, server.port);
    }
    return absl::UnavailableError(why);
  }
  if (!is_new) return absl::OkStatus();

  if (const auto holders = HoldersOf(context, kAllSlots); !holders.empty()) {
    return Refusal(
        "{} has data of a cluster that etcd does not know. `gimbal recover` makes a map from the "
        "disks; to start afresh, restart the servers on empty ones",
        context.Server(holders.front().node.server).name);
  }
  context.operations->Write({LayOut(context, tablets_per_shard)});
  context.draft.SetBalancer(true);
  context.events.Add("init", "{} tablets over {} servers", map.tablets().size(), up);
  return absl::OkStatus();
}

}  // namespace gimbal::coordination
