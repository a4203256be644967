#include "sim/cluster/coordinator_process.h"

namespace gimbal::sim {

CoordinatorProcess::CoordinatorProcess(World& world, Host host, uint16_t index,
                                       const CoordinatorConfig& config, FakeEtcd& etcd,
                                       MapWatcher watcher)
    : Process(world, host, config.name),
      Loop(*this, NodeId::Coordinator(index)),
      etcd_(etcd, *this),
      watcher_(std::move(watcher)),
      coordinator_(std::make_unique<Coordinator>(config, *this, *this, etcd_)) {}

Admin* CoordinatorProcess::admin() {
  if (!running() || !coordinator_->leader().is_self) return nullptr;
  return coordinator_->admin().value_or(nullptr);
}

void CoordinatorProcess::OnMessage(NodeId from, const Message& message) {
  coordinator_->OnMessage(from, message);
}

Instant CoordinatorProcess::EndTurn() {
  coordinator_->EndTurn();
  if (world().trace.Shows(Verbosity::kEvents)) {
    for (const Event& event : coordinator_->EventsAfter(events_shown_)) {
      world().trace.Note("{} says: {}", name(), event.text);
      events_shown_ = event.sequence;
    }
  }
  watcher_(coordinator_->map());
  return coordinator_->NextDeadline();
}

}  // namespace gimbal::sim
