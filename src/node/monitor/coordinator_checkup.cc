#include "node/monitor/coordinator_checkup.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>

namespace gimbal {
namespace {

absl::StatusOr<std::string> ReadinessIn(const CoordinatorSnapshot& snapshot) {
  const Leader& leader = snapshot.leader;
  if (snapshot.cluster.ok()) return "active";
  if (leader.is_self || leader.name.empty()) return snapshot.cluster.status();
  return fmt::format("standing by for {} at {}", leader.name, leader.address);
}

void AddEtcdCalls(Metrics& out, const EtcdHealth& etcd) {
  for (const auto& [outcome, count] : {std::pair("answered", etcd.answered),
                                       {"refused", etcd.refused},
                                       {"unanswered", etcd.unanswered}}) {
    out.Add("etcd_calls_total", "Its calls to etcd.", count, {{"outcome", outcome}});
  }
  out.Add("etcd_slow_elections_total", "Times that etcd had no leader for 900 ms or more.",
          etcd.slow_elections);
}

void AddEtcdUpkeep(Metrics& out, const EtcdHealth& etcd) {
  out.Add("etcd_warnings", "Kinds of upkeep that etcd does not allow.", etcd.warnings.size());
  if (!etcd.space) return;
  out.Add("etcd_quota_bytes", "How much etcd may hold.", etcd.space->quota);
  out.Add("etcd_free_bytes", "What is left of that.", etcd.space->free);
}

void AddServers(Metrics& out, const std::vector<ServerStatus>& servers) {
  for (const ServerStatus& server : servers) {
    const auto add = [&](const char* name, const char* help, auto value) {
      out.Add(name, help, value, {{"server", server.info.name}});
    };
    add("server_up", "1 unless the server is down.", server.info.state != ServerState::kDown);
    add("server_draining", "1 if it is draining.", server.info.state == ServerState::kDraining);
    add("server_limping", "1 if it is much slower than the others.", server.limping);
    add("server_slots_owned", "Slots that it owns.", server.slots_owned);
    add("server_clock_ahead_seconds", "Its wall clock, less the median of its peers'.",
        static_cast<double>(server.clock_ahead) / 1000);
    add("server_disk_bytes", "The size of its --data-dir.", server.disk.bytes);
    add("server_disk_alarms", "Troubles with its disk.", server.disk.alarms.size());
  }
}

void AddTablets(Metrics& out, const std::vector<TabletStatus>& tablets) {
  using enum TabletState;
  for (const TabletState state : {kOk, kMoving, kRepairing, kUnavailable}) {
    out.Add("tablets", "Tablets, by state.",
            std::ranges::count(tablets, state, &TabletStatus::state),
            {{"state", std::string(NameOf(state))}});
  }
  uint32_t missing = 0;
  uint32_t worst = 0;
  for (const TabletStatus& tablet : tablets) {
    missing += tablet.copies_missing;
    worst = std::max(worst, tablet.copies_missing);
  }
  out.Add("copies_missing", "Complete copies that tablets lack, in all.", missing);
  out.Add("copies_missing_max", "The most copies that any one tablet lacks.", worst);
  out.Add("tablets_sharing_a_machine", "Tablets that have two copies on one machine.",
          std::ranges::count_if(tablets, &TabletStatus::shares_a_machine));
}

// By server, since metrics show no keys.
void AddHotKeys(Metrics& out, const ClusterStatus& cluster) {
  for (const ServerStatus& server : cluster.servers) {
    int keys = 0;
    double requests = 0;
    bool saturated = false;
    for (const HotKeyStatus& key : cluster.hot_keys) {
      if (key.owner != server.info.name) continue;
      ++keys;
      requests += key.traffic.reads + key.traffic.writes;
      saturated |= key.owner_saturated;
    }
    const Metrics::Labels labels{{"server", server.info.name}};
    out.Add("server_hot_keys", "How many of the hot keys in the status it owns.", keys, labels);
    out.Add("server_hot_key_requests_per_second", "For those keys.", requests, labels);
    out.Add("server_hot_key_saturated", "1 if the shard of one of them is saturated.", saturated,
            labels);
  }
}

// Summed, because a series for each move would pile up without end.
void AddMoves(Metrics& out, const std::vector<OperationStatus>& moves) {
  uint64_t running = 0;
  uint64_t copied = 0;
  uint64_t expected = 0;
  for (const OperationStatus& move : moves) {
    if (move.state != OperationState::kRunning) continue;
    ++running;
    copied += move.filled.bytes;
    expected += move.bytes_total;
  }
  out.Add("moves_running", "Operators' moves in flight.", running);
  out.Add("moves_copied_bytes", "What they have copied.", copied);
  out.Add("moves_expected_bytes", "What they are expected to copy in all.", expected);
}

void AddOperations(Metrics& out, const std::vector<OperationStatus>& operations) {
  using enum Cause;
  for (const Cause cause : {kBalancer, kOperator, kDrain, kDeparture, kRepair, kRecovery}) {
    uint64_t running = 0;
    uint64_t paused = 0;
    uint64_t left = 0;
    for (const OperationStatus& one : operations) {
      if (one.cause != cause) continue;
      ++running;
      paused += one.phase == Phase::kPaused ? 1 : 0;
      left += one.bytes_total - one.filled.bytes;
    }
    const std::string name(NameOf(cause));
    out.Add("operations_running", "Operations that have not ended.", running, {{"cause", name}});
    out.Add("operations_paused", "Those of them that are paused.", paused, {{"cause", name}});
    out.Add("operations_remaining_bytes", "What they have yet to copy.", left, {{"cause", name}});
  }
}

void AddWays(Metrics& out, const std::vector<OperationStatus>& moves) {
  for (const Way way : {Way::kOwnershipFirst, Way::kThroughBackups, Way::kCopyFirst}) {
    const auto runs_so = [&](const OperationStatus& move) {
      return move.state == OperationState::kRunning && move.way == way;
    };
    out.Add("moves_by_way", "Operators' moves in flight, by their way.",
            std::ranges::count_if(moves, runs_so), {{"way", std::string(NameOf(way))}});
  }
}

// A move's labels replace those of the one before, so the series do not pile up.
void AddLastMove(Metrics& out, const OperationStatus& move) {
  out.Add("last_move_info", "The id of the newest move of an operator.",
          static_cast<uint64_t>(move.id),
          {{"way", std::string(NameOf(move.way))},
           {"why", move.why_this_way},
           {"state", std::string(NameOf(move.state))}});
  out.Add("last_move_changes_of_way", "How often it has changed its way.", move.changes_of_way);
  out.Add("last_move_copy_seconds", "For how long it has copied.", move.copy_time);
  for (const auto& [period, p99] : {std::pair("before", move.p99.before),
                                    {"during", move.p99.during},
                                    {"after", move.p99.after}}) {
    out.Add("last_move_p99_seconds", "The p99 of its range's requests.", p99, {{"period", period}});
  }
}

}  // namespace

absl::StatusOr<Checkup> CheckUpCoordinator(const std::string& name, CoordinatorThread& thread) {
  const Snapshots::Future answer = thread.RequestSnapshot();
  if (answer.wait_for(kCheckupWaitMax) != std::future_status::ready) {
    return absl::UnavailableError("the coordinator's thread does not answer");
  }
  const CoordinatorSnapshot& snapshot = answer.get();

  const absl::StatusOr<std::string> readiness = ReadinessIn(snapshot);
  Checkup checkup{readiness, readiness, {"coordinator", name}};
  Metrics& out = checkup.metrics;
  out.Add("coordinator_active", "1 if it is the one in charge.", snapshot.cluster.ok());
  AddEtcdCalls(out, snapshot.etcd);
  if (const auto& cluster = snapshot.cluster; cluster.ok()) {
    AddEtcdUpkeep(out, snapshot.etcd);
    out.Add("cluster_healthy",
            "1 if every tablet has three complete copies, and none shares a machine.",
            cluster->healthy);
    out.Add("cluster_map_version", "The latest version of the map.", cluster->map_version);
    out.Add("balancer_on", "1 if the balancer is on.", cluster->balancer_on);
    out.Add("repairable_crashes", "How many more crashes there is the memory to repair.",
            cluster->repairable_crashes);
    out.Add("zones_at_risk", "Zones whose loss the cluster would not survive.",
            std::ranges::count_if(cluster->zones, [](auto& zone) { return !zone.risk.empty(); }));
    AddServers(out, cluster->servers);
    AddTablets(out, cluster->tablets);
    AddHotKeys(out, *cluster);
    AddMoves(out, snapshot.moves);
    AddWays(out, snapshot.moves);
    AddOperations(out, snapshot.operations);
    AddLastMove(out, snapshot.moves.empty() ? OperationStatus{.state = OperationState::kDone}
                                            : snapshot.moves.back());
  }
  return checkup;
}

}  // namespace gimbal
