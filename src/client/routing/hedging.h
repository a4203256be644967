#pragma once

#include <algorithm>

#include "base/time.h"

namespace gimbal::client {

// Says when a read is late, and how many late ones may be sent again.
class Hedging {
 public:
  explicit Hedging(double share) : share_(share), credit_(share > 0 ? kCreditMax : 0) {}

  // About the 99th percentile of recent round trips.
  Duration delay() const { return Duration{static_cast<int64_t>(delay_ns_)}; }

  void NoteAnswer(Duration round_trip) {
    // One step up undoes 99 steps down, so the delay settles where 1 answer in 100 exceeds it.
    delay_ns_ *= round_trip > delay() ? 1.1 : 0.99904;
    median_ns_ *= static_cast<double>(round_trip.count()) > median_ns_ ? 1.02 : 1 / 1.02;
    const double most = std::clamp(median_ns_ * kMediansMax, double{kDelayMax.count()},
                                   double{kDelayMaxInOverload.count()});
    delay_ns_ = std::clamp(delay_ns_, double{kDelayMin.count()}, most);
    credit_ = std::min(credit_ + share_, kCreditMax);
  }

  bool TakeCredit() {
    if (credit_ < 1) return false;
    credit_ -= 1;
    return true;
  }

 private:
  static constexpr Duration kDelayMin = 200us;
  // Leaves an auction's 10 ms room for a second and a third try.
  static constexpr Duration kDelayMax = 3ms;
  // Unless most answers are slow. Then every shard would seem silent, and be sent the others'
  // reads.
  static constexpr double kMediansMax = 4;
  static constexpr Duration kDelayMaxInOverload = 50ms;
  // Enough for a whole auction. Every client spends its credit at the same moment, on the same
  // queue.
  static constexpr double kCreditMax = 40;

  double share_;
  double credit_;
  double delay_ns_ = 1e6;
  double median_ns_ = 1e5;
};

}  // namespace gimbal::client
