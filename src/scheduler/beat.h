#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace gimbal {

// How often a thread that competes for its CPU looks for input. A wake-up costs about as much as
// the packet that causes it, and takes the CPU and its caches from another thread. So a thread that
// spends much of its time waiting for its CPU sleeps instead, and handles a whole beat's input in
// one turn. With a CPU of its own it never does. It does no I/O.
// See journal/a-beat-on-a-saturated-cpu.md.
class Beat {
 public:
  // A beat shortens the tail only once the CPU is saturated, and a gateway then waits for that for
  // over this share of its time.
  static Beat OfAGateway() { return Beat(0.6); }
  // A shard's short turns go ahead of a gateway's, so it waits less. It has company only from
  // gateways that space their packets already.
  static Beat OfAShard() { return Beat(0.15); }

  // Zero while it looks as soon as anything comes.
  Duration length() const { return std::chrono::duration_cast<Duration>(kLengthMax * depth_); }

  // Says that its input is from many clients. A lone one would only be kept waiting.
  void NoteCompany() { has_company_ = true; }

  // When this is true, pass NoteCpuWait() the total time for which the thread has been ready to
  // run, but waiting for a CPU.
  bool WantsCpuWait(Instant now) const {
    return (has_company_ || depth_ > 0) && now >= noted_at_ + kInterval;
  }
  void NoteCpuWait(Duration total, Instant now) {
    const Duration passed = now - std::exchange(noted_at_, now);
    const double share = Seconds(total - std::exchange(cpu_wait_, total)) / Seconds(passed);
    const double borne = share_to_begin_ + depth_ * (kShareToGoOn - share_to_begin_);
    const bool goes_on = std::exchange(has_company_, false) && passed < kPause;
    depth_ = goes_on ? std::clamp(depth_ + kGain * (share - borne), 0.0, 1.0) : 0;
  }

 private:
  // An auction waits for several beats, so a longer one costs more in the tail than it saves.
  static constexpr Duration kLengthMax = 1ms;
  // The beat itself cuts the wait. At a load that needs the longest, it is still above this.
  static constexpr double kShareToGoOn = 0.1;
  // It comes and goes in a few tenths of a second, so one stall does little.
  static constexpr Duration kInterval = 20ms;
  static constexpr double kGain = 0.5;
  // What was learnt before such a pause says nothing of the present.
  static constexpr Duration kPause = 500ms;

  explicit Beat(double share_to_begin) : share_to_begin_(share_to_begin) {}

  double share_to_begin_;
  // The share of the longest beat.
  double depth_ = 0;
  bool has_company_ = false;
  Instant noted_at_;
  Duration cpu_wait_{};
};

}  // namespace gimbal
