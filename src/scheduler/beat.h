#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <utility>

#include "base/knob.h"
#include "base/time.h"

namespace gimbal {

// How often a thread that competes for its CPU looks for input. A wake-up costs about as much as
// the packet that causes it, and takes the CPU and its caches from another thread. So a thread that
// mostly waits for its CPU anyway sleeps instead, and handles a beat's input in one turn. With a
// CPU of its own it never does. It does no I/O. See journal/gathering-at-gateways.md.
class Beat {
 public:
  // Zero, or a power of two times the least, so that threads on one machine keep in step.
  Duration length() const { return kLeast * std::bit_floor(static_cast<uint32_t>(wanted_)); }

  // When a thread that last looked for input at that time should look again.
  Instant After(Instant looked) const {
    const Duration beat = length();
    if (Knob(2)) return looked + beat;
    return beat == Duration{} ? looked : looked - looked.time_since_epoch() % beat + beat;
  }

  // Says that others' requests may be gathered with this one's. A lone client would only wait.
  void NoteCompany() { has_company_ = true; }

  // When this is true, pass NoteCpuWait() the total time for which the thread has been ready to
  // run, but waiting for a CPU.
  bool WantsCpuWait(Instant now) const {
    return (has_company_ || wanted_ > 0) && now >= noted_at_ + kInterval;
  }
  void NoteCpuWait(Duration total, Instant now) {
    const Duration passed = now - std::exchange(noted_at_, now);
    const double share = Seconds(total - std::exchange(cpu_wait_, total)) / Seconds(passed);
    const bool goes_on = std::exchange(has_company_, false) && passed < kPause;
    const double target = Knob(8) ? Knob(8) / 100.0 : kWaitShare;
    wanted_ = goes_on ? std::clamp(wanted_ + kGain * (share - target), 0.0, kWantedMax) : 0;
  }

 private:
  static constexpr Duration kLeast = 125us;
  // In units of that. So a beat is at most 1 ms, and stays there through a good moment.
  static constexpr double kWantedMax = 15;
  // Of the time. Below it, waiting for the CPU takes less than waiting for a beat would.
  static constexpr double kWaitShare = 0.25;
  // A thread that waits for most of its time has the longest beat after about 0.1 s.
  static constexpr Duration kInterval = 20ms;
  static constexpr double kGain = 4;
  // What was learnt before such a pause says nothing of the present.
  static constexpr Duration kPause = 500ms;

  double wanted_ = 0;
  bool has_company_ = false;
  Instant noted_at_;
  Duration cpu_wait_{};
};

}  // namespace gimbal
