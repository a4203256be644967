#pragma once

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
  const EtcdCounts& counts() const { return gateway_.counts(); }

 private:
  void PostRead(const std::string& prefix, size_t reply_bytes, ReadDone done);
  absl::StatusOr<nlohmann::json> CommitNow(const MetaTxn& txn);
  // Runs `done` on the caller's loop.
  void Finish(const absl::Status& status, std::function<void()> done);
  void CompactIfDue();
  bool IsShared();

  EventLoop& loop_;
  std::string refusal_;

  // The worker's own.
  EtcdGateway gateway_;
  const std::string prefix_;
  int64_t revision_ = 0;
  // When compaction was last considered.
  int64_t reviewed_revision_ = 0;
  // In a shared etcd: a revision, and when it was the latest.
  int64_t aging_revision_ = 0;
  Instant aging_since_;
  bool stopping_ = false;

  EventLoop calls_;
  std::thread worker_;
};

}  // namespace gimbal
