#include "coordinator/decide/layout.h"

#include <algorithm>
#include <array>
#include <map>
#include <tuple>

#include "coordinator/decide/holders.h"
#include "coordinator/decide/placement.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/refusal.h"

namespace gimbal::coordination {
namespace {

// Every shard has a copy of the map, so a large cluster has fewer tablets for each shard.
constexpr size_t kTabletsWanted = 2048;
constexpr size_t kFirstTabletsMax = 4096;

// A server's backups are one and two strides further round the ring. That gives everyone the same
// number of copies and at most eight peers; and no stride is a multiple of three zones.
constexpr std::array kStrides = {1, -1, 4, -4};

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

// The shards' places on the ring, by turns.
std::vector<Nodes> DealMembers(const Ring& ring, size_t tablets_per_shard) {
  const size_t each = TabletsEach(ring, tablets_per_shard);
  const size_t count = CountFirstTablets(ring, tablets_per_shard);
  const auto size = std::ssize(ring);

  std::vector<Nodes> dealt;
  for (size_t turn = 0; dealt.size() < count; ++turn) {
    ptrdiff_t stride = kStrides[turn % kStrides.size()] % size;
    if (2 * stride % size == 0) stride = 1;
    for (ptrdiff_t i = 0; i < size && dealt.size() < count; ++i) {
      if (turn >= each * ring[i]->shards) continue;
      Nodes& members = dealt.emplace_back();
      for (ptrdiff_t copy = 0; copy < static_cast<ptrdiff_t>(kCopies); ++copy) {
        const ServerInfo& server = *ring[(i + copy * (stride + size)) % size];
        members.push_back({server.id, static_cast<uint16_t>(turn / each % server.shards)});
      }
    }
  }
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
  if (up < servers) {
    std::string why = fmt::format("{} of {} servers are up", up, servers);
    for (const auto& [id, server] : map.servers()) {
      if (!context.detector.IsUnreachable(id)) continue;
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
  context.draft.PutTablets(LayOut(context, tablets_per_shard));
  context.draft.SetBalancer(true);
  context.events.Add("init", "{} tablets over {} servers", map.tablets().size(), up);
  return absl::OkStatus();
}

}  // namespace gimbal::coordination
