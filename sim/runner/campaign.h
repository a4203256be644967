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

// Every trial must pass, and between them they must reach every one of `marks`. It prints what it
// finds, and returns whether all is well.
bool RunCampaign(std::span<const Trial> trials, size_t jobs, std::set<std::string> marks);

}  // namespace gimbal::sim
