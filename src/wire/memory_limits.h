#pragma once

// How full a new copy may make a server. The server reserves memory by these limits, and the
// coordinator applies the same ones to choose a server that will accept the copy. Each is a share
// of the server's budget.

#include <algorithm>
#include <cstddef>

#include "wire/cluster_map.h"

namespace gimbal {

// Any copy may go this far. The rest is room to serve: for writes, and for the cleaner.
inline constexpr double kFullnessForAnyCopy = 0.9;
// A tablet that is down to one complete copy may use half of the rest.
inline constexpr double kFullnessForASecondCopy = 0.95;
// Reached only to finish: either every copy that the server is filling fits, or this one is nearly
// all there. It is beyond where writes stop, so that what a full server held fits on another like
// it. And it is short of where MemoryPool::RoomForCopies() ends, by twice the garbage that the
// cleaner then leaves, so that a copy which is granted its room can use all of it.
inline constexpr double kFullnessToFinish = 127.0 / 128;

// The limit for one copy, whatever else the server is waiting to fill.
inline double FullnessForOneCopy(double bytes_lacking, double bytes_whole, size_t complete_copies) {
  if (bytes_lacking <= bytes_whole / 8) return kFullnessToFinish;
  return complete_copies < 2 ? kFullnessForASecondCopy : kFullnessForAnyCopy;
}

// A move has left the tablet with fewer than two complete members. Its donors then have the older
// writes and its members the newer, and neither can be freed until the copies end. So those reserve
// their room as soon as they are seated, and may take the room to serve.
inline bool RestsOnItsDonors(const ClusterMap& map, const Tablet& tablet) {
  const auto is_live = [&](NodeId donor) { return map.IsLive(donor.server); };
  return tablet.absentees.empty() && !tablet.IsRecovering() &&
         map.CountCompleteCopies(tablet) < 2 && std::ranges::count_if(tablet.donors, is_live) >= 2;
}

// Whether a move gives this filler a copy because the others share a machine. Like a repair, such a
// copy may take the room to serve. The coordinator has looked for a better place already.
inline bool PartsCopies(const ClusterMap& map, const Tablet& tablet, NodeId filler) {
  if (map.IsRestoring(tablet)) return false;
  Nodes others = tablet.donors;
  for (const NodeId member : tablet.members) {
    if (member != filler) others.push_back(member);
  }
  const size_t machines = map.CountMachines(others);
  others.push_back(filler);
  return machines < kCopies && map.CountMachines(others) > machines;
}

}  // namespace gimbal
