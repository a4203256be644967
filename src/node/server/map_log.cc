#include "node/server/map_log.h"

#include <spdlog/spdlog.h>

#include "coordinator/admin.h"

namespace gimbal {
namespace {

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
  const Stages before = std::exchange(tablets_, {});
  for (const Tablet& tablet : map.tablets()) {
    if (!Includes(tablet.members, self_) && !Includes(tablet.donors, self_)) continue;
    Phase phase = tablet.started ? Phase::kStarted : Phase::kProposed;
    if (tablet.IsSettled()) phase = Phase::kSettled;
    const auto stage = tablets_[tablet.slots] = {tablet.epoch, phase};
    if (const auto old = before.find(tablet.slots); old != before.end() && old->second == stage) {
      continue;
    }
    spdlog::info("map {}: slots {}-{} epoch {} {}:{}{}{}", map.version(), tablet.slots.first,
                 tablet.slots.last, static_cast<uint32_t>(tablet.epoch),
                 kPhaseNames[static_cast<size_t>(phase)], Names(map, " members", tablet.members),
                 Names(map, ", filling", tablet.filling), Names(map, ", donors", tablet.donors));
  }
}

}  // namespace gimbal
