#include "sim/clients/client_process.h"

#include <algorithm>
#include <utility>

namespace gimbal::sim {

ClientProcess::ClientProcess(World& world, Host host, Dialer dialer)
    : Process(world, host, fmt::format("client{}", host)),
      Environment(static_cast<const Clock&>(*this)),
      dialer_(std::move(dialer)) {}

void ClientProcess::RunTurns(std::function<void()> turn) {
  turn_ = std::move(turn);
  Wake();
}

void ClientProcess::Post(Task input) {
  inputs_.push_back(std::move(input));
  Wake();
}

void ClientProcess::Poll(Duration wait) {
  Flush();
  if (wait > 0ns) {
    const Instant end = TrueTimeOf(Now() + std::min(wait, NextTimeout()));
    while (inputs_.empty() && world().scheduler.Step(end)) {
    }
  }
  BeginInput();
  running_.swap(inputs_);
  for (Task& input : running_) input();
  running_.clear();
  RingAlarms();
  Flush();
}

void ClientProcess::WakeAt(Instant when) {
  if (!turn_ || when >= *wake_at_) return;
  *wake_at_ = when;
  world().scheduler.At(when, [this, exists = std::weak_ptr(wake_at_)] {
    if (exists.expired() || world().now() < *wake_at_) return;
    *wake_at_ = Instant::max();
    if (running()) turn_();
    WakeAt(running() ? TrueTimeOf(Now() + NextTimeout()) : world().now() + 10ms);
  });
}

}  // namespace gimbal::sim
