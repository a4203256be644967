#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "base/time.h"

namespace gimbal {

// Sets how many bulk bytes a shard may have in flight, from the round trips of probes on the
// urgent connections to its donors. Those pass through the same links and the same two event loops
// as a priority pull or a write does, so they show whatever the bulk stream costs requests.
//
// What a round trip should be is measured, not configured: once a second the stream stops for a
// few probes. The shards of a cluster stop at the same wall-clock moment, so that none takes
// another's queue for the normal state. See journal/pacing.md.
class Pacer {
 public:
  explicit Pacer(const Clock& clock) : clock_(clock) {}

  // Nothing while the stream is stopped for a measurement.
  size_t Window();

  // Whether a probe should go now; if so, it is taken as sent.
  bool TakeProbe(Instant now, size_t bytes_in_flight);
  void OnEcho(Instant sent_at, Instant now);
  Instant NextProbeAt() const { return next_probe_at_; }

  // The window, not a lack of work, is what holds the stream back.
  void NoteLimited() { limited_ = true; }
  // There is nothing more to pull; the next fill may meet other conditions.
  void Reset();

  Duration target() const { return target_; }
  size_t window_bytes() const { return static_cast<size_t>(window_); }

 private:
  static constexpr size_t kQuietProbes = 8;
  static constexpr double kWindowInitial = 64 * 1024;

  void OnSample(Duration round_trip);
  void OnQuietSample(Duration round_trip);

  const Clock& clock_;
  double window_ = kWindowInitial;
  bool starting_ = true;
  bool limited_ = false;
  // Of the last probe.
  bool late_ = false;
  bool far_over_ = false;

  std::optional<Instant> probe_sent_at_;
  bool probe_is_quiet_ = false;
  Instant next_probe_at_ = Instant::min();

  size_t quiet_probes_due_ = kQuietProbes;
  WallMs quiet_period_ = 0;
  // From the last few stops.
  std::array<Duration, 4 * kQuietProbes> quiet_samples_{};
  size_t quiet_samples_taken_ = 0;
  Duration target_{};
};

}  // namespace gimbal
