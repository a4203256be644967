#include "coordinator/term.h"

#include <algorithm>
#include <random>
#include <set>
#include <utility>

#include "base/check.h"
#include "coordinator/health/metadata_rollback.h"
#include "coordinator/placement/layout.h"
#include "coordinator/reconcile/recovery.h"
#include "coordinator/reconcile/restarts.h"
#include "coordinator/reconcile/settling.h"
#include "coordinator/reconcile/upkeep.h"
#include "coordinator/status.h"

namespace gimbal::coordination {
namespace {

// Renewing and merging tablets are not urgent, and each looks at every tablet.
constexpr Duration kUpkeepInterval = 1s;

uint64_t DrawClusterId(uint64_t seed) { return std::mt19937_64(seed)() | 1; }

}  // namespace

Term::Term(const CoordinatorConfig& config, Observations& observations, Outbox& outbox,
           MetaStore& store, const Recorded& recorded)
    : config_(config),
      ledger_({config.key_prefix}, observations.real_clock, store, recorded,
              [this](const MapUpdate& update) { publisher_.Publish(update); }),
      publisher_(observations.clock, outbox, ledger_.map(), recorded.updates),
      draft_(observations.clock, recorded.map, DrawClusterId(config.seed + recorded.head.term)),
      context_{observations.clock, observations.reports,   observations.detector,
               observations.load,  observations.latencies, draft_,
               observations.events},
      roster_(context_, recorded.notes),
      moves_(context_, recorded.notes),
      repair_(context_, moves_, reinstatement_),
      balancer_(context_, roster_, moves_) {
  ReviewMetadataRollback();
  if (!metadata_rollback_.empty()) return;
  for (const auto& [id, server] : observations.reports.servers()) {
    if (!observations.reports.Hears(id) || IsForeign(server, recorded.map)) continue;
    for (uint16_t shard = 0; shard < server.shards.size(); ++shard) {
      publisher_.CatchUp({id, shard}, server.shards[shard].report.map_version);
    }
  }
}

void Term::Decide() {
  ReviewMetadataRollback();
  if (!metadata_rollback_.empty()) return;

  roster_.Review();
  SeatHeirs(context_, moves_);
  std::set<Slot> held_back = moves_.HeldBack();
  held_back.merge(balancer_.HandoversThatWait());
  RecordProgress(context_, moves_, held_back);
  ReleaseLoadedCopies(context_);
  if (!roster_.IsRegrouping()) repair_.Review();
  reinstatement_.Review();
  repair_.ReplaceStragglers();
  repair_.ReplaceLeavers();
  repair_.ReplaceLimpers();
  repair_.UncapMovesFromLeavers();
  repair_.EndRound();
  moves_.Review(ledger_.map().version());
  balancer_.Review();

  if (context_.clock.Now() < next_upkeep_) return;
  next_upkeep_ = context_.clock.Now() + kUpkeepInterval;
  RenewWornTablets(context_);
  MergeTablets(context_);
  NoteUnavailable();
}

void Term::NoteUnavailable() {
  const size_t count = CountUnavailable(context_);
  if (std::exchange(unavailable_, count) == count) return;
  if (count == 0) return context_.events.Add("repair", "no tablet is unavailable any more");
  context_.events.Warn("loss", "{} tablets are unavailable: too few copies or servers are in reach",
                       count);
}

// A deposed coordinator sees the same signs, in its successor's maps. So a rollback is not
// announced until a later write has shown that the term is still on.
void Term::ReviewMetadataRollback() {
  if (std::string metadata_rollback = FindMetadataRollback(context_.reports, ledger_.map());
      metadata_rollback != metadata_rollback_) {
    metadata_rollback_ = std::move(metadata_rollback);
    rollback_is_certain_ = false;
    ledger_.Doubt();
  }
  if (metadata_rollback_.empty() || ledger_.doubted() || std::exchange(rollback_is_certain_, true))
    return;
  context_.events.Add("election", "{}", metadata_rollback_);
}

void Term::Record(size_t heard) {
  ledger_.Advance();
  if (!ledger_.Idle()) return;
  const bool has_batch = draft_.HasBatch() && metadata_rollback_.empty();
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
  moves_.AbandonWaiting();
  Ledger::Abandon(draft_.TakeBatch());
}

void Term::CheckInvariants() const {
  ledger_.CheckInvariants();
  if (ledger_.ended()) return;
  const MapVersion recorded = ledger_.map().version();
  CHECK(recorded <= draft_.version() && draft_.version() <= recorded + (ledger_.Idle() ? 1 : 2));
}

ClusterStatus Term::Status() const {
  Context recorded = context_;
  recorded.viewed = &ledger_.map();
  ClusterStatus status = DescribeCluster(recorded);
  status.coordinator = config_.name;
  return status;
}

void Term::Init(size_t servers, Done done) {
  ConfirmWhenRecorded(InitTablets(context_, servers, config_.tablets_per_shard), std::move(done));
}

void Term::StartMove(const MoveRequest& request, Reply<MoveId> reply) {
  moves_.Start(request, std::move(reply));
}

void Term::CancelMove(MoveId id, Done done) {
  ConfirmWhenRecorded(moves_.Cancel(id), std::move(done));
}

void Term::SetWay(MoveId id, Way way, Done done) {
  ConfirmWhenRecorded(moves_.SetWay(id, way), std::move(done));
}

void Term::Drain(const std::string& server, Done done) {
  ConfirmWhenRecorded(balancer_.Drain(server), std::move(done));
}

void Term::CancelDrain(const std::string& server, Done done) {
  ConfirmWhenRecorded(balancer_.CancelDrain(server), std::move(done));
}

void Term::Rebalance(bool dry_run, Reply<std::vector<PlannedMove>> reply) {
  ReplyWhenRecorded(balancer_.Rebalance(dry_run), std::move(reply));
}

void Term::SetBalancer(bool on, Done done) {
  balancer_.Switch(on);
  draft_.WhenRecorded(std::move(done));
}

void Term::AcceptLoss(SlotRange slots, Reply<std::vector<SlotRange>> reply) {
  ReplyWhenRecorded(repair_.AcceptLoss(slots), std::move(reply));
}

void Term::Recover(Reply<std::vector<SlotRange>> reply) {
  ReplyWhenRecorded(RecoverFromDisks(context_, repair_), std::move(reply));
}

void Term::ShutDown(bool force, Done done) {
  ConfirmWhenRecorded(coordination::ShutDown(context_, force), std::move(done));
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
