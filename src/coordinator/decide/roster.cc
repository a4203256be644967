#include "coordinator/decide/roster.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <vector>

#include "base/marks.h"
#include "coordinator/decide/operations.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/refusal.h"
#include "coordinator/watch/amnesia.h"

namespace gimbal::coordination {
namespace {

const std::string kDrainingNote = "draining";
const std::string kForcedNote = "forced-drains";
const std::string kNewcomersNote = "newcomers";

// After a cut, servers come back one by one.
constexpr Duration kRegroupTime = 500ms;

// Servers take different times to load their disks, and replacing one means copying all its data.
constexpr Duration kRestartTime = 30s;

// A server that was told to stop, and is not back by then, is taken to stay away.
constexpr Duration kPlannedRestartTimeout = 10min;

// With more tablets than this, a round of proposals takes longer than the wait for a second crash.
constexpr size_t kTabletsOfAQuickRound = 2048;
// It is less than a machine that falls silent may be given, so the wait adds nothing to the worst.
constexpr Duration kCrashesAreJoinedUntil = 2 * kUnheard;

constexpr Duration kRemovalInterval = 500ms;
// Forgetting a server ends its drain, which a short pause should not.
constexpr Duration kForcedKeptFor = 10s;

// It has, in memory or from its disk, a copy of some slot that is unavailable.
bool MayEndALoss(const Context& context, const Reports::Server& server) {
  const auto needs_it = [&](const Tablet& tablet) {
    const ServerId id = server.info.id;
    return (NodeOn(tablet.members, id) || NodeOn(tablet.donors, id)) &&
           context.IsUnavailable(tablet);
  };
  if (std::ranges::any_of(context.map().tablets(), needs_it)) return true;
  for (const Reports::Shard& shard : server.shards) {
    if (shard.report.disk.cluster != context.map().cluster()) continue;
    for (const Holding& holding : shard.report.disk.holdings) {
      for (const Tablet& tablet : context.map().Overlapping(holding.slots)) {
        if (context.IsUnavailable(tablet)) return true;
      }
    }
  }
  return false;
}

bool HasABlankDisk(const Reports::Server& server) {
  return std::ranges::any_of(
      server.shards, [](const Reports::Shard& shard) { return shard.report.disk.is_blank; });
}

// One that was told to stop is waited for in its own way.
bool IsMissing(const Context& context, ServerId id) {
  return context.map().IsLive(id) && context.Server(id).state != ServerState::kStopping &&
         !context.reports.Hears(id) && context.detector.VerdictOn(id) == ServerVerdict::kMissing;
}

// Its heir proves that it has stopped for good, and need not wait for its silence.
bool HasMadeWay(const Context& context, const ServerInfo& server) {
  const auto inherits = [&](const Reports::Shard& shard) {
    return std::ranges::count(shard.report.disk.heir_of, server.id) > 0;
  };
  return context.reports.HasHeardRival(server) &&
         std::ranges::any_of(context.reports.servers() | std::views::values, [&](const auto& heir) {
           return std::ranges::all_of(heir.shards, inherits);
         });
}

using Verdicts = std::map<ServerId, std::string_view>;

// Whether these have only just ended, and so has another, whose verdict is a moment away. If they
// went first, thousands of tablets would be proposed, recorded and sealed twice.
bool AwaitsAnotherCrash(const Context& context, const Verdicts& verdicts) {
  const auto has_just_ended = [&](ServerId id) {
    return context.reports.HasHungUp(id, 0ms) &&
           context.reports.Unheard(id) < kCrashesAreJoinedUntil;
  };
  const auto is_next = [&](ServerId id) {
    return !verdicts.contains(id) && context.map().IsLive(id) && has_just_ended(id);
  };
  return context.map().tablets().size() > kTabletsOfAQuickRound &&
         std::ranges::all_of(verdicts | std::views::keys, has_just_ended) &&
         std::ranges::any_of(context.map().servers() | std::views::keys, is_next);
}

}  // namespace

Roster::Roster(const Context& context, const Notes& notes)
    : context_(context),
      draining_(IdsIn(notes, kDrainingNote)),
      forced_(IdsIn(notes, kForcedNote)),
      recorded_newcomers_(NewcomersIn(notes)) {}

std::set<ServerId> Roster::NewcomersIn(const Notes& notes) { return IdsIn(notes, kNewcomersNote); }

void Roster::Review() {
  ReviewTheUnproven();
  AwaitTheStopped();
  RecordTheSaved();
  RecordTheDead();
  EjectTheSilent();
  AdmitTheHeard();
  DrainTheLeaving();
  RemoveTheForgotten();
  RecordTheNewcomers();
  fencing_.Review();
}

// One of them that is heard after all shows that this is their cluster.
void Roster::ReviewTheUnproven() {
  const ClusterMap& map = context_.map();
  const bool doubts = HasOnlyNewProcesses(context_.reports, map);
  const auto is_proof = [&](const auto& entry) {
    return entry.second.is_unproven && context_.reports.Find(entry.first) != nullptr;
  };
  if (!doubts && std::ranges::none_of(map.servers(), is_proof)) return;
  for (auto [id, server] : std::map(map.servers())) {
    if (std::exchange(server.is_unproven, doubts) != doubts) context_.draft.PutServer(server);
  }
}

void Roster::RecordTheNewcomers() {
  const std::set<ServerId>& newcomers = context_.detector.addresses().newcomers();
  if (newcomers == recorded_newcomers_) return;
  recorded_newcomers_ = newcomers;
  context_.draft.PutNote(kNewcomersNote, newcomers.empty() ? "" : ToStored(newcomers));
}

void Roster::SetDraining(ServerId id, bool draining) {
  if (draining) {
    draining_.insert(id);
  } else {
    draining_.erase(id);
    if (forced_.erase(id) > 0) context_.draft.PutNote(kForcedNote, ToStored(forced_));
  }
  context_.draft.PutNote(kDrainingNote, ToStored(draining_));
  if (!context_.map().IsLive(id) || context_.Server(id).state == ServerState::kStopping) return;
  ServerInfo server = context_.Server(id);
  server.state = draining ? ServerState::kDraining : ServerState::kUp;
  server.drains_but_stays = draining && !context_.IsLeaving(id);
  context_.draft.PutServer(server);
}

void Roster::ForceDrain(ServerId id) {
  SetDraining(id, true);
  forced_.insert(id);
  context_.draft.PutNote(kForcedNote, ToStored(forced_));
}

bool Roster::IsRestarting(ServerId id) const {
  if (!draining_.contains(id) || forced_.contains(id)) return false;
  const ServerInfo& server = context_.Server(id);
  if (server.state != ServerState::kDown) {
    return context_.IsLeaving(id) || !context_.reports.Hears(id);
  }
  return context_.FindByName(server.name)->state == ServerState::kDown &&
         context_.reports.Unheard(id) < kPlannedRestartTimeout;
}

bool HasOnlyTheMissing(const Context& context, const Tablet& tablet) {
  const Nodes live = context.Live(tablet.members);
  return !live.empty() &&
         std::ranges::all_of(live, [&](NodeId node) { return IsMissing(context, node.server); });
}

absl::Status Roster::GiveUpTheMissing(SlotRange slots) {
  const auto is_missed = [&](const Tablet& tablet) { return HasOnlyTheMissing(context_, tablet); };
  if (std::ranges::none_of(context_.map().Overlapping(slots), is_missed) ||
      Planted("loss.awaits_the_missing")) {
    return absl::OkStatus();
  }
  std::set<ServerId> missing;
  for (const auto& [id, server] : context_.map().servers()) {
    if (IsMissing(context_, id)) missing.insert(id);
  }
  if (context_.Willing().size() < kCopies) {
    return Refusal("a tablet needs three live servers that reach each other");
  }
  for (const ServerId id : missing) {
    if (context_.reports.Unheard(id) >= kMissingAreGivenUpAfter) continue;
    return absl::UnavailableError(context_.Server(id).name +
                                  " is not back, nor known to be down yet");
  }
  for (const ServerId id : missing) Eject(id, "it is missing, and an operator has given it up");
  return absl::OkStatus();
}

void Roster::AwaitTheStopped() {
  awaits_stopped_ = std::ranges::any_of(context_.map().servers(), [](const auto& entry) {
    return entry.second.state == ServerState::kStopping;
  });
  if (!awaits_stopped_ || context_.Willing().empty()) {
    restarting_since_.reset();
  } else if (!restarting_since_) {
    restarting_since_ = context_.clock.Now();
  }
}

std::string_view Roster::WhyDown(const ServerInfo& server) const {
  const bool stopping = server.state == ServerState::kStopping;
  // Even if it is still heard, as one is whose disk cannot save: it will never serve again.
  if (stopping && restarting_since_ && context_.clock.Now() - *restarting_since_ >= kRestartTime) {
    return "it has not been started again";
  }
  if (server.state == ServerState::kDown) return "";
  if (context_.reports.Unheard(server.id) < kUnheard && !HasMadeWay(context_, server)) return "";

  const bool restarted = context_.reports.HasHeardRival(server);
  if (stopping && !restarted) return "";
  const ServerVerdict verdict = context_.detector.VerdictOn(server.id);
  if (verdict == ServerVerdict::kDown) return "neither its peers nor the coordinator hear it";
  if (restarted) return "it has been restarted";
  if (verdict != ServerVerdict::kDownWithoutWitness) return "";
  Mark("coordinator.ejected_without_witness");
  return "it has stopped reporting, and no peer vouches for it";
}

// It reports that only as it exits, so a later coordinator would never hear of it.
void Roster::RecordTheSaved() {
  std::vector<ServerInfo> saved;
  for (const auto& [id, server] : context_.map().servers()) {
    const bool is_awaited =
        server.state == ServerState::kStopping || server.absence == PlannedAbsence::kRestart;
    if (is_awaited && !server.has_saved && context_.HasSaved(id)) {
      saved.emplace_back(server).has_saved = true;
    }
  }
  for (const ServerInfo& server : saved) context_.draft.PutServer(server);
}

// One that was told to stop is waited for, as it would be if it had exited.
void Roster::RecordTheDead() {
  for (const auto& [id, heard] : context_.reports.servers()) {
    const ServerInfo* known = heard.has_died ? context_.map().FindServer(id) : nullptr;
    if (known == nullptr || known->has_died || known->state == ServerState::kStopping) continue;
    if (known->state != ServerState::kDown) Eject(id, "its witness has seen it die");
    ServerInfo server = context_.Server(id);
    server.has_died = true;
    context_.draft.PutServer(server);
  }
}

void Roster::EjectTheSilent() {
  Verdicts verdicts;
  for (const auto& [id, server] : context_.map().servers()) {
    if (const std::string_view why = WhyDown(server); !why.empty()) verdicts.emplace(id, why);
  }
  if (verdicts.empty() || AwaitsAnotherCrash(context_, verdicts)) return;
  for (const auto& [id, why] : verdicts) Eject(id, why);
}

void Roster::Eject(ServerId id, std::string_view why) {
  ServerInfo server = context_.Server(id);
  server.state = ServerState::kDown;
  context_.draft.PutServer(server);
  context_.events.Add("server", "{} is down: {}", server.name, why);
}

// Of two live processes with one name, the one that has it keeps it. The other is shut out, unless
// it may have the only copy of some slots.
void Roster::AdmitTheHeard() {
  std::erase_if(refused_, [&](ServerId id) { return context_.reports.Find(id) == nullptr; });
  for (const auto& [id, server] : context_.reports.servers()) {
    if (context_.map().IsLive(id) || !context_.reports.Hears(id)) continue;
    if (context_.map().HasDied(id) && !Planted("roster.revives_the_dead")) continue;
    if (HasMadeWay(context_, server.info)) continue;
    if (IsForeign(server, context_.map())) {
      if (refused_.insert(id).second) {
        context_.events.Add("server", "{} is not admitted: it belongs to another cluster",
                            server.info.name);
      }
      continue;
    }
    const ServerInfo* holder = context_.FindByName(server.info.name);
    if (holder == nullptr || holder->state == ServerState::kDown) {
      if (context_.map().tablets().empty() || !HasABlankDisk(server)) Admit(server.info);
    } else if (context_.reports.HeardAt(holder->id) <= server.steady_since + kUnheard) {
      continue;  // It may be the holder's next incarnation.
    } else if (server.map_version < context_.draft.version() &&
               !Planted("roster.admits_late_reports")) {
      // Reports can outlive their sender. Only the latest map shows that it runs beside the holder.
      continue;
    } else if (MayEndALoss(context_, server) && !Planted("roster.refuses_the_only_copies")) {
      AdmitToGiveUpItsCopies(server.info);
    } else if (refused_.insert(id).second) {
      Mark("coordinator.name_taken");
      context_.events.Add("server", "{}:{} is not admitted: {}:{} is running under the name {}",
                          server.info.host, server.info.port, holder->host, holder->port,
                          holder->name);
    }
  }
}

void Roster::AdmitToGiveUpItsCopies(ServerInfo server) {
  server.name = fmt::format("{}@{}:{}", server.name, server.host, server.port);
  const ServerInfo* earlier = context_.FindByName(server.name);
  if (earlier != nullptr && earlier->state != ServerState::kDown) return;
  Mark("coordinator.admitted_under_another_name");
  context_.events.Add(
      "server",
      "{} is admitted to be drained: its name is taken, but it has slots that are unavailable",
      server.name);
  SetDraining(server.id, true);
  Admit(server);
}

bool Roster::InheritDrain(const ServerInfo& heir) {
  const auto found = std::ranges::find_if(draining_, [&](ServerId id) {
    const ServerInfo* server = context_.map().FindServer(id);
    return server != nullptr && server->name == heir.name && server->drains_but_stays;
  });
  if (found == draining_.end()) return false;
  const ServerId earlier = *found;
  forced_.contains(earlier) ? ForceDrain(heir.id) : SetDraining(heir.id, true);
  SetDraining(earlier, false);
  if (Operation* drain = context_.operations->FindStanding(Cause::kDrain, earlier)) {
    drain->server = heir.id;
    context_.operations->Save(*drain);
  }
  context_.events.Add("drain", "{0} is still draining; `gimbal drain {0} --cancel` ends that",
                      heir.name);
  return true;
}

void Roster::Admit(const ServerInfo& server) {
  const bool returns = context_.map().FindServer(server.id) != nullptr;
  if (returns) {
    Mark("coordinator.server_returned");
    const size_t down = std::ranges::count_if(context_.map().servers(), [&](const auto& entry) {
      return entry.second.state == ServerState::kDown &&
             !context_.reports.HasHeardRival(entry.second);
    });
    if (down >= kCopies && 2 * down > context_.reports.CountHeard()) {
      regrouping_until_ = context_.clock.Now() + kRegroupTime;
    }
  }
  ServerInfo admitted = server;
  if (returns) {
    admitted.absence = context_.Server(server.id).absence;
    admitted.expected_by = context_.Server(server.id).expected_by;
  }
  admitted.drains_but_stays = !returns && InheritDrain(server);
  admitted.state = draining_.contains(server.id) ? ServerState::kDraining : ServerState::kUp;
  context_.draft.PutServer(admitted);
  context_.events.Add("server", "{} has {}", server.name, returns ? "returned" : "joined");
}

void Roster::DrainTheLeaving() {
  for (const auto& [id, server] : context_.reports.servers()) {
    if (draining_.contains(id) || !context_.IsLeaving(id)) continue;
    SetDraining(id, true);
    context_.events.Add("server", "{} is leaving: it has been told to stop", server.info.name);
  }
  for (const ServerId id : draining_) {
    if (!context_.IsRunning(id) || !context_.reports.Hears(id)) continue;
    if (context_.Server(id).drains_but_stays != context_.IsLeaving(id)) continue;
    ServerInfo server = context_.Server(id);
    server.drains_but_stays = !server.drains_but_stays;
    context_.draft.PutServer(server);
  }
}

void Roster::RemoveTheForgotten() {
  if (context_.clock.Now() < next_removal_) return;
  next_removal_ = context_.clock.Now() + kRemovalInterval;

  std::set<ServerId> forgotten;
  for (const auto& [id, server] : context_.map().servers()) {
    if (server.state != ServerState::kDown) continue;
    if (context_.FindByName(server.name)->id != id ||
        context_.reports.Unheard(id) > (forced_.contains(id) ? kForcedKeptFor : kReportsKeptFor)) {
      forgotten.insert(id);
    }
  }
  if (forgotten.empty()) return;
  // Those in a history are members or donors too.
  for (const Tablet& tablet : context_.map().tablets()) {
    for (const NodeId node : AllInTheLog(tablet)) forgotten.erase(node.server);
    for (const NodeId node : tablet.donors) forgotten.erase(node.server);
    for (const NodeId node : tablet.next_members) forgotten.erase(node.server);
  }
  for (const ServerId id : forgotten) {
    context_.draft.RemoveServer(id);
    if (draining_.contains(id)) SetDraining(id, false);
  }
}

}  // namespace gimbal::coordination
