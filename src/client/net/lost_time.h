#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <map>

#include "base/time.h"

namespace gimbal::client {

// Finds out whether the client's clock has lost time, as in a frozen virtual machine. If it has,
// the servers may have forgotten the outcome of a write that still seems young.
//
// Two readings of one server's clock, on any connections, show whether ours kept up with it in
// between. A server that is new to the client, or has rebooted, cannot show that for the time
// before, so another must be its witness.
class LostTime {
 public:
  enum class Verdict : uint8_t { kNone, kSome, kUnknown };

  // Every server's clock should be read about this often.
  static constexpr Duration kReadingInterval = 1min;

  // The clock of `server` showed `ms` at some moment between the two times.
  void Note(uint32_t server, int64_t ms, Instant asked, Instant answered) {
    if (ms < 0) return;
    Clock& clock = clocks_.try_emplace(server, Clock{ms, asked, answered, answered}).first->second;
    const Duration at_most = answered - clock.asked;
    const Duration at_least = asked - clock.answered;
    const bool leaps = ms - clock.ms > (at_most * 51 / 50 + kSlack) / 1ms;
    const bool lags = ms - clock.ms < (at_least * 49 / 50 - kSlack) / 1ms;
    if (leaps) leapt_at_ = answered;
    const bool keeps_step = !leaps && !lags && at_most <= kGapMax;
    // Another connection has overtaken it.
    if (keeps_step && asked < clock.asked) return;
    clock = {ms, asked, answered, keeps_step ? clock.in_step_since : answered};

    auto recent = std::ranges::find(recent_, server, &Recent::server);
    if (recent == recent_.end()) recent = std::ranges::min_element(recent_, {}, &Recent::asked);
    *recent = {server, asked};
  }

  // Whether so many clocks have been read lately that one of them will outlast any two crashes.
  bool HasWitnesses(Instant now) const {
    return std::ranges::min(recent_, {}, &Recent::asked).asked >= now - 2 * kReadingInterval;
  }

  // Whether time was lost between `when` and the latest reading of the clock of `server`.
  Verdict Since(Instant when, uint32_t server) const {
    const auto own = clocks_.find(server);
    if (own == clocks_.end()) return Verdict::kUnknown;
    const Instant until = own->second.in_step_since;
    if (until <= when) return Verdict::kNone;
    if (leapt_at_ >= when) return Verdict::kSome;
    const bool is_witnessed = std::ranges::any_of(clocks_, [&](const auto& other) {
      return other.second.in_step_since <= when && other.second.asked >= until;
    });
    return is_witnessed ? Verdict::kNone : Verdict::kUnknown;
  }

 private:
  // Clock rates differ by at most 2%. So two readings hide a loss of at most 15 s, and servers keep
  // an outcome for 20 s beyond the latest deadline of a write.
  static constexpr Duration kSlack = 5s;
  static constexpr Duration kGapMax = 4min;

  // The latest reading.
  struct Clock {
    int64_t ms;
    Instant asked;
    Instant answered;
    // It has kept step with ours from then until `asked`.
    Instant in_step_since;
  };

  struct Recent {
    uint32_t server = UINT32_MAX;
    Instant asked = Instant::min();
  };

  std::map<uint32_t, Clock> clocks_;
  // The different servers that were read last.
  std::array<Recent, 3> recent_;
  // When a clock was last found far ahead. Ours stood still, or another machine has that address.
  Instant leapt_at_ = Instant::min();
};

}  // namespace gimbal::client
