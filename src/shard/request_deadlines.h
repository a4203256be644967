#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "wire/timing.h"

namespace gimbal {

// The deadline rule of one connection: a request may wait until kHoldMax after it may have arrived.
//
// A connection is blocked while it has input that must wait for its earlier requests. Whatever is
// read just afterwards may have been waiting for as long, unseen, and that lag counts against it.
// Without this, each batch of a deep pipeline would be held afresh, and the last answered many
// seconds late. Short blocks add no lag, or a pipeline that is making progress would be refused.
class RequestDeadlines {
 public:
  // This reads the clock only when the state changes.
  void SetBlocked(bool blocked, const Clock& clock) {
    if (std::exchange(blocked_, blocked) == blocked) return;
    const Instant now = clock.Now();
    if (blocked) {
      lag_ = LagAt(now);
      blocked_at_ = now;
    } else if (std::exchange(timed_out_, false) || now - blocked_at_ >= kOrdinaryWaitMax) {
      lag_ += now - blocked_at_;
      lag_ends_at_ = now + kBacklogTime;
    } else {
      lag_ends_at_ += now - blocked_at_;
    }
  }

  // A block that ends in a time-out was no progress, however short it was.
  void NoteTimeOut() { timed_out_ = blocked_; }

  // For a request that is read now. It is always left the time for an ordinary wait.
  Instant ForNewRequest(Instant now) const {
    return now + std::max(kHoldMax - LagAt(now), kOrdinaryWaitMax);
  }

  // That extra time has been used up too, so new requests must be refused at once. Every request
  // asks, so this reads the clock only after a long block.
  bool HavePassed(const Clock& clock) {
    if (lag_ != Duration{} && !blocked_) lag_ = LagAt(clock.Now());
    return lag_ >= kHoldMax + kOrdinaryWaitMax;
  }

 private:
  // For a commit or a priority pull.
  static constexpr Duration kOrdinaryWaitMax = 100ms;
  // To read what piled up during a block.
  static constexpr Duration kBacklogTime = 200ms;

  Duration LagAt(Instant now) const { return now < lag_ends_at_ ? lag_ : Duration{}; }

  Duration lag_{};
  Instant lag_ends_at_;
  Instant blocked_at_;
  bool blocked_ = false;
  bool timed_out_ = false;
};

}  // namespace gimbal
