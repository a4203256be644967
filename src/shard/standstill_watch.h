#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <utility>

#include "base/time.h"

namespace gimbal {

// Notices that the monotonic clock has stood still while the processor's counter ran on, as in a
// virtual machine that was paused. Leases from before may then have ended unseen. A leap of that
// clock alone counts as a standstill of no length, since it carries the peers' times forward too.
//
// It learns the counter's rate from the monotonic clock. A false alarm only makes reads wait for
// one round trip, and brings the deadlines of writes nearer by its length, so the counter need not
// be a good one.
class StandstillWatch {
 public:
  // The function is told how long the clock stood still.
  StandstillWatch(const Clock& clock, std::function<void(Duration)> on_standstill)
      : clock_(clock), on_standstill_(std::move(on_standstill)) {}

  // Call it after reading requests and before running them, and several times a second in any case.
  // `now` has just been read. Returns when the latest standstill was noticed.
  Instant Check(Instant now);

 private:
  struct Sample {
    Instant time;
    uint64_t ticks = 0;
  };

  double CountedUntil(const Sample& sample) const;
  double GainedBy(const Sample& sample) const;
  bool HasLeapt(const Sample& sample) const;
  void LearnRate(const Sample& sample);

  const Clock& clock_;
  const std::function<void(Duration)> on_standstill_;
  Sample last_{clock_.Now(), clock_.Ticks()};
  // What the counter has gained on the clock lately, beyond what drift explains.
  double gained_ns_ = 0;
  Instant noticed_at_ = Instant::min();

  // The rate is the median over the latest periods, so a standstill does not change it.
  Sample period_began_ = last_;
  Duration period_{};
  std::array<double, 5> periods_ns_per_tick_{};
  size_t periods_ = 0;
  double ns_per_tick_ = 0;
};

}  // namespace gimbal
