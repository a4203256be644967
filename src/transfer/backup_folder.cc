#include "transfer/backup_folder.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <mutex>
#include <numeric>
#include <thread>

#include "io/file/disk_folder.h"
#include "transfer/backup_file.h"

namespace gimbal::transfer {
namespace {

using Path = std::filesystem::path;

std::string NameOfPart(size_t number, size_t parts) {
  return fmt::format("part-{}-of-{}.gimbal", number, parts);
}

// 0 if it has no parts.
absl::StatusOr<size_t> PartCountIn(const Path& folder) {
  std::error_code error;
  size_t count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(folder, error)) {
    const size_t parts = PartCountOf(entry.path()).value_or(count);
    if (count != 0 && parts != count) {
      return absl::FailedPreconditionError(folder.string() + " has parts of several backups");
    }
    count = parts;
  }
  if (error) return absl::UnavailableError(folder.string() + ": " + error.message());
  return count;
}

}  // namespace

std::optional<size_t> PartCountOf(const Path& file) {
  for (size_t parts = 1; parts <= kBackupPartsMax; ++parts) {
    for (size_t number = 1; number <= parts; ++number) {
      if (file.filename() == NameOfPart(number, parts)) return parts;
    }
  }
  return std::nullopt;
}

absl::StatusOr<std::vector<Path>> PartsIn(const Path& folder) {
  const absl::StatusOr<size_t> parts = PartCountIn(folder);
  if (!parts.ok()) return parts.status();
  if (*parts == 0) return absl::NotFoundError(folder.string() + " has no parts of a backup");
  std::vector<Path> files;
  for (size_t number = 1; number <= *parts; ++number) {
    files.push_back(folder / NameOfPart(number, *parts));
    if (std::error_code error; std::filesystem::exists(files.back(), error)) continue;
    return absl::DataLossError(files.back().string() + " is missing; nothing was restored");
  }
  return files;
}

absl::StatusOr<Tally> BackupToFolder(const Options& options, const Path& folder, size_t parts,
                                     std::optional<size_t> only) {
  if (mkdir(folder.c_str(), S_IRWXU) != 0 && errno != EEXIST) return FileFailure(folder);
  const absl::StatusOr<size_t> had = PartCountIn(folder);
  if (!had.ok()) return had.status();
  // A failure would otherwise leave what passes for one backup, and is parts of two.
  if (std::error_code error;
      *had != 0 && (*had != parts || !only ||
                    std::filesystem::exists(folder / NameOfPart(*only, parts), error))) {
    return absl::AlreadyExistsError(folder.string() + " has a backup already; name a new folder");
  }
  if (absl::Status synced = SyncDirectory(folder / ".."); !synced.ok()) return synced;
  Options shared = options;
  shared.cluster.sharers = parts;
  return OnThreads(only ? 1 : parts, shared, [&](size_t index, const Options& own) {
    const size_t number = only.value_or(index + 1);
    return Backup(own, folder / NameOfPart(number, parts), static_cast<Slot>(number - 1), parts);
  });
}

absl::StatusOr<Tally> OnThreads(
    size_t count, const Options& options,
    absl::FunctionRef<absl::StatusOr<Tally>(size_t index, const Options&)> work) {
  std::mutex mutex;
  absl::Status status;
  std::vector<double> shares(count);
  std::vector<Tally> tallies(count);
  const auto total = [&] {
    Tally sum;
    for (const Tally& tally : tallies) sum.Add(tally);
    return sum;
  };
  const auto run = [&](size_t index) {
    Options own = options;
    own.cluster.rate_max = (options.cluster.rate_max + count - 1) / count;
    own.on_progress = [&](double done, const Tally& tally) {
      const std::unique_lock lock(mutex, std::try_to_lock);
      if (!lock) return;
      shares[index] = done / static_cast<double>(count);
      tallies[index] = tally;
      options.on_progress(std::reduce(shares.begin(), shares.end()), total());
    };
    const absl::StatusOr<Tally> tally = work(index, own);
    const std::lock_guard lock(mutex);
    status.Update(tally.status());
    if (tally.ok()) tallies[index] = *tally;
  };
  std::vector<std::jthread> threads;
  for (size_t index = 1; index < count; ++index) threads.emplace_back(run, index);
  run(0);
  threads.clear();
  if (!status.ok()) return status;
  return total();
}

}  // namespace gimbal::transfer
