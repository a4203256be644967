#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <thread>
#include <vector>

#include "coordinator/meta_store.h"
#include "io/etcd/etcd_gateway.h"
#include "io/etcd/etcd_upkeep.h"
#include "io/etcd/etcd_warnings.h"
#include "io/loop/event_loop.h"

namespace gimbal {

struct EtcdHealth {
  // As in EtcdCounts.
  uint64_t answered = 0;
  uint64_t refused = 0;
  uint64_t unanswered = 0;
  uint64_t slow_elections = 0;
  // These two are up to date only while the store is written to.
  std::optional<EtcdSpace> space;
  std::vector<std::string> warnings;
};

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
  // Thread-safe.
  EtcdHealth health() const;

 private:
  void FinishRead(const absl::StatusOr<nlohmann::json>& reply, ReadDone done);
  // Makes the call between two readings of the log's index, and passes the lead on to the loop.
  absl::StatusOr<nlohmann::json> MeasureLeadAround(
      absl::FunctionRef<absl::StatusOr<nlohmann::json>()> call);
  bool IsLeadStale() const { return failures_at_lead_ != CountFailures(); }
  uint64_t CountFailures() const {
    return gateway_.counts().refused + gateway_.counts().unanswered;
  }
  // Nothing if etcd refuses to tell.
  absl::StatusOr<std::optional<int64_t>> ReadLogIndex();
  // Runs `done` on the caller's loop.
  void Finish(const absl::Status& status, std::function<void()> done);

  EventLoop& loop_;
  std::string refusal_;
  std::optional<LogLead> lead_;

  // The worker's own.
  EtcdGateway gateway_;
  // CountFailures() when etcd last told its lead, or refused to.
  uint64_t failures_at_lead_ = 0;
  bool stopping_ = false;

  EtcdWarnings warnings_;
  EtcdUpkeep upkeep_;
  EventLoop calls_;
  std::thread worker_;
};

}  // namespace gimbal
