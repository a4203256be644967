#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "base/time.h"

namespace gimbal::gateway {

// A session holds only so many requests, so late ones can keep the rest of a long MGET or pipeline
// from being asked for, or even read from the socket. When those time out, the rest has waited as
// long. Giving it a timeout of its own would answer late, and giving it none would fail sound keys.
//
// So it gets a *grace*, a sixteenth of the timeout, unless its tablet is one that has just been
// late. If a request then outlasts its grace, what is left is refused at once.
class CatchUp {
 public:
  struct Request {
    Instant arrived;
    Instant deadline;
    Duration timeout;
    uint16_t tablet;
    bool writes;
  };

  // For new input, and for when that has ended with a whole request.
  void NoteInput(size_t bytes, Instant now) {
    if (has_more_ && IsOn(now)) backlog_read_by_ = now;
    is_full_ = bytes >= kFullReadBytes;
  }
  void NoteAllParsed() { has_more_ &= is_full_; }

  // For a request that was sent. `holds_up_others` is about those that have been read.
  void NoteTimeOut(const Request& late, bool holds_up_others, Instant now) {
    if (!IsOn(now) || late.timeout > timeout_) {
      if (!holds_up_others && !is_full_) return;
      *this = CatchUp(late.timeout, is_full_, now);
    }
    is_spent_ |= late.deadline >= began_ + Grace() && late.arrived <= backlog_read_by_;
    late_tablets_.insert(late.tablet);
  }

  // A client that never pauses has its usual timeouts again after one has passed.
  bool IsOn(Instant now) const { return now < began_ + timeout_; }

  // For a request that is about to be sent while it IsOn().
  Instant DeadlineOf(const Request& request, Instant now) const {
    if (request.timeout > timeout_ || request.arrived > backlog_read_by_) return request.deadline;
    const bool is_hopeless = is_spent_ || late_tablets_.contains(request.tablet);
    if (request.arrived > began_)
      return std::min(request.deadline, is_hopeless ? now : now + Grace());
    // A write that is cut short would be uncertain.
    if (is_hopeless || request.writes) return request.deadline;
    return std::max(request.deadline, began_ + Grace());
  }

  size_t MemoryBytes() const { return late_tablets_.capacity() * 2 * sizeof(uint16_t); }

  CatchUp() = default;

 private:
  // A connection reads this much at once, so there is likely to be more in its socket.
  static constexpr size_t kFullReadBytes = 16 * kKiB;

  CatchUp(Duration timeout, bool has_more, Instant now)
      : began_(now),
        timeout_(timeout),
        backlog_read_by_(now),
        is_full_(has_more),
        has_more_(has_more) {}

  // With the usual timeout, the answer still comes within 2 s.
  Duration Grace() const { return timeout_ / 16; }

  Instant began_ = Instant::min();
  // Of the request that began it. Those that have a longer one are left alone.
  Duration timeout_{};
  // What was read until then is taken to have been waiting when it began.
  Instant backlog_read_by_;
  // Of the latest input.
  bool is_full_ = false;
  // The next input belongs to that backlog.
  bool has_more_ = false;
  bool is_spent_ = false;
  absl::flat_hash_set<uint16_t> late_tablets_;
};

}  // namespace gimbal::gateway
