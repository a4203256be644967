#pragma once

#include <algorithm>

#include "base/time.h"

namespace gimbal {

// How long a thread's packets usually lie in queues, on the network or behind a busy processor: the
// running median of what its round trips take beyond their links' least. One slow peer does not
// move a median, and a link that is only long has no queue.
//
// Packets cost far more than what they carry, so a queue is mostly made of them. A sender that
// waits about as long as it would queue anyway shortens it for all. See
// journal/gathering-at-gateways.md.
class Queueing {
 public:
  Duration usual() const { return median_; }
  void Note(Duration queued) {
    const Duration step = median_ / kSteps;
    median_ = std::max(queued > median_ ? median_ + step : median_ - step, kLeast);
  }

 private:
  // It doubles, or halves, in about eleven samples.
  static constexpr int kSteps = 16;
  static constexpr Duration kLeast = 10us;

  Duration median_ = kLeast;
};

}  // namespace gimbal
