#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <thread>
#include <vector>

#include "coordinator/meta_store.h"
#include "io/etcd/etcd_gateway.h"
#include "io/loop/event_loop.h"

namespace gimbal {

// The coordinators' store, in etcd. Calls run on a thread of their own, and their callbacks inside
// the Poll() of the loop that it was given.
class EtcdStore final : public MetaStore {
 public:
  EtcdStore(EventLoop& loop, const EtcdCluster& cluster);
  ~EtcdStore() override;

  void Read(const std::string& prefix, ReadDone done) override;
  void ReadLarge(const std::string& prefix, ReadDone done) override;
  void Commit(const MetaTxn& txn, TxnDone done) override;
  std::string LastRefusal() const override { return refusal_; }
  std::optional<LogLead> LastLogLead() const override { return lead_; }
  const EtcdCounts& counts() const { return gateway_.counts(); }

 private:
  void FinishRead(const absl::StatusOr<nlohmann::json>& reply, ReadDone done);
  // Makes the call between two readings of the log's index, and passes the lead on to the loop.
  absl::StatusOr<nlohmann::json> MeasureLeadAround(
      absl::FunctionRef<absl::StatusOr<nlohmann::json>()> call);
  bool IsLeadStale() const { return failures_at_lead_ != CountFailures(); }
  uint64_t CountFailures() const { return counts().refused + counts().unanswered; }
  // Nothing if etcd refuses to tell.
  absl::StatusOr<std::optional<int64_t>> ReadLogIndex();
  absl::StatusOr<nlohmann::json> CommitNow(const MetaTxn& txn);
  // Runs `done` on the caller's loop.
  void Finish(const absl::Status& status, std::function<void()> done);
  void CompactIfDue();
  bool IsShared();
  // Returns a revision that has just become a day old, or 0.
  int64_t AgeSharedHistory();

  EventLoop& loop_;
  std::string refusal_;
  std::optional<LogLead> lead_;

  // The worker's own.
  EtcdGateway gateway_;
  const std::string prefix_;
  int64_t revision_ = 0;
  // CountFailures() when etcd last told its lead, or refused to.
  uint64_t failures_at_lead_ = 0;
  // When compaction was last considered.
  int64_t reviewed_revision_ = 0;
  // In a shared etcd: what this process last wrote of the history's age, and when.
  std::string written_age_;
  Instant aged_at_;
  bool stopping_ = false;

  EventLoop calls_;
  std::thread worker_;
};

}  // namespace gimbal
