#pragma once

// Files with a row for each record. Their errors name a line.

#include <span>
#include <string>
#include <string_view>

#include "command/collection/encoding.h"
#include "transfer/file/import_file.h"
#include "transfer/file/input.h"
#include "transfer/sink.h"

namespace gimbal::transfer {

absl::Status ReadCsv(std::string_view text, const RowLayout& layout, const OnRead& on_read,
                     Sink& sink);
absl::Status ReadJsonLines(std::string_view text, const RowLayout& layout, const OnRead& on_read,
                           Sink& sink);

// Each column's name, and its text.
using Row = std::span<const collection::Pair>;

absl::Status CheckNamesDiffer(Row row);

// Makes rows into records.
class RowWriter {
 public:
  RowWriter(const RowLayout& layout, Sink& sink);

  // Makes this the key's column, unless one has been chosen.
  void ProposeKey(std::string_view column) {
    if (!key_column_) key_column_ = column;
  }
  // The key's column must have been chosen, and the names must differ.
  absl::Status Add(Row row);

 private:
  absl::Status AddLargeHash();

  const RowLayout& layout_;
  Sink& sink_;
  std::optional<std::string> key_column_;
  std::string key_;
  std::string fields_;
};

}  // namespace gimbal::transfer
