#include "node/server/data_dir.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <regex>

#include "io/disk_folder.h"

namespace gimbal {
namespace {

namespace fs = std::filesystem;

absl::Status CheckShardCount(const fs::path& path, uint16_t shards) {
  const std::regex pattern(R"(shard-\d+-of-(\d+))");
  for (const fs::directory_entry& entry : fs::directory_iterator(path)) {
    const std::string name = entry.path().filename();
    std::smatch count;
    if (!std::regex_match(name, count, pattern) || count[1] == std::to_string(shards) ||
        fs::is_empty(entry.path())) {
      continue;
    }
    return absl::FailedPreconditionError(fmt::format(
        "{} was written with --threads {}. Start with that; or, while the rest of the cluster is "
        "healthy, with an empty --data-dir",
        path.string(), count[1].str()));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<DataDir> DataDir::Open(const fs::path& path, uint16_t shards) try {
  fs::create_directories(path);
  DataDir dir{.lock = Descriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC))};
  if (flock(dir.lock.get(), LOCK_EX | LOCK_NB) != 0) {
    return absl::FailedPreconditionError(path.string() +
                                         " is unreadable, or another server has it");
  }
  absl::Status status = CheckShardCount(path, shards);
  if (!status.ok()) return status;
  for (uint16_t shard = 0; shard < shards; ++shard) {
    dir.shard_folders.push_back(path / fmt::format("shard-{}-of-{}", shard, shards));
    fs::create_directory(dir.shard_folders.back());
  }
  status.Update(SyncDirectory(path));
  // It may be a mount point in a directory that is not ours to read.
  SyncDirectory(path / "..").IgnoreError();
  if (!status.ok()) return status;
  return dir;
} catch (const fs::filesystem_error& error) {
  return absl::FailedPreconditionError(
      fmt::format("--data-dir {}: {}", path.string(), error.code().message()));
}

}  // namespace gimbal
