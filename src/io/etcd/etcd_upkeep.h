#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "coordinator/meta_store.h"
#include "io/etcd/etcd_gateway.h"
#include "io/etcd/etcd_warnings.h"
#include "io/loop/event_loop.h"

namespace gimbal {

// etcd takes no writes once it has used up its quota, and then no failed server is replaced.
struct EtcdSpace {
  int64_t quota = 0;
  int64_t free = 0;
};

// Keeps this cluster's history from filling etcd, which forgets no revision until it is told to.
// It has a thread and connections of its own, so no failover waits for it, and it reads no key
// outside the prefix, so its cost does not grow with others' data. It works only after a commit,
// and so only in the active coordinator. See journal/keeping-etcd-small.md.
//
// Its public calls are thread-safe, and return at once.
class EtcdUpkeep {
 public:
  EtcdUpkeep(const EtcdCluster& cluster, EtcdWarnings& warnings);
  ~EtcdUpkeep();

  void NoteCommit(const MetaTxn& txn, int64_t revision);

  // Nothing until etcd has told, or if it has no quota.
  std::optional<EtcdSpace> space() const;
  const EtcdCounts& counts() const { return gateway_.counts(); }

 private:
  enum class Tenancy : uint8_t { kUnknown, kOwn, kShared };

  void Advance();
  // Finds out etcd's space and tenancy. Returns false if it could not tell the latter only because
  // this cluster's keys came or went meanwhile.
  bool Survey();
  absl::StatusOr<int64_t> CountOwnKeys();
  // History is freed in spans, each when the next is complete. This is the most that one may take.
  int64_t SpanBytesMax() const;
  bool IsReviewDue() const;
  void Review();
  void ReviewSpans();
  // Succeeds too if someone else has gone as far.
  absl::Status Compact(int64_t through);
  bool IsCompacted(int64_t through);

  EtcdWarnings& warnings_;
  mutable std::mutex space_mutex_;
  std::optional<EtcdSpace> space_;

  // The worker's own.
  EtcdGateway gateway_;
  const std::string prefix_;
  Tenancy tenancy_ = Tenancy::kUnknown;
  Instant next_survey_at_ = Instant::min();
  Instant next_review_at_ = Instant::min();
  int64_t revision_ = 0;
  int64_t reviewed_revision_ = 0;
  // Of history, since the last review.
  int64_t new_bytes_ = 0;
  // What this process last wrote of the open span, and when.
  std::string written_span_;
  Instant span_written_at_;
  bool has_told_of_sharing_ = false;
  bool has_told_of_refusal_ = false;
  bool has_news_ = false;
  bool stopping_ = false;

  EventLoop calls_;
  std::thread worker_;
};

}  // namespace gimbal
