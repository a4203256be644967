#pragma once

#include <absl/status/statusor.h>

#include <filesystem>

namespace gimbal {

// A local cluster's folder holds scripts that are run and pids that are signalled, and it is often
// in /tmp. So it is used only if no other user can change it, what is in it, or the way to it.
//
// Returns the folder's path without links, which is the one to use from then on. With `make`, what
// is missing of the path is made.
absl::StatusOr<std::filesystem::path> OwnFolder(const std::filesystem::path& given, bool make);

}  // namespace gimbal
