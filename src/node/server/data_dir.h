#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <filesystem>
#include <vector>

#include "io/descriptor.h"

namespace gimbal {

// A server's --data-dir, locked for as long as this lives.
struct DataDir {
  // Refuses one that is in use, or has data of another number of shards.
  static absl::StatusOr<DataDir> Open(const std::filesystem::path& path, uint16_t shards);

  Descriptor lock;
  std::vector<std::filesystem::path> shard_folders;
};

}  // namespace gimbal
