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

 private:
  void PostRead(const std::string& prefix, size_t reply_bytes, ReadDone done);
  std::optional<std::vector<KeyValue>> ReadNow(const std::string& prefix, size_t reply_bytes);
  TxnOutcome CommitNow(const MetaTxn& txn);
  void CompactIfDue();

  EventLoop& loop_;

  // The worker's own.
  EtcdGateway gateway_;
  int64_t revision_ = 0;
  int64_t compacted_ = 0;
  bool stopping_ = false;

  EventLoop calls_;
  std::thread worker_;
};

}  // namespace gimbal
