#include "io/disk_folder.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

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

absl::Status DiskFolder::Read(const std::string& name, std::string& bytes) {
  const Descriptor file(open(PathOf(name).c_str(), O_RDONLY | O_CLOEXEC));
  struct stat facts {};
  if (!file.valid() || fstat(file.get(), &facts) != 0) return Failure(name);
  bytes.resize(facts.st_size);
  for (size_t have = 0; have < bytes.size();) {
    const ssize_t got = read(file.get(), bytes.data() + have, bytes.size() - have);
    if (got < 0) return Failure(name);
    if (got == 0) bytes.resize(have);
    have += got;
  }
  // A killed process may have left it unsynced, and what is written next will count on it.
  if (fdatasync(file.get()) != 0) return Failure(name);
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  return absl::OkStatus();
}

absl::Status DiskFolder::Create(const std::string& name) {
  open_name_ = name;
  open_file_ =
      Descriptor(open(PathOf(name).c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  return open_file_.valid() ? SyncDirectory(path_) : Failure(name);
}

absl::Status DiskFolder::Append(std::string_view head, std::string_view rest) {
  for (std::string_view bytes : {head, rest}) {
    while (!bytes.empty()) {
      const ssize_t written = write(open_file_.get(), bytes.data(), bytes.size());
      if (written < 0) return Failure(open_name_);
      bytes.remove_prefix(written);
    }
  }
  return absl::OkStatus();
}

absl::Status DiskFolder::Sync() {
  if (fdatasync(open_file_.get()) != 0) return Failure(open_name_);
  posix_fadvise(open_file_.get(), 0, 0, POSIX_FADV_DONTNEED);
  return absl::OkStatus();
}

absl::Status DiskFolder::Remove(const std::string& name) {
  return unlink(PathOf(name).c_str()) == 0 || errno == ENOENT ? absl::OkStatus() : Failure(name);
}

absl::Status DiskFolder::SetAside(const std::string& name) {
  std::error_code error;
  fs::create_directory(path_ / kAside, error);
  if (!error) fs::rename(path_ / name, path_ / kAside / name, error);
  return error ? FailureAt(path_ / name, error.value()) : absl::OkStatus();
}

}  // namespace gimbal
