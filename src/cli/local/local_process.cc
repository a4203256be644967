#include "cli/local/local_process.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <initializer_list>
#include <thread>

#include "io/system_clock.h"

namespace gimbal {
namespace {

namespace fs = std::filesystem;

// Outlasts a server's wait for a stuck disk. Killed before it has closed its disk, it would lose
// its last writes.
constexpr Duration kStopPatience = 60s;
constexpr const char* kScriptMark = "# Written by `gimbal local up`.";

std::string Script(const std::vector<std::string>& command) {
  std::string script = fmt::format(
      "#!/bin/sh\n{}\ncd \"$(dirname \"$0\")\" && echo $$ >pid && exec >>log 2>&1 &&\nexec",
      kScriptMark);
  for (const std::string& word : command) {
    const bool plain = word.find_first_of(" \t\n'\"\\$`&|;<>()*?[]{}#~!") == std::string::npos;
    script += plain ? " " + word : " '" + absl::StrReplaceAll(word, {{"'", "'\\''"}}) + "'";
  }
  return script + "\n";
}

bool HasOurScript(const fs::path& folder) {
  std::ifstream script(folder / "run");
  std::string line;
  return std::getline(script, line) && std::getline(script, line) && line == kScriptMark;
}

// Its ports are free only when its last thread has gone, and nobody may be there to reap it.
bool HasExited(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  bool zombie = false;
  for (std::string line; std::getline(status, line);) {
    zombie |= line.starts_with("State:\tZ");
    if (line.starts_with("Threads:")) return zombie && line == "Threads:\t1";
  }
  return true;
}

std::vector<pid_t> PidsOf(const std::vector<LocalProcess>& processes) {
  std::vector<pid_t> pids;
  for (const LocalProcess& process : processes) {
    if (const auto pid = process.RunningPid()) pids.push_back(*pid);
  }
  return pids;
}

void SignalAndWait(std::vector<pid_t>& pids, std::initializer_list<int> signals) {
  for (const pid_t pid : pids) {
    for (const int signal : signals) kill(pid, signal);
    kill(pid, SIGCONT);
  }
  const Instant deadline = SystemClock().Now() + kStopPatience;
  while (!pids.empty() && SystemClock().Now() < deadline) {
    std::this_thread::sleep_for(10ms);
    std::erase_if(pids, HasExited);
  }
}

}  // namespace

std::vector<LocalProcess> LocalProcess::In(const fs::path& cluster) {
  std::vector<LocalProcess> processes;
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(cluster, ignored)) {
    if (HasOurScript(entry.path())) processes.emplace_back(entry.path());
  }
  return processes;
}

void LocalProcess::AskToLeave(const std::vector<LocalProcess>& servers) {
  std::vector<pid_t> pids = PidsOf(servers);
  // A queued signal never counts as the second one; see HandleSignals().
  for (const pid_t pid : pids) sigqueue(pid, SIGTERM, {});
  SignalAndWait(pids, {});
}

void LocalProcess::Stop(const std::vector<LocalProcess>& processes) {
  std::vector<pid_t> pids = PidsOf(processes);
  // The second signal tells a server not to wait for others to take its data.
  SignalAndWait(pids, {SIGINT, SIGTERM});
  SignalAndWait(pids, {SIGKILL});
}

absl::Status LocalProcess::Start(const std::vector<std::string>& command) const {
  std::error_code error;
  const std::string script = folder_ / "run";
  fs::create_directories(folder_, error);
  std::ofstream(script) << Script(command);
  if (!error) fs::permissions(script, fs::perms::owner_exec, fs::perm_options::add, error);
  if (error) {
    return absl::UnavailableError(fmt::format("cannot write {}: {}", script, error.message()));
  }
  return StartAsBefore();
}

absl::Status LocalProcess::StartAsBefore() const {
  std::string script = folder_ / "run";
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addchdir_np(&files, folder_.c_str());
  for (const int fd : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    posix_spawn_file_actions_addopen(&files, fd, "/dev/null", O_RDWR, 0);
  }
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  std::string shell = "/bin/sh";
  char* const arguments[] = {shell.data(), script.data(), nullptr};
  pid_t pid = 0;
  const int failure = posix_spawn(&pid, shell.c_str(), &files, &attributes, arguments, environ);
  posix_spawn_file_actions_destroy(&files);
  posix_spawnattr_destroy(&attributes);
  if (failure != 0) return absl::ErrnoToStatus(failure, "cannot run " + script);
  while (RunningPid() != pid && !HasExited(pid)) std::this_thread::sleep_for(1ms);
  return absl::OkStatus();
}

std::optional<pid_t> LocalProcess::RunningPid() const {
  pid_t pid = 0;
  std::ifstream(folder_ / "pid") >> pid;
  std::error_code ignored;
  if (pid > 0 && fs::equivalent(fmt::format("/proc/{}/cwd", pid), folder_, ignored)) return pid;
  return std::nullopt;
}

std::string LocalProcess::LastLogLine() const {
  std::ifstream log(folder_ / "log");
  std::string last;
  for (std::string line; std::getline(log, line);) last = line;
  return last;
}

}  // namespace gimbal
