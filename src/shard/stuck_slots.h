#pragma once

#include <algorithm>
#include <vector>

#include "base/slot.h"
#include "base/time.h"

namespace gimbal {

// When a request times out on a connection that was too full to read, those behind it have waited
// about as long, unseen. Holding each batch of them afresh would answer a deep pipeline many
// seconds late, so for a moment the connection refuses requests for the same tablets at once.
class StuckSlots {
 public:
  void Add(SlotRange slots, Instant now) {
    if (!Any(now)) ranges_.clear();
    if (std::ranges::find(ranges_, slots) == ranges_.end()) ranges_.push_back(slots);
    until_ = now + kRefuseFor;
  }

  bool Any(Instant now) const { return now < until_; }

  // Reads the clock only after a time-out: every request asks.
  bool Contains(Slot slot, const Clock& clock) {
    if (!ranges_.empty() && !Any(clock.Now())) ranges_.clear();
    return std::ranges::any_of(ranges_, [slot](SlotRange range) { return range.Contains(slot); });
  }

 private:
  // What kHoldMax leaves of the 2 s.
  static constexpr Duration kRefuseFor = 200ms;

  std::vector<SlotRange> ranges_;
  Instant until_;
};

}  // namespace gimbal
