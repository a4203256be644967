#include <absl/strings/ascii.h>
#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <vector>

#include "command/arguments.h"
#include "transfer/file/rows.h"

namespace gimbal::transfer {
namespace {

// So that a quote which is never closed does not take the rest of a huge file into memory.
constexpr size_t kCsvRowBytesMax = size_t{256} << 20;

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

class CsvReader {
 public:
  CsvReader(const RowLayout& layout, char delimiter, bool is_spaced_out, Sink& sink)
      : layout_(layout), writer_(layout, sink) {
    csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI);
    csv_set_delim(&parser_, delimiter);
    csv_set_blk_size(&parser_, kValueBytesMax);
    csv_set_space_func(
        &parser_, is_spaced_out ? +[](unsigned char c) { return c == ' ' ? 1 : 0; }
                                : +[](unsigned char) { return 0; });
  }
  CsvReader(const CsvReader&) = delete;
  ~CsvReader() { csv_free(&parser_); }

  absl::Status Read(std::string_view text, uint64_t first_line, const OnRead& on_read);

 private:
  static void OnCell(void* bytes, size_t size, void* reader) {
    auto& self = *static_cast<CsvReader*>(reader);
    self.text_.append(static_cast<const char*>(bytes), size);
    self.ends_.push_back(self.text_.size());
  }
  static void OnRow(int /*end*/, void* reader) {
    auto& self = *static_cast<CsvReader*>(reader);
    if (self.status_.ok()) self.status_ = AtLine(self.row_line_, self.TakeRow());
    self.text_.clear();
    self.ends_.resize(1);
    self.row_bytes_ = 0;
  }

  size_t CellCount() const { return ends_.size() - 1; }
  std::string_view Cell(size_t i) const { return {&text_[ends_[i]], ends_[i + 1] - ends_[i]}; }
  absl::Status TakeRow();
  absl::Status TakeNames(std::vector<std::string> names);

  const RowLayout& layout_;
  RowWriter writer_;
  csv_parser parser_{};
  absl::Status status_;
  std::vector<std::string> names_;
  std::vector<collection::Pair> row_;
  // The cells of the row so far, one after another.
  std::string text_;
  std::vector<size_t> ends_{0};
  // Where the row began, and how much of it the parser has been given.
  uint64_t row_line_ = 0;
  size_t row_bytes_ = 0;
};

absl::Status CsvReader::Read(std::string_view text, uint64_t first_line, const OnRead& on_read) {
  if (!layout_.columns.empty()) status_ = At("--columns", TakeNames(layout_.columns));
  const char line_end = text.find('\n') == text.npos ? '\r' : '\n';
  const bool is_utf8 = CheckIsUtf8(text).ok();
  std::string_view rest = text;
  for (uint64_t number = first_line; !rest.empty() && row_bytes_ < kCsvRowBytesMax; ++number) {
    const std::string_view line = TakeLine(rest, line_end);
    if (!is_utf8) status_.Update(AtLine(number, CheckIsUtf8(line)));
    if (!status_.ok()) return status_;
    if (row_bytes_ == 0 && line.find_first_not_of("\r\n") == line.npos) continue;
    if (row_bytes_ == 0) row_line_ = number;
    row_bytes_ += line.size();
    if (csv_parse(&parser_, line.data(), line.size(), OnCell, OnRow, this) != line.size()) {
      status_.Update(AtLine(
          row_line_,
          absl::AbortedError(
              "a quote is out of place. Put a value that has one in quotes, and double its own")));
    }
    NoteRead(number, rest, text, on_read);
  }
  if (row_bytes_ >= kCsvRowBytesMax || csv_fini(&parser_, OnCell, OnRow, this) != 0) {
    status_.Update(AtLine(row_line_, absl::AbortedError("a quote is never closed")));
  }
  if (names_.empty()) status_.Update(absl::AbortedError("it is empty"));
  return status_;
}

// A spreadsheet also saves the empty rows and columns that were ever touched.
absl::Status CsvReader::TakeRow() {
  if (text_.find_first_not_of(" \t") == text_.npos) return absl::OkStatus();
  while (CellCount() > names_.size() && Cell(CellCount() - 1).empty()) ends_.pop_back();
  if (names_.empty()) {
    std::vector<std::string> names;
    for (size_t i = 0; i < CellCount(); ++i) names.emplace_back(Cell(i));
    return TakeNames(std::move(names));
  }
  if (CellCount() != names_.size()) {
    return absl::AbortedError(
        fmt::format("it has {} columns, and the header has {}", CellCount(), names_.size()));
  }
  for (size_t i = 0; i < row_.size(); ++i) row_[i].value = Cell(i);
  const auto is_name = [](const auto& cell) {
    return cell.key == WithoutByteOrderMark(cell.value);
  };
  if (std::ranges::all_of(row_, is_name)) return absl::AbortedError("it repeats the header");
  return writer_.Add(row_);
}

absl::Status CsvReader::TakeNames(std::vector<std::string> names) {
  names_ = std::move(names);
  if (names_.size() < 2) {
    return absl::AbortedError(fmt::format(
        "the header has only the column '{}', and a key needs a value. Remove any title above the "
        "header, or give --delimiter",
        Excerpt(names_[0], 40)));
  }
  for (std::string& name : names_) {
    absl::StripAsciiWhitespace(&name);
    // Data frames save their index so.
    const bool is_key = row_.empty() && layout_.key.empty();
    row_.push_back({name, {}});
    if (name.empty() && !is_key) {
      return absl::AbortedError(fmt::format("column {} of the header has no name", row_.size()));
    }
  }
  writer_.ProposeKey(names_[0]);
  return CheckNamesDiffer(row_);
}

}  // namespace

absl::Status ReadCsv(std::string_view text, const RowLayout& layout, const OnRead& on_read,
                     Sink& sink) {
  text = WithoutByteOrderMark(text);
  std::optional<char> given = layout.delimiter;
  // Excel's way to name the delimiter.
  const bool has_hint =
      text.starts_with("sep=") && text.size() > 5 && (text[5] == '\r' || text[5] == '\n');
  if (has_hint) {
    given = given.value_or(text[4]);
    text.remove_prefix(text.substr(5).starts_with("\r\n") ? 7 : 6);
  }
  const absl::StatusOr<char> delimiter = given ? *given : DelimiterOf(text);
  if (!delimiter.ok()) return AtLine(1, delimiter.status());
  const bool is_spaced_out = layout.columns.empty() && IsSpacedOut(text, *delimiter);
  return CsvReader(layout, *delimiter, is_spaced_out, sink).Read(text, has_hint ? 2 : 1, on_read);
}

}  // namespace gimbal::transfer
