#include "io/file/disk_folder.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <future>
#include <utility>

namespace gimbal {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAside = "set-aside";

absl::Status FailureAt(const fs::path& path, int error) {
  return absl::UnavailableError(path.string() + ": " + std::generic_category().message(error));
}

}  // namespace

absl::Status SyncDirectory(const fs::path& path) {
  const Descriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return directory.valid() && fsync(directory.get()) == 0 ? absl::OkStatus()
                                                          : FailureAt(path, errno);
}

absl::Status DiskFolder::Failure(const std::string& name) const {
  const int error = errno;
  return FailureAt(path_ / name, error);
}

absl::StatusOr<std::vector<std::string>> DiskFolder::List() {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator at(path_, error), end; !error && at != end; at.increment(error)) {
    if (at->path().filename() != kAside) names.push_back(at->path().filename());
  }
  if (error) return FailureAt(path_, error.value());
  std::ranges::sort(names);
  return names;
}

// The next file is read while this one is visited.
void DiskFolder::ReadEach(std::span<const std::string> names, Visit visit) {
  std::array<PageBuffer, 2> buffers;
  const auto read = [&](size_t at) -> absl::StatusOr<std::string_view> {
    const auto bytes = ReadDirectly(path_ / names[at], buffers.at(at % 2));
    if (!bytes) return Failure(names[at]);
    return *bytes;
  };
  auto next = std::async(std::launch::deferred, read, 0);
  for (size_t at = 0; at < names.size(); ++at) {
    const auto bytes = next.get();
    if (at + 1 < names.size()) next = std::async(std::launch::async, read, at + 1);
    visit(names[at], bytes);
  }
}

absl::Status DiskFolder::Create(const std::string& name) {
  // A disk that stays full is tried again every second, each time with a new file.
  if (std::exchange(was_never_synced_, true)) Remove(open_name_).IgnoreError();
  open_name_ = name;
  return writer_.Create(path_ / name) ? SyncDirectory(path_) : Failure(name);
}

absl::Status DiskFolder::Append(std::span<const std::string_view> pieces) {
  return writer_.Append(pieces) ? absl::OkStatus() : Failure(open_name_);
}

absl::Status DiskFolder::Sync() {
  if (!writer_.Sync()) return Failure(open_name_);
  was_never_synced_ = false;
  return absl::OkStatus();
}

size_t DiskFolder::FreeBytes() {
  std::error_code error;
  const fs::space_info space = fs::space(path_, error);
  // Some file systems report no size.
  return error || space.capacity == 0 ? SIZE_MAX : space.available;
}

size_t DiskFolder::SizeOf(const std::string& name) {
  std::error_code error;
  const uintmax_t bytes = fs::file_size(PathOf(name), error);
  return error ? 0 : bytes;
}

bool DiskFolder::Lacks(const std::string& name) {
  std::error_code error;
  return !fs::exists(path_ / name, error) && !error;
}

absl::Status DiskFolder::Remove(const std::string& name) {
  return unlink(PathOf(name).c_str()) == 0 || errno == ENOENT ? absl::OkStatus() : Failure(name);
}

absl::Status DiskFolder::SetAside(const std::string& name) {
  std::error_code error;
  fs::create_directory(path_ / kAside, error);
  if (!error) fs::rename(path_ / name, path_ / kAside / name, error);
  if (error) return FailureAt(path_ / name, error.value());
  const absl::Status arrived = SyncDirectory(path_ / kAside);
  return arrived.ok() ? SyncDirectory(path_) : arrived;
}

}  // namespace gimbal
