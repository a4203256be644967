#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace gimbal::client {

// Says how long a connection's new requests should wait for the answers to earlier ones, so as to
// leave together. A packet costs both ends many times what a request does, and in a large cluster
// few of a client's requests go to the same shard at the same moment. So the slower a shard is to
// answer, the fewer and fuller are its packets. See journal/fuller-packets.md.
class SendWindow {
 public:
  struct Traffic {
    size_t unanswered_reads;
    size_t unanswered_writes;
    size_t held_bytes;
    bool holds_a_read;
  };

  // Requests that were held go at this time, or when it changes to the past. `usual_queueing` is
  // that of all the client's connections, since one that carries only writes cannot measure its
  // own. No answer cuts the `gap` short; see GapBetweenPackets().
  Instant ClosedUntil(const Traffic& traffic, Duration usual_queueing, Duration gap = {}) const {
    if (traffic.held_bytes >= kFullBytes) return Instant::min();
    const Instant spaced = sent_at_ + (traffic.holds_a_read ? gap * 2 / 3 : gap);
    if (traffic.unanswered_reads >= kUnansweredMin) return std::max(spaced, After(mean_ - least_));
    // A write may be held through a failover, so no read waits for one.
    const bool awaits_writes = traffic.unanswered_writes > 0 && !traffic.holds_a_read;
    return awaits_writes ? std::max(spaced, After(usual_queueing)) : spaced;
  }

  Instant sent_at() const { return sent_at_; }
  void NoteSent(Instant now) { sent_at_ = now; }
  // Returns how much of it was spent in queues.
  Duration NoteAnswered(Duration round_trip) {
    least_ = std::min(least_, round_trip);
    mean_ += (round_trip - mean_) / kRoundTripsAveraged;
    return round_trip - least_;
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

  Instant After(Duration queueing) const {
    return sent_at_ + std::clamp(queueing * kQueuesWaited, 0ns, kWaitMax);
  }

  Instant sent_at_;
  Duration least_ = kWaitMax;
  Duration mean_{};
};

}  // namespace gimbal::client
