#include "coordinator/placement/layout.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "coordinator/placement/holders.h"
#include "coordinator/placement/placement.h"
#include "coordinator/placement/proposal.h"
#include "coordinator/placement/refusal.h"
#include "protocol/format.h"

namespace gimbal::coordination {
namespace {

// Every shard has a copy of the map, so a large cluster has fewer tablets for each shard.
constexpr size_t kTabletsWanted = 2048;
constexpr size_t kFirstTabletsMax = 4096;

// A server of so many shards has enough donors for a repair with one stride for each shard. A
// smaller one uses two. See journal/few-peers-for-each-shard.md.
constexpr size_t kShardsForOneStride = 4;
// More peers than these give would not make a repair noticeably shorter.
constexpr size_t kStridesMax = 8;

using Ring = std::vector<const ServerInfo*>;

// Deals the servers out by one of their fields, so that neighbours differ in it where they can.
void Interleave(Ring& ring, std::string ServerInfo::*field) {
  std::map<std::string, size_t> seen;
  std::map<ServerId, size_t> round;
  for (const ServerInfo* server : ring) round[server->id] = seen[server->*field]++;
  std::ranges::stable_sort(ring, {}, [&](const ServerInfo* server) {
    return std::tie(round[server->id], server->*field);
  });
}

Ring MakeRing(const Context& context) {
  Ring ring = context.Willing();
  std::ranges::sort(ring, {}, &ServerInfo::name);
  Interleave(ring, &ServerInfo::host);
  Interleave(ring, &ServerInfo::zone);
  return ring;
}

size_t CountShards(const Ring& ring) {
  size_t shards = 0;
  for (const ServerInfo* server : ring) shards += server->shards;
  return shards;
}

size_t TabletsEach(const Ring& ring, size_t tablets_per_shard) {
  return std::max<size_t>(1, std::min(kTabletsWanted / CountShards(ring), tablets_per_shard));
}

// A tablet's backups are one and two strides round the ring from its owner, in either direction.
// So every server has the same number of copies, and a stride gives a shard four peers. Each stride
// after the first two reaches other servers than those before it. None is a multiple of three, so
// that the copies are in different zones where there are three.
std::vector<size_t> ChooseStrides(size_t ring_size) {
  std::vector<size_t> strides;
  std::set<size_t> reached;
  const auto distance = [&](size_t steps) {
    return std::min(steps % ring_size, ring_size - steps % ring_size);
  };
  const auto add = [&](size_t stride) {
    strides.push_back(distance(2 * stride) == 0 ? 1 : stride % ring_size);
    reached.insert({distance(stride), distance(2 * stride)});
  };
  add(1);
  add(4);
  for (size_t stride = 5; 2 * stride < ring_size && strides.size() < kStridesMax; ++stride) {
    if (stride % kCopies != 0 && !reached.contains(stride) &&
        !reached.contains(distance(2 * stride))) {
      add(stride);
    }
  }
  return strides;
}

// A shard's peers are the shards with the same number on a few servers, and its server's other
// shards have theirs on other servers. `nth` counts the tablets that the owner's server has.
Nodes MembersOf(const Ring& ring, const std::vector<size_t>& strides, size_t place, size_t shard,
                size_t nth) {
  const size_t choice = ring[place]->shards >= kShardsForOneStride ? shard : nth / 2;
  const size_t stride = strides[choice % strides.size()];
  const size_t step = nth % 2 == 0 ? stride : ring.size() - stride;
  Nodes members;
  for (size_t copy = 0; copy < kCopies; ++copy) {
    const ServerInfo& server = *ring[(place + copy * step) % ring.size()];
    members.push_back({server.id, static_cast<uint16_t>(shard % server.shards)});
  }
  return members;
}

// Every shard gets a tablet before any gets another. Neighbouring tablets go to different servers
// and to shards of different numbers, so a hot range has few members in common.
std::vector<Nodes> DealMembers(const Ring& ring, size_t tablets_per_shard) {
  const size_t each = TabletsEach(ring, tablets_per_shard);
  const size_t shards_max = std::ranges::max(ring, {}, &ServerInfo::shards)->shards;
  const std::vector<size_t> strides = ChooseStrides(ring.size());
  std::vector<Nodes> dealt;
  for (size_t round = 0; round < each; ++round) {
    for (size_t lap = 0; lap < shards_max; ++lap) {
      for (size_t place = 0; place < ring.size(); ++place) {
        if (lap >= ring[place]->shards) continue;
        const size_t shard = (place + lap) % ring[place]->shards;
        dealt.push_back(MembersOf(ring, strides, place, shard, shard * each + round));
      }
    }
  }
  dealt.resize(CountFirstTablets(ring, tablets_per_shard));
  return dealt;
}

std::vector<Tablet> LayOut(const Context& context, size_t tablets_per_shard) {
  const Ring ring = MakeRing(context);
  const std::vector<Nodes> dealt = DealMembers(ring, tablets_per_shard);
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

size_t CountFirstTablets(const std::vector<const ServerInfo*>& servers, size_t tablets_per_shard) {
  return std::min(TabletsEach(servers, tablets_per_shard) * CountShards(servers), kFirstTabletsMax);
}

absl::Status InitTablets(const Context& context, size_t servers, size_t tablets_per_shard) {
  if (servers < kCopies)
    return absl::InvalidArgumentError("a cluster needs at least three servers");
  const ClusterMap& map = context.map();
  const bool is_new = map.tablets().empty();
  const auto is_live = [&](const auto& entry) { return map.IsLive(entry.first); };
  const size_t up =
      is_new ? context.Willing().size() : std::ranges::count_if(map.servers(), is_live);
  if (up < servers)
    return absl::UnavailableError(fmt::format("{} of {} servers are up", up, servers));
  if (!is_new) return absl::OkStatus();

  if (const auto holders = HoldersOf(context, kAllSlots); !holders.empty()) {
    return Refusal(
        "{} has data of a cluster that etcd does not know. `gimbal recover` makes a map from the "
        "disks; to start afresh, restart the servers on empty ones",
        context.Server(holders.front().node.server).name);
  }
  context.draft.PutTablets(LayOut(context, tablets_per_shard));
  context.draft.SetBalancer(true);
  if (context.reports.AllHaveFormat(kCollectionsFormat, map)) {
    context.draft.RaiseRecordFormat(kCollectionsFormat);
  }
  context.events.Add("init", "{} tablets over {} servers", map.tablets().size(), up);
  return absl::OkStatus();
}

}  // namespace gimbal::coordination
