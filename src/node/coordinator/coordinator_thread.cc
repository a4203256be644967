#include "node/coordinator/coordinator_thread.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace gimbal {

CoordinatorThread::CoordinatorThread(const CoordinatorConfig& config, Socket peer_listener,
                                     PeerSecurity security, const EtcdCluster& etcd)
    : mesh_(loop_, NodeId::Coordinator(0), std::move(peer_listener), *this, security),
      store_(loop_, etcd),
      coordinator_(config, clock_, mesh_, store_),
      addresses_(loop_, std::move(security)),
      thread_(&CoordinatorThread::Run, this) {}

CoordinatorThread::~CoordinatorThread() {
  loop_.Post([this] { stopping_ = true; });
  thread_.join();
}

void CoordinatorThread::Post(std::function<void(Coordinator&)> task) {
  loop_.Post([this, task = std::move(task)] { task(coordinator_); });
}

Snapshots::Future CoordinatorThread::RequestSnapshot() {
  Snapshots::Future snapshot = snapshots_.Request();
  loop_.Post([] {});
  return snapshot;
}

void CoordinatorThread::OnMessage(NodeId from, const Message& message) {
  coordinator_.OnMessage(from, message);
  const auto* report = std::get_if<LatencyReport>(&message);
  if (report == nullptr) return;
  if (const ServerInfo* server = coordinator_.map().FindServer(from.server)) {
    lateness_.Take(server->name, *report);
  }
}

void CoordinatorThread::Run() {
  pthread_setname_np(pthread_self(), "coordinator");
  uint64_t logged = 0;
  while (!stopping_) {
    loop_.Poll(std::min(coordinator_.NextDeadline(), snapshots_.NextDeadline()));
    addresses_.Advance(coordinator_, clock_.Now());
    coordinator_.EndTurn();
    mesh_.Flush();
    mesh_.Tidy();
    has_resigned_ = coordinator_.HasResigned();
    if (const auto spell = lateness_.Advance()) coordinator_.AddEvent("latency", *spell);
    for (const Event& event : coordinator_.EventsAfter(logged)) {
      spdlog::info("{}: {}", event.kind, event.text);
      logged = event.sequence;
    }
    snapshots_.Serve([this] { return CoordinatorSnapshot::Of(coordinator_, store_.health()); });
  }
}

}  // namespace gimbal
