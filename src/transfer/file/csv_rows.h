#pragma once

#include <absl/status/statusor.h>
#include <csv.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace gimbal::transfer {

using Cells = std::span<const std::string_view>;

struct CsvDialect {
  // Where the row ends that has the byte at `offset` of `rows`. A line's end within quotes is none.
  size_t EndOfRowAt(size_t offset, std::string_view rows) const;

  char delimiter = ',';
  char line_end = '\n';
  // Whether the spaces around a value are no part of it.
  bool is_spaced_out = false;
};

// Splits rows into cells, strictly as RFC 4180 has it.
class CsvRows {
 public:
  explicit CsvRows(CsvDialect dialect);
  CsvRows(const CsvRows&) = delete;
  ~CsvRows() { csv_free(&parser_); }

  // Takes a row off `text`. The cells last until the next call. After an error it is of no more
  // use.
  absl::StatusOr<Cells> Take(std::string_view& text);

 private:
  absl::StatusOr<Cells> Parse(std::string_view row);

  const CsvDialect dialect_;
  csv_parser parser_{};
  std::vector<std::string_view> cells_;
  // What the parser has given of a row: the cells one after another, and their sizes.
  std::string parsed_;
  std::vector<size_t> sizes_;
  size_t rows_ = 0;
};

}  // namespace gimbal::transfer
