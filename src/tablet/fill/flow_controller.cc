#include "tablet/fill/flow_controller.h"

#include <utility>

#include "base/marks.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

// Long enough for a busy shard to have a tail, and short enough to correct a move of half a second.
constexpr WallMs kPeriodMs = 10;

// In bytes a second. Even a server of one small core bears a move's floor unharmed.
constexpr double kRateMinForMoves = 8e6;
constexpr double kRateMinForRepairs = 48e6;
constexpr double kRateInitial = 200e6;
// The most that a move takes through a shard that has requests. The steering cannot see all harm:
// some comes in rare stalls, some on other shards, and some is done before the first verdict. See
// journal/bug-p99-rises-in-a-move.md.
constexpr double kRateMaxBesideRequests = 32e6;
// A shard has requests until none has come for this long.
constexpr Duration kRequestsMemory = 1s;
// These steps balance when two periods in five miss the target. Noise alone makes under a quarter
// miss it, however wide the noise is, so it cannot hold the rate down.
constexpr double kRateGrowth = 1.2;
constexpr double kRateCut = 0.75;
// Leaves room for data that comes in bursts. A lull alone takes the rate no lower than half of the
// initial one.
constexpr double kRateOverUseMax = 3;
constexpr double kUseMemoryPeriods = 4;
// A rate that was last used longer ago than this says nothing of the present.
constexpr Duration kRateMemory = 1s;
constexpr Duration kRateBurst = 2ms;

// The target for requests is their usual p99 and this part more, plus one slice of work.
constexpr int kLatencyMarginDivisor = 5;
constexpr Duration kLatencyMarginMin = 20us;

// A shard that is never idle need not be overloaded: it batches more as it gets busier, and has no
// idle time left at half of its peak. This p99 is several times the one that Gimbal aims for.
constexpr Duration kOverloadLatency = 10ms;

// A move changes what is normal, since it shifts requests and replication between shards, and a
// slower stream does not cure that. So it is measured again this often. A pause lasts until the
// data under way has come and a whole period has passed without any.
constexpr WallMs kPauseIntervalMs = 250;
constexpr int kPausePeriodsMax = 4;
// One pause is enough to raise the target, and three to lower it.
constexpr size_t kWeightOfAPause = 17;
// For this long after data has flowed here, it may still flow through the shards next door.
constexpr Duration kNeighboursTime = 50ms;

// The floor, so that a fill always ends: some megabytes a second over a 1 ms round trip.
constexpr double kWindowMin = 4 * 1024;
constexpr double kWindowTrickle = 4 * kWindowMin;
constexpr double kWindowInitial = 64 * 1024;
// Fills 2 GB/s over a 2 ms round trip.
constexpr double kWindowMax = 4 * 1024 * 1024;
// Pulls that wait longer than this stand in a queue, and more of them would bring nothing sooner.
// It is over two periods of the usual CPU quota, one for each end.
constexpr Duration kPullWaitMax = 250ms;
constexpr double kBoundGrowth = 1.2;
constexpr double kBoundCut = 0.75;
// Some megabytes a second, if a round trip takes those two periods.
constexpr double kWindowFloorMax = 1024 * 1024;
// Under the floor, pulls may wait a quarter longer than they usually do without it, and this much.
constexpr Duration kFloorWaitMargin = 10ms;
constexpr Duration kSlowEcho = kSuspicion * 3 / 4;
constexpr int kSlowEchoesToBelieve = 2;

// A shard is throttled if it loses more than a tenth of its time, in stops that are no mere noise.
// One long stop does not show that.
constexpr Duration kStopMin = 10ms;
constexpr Duration kStopCountedMax = 50ms;
constexpr int kTimeLostDivisor = 10;
constexpr Duration kTimeLostWhenThrottled = 100ms;
constexpr Duration kThrottlingMemory = 1s;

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

constexpr WallMs kQuietProbesIntervalMs = 4 * kPauseIntervalMs;
constexpr size_t kQuietProbes = 8;
// A probe costs about as much as a request.
constexpr Duration kProbeSpacing = 1ms;
constexpr Duration kProbeTimeout = 100ms;

}  // namespace

