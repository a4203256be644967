#include "node/server/crowding.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace gimbal {
namespace {

// With cores to spare a shard waits for a hundredth of the time at most; without, for 5 to 20%.
constexpr int kWaitShareDivisor = 25;
// One long wait, as for a process that starts, shows in one look only.
constexpr uint32_t kLatestLooks = 0b111111;
constexpr int kLooksToBelieve = 3;
// The other shards on the machine need about as long to stop polling too.
constexpr Duration kSettling = 20ms;
// Finding out again slows some 20 ms of requests, which must stay well under a hundredth of them.
constexpr Duration kRetryAfter = 10s;

}  // namespace

// Whatever takes a pinned shard's CPU is not the move, and resting would not send it away.
Crowding::Crowding(SpareCore spare)
    : level_min_(spare == SpareCore::kNone ? kFull : kRoomy),
      level_max_(spare == SpareCore::kReserved ? kTight : kFull),
      level_(level_min_) {}

void Crowding::Look(Instant now, Duration waited) {
  const Duration elapsed = now - std::exchange(looked_at_, now);
  const bool queued = waited - std::exchange(waited_, waited) > elapsed / kWaitShareDivisor;
  if (now < judged_at_ + kSettling) return;
  queued_ = (queued_ << 1 | (queued ? 1 : 0)) & kLatestLooks;
  const bool crowded = std::popcount(queued_) >= kLooksToBelieve;
  if (!crowded && now < judged_at_ + kRetryAfter) return;
  level_ = std::clamp(level_ + (crowded ? 1 : -1), level_min_, level_max_);
  judged_at_ = now;
  queued_ = 0;
}

}  // namespace gimbal
