#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <cstddef>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

namespace gimbal {

// Names the calling thread, and lets it run only on a core that nothing else wants. The thread
// gives up the process's descriptors, except the standard three. Otherwise a killed server's
// connections would stay open until the thread found an idle core to exit on.
void BecomeIdleThread(const char* name);

// Threads of idle priority that share a few jobs with another such thread. A shard must not use
// this, because it takes a lock.
class HelperPool {
 public:
  explicit HelperPool(size_t helpers);
  ~HelperPool();

  // The number of threads that run jobs, including the caller.
  size_t Size() const { return helpers_.size() + 1; }

  // Runs job(0) to job(count - 1). The caller takes those that no helper has started.
  void Run(size_t count, absl::FunctionRef<void(size_t)> job);

 private:
  void Help();
  void TakeJobs(std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::condition_variable posted_;
  std::condition_variable finished_;
  std::optional<absl::FunctionRef<void(size_t)>> job_;
  size_t unstarted_ = 0;
  size_t unfinished_ = 0;
  bool stopping_ = false;
  std::vector<std::thread> helpers_;
};

}  // namespace gimbal
