#include "io/etcd/etcd_upkeep.h"

#include <fmt/format.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <sstream>
#include <utility>

#include "io/etcd/etcd_replies.h"
#include "io/etcd/etcd_requests.h"

namespace gimbal {
namespace {

using Json = nlohmann::json;
using Subject = EtcdWarnings::Subject;

// Of an etcd with no other keys, between this many and twice as many are left.
constexpr int64_t kRevisionsKept = 1000;
// Compaction is of the whole store, and ends others' watches from before it. So a shared etcd keeps
// one or two spans of this length, unless they would take too much of its space.
constexpr Duration kSpanMax = 24h;
constexpr int64_t kSpansInTheQuota = 16;
constexpr int64_t kSpansInTheFreeSpace = 4;
constexpr int64_t kDefaultQuota = int64_t{2} << 30;
// What etcd stores with each revision of a key, besides the key and the value.
constexpr int64_t kBytesPerRevision = 64;

// Writing its metrics takes etcd about 5 ms.
constexpr Duration kSurveyInterval = 30s;
constexpr Duration kSurveyRetryInterval = 5s;
// A new coordinator adds a few keys at once. If they never rest, etcd is treated as shared.
constexpr int kSurveyTriesMax = 4;
// Others may make a thousand revisions in an instant.
constexpr Duration kReviewIntervalMin = 1s;
// Each refusal costs a new login, which etcd makes slow on purpose.
constexpr Duration kReviewRetryInterval = 30s;

constexpr const char* kCompactionAdvice =
    "Give etcd --auto-compaction-retention 1h, or give the coordinators' user the root role";

// The history since a revision. It is kept in etcd, so it outlives a coordinator. Each adds the
// time between two writes of its own, so no wrong wall clock makes it older.
struct Span {
  int64_t revision = 0;
  int64_t ms = 0;
  // Of this cluster's writes.
  int64_t bytes = 0;
};

}  // namespace

EtcdUpkeep::EtcdUpkeep(const EtcdCluster& cluster, EtcdWarnings& warnings)
    : warnings_(warnings),
      gateway_(cluster, EtcdGateway::Use::kUpkeep),
      prefix_(cluster.prefix),
      worker_([this] {
        pthread_setname_np(pthread_self(), "etcd upkeep");
        while (!stopping_) {
          if (std::exchange(has_news_, false)) Advance();
          calls_.Poll(Instant::max());
        }
      }) {}

EtcdUpkeep::~EtcdUpkeep() {
  calls_.Post([this] { stopping_ = true; });
  worker_.join();
}

void EtcdUpkeep::NoteCommit(const MetaTxn& txn, int64_t revision) {
  int64_t bytes = 0;
  for (const auto& [key, value] : txn.puts) {
    bytes += kBytesPerRevision + std::ssize(key) + std::ssize(value);
  }
  calls_.Post([this, bytes, revision] {
    // An etcd that was emptied or put back from a snapshot counts from there again.
    if (revision < reviewed_revision_) reviewed_revision_ = 0;
    revision_ = revision;
    new_bytes_ += bytes;
    has_news_ = true;
  });
}

std::optional<EtcdSpace> EtcdUpkeep::space() const {
  const std::lock_guard lock(space_mutex_);
  return space_;
}

void EtcdUpkeep::Advance() {
  const bool reviews = IsReviewDue();
  // Another user may have come since the last survey, and must not lose its history.
  if (calls_.Now() >= next_survey_at_ || (reviews && tenancy_ != Tenancy::kShared)) {
    for (int tries = 1; !Survey() && tries < kSurveyTriesMax;) ++tries;
  }
  if (reviews) Review();
}

// A range over the others' keys would hold up all of etcd's writes while it is counted, whatever
// its limit. So the count of all keys comes from etcd's metrics.
bool EtcdUpkeep::Survey() {
  tenancy_ = Tenancy::kUnknown;
  const absl::StatusOr<int64_t> own_keys = CountOwnKeys();
  const auto text = own_keys.ok() ? gateway_.ReadMetrics() : own_keys.status();
  const auto metrics = text.ok() ? ParseEtcdMetrics(*text) : text.status();
  next_survey_at_ = calls_.Now() + (absl::IsUnavailable(metrics.status()) ? kSurveyRetryInterval
                                                                          : kSurveyInterval);
  warnings_.Note(Subject::kMetrics, metrics.status(),
                 "etcd's /metrics cannot be read, so nothing warns when it fills up");
  {
    const std::lock_guard lock(space_mutex_);
    if (metrics.ok() && metrics->quota > 0) {
      space_ = {metrics->quota, std::max<int64_t>(0, metrics->quota - metrics->bytes_in_use)};
    } else if (!absl::IsUnavailable(metrics.status())) {
      space_.reset();
    }
  }
  const absl::StatusOr<int64_t> own_keys_after = metrics.ok() ? CountOwnKeys() : metrics.status();
  if (!own_keys_after.ok()) return true;
  if (*own_keys_after != *own_keys) return false;
  tenancy_ = metrics->keys == *own_keys ? Tenancy::kOwn : Tenancy::kShared;
  if (tenancy_ == Tenancy::kShared && !std::exchange(has_told_of_sharing_, true)) {
    spdlog::info("etcd is shared, so a day of its history is kept, or the last {} KiB of ours",
                 SpanBytesMax() / 1024);
  }
  return true;
}

absl::StatusOr<int64_t> EtcdUpkeep::CountOwnKeys() {
  Json request = EtcdRangeUnder(prefix_);
  request["count_only"] = true;
  const auto reply = gateway_.Call(kEtcdRangePath, request);
  if (!reply.ok()) return reply.status();
  return CountInEtcdReply(*reply);
}

int64_t EtcdUpkeep::SpanBytesMax() const {
  const auto [quota, free] = space().value_or(EtcdSpace{kDefaultQuota, kDefaultQuota});
  return std::min(quota / kSpansInTheQuota, free / kSpansInTheFreeSpace);
}

bool EtcdUpkeep::IsReviewDue() const {
  return calls_.Now() >= next_review_at_ &&
         (revision_ >= std::max(reviewed_revision_, kRevisionsKept) + kRevisionsKept ||
          new_bytes_ >= SpanBytesMax() / 4);
}

void EtcdUpkeep::Review() {
  next_review_at_ = calls_.Now() + kReviewIntervalMin;
  const int64_t through =
      std::max({revision_ - kRevisionsKept, std::exchange(reviewed_revision_, revision_), 1L});
  if (tenancy_ != Tenancy::kOwn) return ReviewSpans();

  const absl::Status compacted = Compact(through);
  if (compacted.ok()) {
    new_bytes_ = 0;
    return warnings_.Clear(Subject::kHistory);
  }
  if (absl::IsFailedPrecondition(compacted) && !std::exchange(has_told_of_refusal_, true)) {
    spdlog::warn("etcd refuses to compact its history ({}). {}, unless that is done already",
                 std::string(compacted.message()), kCompactionAdvice);
  }
  // etcd may be compacting by itself. That is judged by the limits of a shared one.
  ReviewSpans();
}

void EtcdUpkeep::ReviewSpans() {
  const std::string key = prefix_ + "age";
  const auto reply = gateway_.Call(kEtcdRangePath, EtcdKey(key));
  const std::string cannot_count = "the age of etcd's history cannot be kept, so it only grows";
  if (!reply.ok()) return warnings_.Note(Subject::kAge, reply.status(), cannot_count);
  const auto pairs = PairsInEtcdReply(*reply).value_or(std::vector<KeyValue>());
  const std::string stored = pairs.empty() ? "" : pairs.front().value;

  const Instant now = calls_.Now();
  Span span;
  if (std::istringstream words(stored); words >> span.revision >> span.ms) {
    words >> span.bytes;
    span.bytes += new_bytes_;
    if (stored == written_span_) span.ms += (now - span_written_at_) / 1ms;
  } else {
    span = {revision_};
  }
  if (span.ms >= kSpanMax / 1ms || span.bytes >= SpanBytesMax()) {
    absl::Status compacted = Compact(span.revision);
    if (!compacted.ok() && IsCompacted(span.revision)) compacted = absl::OkStatus();
    warnings_.Note(Subject::kHistory, compacted,
                   "etcd's old history cannot be compacted, so etcd will fill up",
                   kCompactionAdvice);
    if (compacted.ok()) span = {revision_};
    if (absl::IsFailedPrecondition(compacted)) next_review_at_ = now + kReviewRetryInterval;
  }

  written_span_ = fmt::format("{} {} {}", span.revision, span.ms, span.bytes);
  span_written_at_ = now;
  const auto written = gateway_.Call(
      kEtcdTxnPath, EtcdTxn({.guard = {key, stored}, .puts = {{key, written_span_}}}));
  warnings_.Note(Subject::kAge, written.status(), cannot_count);
  if (written.ok()) new_bytes_ = 0;
}

absl::Status EtcdUpkeep::Compact(int64_t through) {
  const auto reply = gateway_.Call("/v3/kv/compaction", {{"revision", std::to_string(through)}});
  return absl::IsOutOfRange(reply.status()) ? absl::OkStatus() : reply.status();
}

bool EtcdUpkeep::IsCompacted(int64_t through) {
  Json request = EtcdKey(prefix_ + "age");
  request["revision"] = std::to_string(through - 1);
  return absl::IsOutOfRange(gateway_.Call(kEtcdRangePath, request).status());
}

}  // namespace gimbal
