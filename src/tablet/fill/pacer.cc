#include "tablet/fill/pacer.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"

namespace gimbal {
namespace {

// The floor, so that a fill always ends: some megabytes a second over a 1 ms round trip.
constexpr double kWindowMin = 4 * 1024;
constexpr double kWindowTrickle = 4 * kWindowMin;
// Fills 2 GB/s over a 2 ms round trip.
constexpr double kWindowMax = 4 * 1024 * 1024;

// These steps balance when half of the probes are late, so the window holds the median at the
// target. That is far steadier than a tail percentile, and a standing queue shifts both.
constexpr double kGrowth = 1.04;
constexpr double kShrinkage = 0.96;
constexpr double kStartingGrowth = 1.4;
// Several times the target, twice running, is no noise: the link has changed.
constexpr int kFarOverTarget = 3;
constexpr double kFarOverShrinkage = 0.6;

// The target is the quiet 75th percentile and a tenth more, or the least that can be told from
// scheduling noise.
constexpr int kAllowanceDivisor = 10;
constexpr Duration kAllowanceMin = 100us;

constexpr WallMs kQuietPeriodMs = 1000;
// A probe costs about as much as a request.
constexpr Duration kProbeSpacing = 1ms;
constexpr Duration kProbePatience = 100ms;

}  // namespace

size_t Pacer::Window() {
  const WallMs period = clock_.WallNow() / kQuietPeriodMs;
  if (std::exchange(quiet_period_, period) != period) quiet_probes_due_ = kQuietProbes;
  return quiet_probes_due_ > 0 ? 0 : window_bytes();
}

bool Pacer::TakeProbe(Instant now, size_t bytes_in_flight) {
  if (now < next_probe_at_) return false;
  if (probe_sent_at_) {
    // A dead donor says nothing of the link, and must not hold the stream up for long.
    Mark("pacer.probe_was_lost");
    quiet_probes_due_ = 0;
    window_ = std::max(window_ * kFarOverShrinkage, kWindowMin);
  }
  probe_sent_at_ = now;
  probe_is_quiet_ = quiet_probes_due_ > 0 && bytes_in_flight == 0;
  next_probe_at_ = now + kProbePatience;
  return true;
}

void Pacer::OnEcho(Instant sent_at, Instant now) {
  if (sent_at != probe_sent_at_) return;
  probe_sent_at_.reset();
  // A fill may itself change what is normal, by bringing requests, and a trickle shows that without
  // waiting for a stop. But only at first: later the delay is as likely to be another shard's
  // queue, and each would raise the other's target in turn.
  const bool is_learning = quiet_samples_taken_ < quiet_samples_.size();
  if (probe_is_quiet_ || (is_learning && window_ < kWindowTrickle)) OnQuietSample(now - sent_at);
  if (!probe_is_quiet_ && quiet_samples_taken_ > 0) OnSample(now - sent_at);
  if (probe_is_quiet_ && quiet_probes_due_ > 0) --quiet_probes_due_;
  // Quiet probes too: back to back they would find the donor awake, and set the target too low.
  next_probe_at_ = sent_at + kProbeSpacing;
}

void Pacer::OnQuietSample(Duration round_trip) {
  quiet_samples_[quiet_samples_taken_++ % quiet_samples_.size()] = round_trip;
  auto sorted = quiet_samples_;
  const size_t count = std::min(quiet_samples_taken_, sorted.size());
  std::sort(sorted.begin(), sorted.begin() + count);
  const Duration usual = sorted[(count - 1) * 3 / 4];
  target_ = usual + std::max(usual / kAllowanceDivisor, kAllowanceMin);
}

void Pacer::OnSample(Duration round_trip) {
  const bool far_over = round_trip > target_ * kFarOverTarget;
  const bool was_far_over = std::exchange(far_over_, far_over);
  const bool was_late = std::exchange(late_, round_trip > target_);
  if (late_) {
    Mark("pacer.slowed_down");
    window_ *= far_over && was_far_over ? kFarOverShrinkage : kShrinkage;
    if (was_late) starting_ = false;
  } else if (std::exchange(limited_, false)) {
    window_ *= starting_ ? kStartingGrowth : kGrowth;
  }
  window_ = std::clamp(window_, kWindowMin, kWindowMax);
}

void Pacer::Reset() {
  window_ = kWindowInitial;
  starting_ = true;
  probe_sent_at_.reset();
  next_probe_at_ = Instant::min();
  quiet_probes_due_ = kQuietProbes;
  quiet_samples_taken_ = 0;
}

}  // namespace gimbal
