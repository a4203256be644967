#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "transfer/transfer.h"

namespace gimbal::transfer {

enum class ImportFormat : uint8_t { kCsv, kJsonLines, kCommands, kRdb };

// How the rows of CSV or JSON Lines become records.
struct RowLayout {
  // The column that has the key; if empty, that named `id` or `key`, or else the first of CSV.
  std::string key;
  std::string key_prefix;
  // If set, a record is a string from this column, and not a hash of all the others.
  std::string value;
  // For CSV. If there are `columns`, the file has no header.
  std::vector<std::string> columns;
  std::optional<char> delimiter;

  bool operator==(const RowLayout&) const = default;
};

struct FileOrder {
  // "-" is standard input.
  std::filesystem::path file;
  // By default the name's ending gives it, or the start of an RDB file.
  std::optional<ImportFormat> format;
  RowLayout rows;
};

// Reads and checks all of the file before it writes anything. See docs/data.md.
absl::StatusOr<Tally> ImportFile(const Options& options, const FileOrder& order);

}  // namespace gimbal::transfer
