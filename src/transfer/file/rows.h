#pragma once

// Files with a row for each record.

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "store/record/encoding.h"
#include "transfer/file/file_reader.h"
#include "transfer/file/import_file.h"

namespace gimbal::transfer {

OpenedReader OpenCsv(std::string_view file, const RowLayout& layout);
OpenedReader OpenJsonLines(std::string_view file, const RowLayout& layout);

// Each column's name, and its text.
using Row = std::span<const collection::Pair>;

absl::Status CheckNamesDiffer(Row row);

// The name that is `id` or `key`, in any case; or nothing. It fails if there are several.
absl::StatusOr<std::optional<std::string_view>> KeyByItsName(
    std::span<const std::string_view> names);

// Makes rows into records.
class RowWriter {
 public:
  // The layout's `key` must have been chosen.
  RowWriter(const RowLayout& layout, PieceBuilder& piece) : layout_(layout), piece_(piece) {}

  // The names must differ.
  absl::Status Add(Row row);

 private:
  void AddLargeHash();

  const RowLayout& layout_;
  PieceBuilder& piece_;
  std::string key_;
  std::string fields_;
};

}  // namespace gimbal::transfer
