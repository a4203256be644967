#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <vector>

#include "command/arguments.h"
#include "transfer/file/csv_rows.h"
#include "transfer/file/input.h"
#include "transfer/file/rows.h"

namespace gimbal::transfer {
namespace {

// The one that the first row has most often, outside quotes.
absl::StatusOr<char> DelimiterOf(std::string_view text) {
  constexpr std::string_view kDelimiters = ",;\t|";
  std::array<size_t, kDelimiters.size()> counts{};
  bool is_quoted = false;
  for (const char c : text.substr(std::min(text.find_first_not_of(" \r\n"), text.size()))) {
    is_quoted ^= c == '"';
    if (is_quoted) continue;
    if (c == '\r' || c == '\n') break;
    if (const size_t which = kDelimiters.find(c); which != text.npos) ++counts[which];
  }
  const auto* most = std::ranges::max_element(counts);
  if (*most > 0 && std::ranges::count(counts, *most) > 1) {
    return absl::AbortedError("it is unclear what separates the columns; give --delimiter");
  }
  return kDelimiters[most - counts.begin()];
}

// As in "id, name, city". Only then are the spaces around a value no part of it.
bool IsSpacedOut(std::string_view text, char delimiter) {
  const std::string_view header = text.substr(0, text.find_first_of("\r\n"));
  const auto is_tight = [&](char c, char next) { return c == delimiter && next != ' '; };
  return header.find(std::string{delimiter, ' '}) != header.npos &&
         std::ranges::adjacent_find(header, is_tight) == header.end();
}

// A spreadsheet also saves the empty rows and columns that were ever touched.
Cells WithoutEmptyCells(Cells cells, size_t kept) {
  const auto is_blank = [](std::string_view cell) {
    return cell.find_first_not_of(" \t") == cell.npos;
  };
  if (std::ranges::all_of(cells, is_blank)) return {};
  while (cells.size() > kept && cells.back().empty()) cells = cells.first(cells.size() - 1);
  return cells;
}

class CsvReader final : public FileReader {
 public:
  CsvReader(std::string_view file, RowLayout layout) : file_(file), layout_(std::move(layout)) {}

  absl::Status ReadHeader();

  Place Start() const override { return start_; }
  Place Skip(Place from, size_t bytes) const override {
    return {from.offset + dialect_.EndOfRowAt(bytes, file_.substr(from.offset))};
  }
  absl::Status Read(Place from, size_t end, PieceBuilder& piece) const override;

 private:
  absl::Status ChooseDialect(std::string_view& text);
  absl::Status CheckNames();
  absl::Status AtLine(std::string_view row, const absl::Status& failure) const {
    if (failure.ok()) return failure;
    return At(fmt::format("line {}", LineOf(row.data(), file_, dialect_.line_end)), failure);
  }

  const std::string_view file_;
  // ReadHeader() fills in its key and its columns.
  RowLayout layout_;
  CsvDialect dialect_;
  Place start_;
};

absl::Status CsvReader::ChooseDialect(std::string_view& text) {
  if (text.find('\n') == text.npos) dialect_.line_end = '\r';
  std::optional<char> given = layout_.delimiter;
  // Excel's way to name the delimiter.
  if (text.starts_with("sep=") && text.size() > 5 && (text[5] == '\r' || text[5] == '\n')) {
    given = given.value_or(text[4]);
    TakeLine(text, dialect_.line_end);
  }
  const absl::StatusOr<char> delimiter = given ? *given : DelimiterOf(text);
  if (!delimiter.ok()) return AtLine(text, delimiter.status());
  dialect_.delimiter = *delimiter;
  dialect_.is_spaced_out = layout_.columns.empty() && IsSpacedOut(text, *delimiter);
  return absl::OkStatus();
}

absl::Status CsvReader::ReadHeader() {
  std::string_view rest = WithoutByteOrderMark(file_);
  if (rest.find_first_not_of(" \t\r\n") == rest.npos) return absl::AbortedError("it is empty");
  if (absl::Status chosen = ChooseDialect(rest); !chosen.ok()) return chosen;
  absl::Status status = layout_.columns.empty() ? absl::OkStatus() : At("--columns", CheckNames());
  for (CsvRows rows(dialect_); status.ok() && layout_.columns.empty();) {
    if (rest.empty()) return absl::AbortedError("it is empty");
    const std::string_view header = rest.substr(0, dialect_.EndOfRowAt(0, rest));
    const absl::StatusOr<Cells> cells = rows.Take(rest);
    status = CheckIsUtf8(header);
    status.Update(cells.status());
    const Cells names = WithoutEmptyCells(cells.value_or(Cells{}), 0);
    layout_.columns.assign(names.begin(), names.end());
    if (status.ok() && !names.empty()) status = CheckNames();
    status = AtLine(header, status);
  }
  start_ = {file_.size() - rest.size()};
  return status;
}

absl::Status CsvReader::CheckNames() {
  std::vector<std::string>& names = layout_.columns;
  if (names.size() < 2) {
    return absl::AbortedError(fmt::format(
        "the header has only the column '{}', and a key needs a value. Remove any title above the "
        "header, or give --delimiter",
        Excerpt(names[0], 40)));
  }
  for (std::string& name : names) absl::StripAsciiWhitespace(&name);
  if (layout_.key.empty()) {
    const auto key = KeyByItsName(std::vector<std::string_view>(names.begin(), names.end()));
    if (!key.ok()) return key.status();
    layout_.key = key->value_or(names[0]);
  }
  std::vector<collection::Pair> row;
  for (const std::string& name : names) {
    row.push_back({name, {}});
    // Data frames save their index with no name, and that may be the key.
    if (name.empty() && !layout_.key.empty()) {
      return absl::AbortedError(fmt::format("column {} of the header has no name", row.size()));
    }
  }
  return CheckNamesDiffer(row);
}

absl::Status CsvReader::Read(Place from, size_t end, PieceBuilder& piece) const {
  std::vector<collection::Pair> row;
  for (const std::string& name : layout_.columns) row.push_back({name, {}});
  RowWriter writer(layout_, piece);
  const auto add = [&](Cells cells) {
    cells = WithoutEmptyCells(cells, row.size());
    if (cells.empty()) return absl::OkStatus();
    if (cells.size() != row.size()) {
      return absl::AbortedError(
          fmt::format("it has {} columns, and the header has {}", cells.size(), row.size()));
    }
    for (size_t i = 0; i < row.size(); ++i) row[i].value = cells[i];
    const auto is_name = [](auto cell) { return cell.key == WithoutByteOrderMark(cell.value); };
    if (std::ranges::all_of(row, is_name)) return absl::AbortedError("it repeats the header");
    return writer.Add(row);
  };

  std::string_view rest = file_.substr(from.offset, end - from.offset);
  const bool is_utf8 = CheckIsUtf8(rest).ok();
  for (CsvRows rows(dialect_); !rest.empty();) {
    const std::string_view before = rest;
    const absl::StatusOr<Cells> cells = rows.Take(rest);
    absl::Status status;
    if (!is_utf8) status = CheckIsUtf8(before.substr(0, before.size() - rest.size()));
    if (status.ok()) status = cells.ok() ? add(*cells) : cells.status();
    if (!status.ok()) return AtLine(before, status);
  }
  return absl::OkStatus();
}

}  // namespace

OpenedReader OpenCsv(std::string_view file, const RowLayout& layout) {
  auto reader = std::make_unique<CsvReader>(file, layout);
  if (absl::Status read = reader->ReadHeader(); !read.ok()) return read;
  return reader;
}

}  // namespace gimbal::transfer
