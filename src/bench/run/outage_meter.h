#pragma once

#include <algorithm>
#include <array>

#include "base/slot.h"
#include "base/time.h"

namespace gimbal::bench {

// Measures for how long a block of slots serves nothing though it is asked. Unlike the longest
// latency, that leaves out how long a client chose to back off, and it stays finite.
class OutageMeter {
 public:
  OutageMeter() { asked_since_.fill(Instant::max()); }

  void NoteAsked(Slot slot, Instant now) {
    Instant& since = asked_since_[slot / kBlockSlots];
    since = std::min(since, now);
  }

  // Returns the outage so far.
  Duration NoteFinished(Slot slot, bool served, Instant now) {
    Instant& since = asked_since_[slot / kBlockSlots];
    const Duration outage = now - std::min(since, now);
    if (served) since = Instant::max();
    return outage;
  }

 private:
  // Small enough to lie within one tablet, large enough to be asked often.
  static constexpr size_t kBlockSlots = 64;

  std::array<Instant, kSlotCount / kBlockSlots> asked_since_;
};

}  // namespace gimbal::bench
