#pragma once

#include <cstdint>

#include "base/time.h"

namespace gimbal {

// Notices a turn whose requests are taking long. A few bytes can ask for a millisecond of work, and
// one read of such requests would keep the shard from its peers until it was taken for dead.
class TurnTimer {
 public:
  void NoteRequest(const Clock& clock) {
    if (++requests_ % kRequestsPerLook != 0) return;
    const Instant now = clock.Now();
    if (requests_ == kRequestsPerLook) first_look_ = now;
    is_up_ = now - first_look_ > kTimeMax;
  }

  // A request that says it was costly need not wait for a look at the clock.
  void NoteWork(Duration estimate) { work_ += estimate; }

  bool IsUp() const { return is_up_ || work_ > kTimeMax; }

 private:
  // Most turns end before the clock is read.
  static constexpr uint64_t kRequestsPerLook = 8;
  // Far more than ordinary requests take, and far less than kSuspicion.
  static constexpr Duration kTimeMax = 10ms;

  uint64_t requests_ = 0;
  Instant first_look_;
  Duration work_{};
  bool is_up_ = false;
};

}  // namespace gimbal
