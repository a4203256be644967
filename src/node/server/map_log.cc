#include "node/server/map_log.h"

#include <spdlog/spdlog.h>

#include "coordinator/admin.h"

namespace gimbal {
namespace {

// The shard serves nobody while it writes them, and a failover can change thousands of tablets.
constexpr size_t kLinesPerMapMax = 256;

std::string Names(const ClusterMap& map, const char* label, const Nodes& nodes) {
  std::string text = nodes.empty() ? "" : label;
  for (const NodeId node : nodes) {
    const ServerInfo* server = map.FindServer(node.server);
    text += fmt::format(" {}/{}", server != nullptr ? server->name : "?", node.shard);
  }
  return text;
}

}  // namespace

void MapLog::Update(const ClusterMap& map) {
  if (self_.shard == 0) LogServers(map);
  LogTablets(map);
}

void MapLog::NoteNoMap(Instant now) {
  if (!next_warning_) next_warning_ = now + 3s;
  if (self_.shard != 0 || now < *next_warning_) return;
  next_warning_ = now + 60s;
  spdlog::warn(
      "no coordinator has answered yet; still trying. Check --coordinators, that their "
      "--port + 1 can be reached from here, and their logs");
}

void MapLog::LogServers(const ClusterMap& map) {
  const auto before = std::exchange(servers_, {});
  for (const auto& [id, server] : map.servers()) {
    servers_[id] = server.state;
    if (const auto old = before.find(id); old != before.end() && old->second == server.state) {
      continue;
    }
    spdlog::info("map {}: {}{} at {}:{} is {}", map.version(), server.name,
                 id == self_.server ? " (this server)" : "", server.host, server.port,
                 NameOf(server.state));
  }
}

void MapLog::LogTablets(const ClusterMap& map) {
  static constexpr std::array kPhaseNames = {"proposed", "started", "settled"};
  const std::vector<Stage> before = std::exchange(tablets_, {});
  auto old = before.begin();
  size_t changed = 0;
  for (const Tablet& tablet : map.tablets()) {
    if (!Includes(tablet.members, self_) && !Includes(tablet.donors, self_)) continue;
    Phase phase = tablet.started ? Phase::kStarted : Phase::kProposed;
    if (tablet.IsSettled()) phase = Phase::kSettled;
    const Stage& stage = tablets_.emplace_back(tablet.slots, tablet.epoch, phase);
    while (old != before.end() && *old < stage) ++old;
    if ((old != before.end() && *old == stage) || ++changed > kLinesPerMapMax) continue;
    spdlog::info("map {}: slots {}-{} epoch {} {}:{}{}{}", map.version(), tablet.slots.first,
                 tablet.slots.last, static_cast<uint32_t>(tablet.epoch),
                 kPhaseNames[static_cast<size_t>(phase)], Names(map, " members", tablet.members),
                 Names(map, ", filling", tablet.filling), Names(map, ", donors", tablet.donors));
  }
  if (changed > kLinesPerMapMax) {
    spdlog::info("map {}: {} more tablets have changed", map.version(), changed - kLinesPerMapMax);
  }
}

}  // namespace gimbal
