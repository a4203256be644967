#include "node/server/cpus.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <ctime>
#include <fstream>
#include <string>

#include "node/server/control_groups.h"

namespace gimbal {
namespace {

using Path = std::filesystem::path;

constexpr int64_t kUnlimited = INT64_MAX;

// In whole cores. Without a limit there is no file, or the quota is "max" or -1.
int64_t QuotaOf(const Path& group) {
  int64_t quota = 0;
  int64_t period = 0;
  if (std::ifstream version2(group / "cpu.max"); version2) {
    version2 >> quota >> period;
  } else {
    std::ifstream(group / "cpu.cfs_quota_us") >> quota;
    std::ifstream(group / "cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0 ? quota / period : kUnlimited;
}

}  // namespace

std::vector<int> UsableCpus() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed)) cpus.push_back(cpu);
  }
  return cpus;
}

size_t CountCores(const Path& root) {
  int64_t cores = std::ssize(UsableCpus());
  for (const Path& group : ControlGroups(root)) cores = std::min(cores, QuotaOf(group));
  return std::max<int64_t>(cores, 1);
}

Duration ThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace gimbal
