#pragma once

#include <cstddef>
#include <optional>

#include "base/time.h"
#include "shard/session.h"

namespace gimbal {

// When one connection's replies should wait for more. A send costs as much as several requests, and
// a pipeline with writes in it would take one for each commit. So a shard that has lately been
// behind holds replies back, briefly, for the rest. So does one that must pull some of a pipeline's
// keys, since it can least afford a second send.
class HoldBack {
 public:
  // More unsent replies than this are worth a send of their own.
  static constexpr size_t kBytesMax = size_t{16} * 1024;

  // Until when, if at all. `can_wait`: there are replies, and nothing else speaks for sending them.
  std::optional<Instant> Until(const Session& session, bool can_wait, Instant behind_at,
                               Instant now) {
    const bool for_commits = session.AwaitsOnlyCommits() && (send_by_ || now < behind_at + kLately);
    // Only once, or a steady stream of requests would always be waiting for its next miss.
    const bool for_keys = session.AwaitsAKey() && !resumed_;
    const bool worthwhile = can_wait && (for_commits || for_keys);
    if (worthwhile && !send_by_) send_by_ = now + kTimeMax;
    if (!worthwhile || now >= send_by_) send_by_.reset();
    return send_by_;
  }

  // Since the last flush, a request that had to wait has been answered.
  bool resumed() const { return resumed_; }
  void NoteResumed() { resumed_ = true; }
  void NoteFlushed() { resumed_ = false; }

 private:
  static constexpr Duration kLately = 1ms;
  static constexpr Duration kTimeMax = 2ms;

  std::optional<Instant> send_by_;
  bool resumed_ = false;
};

}  // namespace gimbal