FlowController::FlowController(const Clock& clock)
    : clock_(clock),
      rate_(kRateInitial),
      rate_beside_requests_(kRateMaxBesideRequests),
      rate_used_(kRateInitial),
      bucket_(kRateBurst) {
  BeginPeriod(clock.Now());
  ForgetLinks();
}

void FlowController::Advance(Instant now, LatencyWindow& latencies, bool never_idle) {
  if (now < period_ends_at_) return;
  const std::optional<Duration> p99 = latencies.TakeP99();
  overloaded_ = never_idle && p99 > kOverloadLatency;
  had_requests_ |= p99.has_value();
  if (p99) had_requests_at_ = now;
  EndPeriod(now, p99);
  BeginPeriod(now);
}

void FlowController::NoteLateness(Duration lateness, Instant now) {
  time_lost_ -= (now - std::exchange(lateness_noted_at_, now)) / kTimeLostDivisor;
  time_lost_ = std::clamp(time_lost_, Duration{}, 2 * kTimeLostWhenThrottled);
  if (lateness >= kStopMin) time_lost_ += std::min(lateness, kStopCountedMax);
  throttled_ = time_lost_ > kTimeLostWhenThrottled;
  if (throttled_) saw_throttling_at_ = now;
}

void FlowController::EndPeriod(Instant now, std::optional<Duration> p99) {
  if (flowed_) flowed_at_ = now;
  if (pause_periods_left_ > 0) {
    const bool is_first = pause_periods_left_-- == kPausePeriodsMax;
    // On a shard that waits for its CPU, one period can outlast a whole pause.
    if (now - period_began_at_ > kPausePeriodsMax * kPeriodMs * 1ms) pause_periods_left_ = 0;
    if (flowed_ || is_first) return;
    pause_periods_left_ = 0;
    if (p99 && !overloaded_) EndPause(*p99);
    return;
  }
  if (!flowed_) {
    if (p99 && !overloaded_ && now > flowed_at_ + kNeighboursTime) LearnLatency(*p99, 1);
    if (now > flowed_at_ + kRateMemory) {
      rate_ = rate_used_ = kRateInitial;
      rate_beside_requests_ = kRateMaxBesideRequests;
    }
    return;
  }
  const bool over_target = p99 > latency_target_ && normal_latency_.size() > 0;
  SteerRate(now - period_began_at_, overloaded_ || over_target);
}

void FlowController::EndPause(Duration p99) {
  // If requests miss the target even now, the cuts were made for something that data did not cause.
  if (p99 > latency_target_) {
    rate_ = std::max(rate_, kRateInitial / 2);
    rate_beside_requests_ = std::max(rate_beside_requests_, kRateMaxBesideRequests / 2);
  }
  LearnLatency(p99, kWeightOfAPause);
}

void FlowController::LearnLatency(Duration p99, size_t weight) {
  for (size_t i = 0; i < weight; ++i) normal_latency_.Add(p99);
  const Duration usual = normal_latency_.Usual();
  latency_target_ = usual + usual / kLatencyMarginDivisor + kLatencyMarginMin;
}

// Something else may be holding the stream back. The rate then stays close to what really flows, so
// that a cut soon takes effect.
void FlowController::SteerRate(Duration length, bool harmed) {
  rate_used_ += (bytes_spent_ / Seconds(length) - rate_used_) / kUseMemoryPeriods;
  if (harmed) Mark("flow.cut_the_rate");
  const double step = harmed ? kRateCut : kRateGrowth;
  rate_ = std::clamp(rate_ * step, kRateMinForMoves,
                     std::max(rate_used_ * kRateOverUseMax, kRateInitial / 2));
  rate_beside_requests_ =
      std::clamp(rate_beside_requests_ * step, kRateMinForMoves, kRateMaxBesideRequests);
}

void FlowController::BeginPeriod(Instant now) {
  const WallMs wall = clock_.WallNow();
  const WallMs before = std::exchange(period_began_at_wall_, wall);
  const auto has_come = [&](WallMs interval) { return wall / interval != before / interval; };
  if (has_come(kQuietProbesIntervalMs)) quiet_probes_due_ = kQuietProbes;
  // A shard without requests has nothing to measure, and pauses only now and then for its
  // neighbours.
  if (has_come(had_requests_ ? kPauseIntervalMs : kQuietProbesIntervalMs) &&
      now < flowed_at_ + kNeighboursTime) {
    Mark("flow.paused");
    pause_periods_left_ = kPausePeriodsMax;
    had_requests_ = false;
  }
  period_began_at_ = now;
  period_ends_at_ = now + (kPeriodMs - wall % kPeriodMs) * 1ms;
  flowed_ = false;
  bytes_spent_ = 0;
}

