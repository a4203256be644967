#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace gimbal::client {

// What a connection knows of its server's monotonic clock, from the replies to GIMBAL DEADLINE. A
// deadline on that clock holds however long a request is delayed, and whatever wall clocks say.
class ServerClock {
 public:
  // The server's clock showed `ms` at some moment between the two times.
  void Note(int64_t ms, Instant asked, Instant answered) {
    const Reading reading{ms, asked, answered};
    if (ms < 0 || ms > kMsMax) return;
    if (!best_ || reading.ErrorAt(answered) < best_->ErrorAt(answered)) best_ = reading;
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
  static constexpr int64_t kMsMax = Duration::max() / 1ms;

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

// Notices that a server's clock has run far ahead of ours between two readings, on any connections.
// Then ours has stood still, as in a frozen virtual machine, or another machine has that address.
class ClockLeaps {
 public:
  void Note(int64_t ms, Instant asked, Instant answered) {
    if (ms < 0) return;
    if (last_ms_ && ms - *last_ms_ > ((answered - last_asked_) * 51 / 50 + kLeapMin) / 1ms) {
      noticed_at_ = answered;
    }
    last_ms_ = ms;
    last_asked_ = asked;
  }

  // If so, much more time may have passed since then than our clock shows.
  bool AnySince(Instant when) const { return noticed_at_ && when <= *noticed_at_; }

 private:
  // Far less than the time for which servers keep an outcome beyond a client's longest timeout.
  static constexpr Duration kLeapMin = 5s;

  std::optional<int64_t> last_ms_;
  Instant last_asked_;
  std::optional<Instant> noticed_at_;
};

}  // namespace gimbal::client
