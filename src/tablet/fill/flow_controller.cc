#include "tablet/fill/flow_controller.h"

#include <bit>
#include <utility>

#include "base/marks.h"

namespace gimbal {
namespace {

// Long enough for a busy shard to have a tail, and short enough to correct a move of half a second.
constexpr WallMs kPeriodMs = 10;

// In bytes a second. Even a server of one small core bears a move's floor unharmed.
constexpr double kRateMinForMoves = 8e6;
constexpr double kRateMinForRepairs = 48e6;
constexpr double kRateInitial = 200e6;
// These steps balance when a third of the periods miss the target. Noise alone makes under a
// quarter miss it, however wide the noise is, so it cannot hold the rate down.
constexpr double kRateGrowth = 1.2;
constexpr double kRateCut = 0.7;
// Leaves room for data that comes in bursts. A lull alone takes the rate no lower than half of the
// initial one.
constexpr double kRateOverUseMax = 3;
constexpr double kUseMemoryPeriods = 4;
// A rate that was last used longer ago than this says nothing of the present.
constexpr Duration kRateMemory = 1s;
constexpr Duration kRateBurst = 2ms;

// The target for requests is their usual p99 and this part more, plus one slice of work.
constexpr int kLatencyMarginDivisor = 8;
constexpr Duration kLatencyMarginMin = 20us;

// A shard that is never idle need not be overloaded: it batches more as it gets busier, and has no
// idle time left at half of its peak. This p99 is several times the one that Gimbal aims for.
constexpr Duration kOverloadLatency = 10ms;

// A pause lasts until the data under way has come and a whole period has passed without any. There
// is one each second. A move can also raise a shard's latency by bringing it requests, which a
// slower stream does not cure, so a shard that has gained requests and misses its target pauses
// sooner. One that has gained none must not: it would learn the harm of its neighbours' data.
constexpr double kRequestsGainedToPause = 1.15;
constexpr double kRequestsMemoryPeriods = 4;
constexpr uint32_t kLatestPeriods = 0b11111;
constexpr int kHarmedPeriodsToPause = 3;
constexpr WallMs kPauseGridMs = 50;
constexpr int kPausePeriodsMax = 4;
// Two pauses that agree then outweigh the time before the move.
constexpr size_t kWeightOfAPause = 9;
constexpr double kRequestsNormalAfter = 2 * kWeightOfAPause;

// The floor, so that a fill always ends: some megabytes a second over a 1 ms round trip.
constexpr double kWindowMin = 4 * 1024;
constexpr double kWindowTrickle = 4 * kWindowMin;
constexpr double kWindowInitial = 64 * 1024;
// Fills 2 GB/s over a 2 ms round trip.
constexpr double kWindowMax = 4 * 1024 * 1024;
// The window is asked for in this many pieces, so that the stream flows while one is renewed.
constexpr size_t kPullsPerWindow = 4;
// A smaller pull costs hardly less CPU, so a low rate makes pulls rarer instead.
constexpr double kPullBytesMinForRate = 32 * 1024;

// These steps balance when half of the probes are late, so the window holds the median at the
// target. That is far steadier than a tail percentile, and a standing queue shifts both.
constexpr double kWindowGrowth = 1.04;
constexpr double kWindowCut = 0.96;
constexpr double kWindowGrowthAtStart = 1.4;
// Several times the target, twice running, is no noise: the link has changed.
constexpr int kFarOverTarget = 3;
constexpr double kWindowCutFarOverTarget = 0.6;

// The target for probes is their usual round trip and this part more, or else the least that can
// be told from scheduling noise.
constexpr int kRoundTripMarginDivisor = 10;
constexpr Duration kRoundTripMarginMin = 100us;

constexpr size_t kQuietProbes = 8;
// A probe costs about as much as a request.
constexpr Duration kProbeSpacing = 1ms;
constexpr Duration kProbeTimeout = 100ms;

}  // namespace

FlowController::FlowController(const Clock& clock)
    : clock_(clock), rate_(kRateInitial), rate_used_(kRateInitial), bucket_(kRateBurst) {
  BeginPeriod(clock.Now());
  ForgetLinks();
}

void FlowController::Advance(Instant now, uint64_t requests, LatencyWindow& latencies,
                             bool never_idle) {
  if (now < period_ends_at_) return;
  const auto arrived = static_cast<double>(requests - std::exchange(requests_before_, requests));
  const double periods = Seconds(now - period_began_at_) / Seconds(kPeriodMs * 1ms);
  requests_ += (arrived / periods - requests_) * std::min(periods / kRequestsMemoryPeriods, 1.0);
  const std::optional<Duration> p99 = latencies.TakeP99();
  overloaded_ = never_idle && p99 > kOverloadLatency;
  EndPeriod(now, p99);
  BeginPeriod(now);
}

void FlowController::EndPeriod(Instant now, std::optional<Duration> p99) {
  if (flowed_) flowed_at_ = now;
  if (pause_periods_left_ > 0) {
    const bool is_first = pause_periods_left_-- == kPausePeriodsMax;
    if (flowed_ || is_first) return;
    pause_periods_left_ = 0;
    if (p99 && !overloaded_) LearnLatency(*p99, kWeightOfAPause);
    return;
  }
  if (!flowed_) {
    // Soon after data has flowed here, it may still be flowing through the shards next door.
    if (p99 && !overloaded_ && now > flowed_at_ + kPauseGridMs * 1ms) LearnLatency(*p99, 1);
    if (now > flowed_at_ + kRateMemory) rate_ = rate_used_ = kRateInitial;
    return;
  }
  // Without a target, the pause that this leads to will find one.
  const bool over_target = p99 && *p99 > latency_target_;
  harmed_in_ = harmed_in_ << 1 | (over_target && !overloaded_ ? 1 : 0);
  SteerRate(now - period_began_at_, overloaded_ || (over_target && normal_latency_.size() > 0));
}

void FlowController::LearnLatency(Duration p99, size_t weight) {
  for (size_t i = 0; i < weight; ++i) normal_latency_.Add(p99);
  normal_requests_ +=
      (requests_ - normal_requests_) * static_cast<double>(weight) / kRequestsNormalAfter;
  const Duration usual = normal_latency_.Usual();
  latency_target_ = usual + usual / kLatencyMarginDivisor + kLatencyMarginMin;
}

// Something else may be holding the stream back. The rate then stays close to what really flows, so
// that a cut soon takes effect.
void FlowController::SteerRate(Duration length, bool harmed) {
  rate_used_ += (bytes_spent_ / Seconds(length) - rate_used_) / kUseMemoryPeriods;
  if (harmed) Mark("flow.cut_the_rate");
  rate_ = std::min(rate_ * (harmed ? kRateCut : kRateGrowth),
                   std::max(rate_used_ * kRateOverUseMax, kRateInitial / 2));
  rate_ = std::max(rate_, kRateMinForMoves);
}

bool FlowController::MayBeOutOfDate() const {
  return std::popcount(harmed_in_ & kLatestPeriods) >= kHarmedPeriodsToPause &&
         requests_ > normal_requests_ * kRequestsGainedToPause;
}

void FlowController::BeginPeriod(Instant now) {
  const WallMs wall = clock_.WallNow();
  const bool is_new_second = std::exchange(second_, wall / 1000) != wall / 1000;
  if (is_new_second) quiet_probes_due_ = kQuietProbes;
  const bool is_due = is_new_second || (wall % kPauseGridMs < kPeriodMs && MayBeOutOfDate());
  if (is_due && pause_periods_left_ == 0 && now < flowed_at_ + kPauseGridMs * 1ms) {
    Mark("flow.paused");
    pause_periods_left_ = kPausePeriodsMax;
    harmed_in_ = 0;
  }
  period_began_at_ = now;
  period_ends_at_ = now + (kPeriodMs - wall % kPeriodMs) * 1ms;
  flowed_ = false;
  bytes_spent_ = 0;
}

double FlowController::RateFor(Purpose purpose) const {
  return purpose == Purpose::kRepair ? std::max(rate_, kRateMinForRepairs) : rate_;
}

Instant FlowController::ReadyAt(Purpose purpose, Instant now) {
  const Instant paid_at = bucket_.ReadyAt(RateFor(purpose), now);
  if (pause_periods_left_ == 0) return paid_at;
  // The pause ends in Advance(), even if the period is already over.
  return std::max({paid_at, period_ends_at_, now + 1us});
}

void FlowController::Spend(int64_t bytes) {
  bucket_.Spend(static_cast<double>(bytes));
  bytes_spent_ += static_cast<double>(bytes);
  flowed_ |= bytes > 0;
}

size_t FlowController::NextPullBytes(Purpose purpose, size_t bytes_in_flight) {
  if (quiet_probes_due_ > 0) return 0;
  const size_t piece = window_bytes() / kPullsPerWindow;
  const auto by_rate =
      static_cast<size_t>(std::max(RateFor(purpose) * Seconds(kRateBurst), kPullBytesMinForRate));
  const size_t bytes = std::min(piece, by_rate);
  const bool fits = bytes_in_flight + bytes <= window_bytes();
  // Pieces that are too small for the rate cost needless packets, so they count as a limit too.
  window_was_full_ |= !fits || piece < by_rate;
  return fits ? bytes : 0;
}

bool FlowController::TakeProbe(Instant now, size_t bytes_in_flight) {
  if (now < next_probe_at_) return false;
  if (probe_sent_at_) {
    // A dead donor says nothing of the link, and must not hold the stream up for long.
    Mark("flow.probe_was_lost");
    quiet_probes_due_ = 0;
    window_ = std::max(window_ * kWindowCutFarOverTarget, kWindowMin);
  }
  probe_sent_at_ = now;
  probe_is_quiet_ = quiet_probes_due_ > 0 && bytes_in_flight == 0;
  next_probe_at_ = now + kProbeTimeout;
  return true;
}

void FlowController::OnEcho(Instant sent_at, bool peer_overloaded, Instant now) {
  if (sent_at != probe_sent_at_) return;
  probe_sent_at_.reset();
  if (probe_is_quiet_ && quiet_probes_due_ > 0) --quiet_probes_due_;
  // Quiet probes too: back to back they would find the donor awake, and set the target too low.
  next_probe_at_ = sent_at + kProbeSpacing;
  // This round trip is mostly a wait in a shard's queue, which that shard's rate answers for.
  if (peer_overloaded || overloaded_) return;
  // A fill may itself change what is normal, by bringing requests, and a trickle shows that without
  // waiting for a pause. But only at first: later the delay is as likely to be another shard's
  // queue, and each would raise the other's target in turn.
  if (probe_is_quiet_ || (!normal_round_trip_.IsFull() && window_ < kWindowTrickle)) {
    LearnRoundTrip(now - sent_at);
  }
  if (!probe_is_quiet_ && normal_round_trip_.size() > 0) SteerWindow(now - sent_at);
}

void FlowController::LearnRoundTrip(Duration round_trip) {
  normal_round_trip_.Add(round_trip);
  const Duration usual = normal_round_trip_.Usual();
  round_trip_target_ = usual + std::max(usual / kRoundTripMarginDivisor, kRoundTripMarginMin);
}

void FlowController::SteerWindow(Duration round_trip) {
  const Duration both = std::min(round_trip, std::exchange(last_round_trip_, round_trip));
  if (round_trip > round_trip_target_) {
    Mark("flow.cut_the_window");
    window_ *= both > round_trip_target_ * kFarOverTarget ? kWindowCutFarOverTarget : kWindowCut;
    if (both > round_trip_target_) window_is_starting_ = false;
  } else if (std::exchange(window_was_full_, false)) {
    window_ *= window_is_starting_ ? kWindowGrowthAtStart : kWindowGrowth;
  }
  window_ = std::clamp(window_, kWindowMin, kWindowMax);
}

void FlowController::ForgetLinks() {
  window_ = kWindowInitial;
  window_is_starting_ = true;
  normal_round_trip_ = {};
  last_round_trip_ = {};
  quiet_probes_due_ = kQuietProbes;
  probe_sent_at_.reset();
  next_probe_at_ = Instant::min();
}

}  // namespace gimbal
