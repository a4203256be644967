#pragma once

#include <algorithm>

#include "base/time.h"

namespace gimbal::client {

// Says when a read is late.
class Hedging {
 public:
  // About the 99th percentile of recent round trips.
  Duration delay() const { return Duration{static_cast<int64_t>(delay_ns_)}; }

  void NoteAnswer(Duration round_trip) {
    // One step up undoes 99 steps down, so the delay settles where 1 answer in 100 exceeds it.
    delay_ns_ *= round_trip > delay() ? 1.1 : 0.99904;
    median_ns_ *= static_cast<double>(round_trip.count()) > median_ns_ ? 1.05 : 1 / 1.05;
    const double most = std::clamp(median_ns_ * kMediansMax, double{kDelayMax.count()},
                                   double{kDelayMaxInOverload.count()});
    delay_ns_ = std::clamp(delay_ns_, double{kDelayMin.count()}, most);
  }

 private:
  static constexpr Duration kDelayMin = 200us;
  // Leaves an auction's 10 ms room for a second and a third try.
  static constexpr Duration kDelayMax = 3ms;
  // Unless most answers are slow. Then every shard would seem silent, and be sent the others'
  // reads.
  static constexpr double kMediansMax = 4;
  static constexpr Duration kDelayMaxInOverload = 50ms;

  double delay_ns_ = 1e6;
  double median_ns_ = 1e5;
};

// Says when a write is so late that its owner may have been replaced: after twice the longest that
// writes have lately taken. So a client asks for the map soon after a crash, and seldom in vain.
class WriteTimer {
 public:
  Duration delay() const { return delay_; }
  void NoteAnswer(Duration round_trip) {
    delay_ = std::clamp(std::max(delay_ - delay_ / 16, 2 * round_trip), kDelayMin, kDelayMax);
  }

  // A server whose process has died is replaced in about this time.
  static constexpr Duration kDelayMin = 4ms;

 private:
  // Half of what it takes to replace a server that has gone silent.
  static constexpr Duration kDelayMax = 200ms;

  Duration delay_ = kDelayMin;
};

}  // namespace gimbal::client
