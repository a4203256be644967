#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"
#include "wire/timing.h"

namespace gimbal {

// While a procedure waits, its connection is not read. Whatever is read just afterwards may have
// been waiting as long, unseen, and has only the rest of the 2 s.
class Lateness {
 public:
  void BeginWait(Instant now) {
    if (waiting_since_) return;
    total_ = At(now);
    waiting_since_ = now;
  }

  void EndWait(Instant now) {
    if (!waiting_since_) return;
    const Duration waited = now - *std::exchange(waiting_since_, std::nullopt);
    if (waited < kOrdinaryWaitMax) {
      until_ += waited;
      return;
    }
    total_ += waited;
    until_ = now + kBacklogTime;
  }

  // When a request that is read now may have arrived. It is left time for an ordinary wait.
  Instant Arrival(Instant now) const {
    return now - std::min(At(now), kHoldMax - kOrdinaryWaitMax);
  }

  // Not even an ordinary wait fits. Reads the clock only after a long wait: every request asks.
  bool IsTooLate(const Clock& clock) {
    if (total_ != Duration{}) total_ = At(clock.Now());
    return total_ > kHoldMax + 2 * kOrdinaryWaitMax;
  }

 private:
  // For a commit. These do not add up, or a client that always watches would always be late.
  static constexpr Duration kOrdinaryWaitMax = 100ms;
  // To read what has piled up.
  static constexpr Duration kBacklogTime = 100ms;

  Duration At(Instant now) const { return now < until_ ? total_ : Duration{}; }

  Duration total_{};
  Instant until_;
  std::optional<Instant> waiting_since_;
};

}  // namespace gimbal
