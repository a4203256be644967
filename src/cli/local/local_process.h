#pragma once

#include <absl/status/status.h>
#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace gimbal {

// One process of a local cluster. It runs in a folder of its own, which holds its `log`, its `pid`
// and a script, `run`, that starts it again.
class LocalProcess {
 public:
  explicit LocalProcess(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Those ever started under a cluster's folder.
  static std::vector<LocalProcess> In(const std::filesystem::path& cluster);

  // Asks them all to stop, and insists after a while.
  static void Stop(const std::vector<LocalProcess>& processes);

  // Asks servers to leave, in a way that never makes one give its data up. Returns when they have
  // exited, or after a while.
  static void AskToLeave(const std::vector<LocalProcess>& servers);

  // It outlives this program.
  absl::Status Start(const std::vector<std::string>& command) const;
  // Runs the script that is there.
  absl::Status StartAsBefore() const;

  // A recorded pid counts only while it runs in the folder: the number may have been reused.
  std::optional<pid_t> RunningPid() const;

  std::string LastLogLine() const;
  const std::filesystem::path& folder() const { return folder_; }

 private:
  std::filesystem::path folder_;
};

}  // namespace gimbal
