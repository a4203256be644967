#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/time.h"

namespace gimbal::gateway {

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

  // Whether its input has counted as old for a while, and that matters to what it sends.
  bool NeedsDates(Instant now) const { return has_repeats_ && since_ <= now - Pauses::kInterval; }
  void NoteRepeat() { has_repeats_ = true; }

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
  bool has_repeats_ = false;
};

// Dates the input of a connection that never catches up, by its position in the stream. If the
// socket is empty, is then read without holding back, and is empty again a second later, all that
// the client had sent at the first moment has come by the second. What follows is newer.
class InputDates {
 public:
  // Whether it needs to hear of an empty socket.
  bool IsDue(Instant now) const {
    return empty_at_ == Instant::max() || now - empty_at_ >= Pauses::kInterval;
  }
  // `bytes` have been taken off the socket in all.
  void NoteEmpty(Instant now, uint64_t bytes) {
    if (!IsDue(now)) return;
    if (dates_.size() == kDatesMax) dates_.erase(dates_.begin());
    if (empty_at_ != Instant::max()) dates_.push_back({bytes, empty_at_});
    empty_at_ = now;
  }
  // The socket is not being read, so the client's kernel may be keeping input back.
  void NoteHeldBack() { empty_at_ = Instant::max(); }

  // The input that is parsed from now on comes after so many bytes.
  void Advance(uint64_t bytes) {
    for (; !dates_.empty() && dates_.front().position <= bytes; dates_.erase(dates_.begin())) {
      sent_after_ = dates_.front().sent_after;
    }
  }
  Instant sent_after() const { return sent_after_; }

 private:
  // Older ones are too old to let a write pass.
  static constexpr size_t kDatesMax = 16;

  struct Date {
    uint64_t position;
    Instant sent_after;
  };

  std::vector<Date> dates_;
  Instant empty_at_ = Instant::max();
  Instant sent_after_ = Instant::min();
};

}  // namespace gimbal::gateway
