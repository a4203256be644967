#pragma once

// How much of the machine's processors this process has.

#include <cstddef>
#include <filesystem>
#include <vector>

namespace gimbal {

// The CPUs that it may run on, in order.
std::vector<int> UsableCpus();

// How many threads can be busy all the time, at least one. In a container that may be far fewer
// than there are CPUs to run on; and once the quota is spent, the kernel stops all threads alike.
// `root` has /proc and /sys.
size_t CountCores(const std::filesystem::path& root = "/");

}  // namespace gimbal
