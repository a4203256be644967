#include "migration/flow_controller.h"

#include <utility>

#include "base/marks.h"

namespace gimbal {
namespace {

// The rate is adjusted once in each period. A period is long enough for a busy shard to have a p99,
// and short enough to correct a move of half a second.
constexpr WallMs kPeriodMs = 10;

// The rates are in bytes a second. Even a server with one small core is unharmed by the lowest rate
// of a move.
constexpr double kRateMinForMoves = 8e6;
constexpr double kRateMinForRepairs = 48e6;
constexpr double kRateInitial = 200e6;
// These steps balance when two periods in five miss the target. Noise alone makes under a quarter
// miss it, however wide the noise is, so it cannot hold the rate down.
constexpr double kRateGrowth = 1.2;
constexpr double kRateCut = 0.75;
// The rate may be this many times what really flows, which leaves room for data that comes in
// bursts. A lull alone takes the rate no lower than half of the initial one.
constexpr double kRateOverUseMax = 3;
constexpr double kUseMemoryPeriods = 4;
// A rate that was last used longer ago than this says nothing of the present.
constexpr Duration kRateMemory = 1s;
constexpr Duration kRateBurst = 2ms;

// The target for requests is their usual p99 and this part more, plus one slice of work.
constexpr int kLatencyMarginDivisor = 8;
constexpr Duration kLatencyMarginMin = 20us;

// The rate is cut for slow requests only if bulk data took a noticeable amount of the period. That
// amount is kBlamelessShare of the whole period, plus kBlamelessPartOfSpareTime of the time that
// requests did not use. The thread's waits for a CPU count as time that the data took.
constexpr double kBlamelessShare = 1.0 / 64;
constexpr double kBlamelessPartOfSpareTime = 1.0 / 4;

// A shard that is never idle need not be overloaded: it batches more as it gets busier, and has no
// idle time left at half of its peak. This p99 is several times the one that Gimbal aims for.
constexpr Duration kOverloadLatency = 10ms;

// Bulk data pauses this often, so that the latency without it can be measured again. A pause lasts
// until the data under way has come and a whole period has passed without any.
constexpr WallMs kPauseIntervalMs = 500;
constexpr int kPausePeriodsMax = 4;
// A pause's p99 counts as this many of the baseline's 64 samples. So one pause is enough to raise
// the target, and three to lower it.
constexpr size_t kWeightOfAPause = 17;
// For this long after data has flowed through this shard, it may still flow through others and
// affect this shard's latency.
constexpr Duration kNeighboursTime = 50ms;

// The windows are in bytes. The smallest still lets a fill end: it allows some megabytes a second
// over a 1 ms round trip.
constexpr double kWindowMin = 4 * 1024;
constexpr double kWindowTrickle = 4 * kWindowMin;
constexpr double kWindowInitial = 64 * 1024;
constexpr double kWindowMax = 8 * 1024 * 1024;
// Between shards that are never idle a pull takes about 10 ms, most of it waiting for slices. A
// window that holds much more than that only stands in the bulk connection's buffer, where probes
// do not see it and other shards' pulls wait behind it. The fixed part lets a slow shard catch up.
constexpr Duration kWindowTimeMax = 12ms;
constexpr double kWindowAlwaysAllowed = 512 * 1024;
// The window is asked for in this many pieces, so that the stream flows while one is renewed.
constexpr size_t kPullsPerWindow = 4;
// A smaller pull costs hardly less CPU, so a low rate makes pulls rarer instead.
constexpr double kPullBytesMinForRate = 32 * 1024;

// These steps balance when two probes in five are late, and noise alone makes under a quarter late.
// That is far steadier than a tail percentile, and a standing queue shifts both.
constexpr double kWindowGrowth = 1.04;
constexpr double kWindowCut = 0.94;
constexpr double kWindowGrowthAtStart = 1.4;
// Two round trips in a row that are this many times the target are not noise. The link has changed,
// so the window is cut harder.
constexpr int kFarOverTarget = 3;
constexpr double kWindowCutFarOverTarget = 0.6;
// Noise comes in spells, which can make half of the probes late for many seconds, but only a
// standing queue delays every probe. A window that carries less than this many bytes a second over
// the usual round trip is therefore cut only for a run of late probes. In a repair they must also
// be far over the target, since a nearer queue may be that of other shards, which have larger
// windows.
constexpr double kModestRate = 48e6;
// That rule never covers a window larger than this. Without the limit, a queue that raised the
// target would let the window grow, and the larger window would lengthen the queue.
constexpr double kModestWindowMax = 128 * 1024;
constexpr size_t kLateProbesOfAStandingQueue = 8;

// The target for probes is their usual round trip and this part more, or else the least that can
// be told from scheduling noise.
constexpr int kRoundTripMarginDivisor = 10;
constexpr Duration kRoundTripMarginMin = 100us;

// Nothing is pulled while the quiet probes are under way, so with a long round trip there are fewer
// of them, and their rounds are further apart.
constexpr size_t kQuietProbes = 8;
constexpr Duration kQuietTimeMax = 30ms;
constexpr int kIntervalOverQuietTime = 8;
constexpr WallMs kQuietIntervalMaxMs = 8 * kPauseIntervalMs;
// A probe costs about as much as a request.
constexpr Duration kProbeSpacing = 1ms;
constexpr Duration kProbeSpacingWhenWindowIsOpen = 4ms;
// A probe is ignored if the two shards' turns together took longer than this, because its round
// trip then says too little about the link.
constexpr Duration kTurnsMax = 4ms;
constexpr Duration kProbeTimeout = 100ms;

}  // namespace

FlowController::FlowController(const Clock& clock)
    : clock_(clock), rate_(kRateInitial), rate_used_(kRateInitial), bucket_(kRateBurst) {
  ForgetLinks();
  BeginPeriod(clock.Now());
}

void FlowController::Advance(Instant now, LatencyWindow& latencies, const Scheduler::Usage& usage) {
  if (now < period_ends_at_) return;
  const std::optional<Duration> p99 = latencies.TakeP99();
  overloaded_ = usage.never_idle && p99 > kOverloadLatency;
  EndPeriod(now, p99, TookItsShare(now - period_began_at_, usage));
  usage_before_ = usage;
  BeginPeriod(now);
}

// Returns whether bulk data took enough of the shard's time to be blamed for slow requests. At an
// overloaded donor it always did, since that donor has no time to give and others may. An
// overloaded filler is judged like any other shard, because the data often relieves it: fewer of
// its requests miss.
bool FlowController::TookItsShare(Duration length, const Scheduler::Usage& usage) const {
  if (overloaded_ && !received_) return true;
  const Duration spare = std::max(length - (usage.busy - usage_before_.busy), Duration{});
  const Duration lost = usage.bulk - usage_before_.bulk + usage.cpu_wait - usage_before_.cpu_wait;
  return lost > length * kBlamelessShare + spare * kBlamelessPartOfSpareTime;
}

void FlowController::EndPeriod(Instant now, std::optional<Duration> p99, bool took_its_share) {
  if (flowed_) flowed_at_ = now;
  if (pause_periods_left_ > 0) {
    const bool is_first = pause_periods_left_-- == kPausePeriodsMax;
    if (flowed_ || is_first) return;
    pause_periods_left_ = 0;
    if (p99 && !overloaded_) EndPause(*p99);
    return;
  }
  if (!flowed_) {
    if (p99 && !overloaded_ && now > flowed_at_ + kNeighboursTime) LearnLatency(*p99, 1);
    if (now > flowed_at_ + kRateMemory) rate_ = rate_used_ = kRateInitial;
    return;
  }
  const bool over_target = p99 > latency_target_ && normal_latency_.size() > 0;
  SteerRate(now - period_began_at_, took_its_share && (overloaded_ || over_target));
}

void FlowController::EndPause(Duration p99) {
  // If requests miss the target even now, the cuts were made for something that data did not cause.
  if (p99 > latency_target_) rate_ = std::max(rate_, kRateInitial / 2);
  LearnLatency(p99, kWeightOfAPause);
}

void FlowController::LearnLatency(Duration p99, size_t weight) {
  for (size_t i = 0; i < weight; ++i) normal_latency_.Add(p99);
  const Duration usual = normal_latency_.Usual();
  latency_target_ = usual + usual / kLatencyMarginDivisor + kLatencyMarginMin;
}

// Something other than the rate may be holding the data back. The rate is then kept close to what
// really flows, so that a cut soon takes effect.
void FlowController::SteerRate(Duration length, bool harmed) {
  rate_used_ += (bytes_spent_ / Seconds(length) - rate_used_) / kUseMemoryPeriods;
  if (harmed) Mark("flow.cut_the_rate");
  rate_ = std::min(rate_ * (harmed ? kRateCut : kRateGrowth),
                   std::max(rate_used_ * kRateOverUseMax, kRateInitial / 2));
  rate_ = std::max(rate_, kRateMinForMoves);
}

void FlowController::BeginPeriod(Instant now) {
  const WallMs wall = clock_.WallNow();
  const WallMs before = std::exchange(period_began_at_wall_, wall);
  const auto has_come = [&](WallMs interval) { return wall / interval != before / interval; };
  if (has_come(quiet_interval_ms_)) quiet_probes_due_ = kQuietProbes;
  if (has_come(kPauseIntervalMs) && now < flowed_at_ + kNeighboursTime) {
    Mark("flow.paused");
    pause_periods_left_ = kPausePeriodsMax;
  }
  period_began_at_ = now;
  period_ends_at_ = now + (kPeriodMs - wall % kPeriodMs) * 1ms;
  flowed_ = received_ = false;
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
  purpose_ = purpose;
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
    // The last probe got no echo. Its donor may be dead, so pulls stop waiting for quiet probes,
    // and go on with a smaller window.
    Mark("flow.probe_was_lost");
    EndQuietProbes(now);
    window_ = std::max(window_ * kWindowCutFarOverTarget, kWindowMin);
  }
  if (quiet_probes_due_ > 0 && !quiet_since_) quiet_since_ = now;
  probe_sent_at_ = now;
  probe_is_quiet_ = quiet_probes_due_ > 0 && bytes_in_flight == 0;
  next_probe_at_ = now + kProbeTimeout;
  return true;
}

