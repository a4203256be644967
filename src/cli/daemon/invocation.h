#pragma once

#include <absl/status/status.h>
#include <sched.h>

#include <string>
#include <vector>

namespace gimbal {

// How this process was started. Make it before the process changes its CPUs.
class Invocation {
 public:
  Invocation();

  // Replaces the process by whatever program is at its path now, under the same process id, so a
  // supervisor sees no exit. It returns only if that fails.
  absl::Status Repeat();

 private:
  std::string program_;
  std::vector<std::string> arguments_;
  cpu_set_t cpus_{};
};

}  // namespace gimbal
