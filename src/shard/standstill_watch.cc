#include "shard/standstill_watch.h"

#include <algorithm>
#include <span>

#include "base/marks.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

// Periods double from the one to the other, so the rate is known before the shard can hold a lease.
constexpr Duration kFirstRatePeriod = 2ms;
constexpr Duration kRatePeriodMax = 250ms;
// For the error of the learnt rate.
constexpr double kCounterDiscount = 0.995;
// A lease's margin covers this much besides the drift of clocks.
constexpr double kGainedNsMax = kPromiseMargin / 2ns;
// The counter of the sample before may have been read as late as kGainedNsMax.
constexpr double kLeapNsMax = 2 * kGainedNsMax;

}  // namespace

double StandstillWatch::CountedUntil(const Sample& sample) const {
  return static_cast<double>(static_cast<int64_t>(sample.ticks - last_.ticks)) * ns_per_tick_;
}

double StandstillWatch::GainedBy(const Sample& sample) const {
  const auto passed = static_cast<double>((sample.time - last_.time) / 1ns);
  return std::max(gained_ns_ + CountedUntil(sample) * kCounterDiscount - passed, 0.0);
}

bool StandstillWatch::HasLeapt(const Sample& sample) const {
  const auto passed = static_cast<double>((sample.time - last_.time) / 1ns);
  return ns_per_tick_ > 0 && passed * kCounterDiscount - CountedUntil(sample) > kLeapNsMax;
}

Instant StandstillWatch::Check(Instant now) {
  Sample sample{now, clock_.Ticks()};
  // The thread may only have lost its processor between the two readings.
  if (GainedBy(sample) > kGainedNsMax) sample = {clock_.Now(), clock_.Ticks()};
  gained_ns_ = GainedBy(sample);
  const bool has_leapt = HasLeapt(sample);
  last_ = sample;
  if ((gained_ns_ > kGainedNsMax || has_leapt) && !Planted("standstill.counter_is_ignored")) {
    Mark("standstill.seen_by_the_counter");
    const double ns =
        std::min<double>(std::exchange(gained_ns_, 0) / kCounterDiscount, 24h / 1.0ns);
    noticed_at_ = sample.time;
    on_standstill_(static_cast<int64_t>(ns) * 1ns);
  }
  if (now - period_began_.time >= std::max(period_, kFirstRatePeriod)) LearnRate(sample);
  return noticed_at_;
}

void StandstillWatch::LearnRate(const Sample& sample) {
  const Sample began = std::exchange(period_began_, sample);
  period_ = std::min(2 * std::max(period_, kFirstRatePeriod), kRatePeriodMax);
  if (sample.ticks <= began.ticks) return;
  periods_ns_per_tick_[periods_++ % periods_ns_per_tick_.size()] =
      static_cast<double>((sample.time - began.time) / 1ns) /
      static_cast<double>(sample.ticks - began.ticks);
  auto sorted = periods_ns_per_tick_;
  const std::span known = std::span(sorted).first(std::min(periods_, sorted.size()));
  std::ranges::sort(known);
  ns_per_tick_ = known[known.size() / 2];
}

}  // namespace gimbal
