#pragma once

// How full a new copy may make a server. The server reserves memory by these limits, and the
// coordinator applies the same ones to choose a server that will accept the copy. Each is a share
// of the server's budget.

#include <cstddef>

namespace gimbal {

// The limit for any copy. The remaining memory is for writes and for the cleaner.
inline constexpr double kFullnessForAnyCopy = 0.9;
// The limit for a tablet that is down to one complete copy, which may use half of that remainder.
inline constexpr double kFullnessForASecondCopy = 0.95;
// The limit for finishing: either every copy that the server is filling fits, or this copy is
// nearly complete. MemoryPool::RoomForCopies() ends here, a little beyond the limit for writes, so
// that what a full server held fits on another of the same size.
inline constexpr double kFullnessToFinish = 255.0 / 256;

// The limit for one copy, whatever else the server is waiting to fill.
inline double FullnessForOneCopy(double bytes_lacking, double bytes_whole, size_t complete_copies) {
  if (bytes_lacking <= bytes_whole / 8) return kFullnessToFinish;
  return complete_copies < 2 ? kFullnessForASecondCopy : kFullnessForAnyCopy;
}

}  // namespace gimbal
