#pragma once

// What a shard tells the coordinators about its disk.

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/fields.h"
#include "base/time.h"
#include "wire/cluster_map.h"

namespace gimbal {

// Slots that a shard loaded from its disk, and has neither freed nor taken into a new epoch.
struct Holding {
  SlotRange slots;
  // The last in which it was a member.
  Epoch epoch{};
  bool complete = false;
  GIMBAL_FIELDS(slots, epoch, complete)
};

enum class DiskState : uint8_t { kNone, kOpen, kClosed };

// How DiskStatus::trouble begins, in the cases that may not end by themselves.
inline constexpr std::string_view kDiskIsFailing = "the disk is failing";
inline constexpr std::string_view kDiskIsSlow = "the disk is slow";
// It ends by itself, if the disk keeps working.
inline constexpr std::string_view kDiskIsCatchingUp = "the disk is catching up";

struct DiskStatus {
  DiskState state = DiskState::kNone;
  uint64_t bytes = 0;
  // Why the disk is not up to date; empty if it is.
  std::string trouble;
  // Alarms that are no obstacle to a shutdown, such as damaged and foreign files.
  std::vector<std::string> complaints;

  // The rest is about what was loaded: the map under which it was last written to, and the time up
  // to which it has all of its slots.
  uint64_t cluster = 0;
  MapVersion map_version = 0;
  WallMs saved_at = 0;
  uint64_t records_loaded = 0;
  // The incarnations that stopped cleanly and whose exact last state it was. The shard can answer
  // for them, as if they had only been paused.
  std::vector<ServerId> heir_of;
  std::vector<Holding> holdings;
  // The disk failed, and the server went on without it, after the copies whose Span::saved_at is at
  // most this.
  WallMs failed_after = 0;

  // It has no block yet and no alarm, so a recovery would take it for one that has been emptied.
  bool is_blank = false;

  GIMBAL_FIELDS(state, bytes, trouble, complaints, cluster, map_version, saved_at, records_loaded,
                heir_of, holdings, failed_after, is_blank)
};

// Whether the disk was written under a map that is neither this one nor an ancestor of it, so that
// etcd must have forgotten.
inline bool IsAheadOf(const DiskStatus& disk, const ClusterMap& map) {
  const auto is_ahead = [&](const Holding& held) {
    return std::ranges::any_of(map.Overlapping(held.slots),
                               [&](const Tablet& tablet) { return tablet.epoch < held.epoch; });
  };
  return (disk.cluster == map.cluster() && !map.DescendsFrom(disk.map_version)) ||
         std::ranges::any_of(disk.holdings, is_ahead);
}

// Whether a member's disk has complete copies of a tablet's slots. A slow one will have them
// soon; kNo is for one that is failing, or for none.
enum class OnDisk : uint8_t { kNo, kSoon, kYes };

}  // namespace gimbal
