#pragma once

#include <algorithm>

#include "base/time.h"

namespace gimbal::client {

// Says whether a connection whose packets go unanswered may be given up for a new one.
//
// That cures a path that was dead. But where packets only queue, each new dial lengthens the queue
// and is given up in its turn, and a machine with thousands of connections never gets out of that.
// So only a few are given up, as trials, and the rest are left to TCP's doubling waits until a
// dial shows that the network is quick. See journal/rationing-redials.md.
class RedialRation {
 public:
  // After a quick dial. Every silent connection asks within it.
  static constexpr Duration kFreeTime = 300ms;

  bool Take(Instant now) {
    if (now < free_until_) return true;
    if (paid_at_ > now + kBurst) return false;
    paid_at_ = std::max(paid_at_, now) + kGap;
    return true;
  }

  // For each dial that is answered.
  void NoteDial(Duration round_trip, Instant now) {
    if (round_trip <= kQuickRoundTrip) {
      free_until_ = now + kFreeTime;
    } else if (round_trip >= kQueuedRoundTrip) {
      // Silence for that long proves nothing.
      free_until_ = Instant::min();
      paid_at_ = std::max(paid_at_, now + kBurst + round_trip);
    }
  }

 private:
  // A dead path needs one give-up a second, so up to ten of them never wait.
  static constexpr Duration kGap = 100ms;
  static constexpr Duration kBurst = 10 * kGap;
  // A connection seems dead after a second or more, which is far longer than the first of these,
  // and which the second may explain.
  static constexpr Duration kQuickRoundTrip = 100ms;
  static constexpr Duration kQueuedRoundTrip = 500ms;

  Instant paid_at_ = Instant::min();
  Instant free_until_ = Instant::min();
};

}  // namespace gimbal::client
