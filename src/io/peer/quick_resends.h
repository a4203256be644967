#pragma once

#include <cstdint>
#include <utility>

#include "base/time.h"

namespace gimbal {

// Says when a link between shards should repeat a lost packet after a few milliseconds, where TCP
// would wait 200. While TCP recovers from one loss it sends little, so no later packet reveals the
// next, and the writes and hot reads of all the link's tablets wait. It does no I/O.
//
// The price is that acknowledgements cannot wait long for a packet to ride on. A busy link has one
// in time anyway. A quiet one pays only while it loses packets, and none pays while packets are what
// the network is short of. See journal/lost-packets.md.
class QuickResends {
 public:
  // Two of the kernel's ticks, at the usual 250 a second.
  static constexpr Duration kTime = 8ms;

  // For what it has sent and lost since the last call. `gap` is how far apart congestion makes the
  // link keep its packets.
  bool AreWanted(uint32_t segments, uint32_t lost, Duration gap, Instant now) {
    const Duration period = now - std::exchange(noted_at_, now);
    if (lost > 0) lossy_until_ = now + kLossMemory;
    return gap < kAcknowledgedIn && (segments * kAcknowledgedIn >= period || now < lossy_until_);
  }

 private:
  static constexpr Duration kAcknowledgedIn = kTime / 2;
  // A link that carries only pings loses one in about a second, if it loses a few in a hundred.
  static constexpr Duration kLossMemory = 5s;

  Instant noted_at_;
  Instant lossy_until_ = Instant::min();
};

}  // namespace gimbal
