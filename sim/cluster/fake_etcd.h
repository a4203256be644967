#pragma once

#include <functional>
#include <map>
#include <string>

#include "coordinator/meta_store.h"
#include "sim/world/process.h"

namespace gimbal::sim {

// An etcd cluster as its clients see it: one linearizable store, whose calls can time out and yet
// take effect, even long afterwards.
class FakeEtcd {
 public:
  explicit FakeEtcd(World& world) : world_(world), host_(world.network.AddHost()) {}

  Host host() const { return host_; }

  // Nothing is served for `length`. Calls made meanwhile are lost, or take effect when it is over.
  void Stall(Duration length);
  // The outage is as long as those measured for an election.
  void CrashLeader() { Stall(world_.random.Between(300ms, 500ms)); }
  bool serving() const { return world_.now() >= stalled_until_; }

  using Values = std::map<std::string, std::string>;
  Values values;
  // The chance that a call, or its reply, is lost or takes longer than its caller waits.
  double flakiness = 0;
  // Told of each transaction as it is sent, inside the coordinator's turn.
  std::function<void(const MetaTxn&)> on_transaction;

 private:
  friend class EtcdClient;

  // Runs `arrive` at the other end, unless the way is cut.
  void Travel(Host from, Host to, Task arrive);
  void WhenServing(Task call);
  std::vector<KeyValue> Read(const std::string& prefix) const;
  TxnOutcome Commit(const MetaTxn& txn);

  World& world_;
  const Host host_;
  Instant stalled_until_{};
};

class EtcdClient : public MetaStore {
 public:
  EtcdClient(FakeEtcd& etcd, Loop& caller) : etcd_(etcd), caller_(caller) {}

  void Read(const std::string& prefix, ReadDone done) override;
  void Commit(const MetaTxn& txn, TxnDone done) override;

 private:
  template <typename Result>
  void Call(std::function<Result()> serve, Result on_timeout, std::function<void(Result)> done);

  FakeEtcd& etcd_;
  Loop& caller_;
};

}  // namespace gimbal::sim
