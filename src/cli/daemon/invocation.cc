#include "cli/daemon/invocation.h"

#include <spdlog/spdlog.h>
#include <sys/auxv.h>
#include <sys/wait.h>
#include <unistd.h>

#include <bit>
#include <cerrno>
#include <fstream>

namespace gimbal {

// Not /proc/self/exe, which names the old file once that or a link to it has been replaced.
Invocation::Invocation() : program_(std::bit_cast<const char*>(getauxval(AT_EXECFN))) {
  std::ifstream words("/proc/self/cmdline");
  for (std::string word; std::getline(words, word, '\0');) arguments_.push_back(word);
  sched_getaffinity(0, sizeof cpus_, &cpus_);
}

absl::Status Invocation::Repeat() {
  spdlog::info("starting {} again", program_);
  spdlog::shutdown();
  // Its witness has ended.
  while (waitpid(-1, nullptr, WNOHANG) > 0) continue;
  sched_setaffinity(0, sizeof cpus_, &cpus_);
  std::vector<char*> words(arguments_.size() + 1);
  for (size_t i = 0; i < arguments_.size(); ++i) words[i] = arguments_[i].data();
  execv(program_.c_str(), words.data());
  return absl::FailedPreconditionError(
      absl::ErrnoToStatus(errno, "cannot run " + program_ + " again").message());
}

}  // namespace gimbal
