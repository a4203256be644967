#pragma once

#include <absl/status/status.h>
#include <sched.h>

#include <string>
#include <vector>

#include "node/server/passed_files.h"

namespace gimbal {

// How this process was started. Make it before the process changes its CPUs.
class Invocation {
 public:
  Invocation();

  // What the last process passed to Repeat() or to LeaveWithTheManager(). Call it once, while the
  // process has one thread.
  static PassedFiles TakePassedFiles();

  // Runs whatever program is at its path now, with one more argument, and says whether that
  // succeeds.
  bool SucceedsWith(const std::string& argument) const;
  // Gives the calling thread the CPUs that the process began with.
  void RestoreCpus() const { sched_setaffinity(0, sizeof cpus_, &cpus_); }

  // Replaces the process by that program, under the same process id, so a supervisor sees no exit.
  // It returns only if that fails.
  absl::Status Repeat(const PassedFiles& files);

  // systemd holds so many files for the unit while it restarts, and frees them if it stays stopped.
  static size_t RoomAtTheManager();
  static void LeaveWithTheManager(const PassedFiles& files);

 private:
  std::string program_;
  std::vector<std::string> arguments_;
  cpu_set_t cpus_{};
};

}  // namespace gimbal
