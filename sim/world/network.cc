#include "sim/world/network.h"

#include "sim/world/describe.h"

namespace gimbal::sim {

void Network::Send(NodeId from, NodeId to, const Message& message) {
  scratch_.clear();
  EncodeMessage(message, scratch_);
  trace_.Record(scratch_);

  Envelope envelope{from, to, message};
  if (envelope.As<SlotPull>() != nullptr || envelope.As<SlotChunk>() != nullptr) {
    envelope.held = weather.bulk_delay;
  }
  for (const Tap& tap : taps_) tap(envelope);
  const auto target = nodes_.find(to);
  if (target == nodes_.end()) return;

  const Host from_host = nodes_.at(from).host;
  const Host to_host = target->second.host;
  if (from_host != to_host && random_.Chance(weather.loss)) envelope.lost = true;
  if (!Passes(from_host, to_host)) {
    if (!envelope.lost && random_.Chance(0.2)) behind_cuts_.push_back({from, to, scratch_});
    envelope.lost = true;
  }
  Narrate(envelope);
  if (envelope.lost) return;

  do {
    Duration delay = envelope.held + DrawDelay(from_host, to_host);
    if (random_.Chance(weather.straggle)) delay += random_.Scale(100us, weather.straggle_max);
    Launch({from, to, scratch_}, delay);
  } while (random_.Chance(weather.repeat));
}

void Network::Heal() {
  links_.clear();
  for (Packet& packet : std::exchange(behind_cuts_, {})) {
    Launch(std::move(packet), random_.Scale(100us, 200ms));
  }
}

Duration Network::DrawDelay(Host from, Host to) {
  return LinkBetween(from, to).extra + weather.latency / 2 + random_.Between(0ns, weather.latency);
}

Network::Link Network::LinkBetween(Host from, Host to) const {
  if (links_.empty()) return {};
  const auto found = links_.find({from, to});
  return found == links_.end() ? Link{} : found->second;
}

void Network::Launch(Packet packet, Duration delay) {
  scheduler_.After(delay, [this, packet = std::move(packet)]() mutable {
    const auto target = nodes_.find(packet.to);
    if (target == nodes_.end()) return;
    if (!nodes_.contains(packet.from) && random_.Chance(0.5)) return;
    target->second.receiver->Receive(packet.from, std::move(packet.bytes));
  });
}

void Network::Narrate(const Envelope& envelope) const {
  const bool heartbeat = envelope.As<Ping>() != nullptr || envelope.As<Pong>() != nullptr ||
                         envelope.As<Report>() != nullptr || envelope.As<LoadReport>() != nullptr ||
                         envelope.As<LatencyReport>() != nullptr ||
                         envelope.As<LinkReport>() != nullptr;
  if (!trace_.Shows(heartbeat ? Verbosity::kHeartbeats : Verbosity::kMessages)) return;
  trace_.Note("{} {} {} {}", Describe(envelope.from), envelope.lost ? "-x" : "->",
              Describe(envelope.to), Describe(envelope.message));
}

}  // namespace gimbal::sim
