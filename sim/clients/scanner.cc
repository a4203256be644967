#include "sim/clients/scanner.h"

#include <algorithm>
#include <utility>

#include "client/resp_reader.h"
#include "sim/world/describe.h"
#include "sim/world/failure.h"

namespace gimbal::sim {
namespace {

// A scan visits thousands of slots, which is dear beside the rest of a run.
constexpr int kRunningMax = 2;

// Whether the node is the owner, or calls itself the primary because the owner is down.
bool IsPrimary(NodeId node, const Tablet& tablet, const ClusterMap& map) {
  if (node == tablet.Owner()) return true;
  for (const NodeId member : tablet.members) {
    if (map.IsLive(member.server)) return member == node;
  }
  return true;
}

bool HasLostASlot(NodeId node, const ClusterMap& before, const ClusterMap& after) {
  return std::ranges::any_of(before.tablets(), [&](const Tablet& old) {
    const auto is_kept = [&](const Tablet& tablet) { return IsPrimary(node, tablet, after); };
    return IsPrimary(node, old, before) &&
           !std::ranges::all_of(after.Overlapping(old.slots), is_kept);
  });
}

}  // namespace

Scanner::Scanner(World& world, Cluster& cluster, std::vector<std::string> keys)
    : world_(world),
      cluster_(cluster),
      client_(world, cluster),
      keys_(std::move(keys)),
      map_(cluster.SharedMap()) {
  for (const Tablet& tablet : map_->tablets()) losses_[tablet.Owner()].latest = 0;
}

void Scanner::OnNewMap() {
  const std::shared_ptr<const ClusterMap> before = std::exchange(map_, cluster_.SharedMap());
  for (const auto& [id, server] : before->servers()) {
    for (NodeId node{id, 0}; node.shard < server.shards; ++node.shard) {
      if (HasLostASlot(node, *before, *map_)) losses_[node].latest = map_->version();
    }
  }
}

void Scanner::ScanSoon(Duration delay) {
  world_.scheduler.After(delay, [this] { Begin(); });
}

void Scanner::Begin() {
  if (running_ == kRunningMax) return;
  ++running_;
  const NodeId node = cluster_.TabletOf(SlotOfKey(world_.random.Pick(keys_))).Owner();
  const std::string count = world_.random.OneOf({"3", "30", "1000"});
  const auto scan = std::make_shared<Scan>(Scan{node, count, OwnedBy(node)});
  const ServerProcess& server = cluster_.server(NumberOf(node));
  if (server.alive() && server.info().id == node.server) {
    scan->map_version = cluster_.ShardOf(node).map().version();
  }
  GoOn(scan, "0");
}

bool Scanner::IsExcused(const Scan& scan, std::string_view error) {
  const bool has_no_map = error.starts_with("-TRYAGAIN 50 this node has no map");
  // Another process has answered, which started without slots.
  const bool is_replaced = cluster_.server(NumberOf(scan.node)).info().id != scan.node.server;
  if (error.starts_with("-TRYAGAIN 50 an earlier process")) return is_replaced;
  if (!has_no_map && !error.starts_with("-ERR slots have left")) return false;
  if (is_replaced) return true;
  if (has_no_map) return scan.map_version == 0 && !scan.has_begun;
  Losses& losses = losses_[scan.node];
  if (losses.latest > scan.map_version) return true;
  return !scan.has_begun && losses.latest > std::exchange(losses.reported, scan.map_version);
}

void Scanner::GoOn(const std::shared_ptr<Scan>& scan, const std::string& cursor) {
  const Command command{"SCAN", cursor, "COUNT", scan->count};
  auto done = [this, scan](auto reply) { OnReply(scan, reply.value_or("")); };
  if (!client_.CallAlone(Address::Of(scan->node), false, command, done)) --running_;
}

void Scanner::OnReply(const std::shared_ptr<Scan>& scan, std::string_view reply) {
  if (reply.empty() || reply.starts_with("-CLUSTERDOWN") || IsExcused(*scan, reply)) {
    --running_;
    return;
  }
  if (!std::exchange(scan->has_begun, true)) {
    // It may have lost some before the first request came.
    const std::map<Slot, Epoch> now = OwnedBy(scan->node);
    for (const auto& [slot, epoch] : scan->owned) {
      if (now.contains(slot) && now.at(slot) == epoch) scan->owed.insert(slot);
    }
  }
  RespValue page;
  ReadResp(reply, page);
  Expect(page.elements.size() == 2, "SCAN answered {}", Describe(reply));
  for (const RespValue& key : page.elements[1].elements) {
    Expect(scan->listed.emplace(key.text).second, "SCAN listed {} twice", key.text);
  }
  if (const std::string cursor(page.elements[0].text); cursor != "0") return GoOn(scan, cursor);
  --running_;
  ExpectNoneMissed(*scan);
}

void Scanner::ExpectNoneMissed(const Scan& scan) {
  const std::map<Slot, Epoch> still_owned = OwnedBy(scan.node);
  for (const std::string& key : keys_) {
    const auto before = scan.owned.find(SlotOfKey(key));
    const auto after = still_owned.find(SlotOfKey(key));
    // With an epoch in between, the slot may have been elsewhere when the scan passed it.
    const bool throughout = before != scan.owned.end() && after != still_owned.end() &&
                            after->second <= Next(before->second);
    const bool is_owed =
        throughout || (scan.owed.contains(SlotOfKey(key)) && cluster_.IsRunning(scan.node));
    Expect(!is_owed || scan.listed.contains(key), "SCAN at {} missed {}", Describe(scan.node), key);
  }
}

std::map<Slot, Epoch> Scanner::OwnedBy(NodeId node) {
  std::map<Slot, Epoch> owned;
  if (!cluster_.IsRunning(node)) return owned;
  const ClusterMap& map = cluster_.ShardOf(node).map();
  for (const std::string& key : keys_) {
    const Slot slot = SlotOfKey(key);
    const Tablet* tablet = map.FindTablet(slot);
    if (tablet != nullptr && tablet->Owner() == node) owned[slot] = tablet->epoch;
  }
  return owned;
}

}  // namespace gimbal::sim
