#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>

#include "base/bytes.h"
#include "base/time.h"

namespace gimbal {

// Limits the bulk bytes that a filler has asked for and not received, to about what came in the
// last kHorizon. That keeps the donors supplied through any pause of that length, and keeps a
// pull's wait within the filler's patience on any link. It does not protect the link: the backlog
// stands at the donor, whose LinkPace does that.
class PullWindow {
 public:
  // How much the next pull may ask for. 0 means to wait for a pull to end.
  size_t NextPullBytes(size_t bytes_in_flight) const {
    const size_t piece = bytes() / kPullsPerWindow;
    return bytes_in_flight + piece <= bytes() ? piece : 0;
  }
  // A donor of format 7 has no pace. Its backlog stands on the link, and so must be short.
  void NoteReceived(size_t bytes, bool was_paced) {
    recent_ += static_cast<double>(bytes) * (was_paced ? 1 : Seconds(kUnpacedHorizon) / Seconds(kHorizon));
  }
  void Tick(Instant now) {
    recent_ *= std::exp(-Seconds(now - ticked_at_) / Seconds(kHorizon));
    ticked_at_ = now;
  }

  size_t bytes() const { return std::min(kMin + static_cast<size_t>(recent_), kMax); }

 private:
  static constexpr Duration kHorizon = 200ms;
  static constexpr Duration kUnpacedHorizon = 5ms;
  // The ceiling carries 2 GB/s over a round trip of 2 ms.
  static constexpr size_t kMin = 16 * kKiB;
  static constexpr size_t kMax = 4 * kMiB;
  // The window is asked for in pieces, so that data flows while one is renewed.
  static constexpr size_t kPullsPerWindow = 4;

  double recent_ = 0;
  Instant ticked_at_;
};

}  // namespace gimbal
