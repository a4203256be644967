#include "command/node/map_replies.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

namespace gimbal {
namespace {

using Group = Topology::Group;

size_t CountWithSlots(const Topology& topology) {
  return std::ranges::count_if(topology.groups(),
                               [](const auto& entry) { return !entry.second.slots.empty(); });
}

void WriteRange(SlotRange range, Reply& reply) {
  reply.Integer(range.first);
  reply.Integer(range.last);
}

void WriteSlotsNode(const ClientNode& node, Reply& reply) {
  reply.Array(4);
  reply.Bulk(node.address.host);
  reply.Integer(node.address.port);
  reply.Bulk(node.id);
  reply.Map(0);
}

void WriteSlots(const Topology& topology, Reply& reply) {
  reply.Array(topology.ranges().size());
  for (const auto& [slots, group] : topology.ranges()) {
    reply.Array(3 + group->replicas.size());
    WriteRange(slots, reply);
    WriteSlotsNode(group->primary, reply);
    for (const ClientNode& replica : group->replicas) WriteSlotsNode(replica, reply);
  }
}

void WriteShardsNode(const ClientNode& node, std::string_view role, Reply& reply) {
  const auto field = [&](std::string_view name, std::string_view value) {
    reply.Bulk(name);
    reply.Bulk(value);
  };
  // `port` and `ip` are given in every case, since not all clients look for the others.
  const std::string& host = node.address.host;
  const bool is_a_name = host.find_first_not_of("0123456789.") != std::string::npos &&
                         host.find(':') == std::string::npos;
  reply.Map(7 + (node.has_tls ? 1 : 0) + (is_a_name ? 1 : 0));
  field("id", node.id);
  reply.Bulk("port");
  reply.Integer(node.address.port);
  if (node.has_tls) {
    reply.Bulk("tls-port");
    reply.Integer(node.address.port);
  }
  field("ip", host);
  field("endpoint", host);
  if (is_a_name) field("hostname", host);
  field("role", role);
  reply.Bulk("replication-offset");
  reply.Integer(kReplicationOffset);
  field("health", node.is_filling ? "loading" : "online");
}

void WriteShards(const Topology& topology, Reply& reply) {
  reply.Array(CountWithSlots(topology));
  for (const Group& group : topology.groups() | std::views::values) {
    if (group.slots.empty()) continue;
    reply.Map(2);
    reply.Bulk("slots");
    reply.Array(2 * group.slots.ranges.size());
    for (const SlotRange range : group.slots.ranges) WriteRange(range, reply);
    reply.Bulk("nodes");
    reply.Array(1 + group.replicas.size());
    WriteShardsNode(group.primary, "master", reply);
    for (const ClientNode& replica : group.replicas) WriteShardsNode(replica, "replica", reply);
  }
}

// A line of CLUSTER NODES, up to its flags.
std::string StartOfLine(const ClientNode& node) {
  return fmt::format("{} {}:{}@{} ", node.id, node.address.host, node.address.port, node.peer_port);
}

std::string ReplicaLine(const ClientNode& node, const Group& group, MapVersion version) {
  return fmt::format("{}slave {} 0 0 {} connected\n", StartOfLine(node), group.primary.id, version);
}

std::string ListNodes(const Topology& topology, MapVersion version) {
  std::string text;
  const auto out = std::back_inserter(text);
  for (const Group& group : topology.groups() | std::views::values) {
    fmt::format_to(out, "{}master - 0 0 {} connected", StartOfLine(group.primary), version);
    for (const SlotRange range : group.slots.ranges) {
      fmt::format_to(out, " {}", range.first);
      if (range.last != range.first) fmt::format_to(out, "-{}", range.last);
    }
    text.push_back('\n');
    for (const ClientNode& replica : group.replicas) text += ReplicaLine(replica, group, version);
  }
  return text;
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
std::string Summarize(const ClusterMap& map, const Topology& topology) {
  size_t ok = 0;
  size_t failed = 0;
  for (const Tablet& tablet : map.tablets()) {
    (CanServe(tablet, map) ? ok : failed) += tablet.slots.Size();
  }
  size_t nodes = 0;
  for (const Group& group : topology.groups() | std::views::values)
    nodes += 1 + group.replicas.size();
  return fmt::format(
      "cluster_state:{0}\r\ncluster_slots_assigned:{1}\r\ncluster_slots_ok:{2}\r\n"
      "cluster_slots_pfail:0\r\ncluster_slots_fail:{3}\r\ncluster_known_nodes:{4}\r\n"
      "cluster_size:{5}\r\ncluster_current_epoch:{6}\r\n",
      ok == 0 ? "fail" : "ok", ok + failed, ok, failed, nodes, CountWithSlots(topology),
      map.version());
}

}  // namespace

MapReplies::MapReplies(const ClusterMap& map, const ServerInfo& self)
    : self_(self),
      cluster_(map.cluster()),
      version_(map.version()),
      topology_(map, self),
      info_(Summarize(map, topology_)) {}

std::string_view MapReplies::Encoded(ByProtocol& texts, Protocol protocol, Writer write) const {
  LazyText& lazy = texts[protocol == Protocol::kResp3 ? 1 : 0];
  std::call_once(lazy.made, [&] {
    Reply reply(lazy.text, protocol);
    write(topology_, reply);
  });
  return lazy.text;
}

std::string_view MapReplies::Slots(Protocol protocol) const {
  return Encoded(slots_, protocol, WriteSlots);
}

std::string_view MapReplies::Shards(Protocol protocol) const {
  return Encoded(shards_, protocol, WriteShards);
}

std::string MapReplies::Nodes(PortOffset asked) const {
  std::call_once(nodes_.made, [&] { nodes_.text = ListNodes(topology_, version_); });
  std::string text = nodes_.text;
  const ClientNode myself(self_, asked);
  if (asked != kPrimaryPort && !topology_.PrimaryOf(self_.id, asked)) {
    text += ReplicaLine(myself, GroupAt(asked), version_);
  }
  const std::string start = StartOfLine(myself);
  text.insert(text.find(start) + start.size(), "myself,");
  return text;
}

const Topology::Group& MapReplies::GroupAt(PortOffset offset) const {
  return topology_.groups().at(topology_.PrimaryOf(self_.id, offset).value_or(self_.id));
}

// A thread that waits for the mutex would otherwise spend as long making the same replies.
std::shared_ptr<const MapReplies> LatestMapReplies::For(const ClusterMap& map,
                                                        const ServerInfo& self) {
  const std::lock_guard lock(mutex_);
  if (latest_ == nullptr || latest_->IsOlderThan(map)) {
    latest_ = std::make_shared<const MapReplies>(map, self);
  }
  return latest_;
}

}  // namespace gimbal
