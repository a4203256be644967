#include "coordinator/decide/planned_absences.h"

#include <algorithm>
#include <set>
#include <string_view>

#include "base/marks.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/refusal.h"
#include "coordinator/restart_time.h"

namespace gimbal::coordination {
namespace {

// From the last one until the server has joined.
constexpr Duration kLoadNoticeLasts = 1s;
// Memory is gone if the machine is, so it is waited for only about as long as a repair takes.
constexpr Duration kKeptMemoryWait = 10s;

WallMs TimeToRestart(const Context& context, ServerId id) {
  const Reports::Server* server = context.reports.Find(id);
  return static_cast<WallMs>(TimeToRestartWith(server == nullptr ? 0 : server->memory_used) / 1ms);
}

// Its disk or its memory has its last state, or may yet get it. One that this coordinator has never
// heard is judged by FellSilentUnsaved().
bool KeepsItsState(const Context& context, ServerId id) {
  const auto saves = [&](const Reports::Shard& shard) {
    const DiskStatus& disk = shard.report.disk;
    if (disk.state == DiskState::kNone) return shard.report.keeps_memory;
    if (disk.state == DiskState::kClosed) return true;
    return context.map().IsLive(id) ? !disk.trouble.starts_with(kDiskIsFailing)
                                    : disk.trouble.empty();
  };
  const Reports::Server* server = context.reports.Find(id);
  return server == nullptr || std::ranges::all_of(server->shards, saves);
}

// A machine that loses its power leaves no witness.
bool FellSilentUnsaved(const Context& context, ServerId id) {
  const auto is_open = [&](const Reports::Shard& shard) {
    return shard.report.disk.state == DiskState::kOpen ||
           (shard.report.keeps_memory && context.reports.Unheard(id) > kKeptMemoryWait);
  };
  const Reports::Server* server = context.reports.Find(id);
  return !context.reports.Hears(id) && !context.HasSaved(id) &&
         (server == nullptr || std::ranges::any_of(server->shards, is_open)) &&
         !Planted("absence.excuses_a_crash");
}

// Loading brings the copy back about as soon as a repair would. The limit is for a server that
// keeps crashing as it loads.
bool IsBeingReloaded(const Context& context, ServerId id) {
  const Reports::Server* server = context.reports.Find(id);
  if (server == nullptr || !server->reloading_since || context.map().IsLive(id)) return false;
  const Instant now = context.clock.Now();
  return now - server->reloading_at < kLoadNoticeLasts &&
         ((now - *server->reloading_since) / 1ms < TimeToRestart(context, id) ||
          Planted("absence.may_load_for_ever"));
}

std::vector<ServerInfo> ServersNamed(const Context& context, const std::string& name) {
  if (const ServerInfo* server = context.FindByName(name)) return {*server};
  std::vector<ServerInfo> in_zone;
  for (const auto& [id, server] : context.map().servers()) {
    if (!name.empty() && server.zone == name && context.FindByName(server.name) == &server) {
      in_zone.push_back(server);
    }
  }
  return in_zone;
}

// Those that have ended or are down, and whose copies have not been made again.
Nodes LostHolders(const Context& context, const Tablet& tablet) {
  Nodes holders = tablet.members;
  if (context.map().CountCompleteCopies(tablet) < kCopies) {
    holders.insert(holders.end(), tablet.donors.begin(), tablet.donors.end());
  }
  Nodes lost;
  for (const NodeId holder : holders) {
    if (!context.map().IsLive(holder.server) ||
        context.reports.HasHungUp(holder.server, Duration{})) {
      lost.push_back(holder);
    }
  }
  return lost;
}

// The cluster has three machines or more, and without these servers one more is missing from three.
bool TakesOneOfThreeMachines(const ClusterMap& map, const std::vector<ServerInfo>& servers,
                             const Nodes& left) {
  Nodes all = left;
  for (const ServerInfo& server : servers) all.push_back({server.id});
  Nodes expected_back;
  for (const auto& [id, server] : map.servers()) {
    if (!server.drains_but_stays) expected_back.push_back({id});
  }
  return map.KnowsThreeMachines(expected_back) &&
         map.CountMachines(left) < std::min(kCopies, map.CountMachines(all));
}

bool AnnouncesARestart(const Context& context, ServerId id) {
  const Reports::Server* heard = context.reports.Find(id);
  const auto announces = [](const Reports::Shard& shard) { return shard.report.restarting; };
  return heard != nullptr && std::ranges::any_of(heard->shards, announces);
}

absl::Status CheckMayBeAbsent(const Context& context, const std::vector<ServerInfo>& servers,
                              PlannedAbsence kind) {
  if (context.map().tablets().empty()) return Refusal("there are no tablets before `gimbal init`");
  std::set<ServerId> absent;
  for (const ServerInfo& server : servers) {
    const bool is_too_late =
        server.state != ServerState::kUp &&
        (kind == PlannedAbsence::kRestart || server.state != ServerState::kDown);
    if (is_too_late && server.absence != kind) {
      return Refusal("{} is {}", server.name, NameOf(server.state));
    }
    absent.insert(server.id);
  }
  const auto is_absent = [&](ServerId id) {
    return absent.contains(id) || context.Server(id).absence != PlannedAbsence::kNone;
  };
  Nodes left;
  for (const auto& [id, server] : context.map().servers()) {
    if (server.state == ServerState::kUp && !is_absent(id)) left.push_back({id});
  }
  if (left.size() < kCopies) {
    return Refusal("writes need three servers, and only {} would be left", left.size());
  }
  // Maintenance is one of the two crashes, so it may take a machine. A restart is none of them.
  // But a server that got SIGUSR2 stops in any case. It keeps its seats until it has exited, and
  // the plan then spares the others a copy of its data.
  const auto stops_anyway = [&](ServerId id) { return AnnouncesARestart(context, id); };
  if (kind == PlannedAbsence::kRestart && !std::ranges::all_of(absent, stops_anyway) &&
      TakesOneOfThreeMachines(context.map(), servers, left)) {
    return Refusal(
        "fewer than three machines would take the writes, and their crash would lose them. Restart "
        "a machine's servers one at a time, or use `gimbal maintenance`, which counts as a crash");
  }

  for (const Tablet& tablet : context.map().tablets()) {
    std::set<std::string_view> names;
    bool is_concerned = false;
    for (const Nodes* holders : {&tablet.members, &tablet.absentees}) {
      for (const NodeId holder : *holders) {
        if (is_absent(holder.server)) names.insert(context.Server(holder.server).name);
        is_concerned |= absent.contains(holder.server);
      }
    }
    const auto is_named = [&](NodeId member) { return absent.contains(member.server); };
    if (std::ranges::any_of(NotIn(tablet.filling, tablet.members), is_named)) {
      for (const NodeId lost : LostHolders(context, tablet))
        names.insert(context.Server(lost.server).name);
    }
    if (is_concerned && names.size() > 1 && !Planted("absence.may_take_two_copies")) {
      return Refusal("{} would be without {} at once", Describe(tablet.slots),
                     fmt::format("{}", fmt::join(names, " and ")));
    }
  }
  return absl::OkStatus();
}

void RecordPlan(const Context& context, ServerInfo server, PlannedAbsence kind, WallMs length) {
  server.absence = kind;
  server.expected_by = kind == PlannedAbsence::kNone ? 0 : context.clock.WallNow() + length;
  context.draft.PutServer(server);
}

// Its time is renewed at the half for as long as it runs, so it stops with all of it left.
void RecordRestart(const Context& context, const ServerInfo& server) {
  RecordPlan(context, server, PlannedAbsence::kRestart, 2 * TimeToRestart(context, server.id));
}

// One that is refused leaves as it would on SIGTERM.
void TakeUpAnnouncedRestart(const Context& context, const ServerInfo& server) {
  if (!AnnouncesARestart(context, server.id)) return;
  const absl::Status status =
      PlanAbsence(context, {.name = server.name, .kind = PlannedAbsence::kRestart}).status();
  if (status.ok()) return;
  context.events.Add("server", "{} must hand its copies over before it restarts: {}", server.name,
                     std::string(status.message()));
}

}  // namespace

absl::StatusOr<std::vector<ServerInfo>> PlanAbsence(const Context& context,
                                                    const AbsenceRequest& request) {
  const std::vector<ServerInfo> servers = ServersNamed(context, request.name);
  if (servers.empty()) return Refusal("unknown server or zone {}", request.name);
  if (request.kind != PlannedAbsence::kNone) {
    if (absl::Status may = CheckMayBeAbsent(context, servers, request.kind); !may.ok()) return may;
  }
  for (const ServerInfo& server : servers) {
    if (request.kind == PlannedAbsence::kRestart) {
      RecordRestart(context, server);
      context.events.Add("server", "{} is being restarted", server.name);
    } else if (request.kind == PlannedAbsence::kMaintenance) {
      RecordPlan(context, server, request.kind, request.length / 1ms);
      context.events.Add("server", "{} is in maintenance for up to {} s", server.name,
                         request.length / 1s);
    } else if (server.absence == PlannedAbsence::kMaintenance ||
               (server.absence != PlannedAbsence::kNone && server.state == ServerState::kDown)) {
      RecordPlan(context, server, PlannedAbsence::kNone, 0);
      context.events.Add("server", "{} is no longer waited for: an operator asked", server.name);
    }
  }
  return servers;
}

void ReviewPlannedAbsences(const Context& context) {
  for (const auto& [id, server] : context.map().servers()) {
    if (server.absence == PlannedAbsence::kNone) {
      if (server.state == ServerState::kUp) TakeUpAnnouncedRestart(context, server);
      continue;
    }
    const WallMs left = server.expected_by - context.clock.WallNow();
    if (server.absence == PlannedAbsence::kRestart && server.state != ServerState::kDown) {
      if (left < TimeToRestart(context, id)) RecordRestart(context, server);
    } else if (server.absence == PlannedAbsence::kRestart && FellSilentUnsaved(context, id)) {
      RecordPlan(context, server, PlannedAbsence::kNone, 0);
      context.events.Add("server", "{} is no longer waited for: it fell silent before it had saved",
                         server.name);
    } else if (left <= 0 && !Planted("absence.never_expires")) {
      Mark("coordinator.planned_absence_expired");
      RecordPlan(context, server, PlannedAbsence::kNone, 0);
      context.events.Add("server", "{} is no longer waited for: its time is up", server.name);
    }
  }
}

bool IsExcused(const Context& context, ServerId id) {
  const ServerInfo& server = context.Server(id);
  const bool is_reloading = IsBeingReloaded(context, id);
  if (server.absence == PlannedAbsence::kNone && !is_reloading) return false;
  const ServerInfo& present = *context.FindByName(server.name);
  if (present.id != id && present.state != ServerState::kDown) return false;
  // A restart is none of the two crashes only if the server's exact last state is kept.
  return is_reloading || server.absence == PlannedAbsence::kMaintenance ||
         ((!server.has_died || Planted("absence.excuses_a_crash")) &&
          (KeepsItsState(context, id) || Planted("departure.restarts_without_a_disk")));
}

}  // namespace gimbal::coordination
