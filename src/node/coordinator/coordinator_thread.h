#pragma once

#include <atomic>
#include <functional>
#include <thread>
#include <vector>

#include "coordinator/coordinator.h"
#include "io/etcd/etcd_store.h"
#include "io/peer/mesh.h"
#include "node/coordinator/address_check.h"
#include "node/coordinator/snapshots.h"
#include "node/monitor/lateness.h"

namespace gimbal {

// A coordinator, with its thread, its sockets and its etcd client. Runs from construction until
// destruction.
class CoordinatorThread final : private Mesh::Node {
 public:
  CoordinatorThread(const CoordinatorConfig& config, Socket peer_listener, PeerSecurity security,
                    const EtcdCluster& etcd);
  ~CoordinatorThread() override;

  // Runs the task on the coordinator's thread. Thread-safe.
  void Post(std::function<void(Coordinator&)> task);
  bool HasResigned() const { return has_resigned_; }
  // Thread-safe.
  Snapshots::Future RequestSnapshot();
  const Lateness& lateness() const { return lateness_; }

 private:
  void Run();

  void OnMessage(NodeId from, const Message& message) override;
  void OnHangUp(NodeId from) override { coordinator_.OnHangUp(from); }
  void OnOlderPeer(std::optional<ServerId> unproven) override {
    coordinator_.OnOlderPeer(unproven);
  }
  std::optional<Address> Locate(NodeId /*peer*/) override { return std::nullopt; }

  SystemClock clock_;
  EventLoop loop_;
  Mesh mesh_;
  EtcdStore store_;
  Coordinator coordinator_;
  AddressCheck addresses_;
  Snapshots snapshots_{clock_};
  Lateness lateness_{clock_};
  std::atomic<bool> has_resigned_ = false;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace gimbal
