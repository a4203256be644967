#pragma once

#include <algorithm>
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

// The same for one connection. What lies in its socket during a pause, or behind input that must
// wait, may be read much later. So its input counts as old until the connection has caught up.
class Backlog {
 public:
  // Of input that is read now.
  Instant EarliestArrival(Pauses& pauses, Instant now) {
    // The client's kernel may have had more to send when the socket was first found empty.
    if (is_empty_ && first_empty_at_ <= now - Pauses::kInterval) since_ = Instant::max();
    is_empty_ = false;
    Instant earliest = pauses.EarliestArrival(now);
    // Short waits do not put off the catching up, or a client of batches would never get there.
    const bool begins_anew = earliest < now || since_ == Instant::max() ||
                             (input_waited_ && now - read_at_ > 2 * Pauses::kInterval);
    if (input_waited_) earliest = std::min(earliest, read_at_);
    read_at_ = now;
    if (earliest < now) since_ = std::min(since_, earliest);
    if (begins_anew) first_empty_at_ = Instant::max();
    return std::min(since_, now);
  }

  // The socket is left unread, because earlier input must wait.
  void NoteInputWaits() { input_waited_ = true; }
  // Whether it needs to hear of an empty socket.
  bool IsBehind() const { return since_ != Instant::max() || input_waited_; }
  void NoteEmpty(Instant now) {
    is_empty_ = true;
    input_waited_ = false;
    first_empty_at_ = std::min(first_empty_at_, now);
  }

 private:
  Instant since_ = Instant::max();
  Instant read_at_;
  Instant first_empty_at_ = Instant::max();
  bool is_empty_ = false;
  bool input_waited_ = false;
};

}  // namespace gimbal::proxy