void FlowController::OnEcho(Instant sent_at, Duration turns, Instant now) {
  if (sent_at != probe_sent_at_) return;
  probe_sent_at_.reset();
  if (probe_is_quiet_ && quiet_since_ &&
      (--quiet_probes_due_ == 0 || now - *quiet_since_ > kQuietTimeMax)) {
    EndQuietProbes(now);
  }
  // Quiet probes, which are sent while no data is in flight, are spaced out too. Back to back they
  // would find the donor awake, and set the target too low.
  const bool is_open = window_ >= kWindowAlwaysAllowed * 2 && quiet_probes_due_ == 0;
  next_probe_at_ = sent_at + (is_open ? kProbeSpacingWhenWindowIsOpen : kProbeSpacing);
  if (turns > kTurnsMax) return;
  // The time spent waiting for the shards is taken off. On average the probe and its echo each
  // waited for half of a turn, and the probe also for its own turn's other input.
  const Duration round_trip = std::max(now - sent_at - turns * 2 / 3, Duration{});
  // A fill may itself change the normal round trip, by bringing requests. So probes also count as
  // normal while the window is tiny, which saves waiting for a pause. That stops once the baseline
  // is full: later a delay is as likely to be another shard's queue, and the two shards would raise
  // each other's targets in turn.
  if (probe_is_quiet_ || (!normal_round_trip_.IsFull() && window_ < kWindowTrickle)) {
    LearnRoundTrip(round_trip);
  }
  if (!probe_is_quiet_ && normal_round_trip_.size() > 0) SteerWindow(round_trip);
}

