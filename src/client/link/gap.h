#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace gimbal::client {

// How far apart a gateway keeps its packets to each server, and asks the server to keep those that
// it sends unprompted.
//
// A link that sends as soon as it is answered fills the network, whatever the load: only the queue
// slows it down. Pings and the log then wait in that queue, and the weakest machine fails. A gap of
// several queues takes the packets away instead. See journal/sixty-gateways.md.
inline Duration GapBetweenPackets(Duration usual_queueing, size_t servers) {
  // With this at the median, an auction's slowest link has already taken most of its 10 ms.
  constexpr Duration kQueueingBorne = 1500us;
  constexpr int kQueuesInAGap = 8;
  // A few links make few packets. Their queue is of the requests themselves, which a gap only
  // lengthens.
  constexpr size_t kServersWithoutAGap = 8;
  constexpr Duration kGapMaxForAServer = 700us;
  // After 40 ms TCP sends its acknowledgement in a packet of its own.
  constexpr Duration kGapMax = 35ms;

  const auto counted = static_cast<int>(servers - std::min(servers, kServersWithoutAGap));
  return std::clamp((usual_queueing - kQueueingBorne) * kQueuesInAGap, 0ns,
                    std::min(counted * kGapMaxForAServer, kGapMax));
}

}  // namespace gimbal::client
