#pragma once

// A backup of many files, which as many threads or machines can write and read. They are named
// "part-1-of-8.gimbal" and so on. Each is an ordinary backup of every eighth slot, so each has work
// for every server.

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <optional>
#include <vector>

#include "transfer/transfer.h"

namespace gimbal::transfer {

// Each part has a snapshot open at every shard, which keeps 32.
inline constexpr size_t kBackupPartsMax = 16;

// Writes all the parts, or the `only` one, counting from 1. It replaces no file.
absl::StatusOr<Tally> BackupToFolder(const Options& options, const std::filesystem::path& folder,
                                     size_t parts, std::optional<size_t> only);

// Fails unless the folder has all the parts of one backup.
absl::StatusOr<std::vector<std::filesystem::path>> PartsIn(const std::filesystem::path& folder);
// How many parts the file's backup has, if it is named as one.
std::optional<size_t> PartCountOf(const std::filesystem::path& file);

// Runs `work` on so many threads, with options that share the rate and add up the progress.
absl::StatusOr<Tally> OnThreads(
    size_t count, const Options& options,
    absl::FunctionRef<absl::StatusOr<Tally>(size_t index, const Options&)> work);

}  // namespace gimbal::transfer
