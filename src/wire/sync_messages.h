#pragma once

// How a shard learns what other shards have on their disks.

#include <vector>

#include "base/fields.h"
#include "base/ids.h"
#include "base/slot.h"

namespace gimbal {

// A commit point in the log of these slots: see base/proven_commit.h.
struct LogPoint {
  SlotRange slots;
  Version version{};
  GIMBAL_FIXED_FIELDS(slots, version)

  auto operator<=>(const LogPoint&) const = default;
};

// Asks a shard to sync its disk at once, and to say so.
struct SyncQuery {
  std::vector<LogPoint> points;
  GIMBAL_FIELDS(points)
};

// A point that would survive a loss of power.
struct SyncedPoint {
  LogPoint point;
  // The shard's disk has synced the writes after this, and other disks those before.
  Version since{};
  // The last recovery of those slots that the shard knows of.
  Epoch recovered{};
  GIMBAL_FIXED_FIELDS(point, since, recovered)
};

// There is none for points that the shard cannot vouch for, and there may be two for one query.
struct SyncReply {
  std::vector<SyncedPoint> points;
  GIMBAL_FIELDS(points)
};

}  // namespace gimbal
