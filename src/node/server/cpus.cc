#include "node/server/cpus.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <ctime>
#include <fstream>
#include <string>

#include "node/server/control_groups.h"

namespace gimbal {
namespace {

// Two turns. A shorter one costs more in switches than it saves in waits.
constexpr Duration kSlice = 500us;

// The kernel's sched_attr, which older C libraries lack.
struct SchedulingAttributes {
  uint32_t size = sizeof(SchedulingAttributes);
  uint32_t policy = 0;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t runtime_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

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

CpuWaitClock::CpuWaitClock() : file_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}

// Nanoseconds on a CPU, nanoseconds waiting for one, and a count.
Duration CpuWaitClock::Read() const {
  std::array<char, 64> text{};
  if (pread(file_.get(), text.data(), text.size() - 1, 0) <= 0) return {};
  const std::pair<absl::string_view, absl::string_view> fields = absl::StrSplit(text.data(), ' ');
  int64_t waited = 0;
  return absl::SimpleAtoi(fields.second, &waited) ? std::chrono::nanoseconds(waited) : Duration{};
}

TimeSlice::TimeSlice() {
  SchedulingAttributes attributes;
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  if (attributes.policy != SCHED_OTHER) return;
  attributes.runtime_ns = kSlice.count();
  if (getenv("XS") && atoi(getenv("XS")) == 0) return;
  if (getenv("XS")) attributes.runtime_ns = atoi(getenv("XS")) * 1000;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

// To answer, the kernel brings the thread's account up to date, and so finds the slice's end.
void TimeSlice::EndIfDue(Instant now) {
  if (now < next_look_ || [] { static const bool on = getenv("XNOLOOK"); return on; }()) return;
  next_look_ = now + kSlice / 2;
  ThreadCpuTime();
}

}  // namespace gimbal
