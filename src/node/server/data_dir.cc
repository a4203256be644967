#include "node/server/data_dir.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <fstream>
#include <regex>

#include "disk/checked_frame.h"
#include "io/file/disk_folder.h"
#include "wire/format.h"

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

// To the loader such a file would be damage, to be replaced and removed. One program writes the
// whole of a file, so its first frame speaks for it.
absl::Status CheckFormat(const fs::path& file) {
  const auto read = [&](size_t size) {
    std::string bytes(size, 0);
    bytes.resize(std::ifstream(file).read(bytes.data(), std::ssize(bytes)).gcount());
    return bytes;
  };
  const CheckedFrame head = CheckFrame(FileKind::kLog, read(kFrameHeadBytes));
  if (ReadsFileFormat(head.format)) return absl::OkStatus();
  const std::string bytes = read(head.size);
  const CheckedFrame frame = CheckFrame(FileKind::kLog, bytes);
  if (frame.verdict != CheckedFrame::Verdict::kOtherFormat) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{} {}; upgrade one format at a time", file.string(), Describe(frame)));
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
    for (const fs::directory_entry& entry : fs::directory_iterator(dir.shard_folders.back())) {
      if (entry.is_regular_file()) status.Update(CheckFormat(entry.path()));
    }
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
