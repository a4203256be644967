#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/time.h"

namespace gimbal {

// After a failed write no file can go until one round has swept every copy, and a round that runs
// out of room keeps what it took. This says how much room to wait for, over the size of the data.
class CatchUpRoom {
 public:
  // Whether it was logged or not.
  void OnWrite(size_t bytes) { written_ += bytes; }
  // The disk has taken a part of a round.
  void OnRoundBegun(Instant now) {
    is_in_a_round_ = true;
    if (counted_since_ != Instant{}) return;
    counted_since_ = now;
    written_ = 0;
  }

  // A disk that waits for room fails each second too.
  void OnFailure(Instant now) {
    const Duration period = std::max<Duration>(now - std::exchange(counted_since_, now), 1ms);
    if (std::exchange(is_in_a_round_, false)) {
      ++failed_rounds_;
      longest_round_ = std::max(longest_round_, period);
    }
    // A whole round is taken to last twice as long as one that failed.
    writes_in_a_round_ = static_cast<double>(std::exchange(written_, 0)) * 2 *
                         Seconds(longest_round_) / Seconds(period);
  }

  // A quarter more is for the writes meanwhile. Each round that has failed adds as much again, for
  // as long as the writes would fill that.
  double TimesTheData(size_t data_bytes) const {
    constexpr double kAtFirst = 1.25;
    return kAtFirst + std::min(kAtFirst * std::min(failed_rounds_, 2),
                               writes_in_a_round_ / static_cast<double>(data_bytes + 1));
  }

 private:
  size_t written_ = 0;
  bool is_in_a_round_ = false;
  int failed_rounds_ = 0;
  Instant counted_since_;
  Duration longest_round_{};
  double writes_in_a_round_ = 0;
};

}  // namespace gimbal
