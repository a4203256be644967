#include "tablet/fill/probes.h"

#include <algorithm>

namespace gimbal {

void Probes::EndTurn(Instant input_since, bool has_requests) {
  if (probes_.empty() && echoes_.empty()) return;
  const Instant now = context_.clock.Now();
  const Duration held = std::clamp(now - input_since, Duration{}, Echo::kLagMax);
  for (const auto& [from, probe] : probes_) {
    context_.outbox.Send(from, Echo{probe.sent_at, lag_, held, has_requests});
  }
  for (const auto& [from, echo] : echoes_) {
    const LinkWindow::RoundTrip trip{.sent_at = echo.probe_sent_at,
                                     .lag = lag_ + echo.lag,
                                     .held = held + echo.held,
                                     .met_requests = has_requests || echo.has_requests};
    if (trip.sent_at == rest_probed_at_) {
      puller_.OnEchoAtRest(trip);
    } else {
      puller_.OnEcho(from, trip);
    }
  }
  probes_.clear();
  echoes_.clear();
}

void Probes::Tick(Instant now, Instant was_due_at) {
  lag_ = std::clamp(now - was_due_at, lag_ * 3 / 4, Echo::kLagMax);
  if (!heard_.empty() && IsAtRest()) ProbeAtRest(now);
  heard_.clear();
}

// The server's shards share its link, and none may take another's queue for normal.
bool Probes::IsAtRest() {
  const auto is_among = [&](const Nodes& nodes) {
    return std::ranges::count(nodes, context_.self.server, &NodeId::server) > 0;
  };
  const auto flows_here = [&](const Tablet& tablet) {
    return !tablet.filling.empty() && (is_among(tablet.members) || is_among(tablet.donors));
  };
  if (std::exchange(rest_checked_in_, context_.map.version()) != context_.map.version()) {
    is_at_rest_ = std::ranges::none_of(context_.map.tablets(), flows_here);
  }
  return is_at_rest_;
}

void Probes::ProbeAtRest(Instant now) {
  rest_probed_at_ = now;
  // A new server may be given data at any moment.
  size_t count = puller_.window().KnowsTheTailAtRest() ? 1 : heard_.size();
  for (; count > 0; --count) {
    const auto next = heard_.upper_bound(probed_at_rest_);
    probed_at_rest_ = next == heard_.end() ? *heard_.begin() : *next;
    context_.outbox.Send(probed_at_rest_, Probe{now});
  }
}

}  // namespace gimbal
