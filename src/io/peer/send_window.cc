#include "io/peer/send_window.h"

#include <algorithm>

namespace gimbal {

void SendWindow::OnReceipt(uint64_t steps, Instant now) {
  const bool is_in_use = 2 * StepsInFlight() >= steps_max_;
  for (; steps_received_ < steps && !in_flight_.empty();
       ++steps_received_, in_flight_.pop_front()) {
    paced_received_ = in_flight_.front().paced_sent;
    const Duration round_trip = now - in_flight_.front().sent_at;
    least_round_trip_ = std::min(least_round_trip_, round_trip);
    const double queueing = Seconds(round_trip - least_round_trip_) / Seconds(kQueueingMax);
    const double change = std::max(1 - queueing, -0.5);
    if (change < 0 || is_in_use) steps_max_ = std::clamp(steps_max_ + change, kStepsMin, kStepsMax);
  }
}

}  // namespace gimbal
