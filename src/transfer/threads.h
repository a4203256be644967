#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <thread>
#include <vector>

namespace gimbal::transfer {

// Calls `work` with each number below `threads`, side by side. Number 0 runs on this thread.
inline void RunOnThreads(size_t threads, absl::FunctionRef<void(size_t)> work) {
  std::vector<std::jthread> others;
  for (size_t i = 1; i < threads; ++i) others.emplace_back(work, i);
  work(0);
}

}  // namespace gimbal::transfer
