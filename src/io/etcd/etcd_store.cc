#include "io/etcd/etcd_store.h"

#include <pthread.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "io/etcd/etcd_replies.h"
#include "io/etcd/etcd_requests.h"

namespace gimbal {

using Json = nlohmann::json;

EtcdStore::EtcdStore(EventLoop& loop, const EtcdCluster& cluster)
    : loop_(loop), gateway_(cluster), upkeep_(cluster, warnings_), worker_([this] {
        pthread_setname_np(pthread_self(), "etcd");
        while (!stopping_) calls_.Poll(Instant::max());
      }) {}

EtcdStore::~EtcdStore() {
  calls_.Post([this] { stopping_ = true; });
  worker_.join();
}

EtcdHealth EtcdStore::health() const {
  const EtcdCounts& own = gateway_.counts();
  const EtcdCounts& upkeep = upkeep_.counts();
  return {.answered = own.answered + upkeep.answered,
          .refused = own.refused + upkeep.refused,
          .unanswered = own.unanswered + upkeep.unanswered,
          .slow_elections = own.slow_elections,
          .space = upkeep_.space(),
          .warnings = warnings_.All()};
}

void EtcdStore::Read(const std::string& prefix, ReadDone done) {
  calls_.Post([this, prefix, done = std::move(done)]() mutable {
    FinishRead(gateway_.Call(kEtcdRangePath, EtcdRangeUnder(prefix)), std::move(done));
  });
}

void EtcdStore::ReadLarge(const std::string& prefix, ReadDone done) {
  calls_.Post([this, prefix, done = std::move(done)]() mutable {
    auto reply = MeasureLeadAround([&] {
      // A snapshot, and as much again of later updates.
      return gateway_.Call(kEtcdRangePath, EtcdRangeUnder(prefix), 2 * kTxnBytesMax);
    });
    if (reply.ok() && IsLeadStale()) reply = absl::UnavailableError("no answer");
    FinishRead(reply, std::move(done));
  });
}

absl::StatusOr<Json> EtcdStore::MeasureLeadAround(absl::FunctionRef<absl::StatusOr<Json>()> call) {
  const auto before = ReadLogIndex();
  if (!before.ok()) return before.status();
  auto reply = call();
  if (!reply.ok()) return reply;
  const auto after = *before ? ReadLogIndex() : before;
  if (!after.ok()) return reply;
  std::optional<LogLead> lead;
  if (const auto revision = RevisionInEtcdReply(*reply); revision && *after) {
    lead = {**before - *revision, **after - *revision};
  }
  failures_at_lead_ = CountFailures();
  loop_.Post([this, lead] { lead_ = lead; });
  return reply;
}

absl::StatusOr<std::optional<int64_t>> EtcdStore::ReadLogIndex() {
  const auto reply = gateway_.Call(kEtcdStatusPath, Json::object());
  if (!reply.ok() && !absl::IsFailedPrecondition(reply.status())) return reply.status();
  warnings_.Note(EtcdWarnings::Subject::kStatus, reply.status(),
                 "etcd refuses to give its status, so a restored etcd may go unnoticed",
                 "Upgrade etcd, or give the coordinators' user the root role");
  return reply.ok() ? LogIndexInEtcdReply(*reply) : std::nullopt;
}

void EtcdStore::FinishRead(const absl::StatusOr<Json>& reply, ReadDone done) {
  auto pairs = reply.ok() ? PairsInEtcdReply(*reply) : std::nullopt;
  Finish(reply.status(),
         [done = std::move(done), pairs = std::move(pairs)]() mutable { done(std::move(pairs)); });
}

void EtcdStore::Commit(const MetaTxn& txn, TxnDone done) {
  calls_.Post([this, txn, done = std::move(done)]() mutable {
    const auto commit = [&] { return gateway_.Call(kEtcdTxnPath, EtcdTxn(txn)); };
    const auto reply = IsLeadStale() ? MeasureLeadAround(commit) : commit();
    int64_t revision = 0;
    const TxnOutcome outcome =
        reply.ok() ? OutcomeInEtcdReply(*reply, revision) : TxnOutcome::kUnknown;
    Finish(reply.status(), [done = std::move(done), outcome] { done(outcome); });
    if (outcome == TxnOutcome::kCommitted) upkeep_.NoteCommit(txn, revision);
  });
}

void EtcdStore::Finish(const absl::Status& status, std::function<void()> done) {
  loop_.Post([this, status, done = std::move(done)] {
    refusal_ = absl::IsFailedPrecondition(status) ? std::string(status.message()) : "";
    done();
  });
}

}  // namespace gimbal
