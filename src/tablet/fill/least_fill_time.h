#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"
#include "wire/cluster_map.h"

namespace gimbal {

// Among requests, the slots of a moving tablet are spread over at least this time. A handover at
// each end pauses it for about half a millisecond, and such pauses must stay well under a hundredth
// of the time. See journal/the-tail-sets-the-pace.md.
inline Duration LeastFillTime(const Tablet& tablet) {
  // A trifle is not drawn out: its move is only the pause.
  constexpr uint64_t kBytesPerMs = 50'000;
  // An operator's move may be this tablet alone. Its pauses, and any stall of the machine that
  // falls into it, are then spread over nothing else.
  const uint64_t ms_max = tablet.cause == Cause::kOperator ? 2000 : 200;
  // A drain or a rebalance has many tablets under way, and begins the next as soon as one has
  // ended. The more slots they have, the more auctions meet each pause.
  constexpr uint64_t kMsPerSlotInAStep = 2;
  constexpr uint64_t kMsForAStepMax = 750;
  const uint64_t alone = std::min(tablet.bytes_expected / kBytesPerMs, ms_max);
  const uint64_t among_many = std::min(kMsPerSlotInAStep * tablet.slots.Size(), kMsForAStepMax);
  return std::chrono::milliseconds(std::max(alone, tablet.IsBalancing() ? among_many : 0));
}

}  // namespace gimbal
