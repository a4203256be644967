#include "cli/daemon/invocation.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/auxv.h>
#include <sys/wait.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <bit>
#include <cerrno>
#include <csignal>
#include <fstream>
#include <sstream>
#include <thread>

#include "io/system_clock.h"

namespace gimbal {
namespace {

// The id of the process that they are meant for, and then names and numbers in turn.
constexpr const char* kPassedFiles = "GIMBAL_PASSED_FILES";

// The program may have to come from a busy disk.
constexpr Duration kTrialTimeMax = 10s;
constexpr Duration kManagerTimeMax = 5s;

std::vector<char*> PointersTo(std::vector<std::string>& words) {
  std::vector<char*> pointers(words.size() + 1);
  for (size_t i = 0; i < words.size(); ++i) pointers[i] = words[i].data();
  return pointers;
}

// Otherwise it would hold the memory for as long as the unit runs, even if that is not used.
void TakeFromTheManager(PassedFiles& files) {
  char** names = nullptr;
  const int count = sd_listen_fds_with_names(/*unset_environment=*/1, &names);
  for (int i = 0; i < count; ++i) {
    files.by_name[names[i]] = Descriptor(SD_LISTEN_FDS_START + i);
    sd_notify(0, fmt::format("FDSTOREREMOVE=1\nFDNAME={}", names[i]).c_str());
    free(names[i]);
  }
  free(static_cast<void*>(names));
}

}  // namespace

// Not /proc/self/exe, which names the old file once that or a link to it has been replaced.
Invocation::Invocation() : program_(std::bit_cast<const char*>(getauxval(AT_EXECFN))) {
  std::ifstream words("/proc/self/cmdline");
  for (std::string word; std::getline(words, word, '\0');) arguments_.push_back(word);
  sched_getaffinity(0, sizeof cpus_, &cpus_);
}

PassedFiles Invocation::TakePassedFiles() {
  PassedFiles files;
  TakeFromTheManager(files);
  const char* value = getenv(kPassedFiles);
  std::istringstream words(value == nullptr ? "" : value);
  unsetenv(kPassedFiles);
  if (pid_t meant = 0; !(words >> meant) || meant != getpid()) return files;
  std::string name;
  for (int number = 0; words >> name >> number;) {
    if (fcntl(number, F_SETFD, FD_CLOEXEC) == 0) files.by_name[name] = Descriptor(number);
  }
  return files;
}

bool Invocation::SucceedsWith(const std::string& argument) const {
  std::vector<std::string> words = arguments_;
  words.push_back(argument);
  posix_spawn_file_actions_t quiet;
  posix_spawn_file_actions_init(&quiet);
  for (const int output : {STDOUT_FILENO, STDERR_FILENO}) {
    posix_spawn_file_actions_addopen(&quiet, output, "/dev/null", O_WRONLY, 0);
  }
  RestoreCpus();
  pid_t child = 0;
  const int error =
      posix_spawn(&child, program_.c_str(), &quiet, nullptr, PointersTo(words).data(), environ);
  posix_spawn_file_actions_destroy(&quiet);
  if (error != 0) return false;
  int status = -1;
  const Instant deadline = SystemClock().Now() + kTrialTimeMax;
  while (waitpid(child, &status, WNOHANG) == 0) {
    if (SystemClock().Now() > deadline) kill(child, SIGKILL);
    std::this_thread::sleep_for(1ms);
  }
  return status == 0;
}

absl::Status Invocation::Repeat(const PassedFiles& files) {
  spdlog::info("starting {} again", program_);
  spdlog::shutdown();
  // Its witness has ended.
  while (waitpid(-1, nullptr, WNOHANG) > 0) continue;
  RestoreCpus();
  std::string list = std::to_string(getpid());
  for (const auto& [name, file] : files.by_name) {
    fcntl(file.get(), F_SETFD, 0);
    list += fmt::format(" {} {}", name, file.get());
  }
  if (!files.by_name.empty()) setenv(kPassedFiles, list.c_str(), /*replace=*/1);
  execv(program_.c_str(), PointersTo(arguments_).data());
  return absl::FailedPreconditionError(
      absl::ErrnoToStatus(errno, "cannot run " + program_ + " again").message());
}

size_t Invocation::RoomAtTheManager() {
  const char* value = getenv("FDSTORE");
  size_t room = 0;
  const bool is_managed = getenv("NOTIFY_SOCKET") != nullptr && value != nullptr;
  return is_managed && absl::SimpleAtoi(value, &room) ? room : 0;
}

void Invocation::LeaveWithTheManager(const PassedFiles& files) {
  for (const auto& [name, file] : files.by_name) {
    const int number = file.get();
    sd_pid_notify_with_fds(0, 0, fmt::format("FDSTORE=1\nFDNAME={}", name).c_str(), &number, 1);
  }
  // It heeds only a process that is still there.
  if (!files.by_name.empty()) sd_notify_barrier(0, kManagerTimeMax / 1us);
}

}  // namespace gimbal