double FlowController::RateFor(Purpose purpose) const {
  if (purpose == Purpose::kRepair) return std::max(rate_, kRateMinForRepairs);
  return period_began_at_ < had_requests_at_ + kRequestsMemory ? rate_beside_requests_ : rate_;
}

Instant FlowController::ReadyAt(Purpose purpose, Instant now) {
  purpose_ = purpose;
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

// The floor rises by half of what has come, so it overshoots little in a round trip, and pulls of
// empty slots cannot open it on a link that they have not tried.
void FlowController::NoteReceived(size_t bytes) {
  flowed_ = true;
  if (!floor_may_rise_) return;
  window_floor_ = std::min(window_floor_ + static_cast<double>(bytes) / 2, kWindowFloorMax);
}

size_t FlowController::NextPullBytes(Purpose purpose, size_t bytes_in_flight) {
  const bool has_floor = window_floor_ > window_;
  // Quiet probes would take most of a throttled fill's time.
  if (quiet_probes_due_ > 0 && !has_floor) return 0;
  const auto window = static_cast<size_t>(has_floor ? window_floor_ : window_);
  const size_t piece = window / kPullsPerWindow;
  const auto by_rate =
      static_cast<size_t>(std::max(RateFor(purpose) * Seconds(kRateBurst), kPullBytesMinForRate));
  // A throttled shard may get only one pull out in a turn. The bucket still holds it to the rate.
  const size_t bytes = has_floor ? piece : std::min(piece, by_rate);
  const bool fits = bytes_in_flight + bytes <= window;
  // Pieces that are too small for the rate cost needless packets, so they count as a limit too.
  window_was_full_ |= !fits || piece < by_rate;
  return fits ? bytes : 0;
}

void FlowController::OnPullWaited(Duration wait, Instant now) {
  const bool is_late = wait > kPullWaitMax;
  window_ceiling_ = std::clamp(is_late ? window_ * kBoundCut : window_ceiling_ * kBoundGrowth,
                               kWindowMin, kWindowMax);
  window_ = std::min(window_, window_ceiling_);
  if (now < saw_throttling_at_ + kThrottlingMemory) return SteerFloor(wait, now);
  ForgetFloor();
}

// The floor rises only while that makes pulls wait little longer, so it builds no long queue on a
// slow link. What is usual may have been measured in worse times, so the echoes have a say too.
void FlowController::SteerFloor(Duration wait, Instant now) {
  if (window_floor_ > std::max(window_, kWindowTrickle) || window_ > kWindowInitial) wide_at_ = now;
  // A pull that was sent while the window was wide may have stood in the fill's own queue.
  if (now - wait > wide_at_) wait_without_floor_.Add(wait);
  if (wait_without_floor_.size() == 0) return;
  floor_may_rise_ = wait <= wait_without_floor_.Usual() * 5 / 4 + kFloorWaitMargin &&
                    slow_echoes_ < kSlowEchoesToBelieve;
  if (!floor_may_rise_) window_floor_ *= kBoundCut;
}

void FlowController::ForgetFloor() {
  window_floor_ = 0;
  floor_may_rise_ = false;
  wait_without_floor_ = {};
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
  slow_echoes_ = now - sent_at > kSlowEcho ? slow_echoes_ + 1 : 0;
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
  window_ = std::clamp(window_, kWindowMin, window_ceiling_);
}

void FlowController::ForgetLinks() {
  window_ = kWindowInitial;
  window_ceiling_ = kWindowMax;
  ForgetFloor();
  slow_echoes_ = 0;
  window_is_starting_ = true;
  normal_round_trip_ = {};
  last_round_trip_ = {};
  quiet_probes_due_ = kQuietProbes;
  probe_sent_at_.reset();
  next_probe_at_ = Instant::min();
}

}  // namespace gimbal
