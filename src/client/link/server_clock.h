#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace gimbal::client {

// What a connection knows of its server's monotonic clock, from its replies. A
// deadline on that clock holds however long a request is delayed, and whatever wall clocks say.
class ServerClock {
 public:
  // The server's clock showed `ms` at some moment between the two times. False if it cannot have.
  bool Note(int64_t ms, Instant asked, Instant answered) {
    const Reading reading{ms, asked, answered};
    if (ms < 0 || ms > kMsMax) return false;
    if (!best_ || reading.ErrorAt(answered) < best_->ErrorAt(answered)) best_ = reading;
    return true;
  }

  bool known() const { return best_.has_value(); }
  // Whether ReachedBy() is too low by at most a second, for times around `now`.
  bool IsFresh(Instant now) const { return best_ && best_->ErrorAt(now) <= 1s; }

  // A value that the server's clock will surely have reached at `when`. It must be known().
  int64_t ReachedBy(Instant when) const {
    const Duration elapsed = when - best_->answered;
    const Duration surely = elapsed - std::chrono::abs(elapsed) / kDriftShare;
    return best_->ms + std::chrono::floor<std::chrono::milliseconds>(surely).count();
  }

 private:
  // Clock rates differ by at most 2%.
  static constexpr int kDriftShare = 50;
  static constexpr int64_t kMsMax = Duration::max() / 2ms;

  struct Reading {
    int64_t ms;
    Instant asked;
    Instant answered;

    Duration ErrorAt(Instant now) const {
      return answered - asked + 2 * (now - asked) / kDriftShare;
    }
  };

  std::optional<Reading> best_;
};

}  // namespace gimbal::client
