#pragma once

#include <cstddef>
#include <filesystem>
#include <set>
#include <span>
#include <string>
#include <string_view>

#include "sim/runner/pool.h"

namespace gimbal::sim {

// The names given to a function of base/marks.h anywhere in the production sources.
std::set<std::string> NamesPassedTo(std::string_view function,
                                    const std::filesystem::path& sources);

// Each prints what it finds, and returns whether all is well.

// Every trial must pass, and between them they must reach every one of `marks`.
bool RunCampaign(std::span<const Trial> trials, size_t jobs, std::set<std::string> marks);

// With any one of `bugs` planted, some trial must fail. Only in the "planted" build.
bool HuntPlantedBugs(std::span<const Trial> trials, size_t jobs, const std::set<std::string>& bugs);

// Switches that safety rule off for this thread, and the processes that it starts.
void Plant(std::string_view bug);

}  // namespace gimbal::sim
