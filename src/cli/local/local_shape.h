#pragma once

// The options that a local cluster was made with, as its folder keeps them.

#include <absl/status/status.h>

#include <filesystem>
#include <optional>

#include "cli/local/local_plan.h"

namespace gimbal {

// Written once a cluster with disks has served; the folder is resumed from then on.
inline constexpr const char* kShapeFile = "cluster.json";

std::optional<LocalOptions> ReadShape(const std::filesystem::path& dir, bool no_disk = false);
// A loss of power leaves all of it or none.
absl::Status WriteShape(const std::filesystem::path& dir, const LocalOptions& options);

}  // namespace gimbal
