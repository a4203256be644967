#pragma once

// How much of the machine's processors this process has.

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <vector>

#include "base/time.h"

namespace gimbal {

// What the shards leave for background threads. Unless they are pinned, the kernel may put a shard
// behind such a thread on one CPU, however many are idle.
enum class SpareCore : uint8_t { kNone, kShared, kReserved };

// The CPUs that it may run on, in order.
std::vector<int> UsableCpus();

// How many threads can be busy all the time, at least one. In a container that may be far fewer
// than there are CPUs to run on; and once the quota is spent, the kernel stops all threads alike.
// `root` has /proc and /sys.
size_t CountCores(const std::filesystem::path& root = "/");

// How long the calling thread has been on a CPU.
Duration ThreadCpuTime();

}  // namespace gimbal
