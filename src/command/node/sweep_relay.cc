#include "command/node/sweep_relay.h"

#include <utility>

#include "command/command.h"

namespace gimbal {
namespace {

constexpr Duration kWakeInterval = 20ms;

}  // namespace

void SweepRelay::Channel::Send(NodeId owner, SweepRequest request) {
  relay_.channels_.erase(std::exchange(id_, relay_.Add(*this)));
  reply_.reset();
  Repeat(owner, std::move(request));
}

void SweepRelay::Channel::Repeat(NodeId owner, SweepRequest request) {
  request.id = id_;
  relay_.node_.Send(owner, std::move(request));
}

void SweepRelay::Channel::Wake() {
  if (wake_) std::exchange(wake_, nullptr)();
}

uint64_t SweepRelay::Add(Channel& channel) {
  channels_[++last_id_] = &channel;
  return last_id_;
}

void SweepRelay::OnReply(const SweepReply& reply) {
  const auto found = channels_.find(reply.id);
  if (found == channels_.end()) return;
  found->second->reply_ = reply;
  found->second->Wake();
}

void SweepRelay::WakeAll() {
  for (const auto& [id, channel] : channels_) channel->Wake();
}

void SweepRelay::Advance(Instant now) {
  if (now < next_wake_at_) return;
  next_wake_at_ = now + kWakeInterval;
  WakeAll();
}

}  // namespace gimbal
