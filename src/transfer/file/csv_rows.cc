#include "transfer/file/csv_rows.h"

#include <algorithm>

#include "transfer/file/input.h"

namespace gimbal::transfer {
namespace {

// So that a quote which is never closed does not take the rest of a huge file into memory.
constexpr size_t kCsvRowBytesMax = size_t{256} << 20;

bool HasAnOpenQuote(std::string_view text) {
  bool is_open = false;
  for (size_t at = text.find('"'); at != text.npos; at = text.find('"', at + 1)) is_open = !is_open;
  return is_open;
}

}  // namespace

size_t CsvDialect::EndOfRowAt(size_t offset, std::string_view rows) const {
  std::string_view rest = rows.substr(std::min(offset, rows.size()));
  bool is_quoted = HasAnOpenQuote(rows.substr(0, offset));
  do {
    is_quoted ^= HasAnOpenQuote(TakeLine(rest, line_end));
  } while (is_quoted && !rest.empty() && rows.size() - rest.size() < offset + kCsvRowBytesMax);
  return rows.size() - rest.size();
}

CsvRows::CsvRows(CsvDialect dialect) : dialect_(dialect) {
  csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI);
  csv_set_delim(&parser_, dialect.delimiter);
  csv_set_blk_size(&parser_, size_t{1} << 20);
  csv_set_space_func(
      &parser_, dialect.is_spaced_out ? +[](unsigned char c) { return c == ' ' ? 1 : 0; }
                                      : +[](unsigned char) { return 0; });
}

absl::StatusOr<Cells> CsvRows::Take(std::string_view& text) {
  cells_.clear();
  std::string_view rest = text;
  std::string_view line = TakeLine(rest, dialect_.line_end);
  while (line.ends_with('\n') || line.ends_with('\r')) line.remove_suffix(1);
  if (dialect_.is_spaced_out || line.find('"') != line.npos || line.find('\r') != line.npos) {
    const std::string_view row = text.substr(0, dialect_.EndOfRowAt(0, text));
    text.remove_prefix(row.size());
    return Parse(row);
  }
  // Most rows have nothing to parse but their delimiters, and the parser goes byte by byte.
  text = rest;
  for (size_t end = 0; (end = line.find(dialect_.delimiter)) != line.npos;) {
    cells_.push_back(line.substr(0, end));
    line.remove_prefix(end + 1);
  }
  cells_.push_back(line);
  return Cells(cells_);
}

absl::StatusOr<Cells> CsvRows::Parse(std::string_view row) {
  const auto on_cell = [](void* bytes, size_t size, void* rows) {
    static_cast<CsvRows*>(rows)->parsed_.append(static_cast<const char*>(bytes), size);
    static_cast<CsvRows*>(rows)->sizes_.push_back(size);
  };
  const auto on_row = [](int /*end*/, void* rows) { ++static_cast<CsvRows*>(rows)->rows_; };
  parsed_.clear();
  sizes_.clear();
  rows_ = 0;
  if (csv_parse(&parser_, row.data(), row.size(), on_cell, on_row, this) != row.size()) {
    return absl::AbortedError(
        "a quote is out of place. Put a value that has one in quotes, and double its own");
  }
  if (csv_fini(&parser_, on_cell, on_row, this) != 0) {
    return absl::AbortedError("a quote is never closed");
  }
  if (rows_ > 1) return absl::AbortedError("it has a CR that is neither in quotes nor at its end");
  std::string_view rest = parsed_;
  for (const size_t size : sizes_) {
    cells_.push_back(rest.substr(0, size));
    rest.remove_prefix(size);
  }
  return Cells(cells_);
}

}  // namespace gimbal::transfer
