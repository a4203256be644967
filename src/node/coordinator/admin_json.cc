#include "node/coordinator/admin_json.h"

#include <stdexcept>

#include <fmt/format.h>
#include "io/net/address.h"

namespace gimbal {

void to_json(Json& json, const SlotRange& slots) { json = Json::array({slots.first, slots.last}); }

void from_json(const Json& json, SlotRange& slots) {
  const auto [first, last] = json.get<std::pair<uint64_t, uint64_t>>();
  if (json.size() != 2 || first > last || last >= kSlotCount) {
    throw std::invalid_argument("slots must be [first, last], from 0 to 16383");
  }
  slots = {static_cast<Slot>(first), static_cast<Slot>(last)};
}

void to_json(Json& json, const ServerDisk& disk) {
  json = {{"present", disk.present},
          {"bytes", disk.bytes},
          {"stopping", disk.stopping},
          {"closed", disk.closed},
          {"records_loaded", disk.records_loaded},
          {"saved_at_ms", disk.saved_at},
          {"stopped_cleanly", disk.stopped_cleanly},
          {"alarms", disk.alarms}};
}

void to_json(Json& json, const DiskCopy& copy) {
  json = {{"server", copy.server},
          {"slots", copy.holding.slots},
          {"epoch", copy.holding.epoch},
          {"complete", copy.holding.complete},
          {"saved_at_ms", copy.saved_at}};
}

std::string IncarnationOf(const ServerInfo& server) {
  return fmt::format("{:016x}", static_cast<uint64_t>(server.id));
}

void to_json(Json& json, const ServerStatus& server) {
  const ServerInfo& info = server.info;
  json = {{"name", info.name},
          {"address", Endpoint{info.host, info.port}.ToString()},
          {"gateway", info.gateway.port == 0
                          ? Json()
                          : Json(Endpoint{info.gateway.host, info.gateway.port}.ToString())},
          {"state", NameOf(info.state)},
          {"absence", info.absence == PlannedAbsence::kNone ? Json() : Json(NameOf(info.absence))},
          {"incarnation", IncarnationOf(info)},
          {"version", info.version},
          {"coordinators_reached", server.coordinators_reached},
          {"limping", server.limping},
          {"silent", server.silent},
          {"unreachable", server.unreachable},
          {"cut_off_from", server.cut_off_from},
          {"lacks_rebuilt_map", server.lacks_rebuilt_map},
          {"zone", info.zone},
          {"threads", info.shards},
          {"records", server.records},
          {"memory_used", server.memory_used},
          {"memory_budget", info.memory_budget},
          {"slots_owned", server.slots_owned},
          {"copies", server.copies},
          {"disk", server.disk},
          {"clock_ahead_ms", server.clock_ahead},
          {"reads_per_second", server.traffic.reads},
          {"writes_per_second", server.traffic.writes}};
}

void to_json(Json& json, const TabletStatus& tablet) {
  json = {{"slots", tablet.slots},
          {"epoch", tablet.epoch},
          {"owner", tablet.owner},
          {"backups", tablet.backups},
          {"filling", tablet.filling},
          {"lacking_memory", tablet.lacking_memory},
          {"stand_ins", tablet.stand_ins},
          {"donors", tablet.donors},
          {"absentees", tablet.absentees},
          {"state", NameOf(tablet.state)},
          {"operation", tablet.operation ? Json(*tablet.operation) : Json()},
          {"queued", tablet.queued},
          {"started", tablet.started},
          {"copies_missing", tablet.copies_missing},
          {"shares_a_machine", tablet.shares_a_machine},
          {"progress", tablet.progress},
          {"disks", tablet.disks},
          {"all_on_disks", tablet.all_on_disks},
          {"records", tablet.records},
          {"bytes", tablet.key_value_bytes},
          {"reads_per_second", tablet.traffic.reads},
          {"writes_per_second", tablet.traffic.writes}};
}

void to_json(Json& json, const HotKeyStatus& key) {
  json = {{"key", key.key},
          {"slot", key.slot},
          {"owner", key.owner},
          {"owner_saturated", key.owner_saturated},
          {"reads_per_second", key.traffic.reads},
          {"writes_per_second", key.traffic.writes}};
}

void to_json(Json& json, const ClusterStatus& cluster) {
  Json zones = Json::array();
  for (const auto& [name, risk] : cluster.zones) {
    zones.push_back({{"name", name}, {"loss_is_survivable", risk.empty()}, {"risk", risk}});
  }
  json = {{"healthy", cluster.healthy},
          {"replicated", cluster.replicated},
          {"unheard_ms", cluster.unheard / 1.0ms},
          {"coordinator", cluster.coordinator},
          {"map_version", cluster.map_version},
          {"balancer", cluster.balancer_on},
          {"standby", cluster.is_standby},
          {"repairable_crashes", cluster.repairable_crashes},
          {"obstacles", cluster.obstacles},
          {"zones", zones},
          {"servers", cluster.servers},
          {"tablets", cluster.tablets},
          {"hot_keys", cluster.hot_keys}};
}

Way WayNamed(std::string_view name) {
  for (const Way way : {Way::kAuto, Way::kOwnershipFirst, Way::kThroughBackups, Way::kCopyFirst}) {
    if (name == NameOf(way)) return way;
  }
  throw std::invalid_argument("a way is auto, ownership-first, through-backups or copy-first");
}

std::optional<uint32_t> WavesIn(const Json& arguments) {
  const Json waves = arguments.value("waves", Json());
  if (waves.is_null()) return std::nullopt;
  if (!waves.is_number_unsigned() || waves == 0 || waves > kWavesMax) {
    throw std::invalid_argument(fmt::format("waves must be a number from 1 to {}", kWavesMax));
  }
  return waves.get<uint32_t>();
}

void to_json(Json& json, const MoveRequest& request) {
  json = {{"slots", request.slots},
          {"to", request.to},
          {"new_backups", request.new_backups},
          {"way", NameOf(request.way)},
          {"copy_first", request.way == Way::kCopyFirst},
          {"max_rate", request.rate_max}};
  if (request.waves) json["waves"] = *request.waves;
  if (request.paused) json["paused"] = true;
}

void from_json(const Json& json, MoveRequest& request) {
  request = {.slots = json.at("slots"),
             .to = json.at("to"),
             .new_backups = json.value("new_backups", false),
             .way = WayNamed(json.value("way", "auto")),
             .rate_max = json.value("max_rate", uint64_t{0}),
             .waves = WavesIn(json),
             .paused = json.value("paused", false)};
  if (!json.value("copy_first", false)) return;
  if (request.way != Way::kAuto && request.way != Way::kCopyFirst) {
    throw std::invalid_argument("copy_first contradicts the way");
  }
  request.way = Way::kCopyFirst;
}

// Why the move ended early; or else why it took its way, and anything notable about its end.
static std::string WhyOf(const OperationStatus& move) {
  const bool ended_early =
      move.state == OperationState::kOvertaken || move.state == OperationState::kCancelled;
  if (ended_early || move.why_this_way.empty()) return move.why;
  return move.why_this_way + (move.why.empty() ? "" : "; ") + move.why;
}

void to_json(Json& json, const MoveLatency& p99) {
  json = {
      {"before", p99.before / 1.0us}, {"during", p99.during / 1.0us}, {"after", p99.after / 1.0us}};
}

void to_json(Json& json, const OperationStatus& move) {
  json = {{"id", move.id}, {"cause", NameOf(move.cause)}, {"reason", move.reason}};
  if (move.cause <= Cause::kOperator) json.update(Json(move.request));
  json.erase("paused");
  json.update({{"state", NameOf(move.state)},
               {"phase", NameOf(move.phase)},
               {"tablets", move.tablets},
               {"waves", move.waves},
               {"waves_done", move.waves_done},
               {"way", NameOf(move.way)},
               {"why", WhyOf(move)},
               {"waits_for", move.waits_for},
               {"changes_of_way", move.changes_of_way},
               {"copy_seconds", move.copy_time / 1.0s},
               {"p99_us", move.p99},
               {"handed_over", move.handed_over},
               {"bytes", move.filled.bytes},
               {"bytes_total", move.bytes_total},
               {"records", move.filled.records},
               {"handover_ms", move.handover / 1.0ms},
               {"seconds", move.elapsed / 1.0s},
               {"priority_pulls", move.filled.priority_pulls},
               {"priority_keys", move.filled.priority_keys}});
}

void to_json(Json& json, const PlannedMove& move) {
  json = {{"slots", move.slots},
          {"from", move.from},
          {"to", move.to},
          {"bytes", move.bytes},
          {"reason", move.reason}};
}

void to_json(Json& json, const LatencySecond& second) {
  const auto quantile = [&](double fraction) { return second.latency.Quantile(fraction) / 1.0us; };
  json = {{"at_ms", second.at},           {"requests", second.latency.Count()},
          {"p50_us", quantile(0.5)},      {"p99_us", quantile(0.99)},
          {"p999_us", quantile(0.999)},   {"moving", second.moving},
          {"repairing", second.repairing}};
}

void to_json(Json& json, const Event& event) {
  json = {{"sequence", event.sequence},
          {"at_ms", event.at},
          {"kind", event.kind},
          {"text", event.text}};
}

}  // namespace gimbal
