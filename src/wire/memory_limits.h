#pragma once

// How full a new copy may make a server. The server reserves memory by these limits, and the
// coordinator applies the same ones to choose a server that will accept the copy. Each is a share
// of the server's budget.

#include <cstddef>

#include "wire/cluster_map.h"

namespace gimbal {

// Any copy may go this far. The rest is room to serve: for writes, and for the cleaner.
inline constexpr double kFullnessForAnyCopy = 0.9;
// A tablet that is down to one complete copy may use half of the rest.
inline constexpr double kFullnessForASecondCopy = 0.95;
// Reached only to finish: either every copy that the server is filling fits, or this one is nearly
// all there. It is where MemoryPool::RoomForCopies() ends, a little beyond where writes do, so that
// what a full server held fits on another like it.
inline constexpr double kFullnessToFinish = 255.0 / 256;

// The limit for one copy, whatever else the server is waiting to fill.
inline double FullnessForOneCopy(double bytes_lacking, double bytes_whole, size_t complete_copies) {
  if (bytes_lacking <= bytes_whole / 8) return kFullnessToFinish;
  return complete_copies < 2 ? kFullnessForASecondCopy : kFullnessForAnyCopy;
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
