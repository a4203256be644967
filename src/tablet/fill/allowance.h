#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace gimbal {

// What a fill may still pull under --max-rate. It is counted in bytes rather than in time, so that
// a debt is paid off at whatever the rate has since become.
class Allowance {
 public:
  void Spend(size_t bytes) { bytes_ -= static_cast<double>(bytes); }
  // Negative if more came than was paid for.
  void Refund(int64_t bytes) { bytes_ += static_cast<double>(bytes); }

  // `rate` is in bytes a second; 0 is no cap.
  Instant NextPullAt(uint64_t rate, Instant now) {
    const Seconds elapsed = now - std::exchange(counted_at_, now);
    const auto per_second = static_cast<double>(rate);
    bytes_ = std::min(bytes_ + per_second * elapsed.count(), per_second * kBurst.count());
    if (rate == 0 || bytes_ >= 0) return now;
    return now + std::chrono::ceil<Duration>(Seconds(-bytes_ / per_second));
  }

 private:
  using Seconds = std::chrono::duration<double>;
  // Makes up for a loop that wakes late.
  static constexpr Seconds kBurst = 10ms;

  double bytes_ = 0;
  Instant counted_at_;
};

}  // namespace gimbal
