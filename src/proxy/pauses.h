#pragma once

#include <utility>

#include "base/time.h"

namespace gimbal::proxy {

// Notices that a thread has not run for a while, so that what it reads next may have waited in the
// sockets since then.
class Pauses {
 public:
  // The thread must call NoteRunning() about this often.
  static constexpr Duration kInterval = 1s;

  void NoteRunning(Instant now) {
    const Instant before = std::exchange(ran_at_, now);
    if (before == Instant::max() || now - before <= 2 * kInterval) return;
    if (before >= caught_up_at_) began_ = before;
    caught_up_at_ = now + kInterval;
  }

  // Of input that is read now.
  Instant EarliestArrival(Instant now) {
    NoteRunning(now);
    return now < caught_up_at_ ? began_ : now;
  }

 private:
  Instant ran_at_ = Instant::max();
  Instant began_;
  Instant caught_up_at_ = Instant::min();
};

}  // namespace gimbal::proxy
