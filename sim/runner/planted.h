#pragma once

// Shows that the simulator notices each planted bug. A list names the case that catches each one,
// as lines of "BUG CASE". These work only in the "planted" build, print what they find, and return
// whether all is well.

#include <cstddef>
#include <filesystem>
#include <set>
#include <span>
#include <string>

#include "sim/runner/pool.h"

namespace gimbal::sim {

// With any one of `bugs` planted, some seed of the case that the list names for it must fail.
// The caller shows that the trials pass without a bug, and this does so for any later seed.
bool CheckPlantedBugs(std::span<const Trial> trials, size_t jobs, const std::set<std::string>& bugs,
                      const std::filesystem::path& list);

// Rewrites the list. It keeps the lines that hold, and searches all the trials for each other bug.
bool HuntPlantedBugs(std::span<const Trial> trials, size_t jobs, const std::set<std::string>& bugs,
                     const std::filesystem::path& list);

}  // namespace gimbal::sim