// Ends a round of quiet probes, and chooses how long to wait for the next. The wait is the pause
// interval times a power of two, so shards that choose different waits still probe together.
void FlowController::EndQuietProbes(Instant now) {
  quiet_probes_due_ = 0;
  if (!quiet_since_) return;
  const Duration took = now - *std::exchange(quiet_since_, std::nullopt);
  quiet_interval_ms_ = kPauseIntervalMs;
  while (quiet_interval_ms_ < kQuietIntervalMaxMs &&
         quiet_interval_ms_ * 1ms < took * kIntervalOverQuietTime) {
    quiet_interval_ms_ *= 2;
  }
}

void FlowController::LearnRoundTrip(Duration round_trip) {
  normal_round_trip_.Add(round_trip);
  const Duration usual = normal_round_trip_.Usual();
  round_trip_target_ = usual + std::max(usual / kRoundTripMarginDivisor, kRoundTripMarginMin);
}

void FlowController::SteerWindow(Duration round_trip) {
  const Duration previous = std::exchange(last_round_trip_, round_trip);
  const Duration both = std::min(round_trip, previous);
  if (both > round_trip_target_) window_is_starting_ = false;

  const bool is_modest =
      window_ < std::min(kModestRate * Seconds(round_trip_target_), kModestWindowMax);
  const Duration far_over = round_trip_target_ * kFarOverTarget;
  const Duration limit = is_modest && purpose_ == Purpose::kRepair ? far_over : round_trip_target_;
  late_probes_in_a_row_ = round_trip > limit ? late_probes_in_a_row_ + 1 : 0;
  const bool is_on_time = round_trip <= limit && (!is_modest || previous <= limit);
  if (late_probes_in_a_row_ >= (is_modest ? kLateProbesOfAStandingQueue : 1)) {
    Mark("flow.cut_the_window");
    window_ *= both > far_over ? kWindowCutFarOverTarget : kWindowCut;
  } else if (is_on_time && std::exchange(window_was_full_, false)) {
    window_ *= window_is_starting_ ? kWindowGrowthAtStart : kWindowGrowth;
  }
  const double useful =
      kWindowAlwaysAllowed + rate_used_ * Seconds(kWindowTimeMax + round_trip_target_);
  window_ = std::clamp(window_, kWindowMin, std::min(useful, kWindowMax));
}

void FlowController::ForgetLinks() {
  window_ = kWindowInitial;
  window_is_starting_ = true;
  normal_round_trip_ = {};
  last_round_trip_ = {};
  late_probes_in_a_row_ = 0;
  quiet_probes_due_ = kQuietProbes;
  quiet_since_.reset();
  quiet_interval_ms_ = kPauseIntervalMs;
  probe_sent_at_.reset();
  next_probe_at_ = Instant::min();
}

}  // namespace gimbal
