#include "coordinator/term.h"

#include <algorithm>
#include <random>
#include <set>
#include <utility>

#include "coordinator/decide/layout.h"
#include "coordinator/decide/planned_absences.h"
#include "coordinator/decide/restarts.h"
#include "coordinator/decide/settling.h"
#include "coordinator/decide/third_machine.h"
#include "coordinator/decide/upkeep.h"
#include "coordinator/move/progress.h"
#include "coordinator/status.h"
#include "coordinator/watch/amnesia.h"

namespace gimbal::coordination {
namespace {

constexpr Duration kUpkeepInterval = 1s;

uint64_t DrawNonZero(uint64_t seed) { return std::mt19937_64(seed)() | 1; }

}  // namespace

Term::Term(const CoordinatorConfig& config, Senses& senses, Outbox& outbox, MetaStore& store,
           const Recorded& recorded)
    : config_(config),
      outbox_(outbox),
      ledger_({config.key_prefix}, senses.real_clock, store, recorded,
              [this](const MapUpdate& update) { publisher_.Publish(update); }),
      publisher_(senses.clock, outbox, ledger_.map(), recorded.updates),
      draft_(senses.clock, recorded.map, DrawNonZero(config.seed + recorded.head.term)),
      provenance_(senses, draft_, recorded.notes, store),
      context_{senses.clock,     senses.reports, senses.detector, senses.load,
               senses.latencies, draft_,         senses.events,   &survey_,
               &commit_notes_,   &operations_,   &roster_},
      operations_(context_, recorded.notes),
      commit_notes_(context_, recorded.notes),
      roster_(context_, recorded.notes),
      absentees_(context_, recorded.notes),
      repair_(context_, absentees_),
      balancer_(context_, roster_, moves_),
      coverage_(context_, recorded.notes) {
  senses.detector.SetNewcomers(Roster::NewcomersIn(recorded.notes));
  ReviewAmnesia();
  if (!amnesia_.empty()) return;
  for (const auto& [id, server] : senses.reports.servers()) {
    if (!senses.reports.Hears(id) || IsForeign(server, recorded.map)) continue;
    for (uint16_t shard = 0; shard < server.shards.size(); ++shard) {
      CatchUp({id, shard}, server.shards[shard].report.map_version);
    }
  }
}

void Term::CatchUp(NodeId shard, MapVersion version) {
  if (version == 0 && HasOnlyNewProcesses(context_.reports, ledger_.map())) return;
  publisher_.CatchUp(shard, version);
}

void Term::HastenUpkeep() {
  next_upkeep_ = std::min(next_upkeep_, context_.clock.Now() + kUpkeepInterval / 50);
}

void Term::Decide() {
  ReviewAmnesia();
  if (!amnesia_.empty()) return;

  ReviewPlannedAbsences(context_);
  roster_.Review();
  SeatHeirs(context_);
  recovery_.Review(unavailable_ > 0);
  std::set<Slot> held_back = moves_.HeldBack();
  held_back.merge(balancer_.HandoversThatWait());
  RecordProgress(context_, held_back);
  repair_.Review();
  absentees_.Review();
  ReleaseLoadedCopies(context_);
  orders_.Review();
  moves_.Review(ledger_.map().version(), balancer_.HandoversThatWait());
  balancer_.Review();
  KeepWritesOnThreeMachines(context_, roster_);
  outlook_.Review();
  coverage_.Review();

  if (context_.clock.Now() < next_upkeep_) return;
  next_upkeep_ = context_.clock.Now() + kUpkeepInterval;
  operations_.ForgetTheOld();
  repair_.ReconsiderHubs();
  RenewEpochs(context_);
  MergeTablets(context_);
  commit_notes_.Review();
  NoteUnavailable();
  if (config_.auto_recover && unavailable_ > 0) recovery_.StartUnattended();
  NoteSharedMachines();
  RepeatStopAnyway();
}

void Term::RepeatStopAnyway() {
  std::erase_if(forced_to_stop_, [this](ServerId id) {
    return !context_.map().IsLive(id) || context_.Server(id).state != ServerState::kStopping;
  });
  for (const ServerId id : forced_to_stop_) {
    if (!context_.reports.Hears(id)) continue;
    for (size_t shard = 0; shard < context_.reports.Find(id)->shards.size(); ++shard) {
      outbox_.Send({id, static_cast<uint16_t>(shard)}, StopAnyway{id});
    }
  }
}

void Term::NoteSharedMachines() {
  const size_t count = CountSharingAMachine(context_);
  if (std::exchange(shares_machines_, count > 0) == (count > 0)) return;
  if (count == 0)
    return context_.events.Add("repair", "no tablet has two copies on one host any more");
  context_.events.Add("repair", "{} tablets have two copies on one host", count);
}

void Term::NoteUnavailable() {
  const size_t count = CountUnavailable(context_);
  if (std::exchange(unavailable_, count) == count) return;
  if (count == 0) return context_.events.Add("repair", "no tablet is unavailable any more");
  context_.events.Add("loss", "{} tablets are unavailable: too few copies or servers are in reach",
                      count);
}

// A deposed coordinator sees the same signs, in its successor's maps. So it is not said until a
// later write has shown that the term is still on.
void Term::ReviewAmnesia() {
  if (std::string amnesia = provenance_.Review(ledger_.map()); amnesia != amnesia_) {
    amnesia_ = std::move(amnesia);
    amnesia_is_certain_ = false;
    ledger_.Doubt();
  }
  if (amnesia_.empty() || ledger_.doubted() || std::exchange(amnesia_is_certain_, true)) return;
  context_.events.Add("election", "{}", amnesia_);
}

void Term::Record(size_t heard) {
  ledger_.Advance();
  if (!ledger_.Idle()) return;
  if (draft_.HasBatch() && amnesia_.empty()) KeepWritesOnThreeMachines(context_, roster_);
  operations_.WriteNotes();
  coverage_.NoteLosses();
  const bool has_batch = draft_.HasBatch() && amnesia_.empty();
  if (!has_batch && !ledger_.BeatDue()) return;
  // When most servers take nothing from this coordinator, a standby may do better.
  const size_t deaf = std::min(heard, publisher_.CountDeafServers());
  ledger_.Write(has_batch ? draft_.TakeBatch() : Batch{}, 2 * deaf > heard ? heard - deaf : heard);
}

void Term::Resign() {
  ledger_.Advance();
  if (ledger_.Idle()) ledger_.Resign();
}

void Term::Abandon() {
  orders_.AbandonWaiting();
  recovery_.Abandon();
  while (draft_.HasBatch()) Ledger::Abandon(draft_.TakeBatch());
}

ClusterStatus Term::Status() const {
  Context recorded = context_;
  recorded.viewed = &ledger_.map();
  ClusterStatus status = DescribeCluster(recorded);
  status.coordinator = config_.name;
  if (const std::string& why = balancer_.drain_obstacle(); !why.empty()) {
    status.obstacles.push_back("a draining server must keep its copies: " + why);
  }
  return status;
}

void Term::Init(size_t servers, Done done) {
  if (config_.dials_servers && context_.map().tablets().empty()) {
    for (const ServerInfo* server : context_.Willing()) {
      if (context_.detector.addresses().WasDialled(server->id)) continue;
      return done(absl::UnavailableError(
          fmt::format("the address of {} has not been checked yet", server->name)));
    }
  }
  ConfirmWhenRecorded(InitTablets(context_, servers, config_.tablets_per_shard), std::move(done));
}

void Term::StartMove(const MoveRequest& request, Reply<OperationId> reply) {
  orders_.StartMove(request, std::move(reply));
}

void Term::CancelMove(OperationId id, Done done) {
  // The server must be willing again before its slots can go back to it.
  const Operation* drain = operations_.Find(id);
  if (drain != nullptr && drain->server &&
      drain == operations_.FindStanding(Cause::kDrain, drain->server) &&
      context_.map().IsLive(*drain->server) && !context_.IsLeaving(*drain->server)) {
    balancer_.CancelDrain(context_.Server(*drain->server).name).IgnoreError();
  }
  ConfirmWhenRecorded(orders_.Cancel(id), std::move(done));
}

void Term::SetWay(OperationId id, Way way, Done done) {
  ConfirmWhenRecorded(orders_.SetWay(id, way), std::move(done));
}

void Term::AllowWaves(OperationId id, std::optional<uint32_t> waves, Done done) {
  ConfirmWhenRecorded(orders_.AllowWaves(id, waves), std::move(done));
}

absl::StatusOr<OperationStatus> Term::MoveProgress(OperationId id) const {
  const auto found = operations_.all().find(id);
  if (found == operations_.all().end()) return absl::NotFoundError("there is no such move");
  return DescribeOperation(context_, found->second);
}

std::vector<OperationStatus> Term::Moves() const {
  std::vector<OperationStatus> moves;
  for (const auto& [id, one] : operations_.all()) {
    if (one.cause == Cause::kOperator) moves.push_back(DescribeOperation(context_, one));
  }
  return moves;
}

std::vector<OperationStatus> Term::Operations(bool with_ended) const {
  std::vector<OperationStatus> shown;
  for (const auto& [id, one] : operations_.all()) {
    if (with_ended || one.stage != Stage::kEnded) shown.push_back(DescribeOperation(context_, one));
  }
  return shown;
}

void Term::Drain(const std::string& server, bool force, Done done) {
  ConfirmWhenRecorded(balancer_.Drain(server, force), std::move(done));
}

void Term::CancelDrain(const std::string& server, Done done) {
  const absl::Status status = balancer_.CancelDrain(server);
  const Operation* drain =
      status.ok() ? operations_.FindStanding(Cause::kDrain, context_.FindByName(server)->id)
                  : nullptr;
  // What cannot be sent back must at least arrive.
  if (drain != nullptr && !orders_.Cancel(drain->id).ok()) {
    orders_.AllowWaves(drain->id, std::nullopt).IgnoreError();
  }
  ConfirmWhenRecorded(status, std::move(done));
}

void Term::PlanAbsence(const AbsenceRequest& request, Reply<std::vector<ServerInfo>> reply) {
  ReplyWhenRecorded(coordination::PlanAbsence(context_, request), std::move(reply));
}

void Term::Rebalance(bool dry_run, Reply<std::vector<PlannedMove>> reply) {
  ReplyWhenRecorded(balancer_.Rebalance(dry_run), std::move(reply));
}

void Term::SetBalancer(bool on, Done done) {
  balancer_.Switch(on);
  draft_.WhenRecorded(std::move(done));
}

void Term::Recover(const RecoveryRequest& request, Reply<RecoveryPlan> reply) {
  if (request.accept_loss && !request.dry_run) {
    const absl::Status given_up = roster_.GiveUpTheMissing(request.slots);
    if (!given_up.ok()) return reply(given_up);
  }
  recovery_.Start(request, std::move(reply));
}

void Term::ShutDown(bool force, Done done) {
  const absl::Status told = coordination::ShutDown(context_, force);
  for (const auto& [id, server] : context_.map().servers()) {
    if (force && server.state == ServerState::kStopping) forced_to_stop_.insert(id);
  }
  ConfirmWhenRecorded(told, std::move(done));
}

void Term::ConfirmWhenRecorded(const absl::Status& status, Done done) {
  if (!status.ok()) return done(status);
  draft_.WhenRecorded(std::move(done));
}

template <typename T>
void Term::ReplyWhenRecorded(absl::StatusOr<T> result, Reply<T> reply) {
  if (!result.ok()) return reply(result);
  draft_.WhenRecorded([result, reply](const absl::Status& status) {
    reply(status.ok() ? result : absl::StatusOr<T>(status));
  });
}

}  // namespace gimbal::coordination
