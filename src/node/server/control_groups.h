#pragma once

#include <filesystem>
#include <vector>

namespace gimbal {

// The folders of the control groups whose limits bind this process, of either version: its own and
// every one above. `root` has /proc and /sys.
std::vector<std::filesystem::path> ControlGroups(const std::filesystem::path& root);

}  // namespace gimbal
