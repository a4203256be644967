#include "command/node/map_replies.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <span>
#include <vector>

#include "base/keyed_hash.h"
#include "base/marks.h"

namespace gimbal {
namespace {

// For all the shards of a server together: a third of a link of 100 Mbit/s.
constexpr double kRefreshBytesPerSecond = 4e6;

// A shard, and where clients reach it.
struct Endpoint {
  NodeId id;
  const ServerInfo* server = nullptr;
  Role role = Role::kPrimary;

  uint16_t Port() const { return PortOfRole(*server, id.shard, role); }
  std::string ClientId() const { return ClientNodeId(id, role); }
};

using Endpoints = absl::InlinedVector<Endpoint, 4>;

Endpoints LiveMembers(const Tablet& tablet, const ClusterMap& map) {
  Endpoints members;
  for (const NodeId member : tablet.members) {
    if (map.IsLive(member.server)) members.push_back({member, map.FindServer(member.server)});
  }
  return members;
}

// Some clients refuse a map with a gap, and none does anything useful with a dead address. So the
// primary is the first live member, which is about to be made owner if it is not yet; with none,
// it is this shard, which will say what is wrong. AnswersFor() must agree.
Endpoints ShownMembers(const Tablet& tablet, const NodeView& node) {
  Endpoints members = LiveMembers(tablet, node.Map());
  if (members.empty()) members.push_back({node.Self(), &node.Server()});
  for (Endpoint& backup : std::span(members).subspan(1)) backup.role = Role::kBackup;
  return members;
}

struct Primary {
  Endpoint endpoint;
  std::vector<SlotRange> ranges;
};

// This shard and every live one, each with its slots.
std::map<NodeId, Primary> Primaries(const NodeView& node) {
  std::map<NodeId, Primary> primaries{{node.Self(), {{node.Self(), &node.Server()}}}};
  for (const auto& [id, server] : node.Map().servers()) {
    if (server.state == ServerState::kDown) continue;
    for (uint16_t shard = 0; shard < server.shards; ++shard) {
      primaries[{id, shard}].endpoint = {{id, shard}, &server};
    }
  }
  for (const Tablet& tablet : node.Map().tablets()) {
    std::vector<SlotRange>& ranges = primaries[ShownMembers(tablet, node).front().id].ranges;
    if (!ranges.empty() && ranges.back().last + 1 == tablet.slots.first) {
      ranges.back().last = tablet.slots.last;
    } else {
      ranges.push_back(tablet.slots);
    }
  }
  return primaries;
}

size_t CountWithSlots(const std::map<NodeId, Primary>& primaries) {
  return std::ranges::count_if(primaries,
                               [](const auto& entry) { return !entry.second.ranges.empty(); });
}

void WriteRange(SlotRange range, Reply& reply) {
  reply.Integer(range.first);
  reply.Integer(range.last);
}

void WriteAddress(const Endpoint& endpoint, Reply& reply) {
  reply.Bulk(endpoint.server->host);
  reply.Integer(endpoint.Port());
}

void WriteSlots(const NodeView& node, Reply& reply) {
  reply.Array(node.Map().tablets().size());
  for (const Tablet& tablet : node.Map().tablets()) {
    const Endpoints members = ShownMembers(tablet, node);
    reply.Array(2 + members.size());
    WriteRange(tablet.slots, reply);
    for (const Endpoint& member : members) {
      reply.Array(4);
      WriteAddress(member, reply);
      reply.Bulk(member.ClientId());
      reply.Map(0);
    }
  }
}

void WriteShardNode(const Endpoint& member, Reply& reply) {
  const auto field = [&](std::string_view name, std::string_view value) {
    reply.Bulk(name);
    reply.Bulk(value);
  };
  reply.Map(7);
  field("id", member.ClientId());
  reply.Bulk("port");
  reply.Integer(member.Port());
  field("ip", member.server->host);
  field("endpoint", member.server->host);
  field("role", member.role == Role::kPrimary ? "master" : "replica");
  reply.Bulk("replication-offset");
  reply.Integer(0);
  field("health", "online");
}

void WriteShards(const NodeView& node, Reply& reply) {
  reply.Array(node.Map().tablets().size());
  for (const Tablet& tablet : node.Map().tablets()) {
    const Endpoints members = ShownMembers(tablet, node);
    reply.Map(2);
    reply.Bulk("slots");
    reply.Array(2);
    WriteRange(tablet.slots, reply);
    reply.Bulk("nodes");
    reply.Array(members.size());
    for (const Endpoint& member : members) WriteShardNode(member, reply);
  }
}

// This format gives a replica one primary for all its slots, so it cannot show backups. But it must
// have a line for the node that is asked.
template <Role kAsked>
void WriteNodes(const NodeView& node, Reply& reply) {
  std::string text;
  const auto out = std::back_inserter(text);
  const auto begin_line = [&](const Endpoint& endpoint, std::string_view flags_and_primary) {
    const bool myself = endpoint.id == node.Self() && endpoint.role == kAsked;
    fmt::format_to(out, "{} {}:{}@{} {}{} 0 0 {} connected", endpoint.ClientId(),
                   endpoint.server->host, endpoint.Port(),
                   endpoint.server->PeerPort(endpoint.id.shard), myself ? "myself," : "",
                   flags_and_primary, node.Map().version());
  };
  if (kAsked == Role::kBackup) {
    begin_line({node.Self(), &node.Server(), kAsked},
               "slave " + ClientNodeId(node.Self(), Role::kPrimary));
    text.push_back('\n');
  }
  for (const auto& [id, primary] : Primaries(node)) {
    begin_line(primary.endpoint, "master -");
    for (const SlotRange range : primary.ranges) {
      fmt::format_to(out, " {}", range.first);
      if (range.last != range.first) fmt::format_to(out, "-{}", range.last);
    }
    text.push_back('\n');
  }
  reply.Text(text);
}

// As far as the map shows. A write needs every member; a proposal needs a member of each earlier
// epoch; and somebody must have the data.
bool CanServe(const Tablet& tablet, const ClusterMap& map) {
  const auto is_live = [&](NodeId node) { return map.IsLive(node.server); };
  const auto can_be_asked = [&](const Membership& earlier) {
    return std::ranges::any_of(earlier.members, is_live);
  };
  return std::ranges::all_of(tablet.members, is_live) &&
         std::ranges::all_of(tablet.history, can_be_asked) &&
         (map.CountCompleteCopies(tablet) > 0 || std::ranges::any_of(tablet.donors, is_live));
}

// The state stays "ok" while any slot serves: clients will not connect otherwise, even to the rest.
void WriteInfo(const NodeView& node, Reply& reply) {
  const ClusterMap& map = node.Map();
  size_t ok = 0;
  size_t failed = 0;
  for (const Tablet& tablet : map.tablets()) {
    (CanServe(tablet, map) ? ok : failed) += tablet.slots.Size();
  }
  const std::map<NodeId, Primary> primaries = Primaries(node);
  reply.Text(
      fmt::format("cluster_state:{0}\r\ncluster_slots_assigned:{1}\r\ncluster_slots_ok:{2}\r\n"
                  "cluster_slots_pfail:0\r\ncluster_slots_fail:{3}\r\ncluster_known_nodes:{4}\r\n"
                  "cluster_size:{5}\r\ncluster_current_epoch:{6}\r\ncluster_my_epoch:{6}\r\n",
                  ok == 0 ? "fail" : "ok", ok + failed, ok, failed, primaries.size(),
                  CountWithSlots(primaries), map.version()));
}

void WriteGimbalMap(const NodeView& node, Reply& reply) {
  const ClusterMap& map = node.Map();
  reply.Array(4);  // MapReplies::Write() adds the cluster's tag.
  reply.Integer(static_cast<int64_t>(map.version()));
  reply.Array(map.tablets().size());
  for (const Tablet& tablet : map.tablets()) {
    const Endpoints members = LiveMembers(tablet, map);
    reply.Array(5);
    WriteRange(tablet.slots, reply);
    reply.Integer(static_cast<int64_t>(tablet.epoch));
    reply.Array(members.size());
    for (const Endpoint& member : members) {
      reply.Array(3);
      WriteAddress(member, reply);
      reply.Integer(Includes(tablet.filling, member.id) ? 1 : 0);
    }
    reply.Integer(static_cast<int64_t>(tablet.Reached()));
  }
  reply.Array(std::ranges::count_if(map.servers(),
                                    [&](const auto& entry) { return map.IsLive(entry.first); }));
  for (const auto& [id, server] : map.servers()) {
    if (!map.IsLive(id)) continue;
    reply.Array(3);
    WriteAddress({{id, 0}, &server}, reply);
    reply.Integer(server.shards);
  }
}

// In the order of MapReplies::Kind.
constexpr std::array kWriters{
    WriteSlots, WriteShards,   WriteNodes<Role::kPrimary>, WriteNodes<Role::kBackup>,
    WriteInfo,  WriteGimbalMap};
static_assert(kWriters.size() == static_cast<size_t>(MapReplies::Kind::kCount));

}  // namespace

// The role and the shard come first, since tools show only the first few digits.
std::string ClientNodeId(NodeId node, Role role) {
  return fmt::format("{}{:04x}{:016x}{:019}", role == Role::kBackup ? 'b' : 'a', node.shard,
                     static_cast<uint64_t>(node.server), 0);
}

uint16_t PortOfRole(const ServerInfo& server, uint16_t shard, Role role) {
  return role == Role::kBackup ? server.PeerPort(shard) : server.ClientPort(shard);
}

// It must not give the cluster's number away, and must fit in a double, as versions do. A rebuilt
// map has the number of its disks, which may be copies of those of a cluster that is still running.
// The number that it had before is its own.
int64_t MapReplies::ClusterTag() {
  if (const ClusterMap& map = node_.Map(); tag_ == 0 && !map.tablets().empty()) {
    const uint64_t own = map.former_cluster() != 0 && !Planted("rebuild.keeps_the_tag")
                             ? map.former_cluster()
                             : map.cluster();
    tag_ = static_cast<int64_t>(HashWith(StretchSecret(own), "tag") >> 11 | 1);
  }
  return tag_;
}

void MapReplies::Write(Kind kind, Reply& reply) {
  const ClusterMap& map = node_.Map();
  const auto index = static_cast<size_t>(kind);
  Cached& cached = cache_[index][reply.protocol() == Protocol::kResp3 ? 1 : 0];
  if (cached.resp.empty() || cached.cluster != map.cluster() || cached.version != map.version()) {
    cached = {map.cluster(), map.version()};
    Reply fresh(cached.resp, reply.protocol());
    kWriters[index](node_, fresh);
    if (kind == Kind::kGimbal) fresh.Integer(ClusterTag());
  }
  reply.Raw(cached.resp);
}

void MapReplies::WriteRefresh(Reply& reply) {
  const Instant now = node_.MonotonicNow();
  if (refreshes_.ReadyAt(kRefreshBytesPerSecond / node_.Server().shards, now) > now) {
    return ReplyTryAgain(reply, "too many clients are asking for the map");
  }
  Write(Kind::kGimbal, reply);
  refreshes_.Spend(static_cast<double>(reply.Written().size()));
}

}  // namespace gimbal
