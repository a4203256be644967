#pragma once

#include <functional>
#include <memory>

#include "coordinator/coordinator.h"
#include "sim/cluster/fake_etcd.h"
#include "sim/world/process.h"

namespace gimbal::sim {

class CoordinatorProcess : public Process, public Loop {
 public:
  // Called after each turn, with the map that this coordinator knows to be recorded.
  using MapWatcher = std::function<void(const ClusterMap&)>;

  CoordinatorProcess(World& world, Host host, uint16_t index, const CoordinatorConfig& config,
                     FakeEtcd& etcd, MapWatcher watcher);

  // Null unless it is running, and believes that it is the active one. Change things only from a
  // task given to Post().
  Admin* admin();
  // That shard has closed its connection, of which the simulated network knows nothing.
  void HangUp(NodeId node) {
    Post([this, node] { coordinator_->OnHangUp(node); });
  }
  // The simulator dials no server by itself.
  void NoteDial(ServerId id, bool reached) {
    Post([=, this] { coordinator_->OnDialled(id, reached); });
  }

 private:
  void OnMessage(NodeId from, const Message& message) override;
  Instant EndTurn() override;
  void OnCrash() override { coordinator_.reset(); }

  EtcdClient etcd_;
  MapWatcher watcher_;
  std::unique_ptr<Coordinator> coordinator_;
  uint64_t events_shown_ = 0;
};

}  // namespace gimbal::sim
