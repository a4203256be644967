#include "bench/run/threads.h"

#include <pthread.h>
#include <sys/prctl.h>

namespace gimbal::bench {

absl::Status PrepareThread(std::span<const int> cpus, size_t thread) {
  prctl(PR_SET_TIMERSLACK, 1);
  if (cpus.empty()) return absl::OkStatus();
  cpu_set_t set{};
  CPU_SET(cpus[thread % cpus.size()], &set);
  if (pthread_setaffinity_np(pthread_self(), sizeof set, &set) == 0) return absl::OkStatus();
  return absl::InvalidArgumentError("--cpus names a CPU that this process may not use");
}

Threads OnEachThread(const Plan& plan, const std::function<absl::Status(size_t)>& work) {
  Threads threads;
  for (size_t thread = 0; thread < plan.threads; ++thread) {
    threads.push_back(std::async(std::launch::async, [&plan, work, thread] {
      const absl::Status prepared = PrepareThread(plan.cpus, thread);
      return prepared.ok() ? work(thread) : prepared;
    }));
  }
  return threads;
}

absl::Status Join(Threads threads) {
  absl::Status status;
  for (auto& thread : threads) status.Update(thread.get());
  return status;
}

}  // namespace gimbal::bench
