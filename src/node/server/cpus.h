#pragma once

// How much of the machine's processors this process has.

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <vector>

#include "base/time.h"
#include "io/descriptor.h"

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

// How long the thread that made it has been ready to run, but waiting for a CPU.
class CpuWaitClock {
 public:
  CpuWaitClock();

  // Zero on a kernel that does not count it.
  Duration Read() const;

 private:
  Descriptor file_;
};

// Keeps the turns of the thread that made it short, where it shares its CPU. Left alone, the kernel
// lets a busy thread run until its next tick, which may be 4 ms away, and an auction cannot wait for
// several of those. The thread's share of the CPU stays the same, as it would not if it yielded. It
// does nothing before Linux 6.12. See journal/sharing-a-cpu.md.
class TimeSlice {
 public:
  TimeSlice();

  // Call it between pieces of work. Another thread gets the CPU if the slice is used up.
  void EndIfDue(Instant now);

 private:
  Instant next_look_;
};

}  // namespace gimbal
