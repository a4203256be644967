#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace gimbal::client {

// Says how long a connection's new requests should wait for the answers to earlier reads, so as to
// leave together. A packet costs both ends many times what a request does, and in a large cluster
// few of a client's requests go to the same shard at the same moment. So the slower a shard is to
// answer, the fewer and fuller are its packets. See journal/fuller-packets.md.
class SendWindow {
 public:
  // Requests that were held go at this time, or when it changes to the past.
  Instant ClosedUntil(size_t unanswered, size_t held_bytes) const {
    if (unanswered < kUnansweredMin || held_bytes >= kFullBytes) return Instant::min();
    return sent_at_ + std::min(std::max(mean_ - least_, 0ns) * kQueuesWaited, kWaitMax);
  }

  void NoteSent(Instant now) { sent_at_ = now; }
  void NoteAnswered(Duration round_trip) {
    least_ = std::min(least_, round_trip);
    mean_ += (round_trip - mean_) / kRoundTripsAveraged;
  }

 private:
  // Two requests meet by chance at any load.
  static constexpr size_t kUnansweredMin = 2;
  static constexpr size_t kFullBytes = size_t{32} * 1024;
  // The wait is measured by the time that requests spend in queues, not by the whole round trip: a
  // link that is only long gains nothing from it.
  static constexpr int kQueuesWaited = 4;
  static constexpr int kRoundTripsAveraged = 16;
  static constexpr Duration kWaitMax = 100ms;

  Instant sent_at_;
  Duration least_ = kWaitMax;
  Duration mean_{};
};

}  // namespace gimbal::client
