#pragma once

#include <algorithm>

#include "base/time.h"

namespace gimbal {

// How long a filler waits for one donor's next chunk. Pulls stand in queues that other shards
// share, at the donor and on the link, so it follows the waits that it sees.
class PullPatience {
 public:
  Duration value() const { return value_; }

  // A chunk of any pull has come, even of one that was given up.
  void OnChunk(Instant now) { chunk_at_ = now; }
  void OnEcho(Instant now) { echo_at_ = now; }
  // Only a pull's first chunk has waited through the whole queue, so only that can lower it.
  void OnWaited(Duration wait, bool is_first_chunk) {
    if (is_first_chunk) value_ -= value_ / 4;
    value_ = std::clamp(std::max(value_, kWaits * wait), kMin, kMax);
  }
  // A pull has timed out after that long, though the link is not cut.
  void OnTooShort(Duration waited) { value_ = std::clamp(waited + waited / 2, value_, kMax); }

  // Whether a sweep that has begun at this donor should go on there after a timeout. At another it
  // would begin again.
  bool IsWorthStaying(Instant now) const {
    const bool echoes = now < echo_at_ + kSilenceMax;
    return now < chunk_at_ + (echoes ? 2 * kMax : kSilenceMax);
  }

 private:
  static constexpr Duration kMin = 300ms;
  static constexpr Duration kMax = 5s;
  static constexpr int kWaits = 4;
  static constexpr Duration kSilenceMax = 1s;

  Duration value_ = kMin;
  Instant chunk_at_ = Instant::min();
  Instant echo_at_ = Instant::min();
};

}  // namespace gimbal
