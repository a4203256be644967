#include "command/node/gimbal_map.h"

#include <algorithm>

#include "base/keyed_hash.h"
#include "base/marks.h"

namespace gimbal {
namespace {

// For all the shards of a server together: a third of a link of 100 Mbit/s.
constexpr double kRefreshBytesPerSecond = 4e6;

void WriteShardAddress(const ServerInfo& server, uint16_t shard, Reply& reply) {
  const ClientAddress address = server.AddressForClients(shard);
  reply.Bulk(address.host);
  reply.Integer(address.port);
}

void WriteGimbalTablet(const Tablet& tablet, const ClusterMap& map, Reply& reply) {
  const auto is_live = [&](NodeId node) { return map.IsShown(node.server); };
  reply.Array(5);
  reply.Integer(tablet.slots.first);
  reply.Integer(tablet.slots.last);
  reply.Integer(static_cast<int64_t>(tablet.epoch));
  reply.Array(std::ranges::count_if(tablet.members, is_live));
  for (const NodeId member : tablet.members) {
    if (!is_live(member)) continue;
    reply.Array(3);
    WriteShardAddress(*map.FindServer(member.server), member.shard, reply);
    reply.Integer(Includes(tablet.filling, member) ? 1 : 0);
  }
  reply.Integer(static_cast<int64_t>(tablet.Reached()));
}

void WriteLiveServers(const ClusterMap& map, bool with_zones, Reply& reply) {
  reply.Array(std::ranges::count_if(map.servers(),
                                    [&](const auto& entry) { return map.IsShown(entry.first); }));
  for (const auto& [id, server] : map.servers()) {
    if (!map.IsShown(id)) continue;
    reply.Array(with_zones ? 4 : 3);
    WriteShardAddress(server, 0, reply);
    reply.Integer(server.shards);
    if (with_zones) reply.Bulk(server.zone);
  }
}

}  // namespace

void WriteGimbalMap(const ClusterMap& map, int64_t tag, std::optional<MapVersion> since,
                    Reply& reply) {
  const auto is_news = [&](const SkippedVersions& range) { return since && range.before > *since; };
  const std::span skipped(std::ranges::find_if(map.skipped(), is_news), map.skipped().end());
  reply.Array(since ? 5 + !skipped.empty() : 4);
  reply.Integer(static_cast<int64_t>(map.version()));
  const std::vector<const Tablet*> tablets = map.TabletsChangedAfter(since.value_or(0));
  reply.Array(tablets.size());
  for (const Tablet* tablet : tablets) WriteGimbalTablet(*tablet, map, reply);
  if (map.LiveServersChangedAfter(since.value_or(0))) {
    WriteLiveServers(map, since.has_value(), reply);
  } else {
    reply.Array(0);
  }
  reply.Integer(tag);
  if (since) reply.Integer(static_cast<int64_t>(*since));
  if (!skipped.empty()) reply.Array(2 * skipped.size());
  for (const SkippedVersions& range : skipped) {
    reply.Integer(static_cast<int64_t>(range.after));
    reply.Integer(static_cast<int64_t>(range.before));
  }
}

// It must not give the cluster's number away, and must fit in a double, as versions do. A rebuilt
// map has the number of its disks, which may be copies of those of a cluster that is still running.
// The number that it had before is its own.
int64_t GimbalMapReplies::ClusterTag() {
  if (const ClusterMap& map = node_.Map(); tag_ == 0 && !map.tablets().empty()) {
    const uint64_t own = map.former_cluster() != 0 && !Planted("rebuild.keeps_the_tag")
                             ? map.former_cluster()
                             : map.cluster();
    tag_ = static_cast<int64_t>(HashWith(StretchSecret(own), "tag") >> 11 | 1);
  }
  return tag_;
}

void GimbalMapReplies::Write(std::optional<MapVersion> since, Reply& reply) {
  const ClusterMap& map = node_.Map();
  Cached& cached = cache_[since ? 1 + (*since > 0) : 0];
  if (cached.resp.empty() || cached.cluster != map.cluster() || cached.version != map.version() ||
      cached.since != since) {
    cached = {map.cluster(), map.version(), since};
    Reply fresh(cached.resp, reply.protocol());
    WriteGimbalMap(map, ClusterTag(), since, fresh);
  }
  reply.Raw(cached.resp);
}

void GimbalMapReplies::WriteRefresh(std::optional<MapVersion> since, Reply& reply) {
  const Instant now = node_.MonotonicNow();
  if (refreshes_.ReadyAt(kRefreshBytesPerSecond / node_.Server().shards, now) > now) {
    return ReplyTryAgain(reply, "too many clients are asking for the map");
  }
  Write(since, reply);
  refreshes_.Spend(static_cast<double>(reply.Written().size()));
}

}  // namespace gimbal
