#include "sim/clients/scanner.h"

#include <algorithm>
#include <utility>

#include "client/resp_reader.h"
#include "sim/clients/primaries.h"
#include "sim/world/describe.h"
#include "sim/world/failure.h"

namespace gimbal::sim {
namespace {

// A scan visits every slot, which is dear beside the rest of a run.
constexpr int kScansRunningMax = 2;
constexpr Duration kScanRetryDelay = 100ms;

}  // namespace

Scanner::Scanner(World& world, Cluster& cluster, std::function<bool()> has_had_a_fault,
                 std::vector<std::string> keys)
    : world_(world),
      cluster_(cluster),
      has_had_a_fault_(std::move(has_had_a_fault)),
      client_(world, cluster),
      keys_(std::move(keys)) {}

void Scanner::ScanSoon(Duration delay) {
  world_.scheduler.After(delay, [this] { Begin(); });
}

Address Scanner::AnyAddress() {
  return {static_cast<ServerNumber>(world_.random.Below(cluster_.shape().servers))};
}

void Scanner::Begin() {
  if (running_ == kScansRunningMax) return;
  ++running_;
  const auto scan = std::make_shared<Scan>(Scan{.by_slot = world_.random.Chance(0.2),
                                                .count = world_.random.OneOf({"3", "30", "1000"})});
  LoadPrimaries(world_, client_, AnyAddress(), [this, scan](std::vector<Address> primaries) {
    if (primaries.empty()) {
      --running_;
      return;
    }
    if (scan->by_slot) primaries.resize(1);
    scan->primaries = std::move(primaries);
    AskLater(scan, world_.random.OneOf<Duration>({0ms, 0ms, 5ms, 300ms}));
  });
}

void Scanner::AskLater(const std::shared_ptr<Scan>& scan, Duration delay) {
  world_.scheduler.After(delay, [this, scan] { Ask(scan); });
}

void Scanner::Ask(const std::shared_ptr<Scan>& scan) {
  Address& address = scan->primaries.back();
  address.shard = world_.random.Below(cluster_.shape().shards);
  if (scan->cursor == "0" && !scan->by_slot) scan->owed = OwnedAt(address);
  const Command command{scan->by_slot ? "CLUSTERSCAN" : "SCAN",
                        scan->cursor,
                        "COUNT",
                        scan->count,
                        "MATCH",
                        "*scanned*"};
  const auto done = [this, scan](auto reply) { OnReply(scan, reply.value_or("")); };
  if (!client_.CallAlone(address, false, command, done)) OnReply(scan, "");
}

bool Scanner::IsADelay(const Scan& scan, std::string_view reply) const {
  if (!has_had_a_fault_()) return false;
  if (reply.empty() || reply.starts_with("-CLUSTERDOWN") ||
      reply.starts_with("-TRYAGAIN 50 this node has no map")) {
    return true;
  }
  return scan.by_slot
             ? reply.starts_with("-TRYAGAIN")
             : scan.cursor == "0" && reply.starts_with("-TRYAGAIN 50 this node cannot learn");
}

void Scanner::OnReply(const std::shared_ptr<Scan>& scan, std::string_view reply) {
  if (const std::optional<Address> owner = RedirectIn(reply); owner && scan->by_slot) {
    scan->primaries = {*owner};
    return Ask(scan);
  }
  if (IsADelay(*scan, reply)) {
    if (scan->by_slot) scan->primaries = {AnyAddress()};
    return AskLater(scan, kScanRetryDelay);
  }
  RespValue page;
  ReadResp(reply, page);
  Expect(page.elements.size() == 2, "a scan was answered {}", Describe(reply));
  if (scan->cursor == "0") {
    const std::map<Slot, Epoch> now = OwnedAt(scan->primaries.back());
    std::erase_if(scan->owed, [&](const auto& entry) {
      return !now.contains(entry.first) || now.at(entry.first) != entry.second;
    });
  }
  for (const RespValue& key : page.elements[1].elements) {
    Expect(scan->listed_here.emplace(key.text).second, "a cursor listed {} twice", key.text);
  }
  scan->cursor = page.elements[0].text;
  scan->cursor == "0" ? EndNode(scan) : Ask(scan);
}

void Scanner::EndNode(const std::shared_ptr<Scan>& scan) {
  for (const std::string& key : keys_) {
    Expect(!scan->owed.contains(SlotOfKey(key)) || scan->listed_here.contains(key),
           "SCAN at {} missed {}", NameOf(scan->primaries.back().server), key);
  }
  scan->listed.merge(std::exchange(scan->listed_here, {}));
  scan->primaries.pop_back();
  if (!scan->primaries.empty()) {
    return AskLater(scan, world_.random.OneOf<Duration>({0ms, 0ms, 2ms, 50ms}));
  }
  --running_;
  for (const std::string& key : keys_) {
    Expect(scan->listed.contains(key), "a scan of the whole cluster missed {}", key);
  }
}

std::map<Slot, Epoch> Scanner::OwnedAt(Address address) {
  std::map<Slot, Epoch> owned;
  const NodeId node{cluster_.server(address.server).info().id, address.shard};
  if (!cluster_.IsRunning(node)) return owned;
  const ClusterMap& map = cluster_.ShardOf(node).map();
  for (const std::string& key : keys_) {
    const Slot slot = SlotOfKey(key);
    const Tablet* tablet = map.FindTablet(slot);
    if (tablet != nullptr && tablet->Owner().server == node.server) owned[slot] = tablet->epoch;
  }
  return owned;
}

}  // namespace gimbal::sim
