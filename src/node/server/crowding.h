#pragma once

#include <cstdint>

#include "base/time.h"
#include "node/server/cpus.h"

namespace gimbal {

// Tells whether the cores that a server seems to have spare are in truth taken, by other servers or
// by clients on the same machine. The sign is that the shard's thread keeps having to queue for a
// CPU. A move then first gives up polling, and if that is not enough it rests between pulls, as it
// would with no spare core. See journal/crowded-machines.md.
class Crowding {
 public:
  explicit Crowding(SpareCore spare);

  bool IsLookDue(Instant now) const { return now >= looked_at_ + kLookInterval; }
  // `waited` is all the time that the thread has ever spent ready to run, but not running.
  void Look(Instant now, Duration waited);

  bool AllowsPolling() const { return level_ == kRoomy; }
  bool LeavesSpareCore() const { return level_ < kFull; }

 private:
  enum Level : uint8_t { kRoomy, kTight, kFull };
  static constexpr Duration kLookInterval = 5ms;

  const int level_min_;
  const int level_max_;
  int level_;
  Instant looked_at_;
  Duration waited_{};
  // A bit for each of the latest looks, set if it found that the thread had queued.
  uint32_t queued_ = 0;
  Instant judged_at_;
};

}  // namespace gimbal
