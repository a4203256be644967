#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace gimbal {

// A command cannot pause to let others run, so this is the longest that they wait behind one.
inline constexpr Duration kRequestWorkMax = 30ms;
// A short request can name a large value many times.
inline constexpr size_t kReplyBytesMax = size_t{16} * 1024 * 1024;

struct WorkBudget {
  Duration time = kRequestWorkMax;
  size_t reply_bytes = kReplyBytesMax;
  // That limit is low only until other replies have been sent, so a longer one may be tried again.
  bool is_congested = false;
  // It is then stopped, for the shard to run it again, instead of being refused.
  bool waits_for_room = false;
  // The client would rather send the request again elsewhere than have it given a larger budget.
  bool small_only = false;
};

// Adds up the work of one run of a command, and stops the run when that passes its budget.
// Transaction and Reply charge it for every lookup, write and reply, before they do the work, so a
// command is bounded without knowing of the meter.
//
// The charges are estimates and not readings of a clock, so whether a request is refused does not
// depend on how busy the machine is. See journal/one-meter-one-budget.md.
class WorkMeter {
 public:
  // Thrown through the command's handler. Only the command layer catches it, and discards the run.
  struct Exhausted {
    bool reply_too_large = false;
  };

  explicit WorkMeter(WorkBudget budget = {.time = Duration::max()}) : budget_(budget) {}

  // For work that is none of the kinds below, and that the request's length does not bound.
  void Charge(Duration estimate) {
    used_ += estimate;
    if (used_ > budget_.time) [[unlikely]] {
      throw Exhausted{};
    }
  }

  void ChargeArguments(size_t count) { Charge(Times(count, 30ns)); }
  void ChargeLookup(size_t key_bytes) { Charge(150ns + Times(key_bytes, 1ns)); }
  // For a pass over a stored value.
  void ChargeRead(size_t bytes) { Charge(Times(bytes / 4, 1ns)); }
  // This includes applying the write when it commits.
  void ChargeWrite(size_t key_bytes, size_t value_bytes) {
    Charge(300ns + Times(key_bytes + value_bytes, 1ns));
  }
  void ChargeReply(size_t bytes) {
    reply_bytes_ += bytes;
    if (reply_bytes_ > budget_.reply_bytes) [[unlikely]] {
      throw Exhausted{.reply_too_large = true};
    }
    Charge(15ns + Times(bytes / 2, 1ns));
  }

  // For a part of the reply that must be given however little memory is left for replies.
  void AllowReply(size_t bytes) {
    if (budget_.is_congested) return;
    budget_.reply_bytes = std::min(budget_.reply_bytes + bytes, kReplyBytesMax);
  }

  // After a stop, this includes the charge that did not fit.
  Duration used() const { return used_; }

 private:
  static Duration Times(size_t count, Duration each) { return static_cast<int64_t>(count) * each; }

  WorkBudget budget_;
  Duration used_{};
  size_t reply_bytes_ = 0;
};

}  // namespace gimbal
