#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <cstddef>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

namespace gimbal {

// Background threads that help another one with a few jobs. Never for a shard: it takes a lock.
class Crew {
 public:
  explicit Crew(size_t helpers);
  ~Crew();

  // The caller included.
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
