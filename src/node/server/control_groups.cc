#include "node/server/control_groups.h"

#include <absl/strings/str_split.h>

#include <fstream>
#include <string>

namespace gimbal {

std::vector<std::filesystem::path> ControlGroups(const std::filesystem::path& root) {
  std::vector<std::filesystem::path> groups;
  std::ifstream memberships(root / "proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    // NUMBER:CONTROLLERS:GROUP. Version 1 mounts each list of controllers under its name; version 2
    // lists none.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    // In a container the mount may be the process's own group.
    groups.push_back(root / "sys/fs/cgroup" / fields[1]);
    for (const auto& name : std::filesystem::path(fields[2]).relative_path()) {
      groups.push_back(groups.back() / name);
    }
  }
  return groups;
}

}  // namespace gimbal
