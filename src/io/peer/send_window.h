#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

#include "base/time.h"

namespace gimbal {

// Limits the bytes that one connection has in flight, so that they build no long queue in the
// network. Left to itself TCP fills that queue, and pings and promises then wait in it. See
// journal/long-messages.md.
//
// Both ends count the connection's bytes in steps, and the receiver sends a Receipt for each. The
// window grows while receipts come back quickly, and halves in each round trip that is slow.
//
// - The window is always more than one step, so a full one is sure to get a receipt.
// - Pings and acknowledgements take none of the window. In a large map they could fill it for good.
// - A connection that carries little never fills it, and does not make it grow.
class SendWindow {
 public:
  static constexpr size_t kStepBytes = size_t{32} * 1024;

  bool IsFull() const { return StepsInFlight() >= steps_max_; }

  // Bytes that are not `paced` are sent whatever the window. This reads the clock only when a step
  // is complete.
  void OnSent(size_t bytes, bool paced, const Clock& clock) {
    bytes_sent_ += bytes;
    paced_sent_ += paced ? bytes : 0;
    while (steps_received_ + in_flight_.size() < bytes_sent_ / kStepBytes) {
      in_flight_.push_back({clock.Now(), paced_sent_});
    }
  }
  // The peer has read that many steps since the connection opened.
  void OnReceipt(uint64_t steps, Instant now);

 private:
  struct Step {
    Instant sent_at;
    uint64_t paced_sent = 0;
  };

  static constexpr double kStepsMin = 2;
  static constexpr double kStepsAtFirst = 8;
  // Twice what a tablet may have pending.
  static constexpr double kStepsMax = 128;
  // Far below the time after which a peer is called silent, and above most pauses of a busy shard.
  static constexpr Duration kQueueingMax = 25ms;

  double StepsInFlight() const {
    return static_cast<double>(paced_sent_ - paced_received_) / kStepBytes;
  }

  uint64_t bytes_sent_ = 0;
  uint64_t paced_sent_ = 0;
  uint64_t paced_received_ = 0;
  uint64_t steps_received_ = 0;
  // Oldest first.
  std::deque<Step> in_flight_;
  double steps_max_ = kStepsAtFirst;
  Duration least_round_trip_ = Duration::max();
};

}  // namespace gimbal
