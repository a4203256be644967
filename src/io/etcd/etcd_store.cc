#include "io/etcd/etcd_store.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <sstream>
#include <utility>

#include "io/etcd/etcd_replies.h"
#include "io/system_clock.h"

namespace gimbal {
namespace {

using Json = nlohmann::json;

// etcd keeps every revision until told otherwise, and stops taking writes at 2 GB. Between this
// many and twice as many are left.
constexpr int64_t kRevisionsKept = 1000;
// Compaction is of the whole store, and ends others' watches from before it.
constexpr Duration kSharedHistoryKeptFor = 24h;

std::string ToBase64(const std::string& bytes) { return absl::Base64Escape(bytes); }

Json RangeOf(const KeyRange& range) {
  return {{"key", ToBase64(range.first)}, {"range_end", ToBase64(range.end)}};
}

// Keys are printable, so none goes on with this byte.
Json RangeUnder(const std::string& prefix) { return RangeOf({prefix, prefix + '\xff'}); }

Json ComparisonOf(const KeyValue& guard) {
  Json comparison = {{"key", ToBase64(guard.key)}, {"result", "EQUAL"}};
  if (guard.value.empty()) {
    comparison.update({{"target", "CREATE"}, {"create_revision", "0"}});
  } else {
    comparison.update({{"target", "VALUE"}, {"value", ToBase64(guard.value)}});
  }
  return comparison;
}

}  // namespace

EtcdStore::EtcdStore(EventLoop& loop, const EtcdCluster& cluster)
    : loop_(loop), gateway_(cluster), prefix_(cluster.prefix), worker_([this] {
        pthread_setname_np(pthread_self(), "etcd");
        while (!stopping_) calls_.Poll(Instant::max());
      }) {}

EtcdStore::~EtcdStore() {
  calls_.Post([this] { stopping_ = true; });
  worker_.join();
}

void EtcdStore::Read(const std::string& prefix, ReadDone done) {
  calls_.Post([this, prefix, done = std::move(done)]() mutable {
    FinishRead(gateway_.Call("/v3/kv/range", RangeUnder(prefix)), std::move(done));
  });
}

void EtcdStore::ReadLarge(const std::string& prefix, ReadDone done) {
  calls_.Post([this, prefix, done = std::move(done)]() mutable {
    auto reply = MeasureLeadAround([&] {
      // A snapshot, and as much again of later updates.
      return gateway_.Call("/v3/kv/range", RangeUnder(prefix), 2 * kTxnBytesMax);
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
  if (reply.ok()) return LogIndexInEtcdReply(*reply);
  if (absl::IsFailedPrecondition(reply.status())) return std::nullopt;
  return reply.status();
}

void EtcdStore::FinishRead(const absl::StatusOr<Json>& reply, ReadDone done) {
  auto pairs = reply.ok() ? PairsInEtcdReply(*reply) : std::nullopt;
  Finish(reply.status(),
         [done = std::move(done), pairs = std::move(pairs)]() mutable { done(std::move(pairs)); });
}

void EtcdStore::Commit(const MetaTxn& txn, TxnDone done) {
  calls_.Post([this, txn, done = std::move(done)]() mutable {
    const auto commit = [&] { return CommitNow(txn); };
    const auto reply = IsLeadStale() ? MeasureLeadAround(commit) : commit();
    const TxnOutcome outcome =
        reply.ok() ? OutcomeInEtcdReply(*reply, revision_) : TxnOutcome::kUnknown;
    Finish(reply.status(), [done = std::move(done), outcome] { done(outcome); });
    if (outcome == TxnOutcome::kCommitted) CompactIfDue();
  });
}

void EtcdStore::Finish(const absl::Status& status, std::function<void()> done) {
  loop_.Post([this, status, done = std::move(done)] {
    refusal_ = absl::IsFailedPrecondition(status) ? std::string(status.message()) : "";
    done();
  });
}

absl::StatusOr<Json> EtcdStore::CommitNow(const MetaTxn& txn) {
  Json operations = Json::array();
  for (const KeyRange& range : txn.deletes) {
    operations.push_back({{"request_delete_range", RangeOf(range)}});
  }
  for (const auto& [key, value] : txn.puts) {
    operations.push_back({{"request_put", {{"key", ToBase64(key)}, {"value", ToBase64(value)}}}});
  }
  return gateway_.Call("/v3/kv/txn", {{"compare", Json::array({ComparisonOf(txn.guard)})},
                                      {"success", std::move(operations)}});
}

// A failure needs no repeat: someone else has compacted further, or the next round will.
void EtcdStore::CompactIfDue() {
  // An etcd that was emptied or put back from a snapshot counts from there again.
  if (revision_ < reviewed_revision_) reviewed_revision_ = 0;
  if (revision_ < std::max(reviewed_revision_, kRevisionsKept) + kRevisionsKept) return;
  reviewed_revision_ = revision_;
  const int64_t through = IsShared() ? AgeSharedHistory() : revision_ - kRevisionsKept;
  if (through == 0) return;
  gateway_.Call("/v3/kv/compaction", {{"revision", std::to_string(through)}}).IgnoreError();
}

// One key has a revision and its age in ms. Each coordinator adds the time between two writes
// of its own, so the count outlives a restart, and no wrong wall clock shortens it.
int64_t EtcdStore::AgeSharedHistory() {
  const std::string key = prefix_ + "age";
  const auto reply = gateway_.Call("/v3/kv/range", {{"key", ToBase64(key)}});
  const auto pairs = reply.ok() ? PairsInEtcdReply(*reply) : std::nullopt;
  if (!pairs) return 0;
  if (written_age_.empty()) spdlog::info("etcd is shared, so a day of its history is kept");

  const Instant now = SystemClock().Now();
  const std::string stored = pairs->empty() ? "" : pairs->front().value;
  int64_t revision = 0;
  int64_t ms = 0;
  if (!(std::istringstream(stored) >> revision >> ms)) {
    revision = revision_;
    ms = 0;
  } else if (stored == written_age_) {
    ms += (now - aged_at_) / 1ms;
  }
  const bool is_old = ms >= kSharedHistoryKeptFor / 1ms;
  written_age_ = fmt::format("{} {}", is_old ? revision_ : revision, is_old ? 0 : ms);
  aged_at_ = now;
  CommitNow({.guard = {key, stored}, .puts = {{key, written_age_}}}).IgnoreError();
  return is_old ? revision : 0;
}

// It is taken to be, too, if this user may not look.
bool EtcdStore::IsShared() {
  const std::string zero(1, '\0');
  // An end of one zero byte means no end.
  for (const KeyRange& others : {KeyRange{zero, prefix_}, KeyRange{prefix_ + '\xff', zero}}) {
    Json request = RangeOf(others);
    request["count_only"] = true;
    const auto reply = gateway_.Call("/v3/kv/range", request);
    if (!reply.ok() || !CountInEtcdReply(*reply).empty()) return true;
  }
  return false;
}

}  // namespace gimbal
