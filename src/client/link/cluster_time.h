#pragma once

#include <algorithm>

#include "base/once.h"
#include "base/time.h"

namespace gimbal::client {

// A client's estimate of the cluster's wall time, with which it dates the names of writes. It is
// the last reading that was worth taking, carried forward on the monotonic clock. So a client that
// has been frozen with its clock is behind, and its names err towards being refused.
class ClusterTime {
 public:
  // The client's own wall clock stands in until the first reading.
  ClusterTime(WallMs own, Instant now) : offset_(OffsetOf(own, now)) {}

  WallMs At(Instant when) const { return when.time_since_epoch() / 1ms + offset_; }

  // The cluster's time was `shown` at some moment between the two times.
  void Note(WallMs shown, Instant asked, Instant answered) {
    if (shown <= 0 || shown > kShownMax) return;
    const WallMs behind = shown - At(answered);
    if (!is_read_ || behind > kToleratedMs || At(asked) - shown > kToleratedMs) {
      if (is_read_ && behind > 0) missed_ = std::min(missed_ + behind * 1ms, kMissedMax);
      offset_ = OffsetOf(shown, answered);
    }
    is_read_ = true;
  }

  bool is_read() const { return is_read_; }
  // The time that the client's monotonic clock seems to have missed, in all.
  Duration missed() const { return missed_; }

 private:
  static constexpr WallMs kToleratedMs = once::kTimeErrorMax / 2ms;
  // These keep the arithmetic from overflowing. Each is about 140 years.
  static constexpr WallMs kShownMax = WallMs{1} << 42;
  static constexpr Duration kMissedMax = kShownMax * 1ms;

  static WallMs OffsetOf(WallMs time, Instant at) { return time - at.time_since_epoch() / 1ms; }

  WallMs offset_;
  Duration missed_{};
  bool is_read_ = false;
};

}  // namespace gimbal::client
