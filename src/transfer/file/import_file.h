#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "transfer/transfer.h"

namespace gimbal::transfer {

enum class ImportFormat : uint8_t { kCommands, kRdb };

struct FileOrder {
  // "-" is standard input.
  std::filesystem::path file;
  // By default the name's ending gives it, or the start of an RDB file.
  std::optional<ImportFormat> format;
};

// Reads and checks all of the file before it writes anything. See docs/importing.md.
absl::StatusOr<Tally> ImportFile(const Options& options, const FileOrder& order);

}  // namespace gimbal::transfer
