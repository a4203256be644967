#include "cli/local/local_folder.h"

#include <fmt/format.h>
#include <grp.h>
#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <string_view>

#include "cli/local/local_process.h"

namespace gimbal {
namespace {

namespace fs = std::filesystem;

// In a user namespace root may go by another number, but it still owns "/".
bool IsUsOrRoot(uid_t user) {
  struct stat root {};
  return user == geteuid() || user == 0 || (stat("/", &root) == 0 && user == root.st_uid);
}

// Many systems give each user a group of their own, and let it write whatever they make.
bool IsOnlyOurs(gid_t id) {
  const passwd* user = getpwuid(geteuid());  // NOLINT(concurrency-mt-unsafe): no thread runs yet.
  const group* found = getgrgid(id);         // NOLINT(concurrency-mt-unsafe)
  return user != nullptr && found != nullptr && user->pw_gid == id &&
         std::string_view(user->pw_name) == found->gr_name && found->gr_mem[0] == nullptr;
}

enum class Others : uint8_t {
  kMayWrite,
  // As in /tmp, where nobody can replace what is another's.
  kMayAdd,
  kMayNotWrite,
};

absl::Status Check(const fs::path& path, Others others) {
  struct stat facts {};
  if (lstat(path.c_str(), &facts) != 0) return absl::ErrnoToStatus(errno, path.string());
  if (!IsUsOrRoot(facts.st_uid)) {
    return absl::PermissionDeniedError(
        fmt::format("{} belongs to another user, who could run their code as you; choose another "
                    "--dir",
                    path.string()));
  }
  const bool is_open = (facts.st_mode & S_IWOTH) != 0 ||
                       ((facts.st_mode & S_IWGRP) != 0 && !IsOnlyOurs(facts.st_gid));
  const bool may_be_open = S_ISLNK(facts.st_mode) || others == Others::kMayWrite ||
                           (others == Others::kMayAdd && (facts.st_mode & S_ISVTX) != 0);
  if (!is_open || may_be_open) return absl::OkStatus();
  return absl::PermissionDeniedError(
      fmt::format("other users can write {0}, and so could run their code as you; choose another "
                  "--dir, or run `chmod go-w {0}`",
                  path.string()));
}

// From the top down, so that what has been checked cannot change afterwards. The way that each link
// leads is checked in turn.
absl::Status CheckTheWayTo(const fs::path& folder, bool make, int& links_left) {
  fs::path reached;
  for (const fs::path& part : folder) {
    reached /= part;
    if (make && mkdir(reached.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
      return absl::ErrnoToStatus(errno, "cannot make " + reached.string());
    }
    if (absl::Status safe = Check(reached, Others::kMayAdd); !safe.ok()) return safe;
    std::error_code is_no_link;
    const fs::path target = fs::read_symlink(reached, is_no_link);
    if (is_no_link) continue;
    if (--links_left < 0) return absl::ErrnoToStatus(ELOOP, reached.string());
    absl::Status safe = CheckTheWayTo(reached.parent_path() / target, /*make=*/false, links_left);
    if (!safe.ok()) return safe;
  }
  return absl::OkStatus();
}

// Others may have been able to write the folder earlier.
absl::Status CheckContents(const fs::path& folder) {
  absl::Status safe = Check(folder, Others::kMayNotWrite);
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(folder, ignored)) {
    safe.Update(Check(entry.path(), Others::kMayWrite));
  }
  if (!safe.ok()) return safe;
  for (const LocalProcess& process : LocalProcess::In(folder)) {
    safe.Update(Check(process.folder(), Others::kMayNotWrite));
    for (const auto& entry : fs::directory_iterator(process.folder(), ignored)) {
      if (!entry.is_directory(ignored)) safe.Update(Check(entry.path(), Others::kMayNotWrite));
    }
  }
  return safe;
}

}  // namespace

absl::StatusOr<fs::path> OwnFolder(const fs::path& given, bool make) {
  std::error_code error;
  int links_left = 40;  // As in Linux.
  absl::Status safe = CheckTheWayTo(fs::absolute(given, error), make, links_left);
  if (absl::IsNotFound(safe) && !make) {
    return absl::NotFoundError("no cluster was started in " + given.string());
  }
  if (!safe.ok()) return safe;
  fs::path folder = fs::canonical(given, error);
  if (error) return absl::ErrnoToStatus(error.value(), given.string());
  safe = CheckContents(folder);
  if (!safe.ok()) return safe;
  return folder;
}

}  // namespace gimbal
