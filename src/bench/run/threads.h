#pragma once

#include <absl/status/status.h>
#include <pthread.h>
#include <sys/prctl.h>

#include <span>

namespace gimbal::bench {

// Pins the calling thread to its CPU, if there are any, and makes its sleeps end on time.
[[nodiscard]] inline bool PrepareThread(std::span<const int> cpus, size_t thread) {
  prctl(PR_SET_TIMERSLACK, 1);
  if (cpus.empty()) return true;
  cpu_set_t set;
  CPU_ZERO(&set);
  CPU_SET(cpus[thread % cpus.size()], &set);
  return pthread_setaffinity_np(pthread_self(), sizeof set, &set) == 0;
}

inline absl::Status NoSuchCpu() {
  return absl::InvalidArgumentError("--cpus names a CPU that this process may not use");
}

}  // namespace gimbal::bench
