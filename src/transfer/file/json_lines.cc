#include <fmt/format.h>
#include <simdjson.h>

#include <vector>

#include "transfer/file/input.h"
#include "transfer/file/rows.h"

namespace gimbal::transfer {
namespace {

namespace ondemand = simdjson::ondemand;

constexpr std::string_view kJsonSpaces = " \t\r\n";
constexpr int kJsonDepthMax = 512;

// A string without its escapes, and anything else as it is written. Nothing for null. The parser
// checks only what is asked of it, so this asks for everything. It throws simdjson_error.
std::optional<std::string_view> TextOf(ondemand::value value, ondemand::document& line, int depth) {
  if (depth > kJsonDepthMax) throw simdjson::simdjson_error(simdjson::DEPTH_ERROR);
  std::string_view text = value.raw_json_token();
  switch (ondemand::json_type(value.type())) {
    case ondemand::json_type::string:
      return value.get_string().value();
    case ondemand::json_type::null:
      if (text.substr(0, text.find_last_not_of(kJsonSpaces) + 1) == "null") return std::nullopt;
      throw simdjson::simdjson_error(simdjson::N_ATOM_ERROR);
    case ondemand::json_type::number:
      if (value.get_double().error()) throw simdjson::simdjson_error(simdjson::NUMBER_ERROR);
      break;
    case ondemand::json_type::boolean:
      if (value.get_bool().error()) throw simdjson::simdjson_error(simdjson::TAPE_ERROR);
      break;
    case ondemand::json_type::array:
      for (ondemand::value element : value.get_array()) TextOf(element, line, depth + 1);
      text = {text.data(), line.current_location().value()};
      break;
    case ondemand::json_type::object:
      for (ondemand::field field : value.get_object()) {
        field.unescaped_key().value();
        TextOf(field.value(), line, depth + 1);
      }
      text = {text.data(), line.current_location().value()};
      break;
    default:
      throw simdjson::simdjson_error(simdjson::TAPE_ERROR);
  }
  return text.substr(0, text.find_last_not_of(kJsonSpaces) + 1);
}

bool IsBlankLine(std::string_view line) {
  return !line.starts_with('{') && line.find_first_not_of(kJsonSpaces) == line.npos;
}

// Parses the lines of one file.
class JsonRows {
 public:
  explicit JsonRows(std::string_view file) : file_(file) {}

  // The line must not be blank. The row lasts until the next call.
  absl::StatusOr<Row> Parse(std::string_view line) {
    std::string why;
    try {
      if (line[line.find_first_not_of(kJsonSpaces)] == '{') return ParseObject(line);
      why = "it is not a JSON object. Each line must be one; `jq -c '.[]'` makes them of an array";
    } catch (const simdjson::simdjson_error& error) {
      why = fmt::format("it is not a whole, valid JSON object ({})", error.what());
    }
    const absl::Status decoded = CheckIsUtf8(line);
    return decoded.ok() ? absl::AbortedError(why) : decoded;
  }

  absl::Status AtLine(std::string_view line, const absl::Status& failure) const {
    return At(fmt::format("line {}", LineOf(line.data(), file_)), failure);
  }

 private:
  // The parser is made of small steps, which are slow unless they are all inlined.
  [[gnu::flatten]] absl::StatusOr<Row> ParseObject(std::string_view text) {
    // The parser reads a little past the end.
    const size_t capacity = text.size() + simdjson::SIMDJSON_PADDING;
    const char* padded = text.data();
    if (std::cmp_less(file_.end() - text.begin(), capacity)) {
      padded = last_line_.assign(text).append(simdjson::SIMDJSON_PADDING, ' ').data();
    }
    ondemand::document line = parser_.iterate(padded, text.size(), capacity);
    row_.clear();
    for (ondemand::field field : line.get_object()) {
      const std::string_view name = field.unescaped_key();
      if (const auto value = TextOf(field.value(), line, 1)) row_.emplace_back() = {name, *value};
    }
    if (!line.current_location().error()) return absl::AbortedError("it goes on after its object");
    if (row_.empty()) return absl::AbortedError("it has no key");
    if (absl::Status differ = CheckNamesDiffer(row_); !differ.ok()) return differ;
    return Row(row_);
  }

  const std::string_view file_;
  ondemand::parser parser_;
  std::string last_line_;
  std::vector<collection::Pair> row_;
};

// The order of an object's names means nothing, so the first is not taken for the key.
absl::StatusOr<std::string> KeyIn(Row row, const RowLayout& layout) {
  if (!layout.key.empty()) return layout.key;
  std::vector<std::string_view> names;
  for (const collection::Pair& cell : row) names.push_back(cell.key);
  const auto key = KeyByItsName(names);
  if (!key.ok()) return key.status();
  if (!*key) return absl::AbortedError("it has no 'id' or 'key'; name the key with --key");
  return std::string(**key);
}

class JsonLinesReader final : public FileReader {
 public:
  JsonLinesReader(std::string_view file, RowLayout layout)
      : file_(file), layout_(std::move(layout)) {}

  Place Start() const override { return {file_.size() - WithoutByteOrderMark(file_).size()}; }

  Place Skip(Place from, size_t bytes) const override {
    return {std::min(file_.find('\n', from.offset + bytes), file_.size() - 1) + 1};
  }

  absl::Status Read(Place from, size_t end, PieceBuilder& piece) const override {
    JsonRows rows(file_);
    RowWriter writer(layout_, piece);
    for (std::string_view rest = file_.substr(from.offset, end - from.offset); !rest.empty();) {
      const std::string_view line = TakeLine(rest);
      if (IsBlankLine(line)) continue;
      const absl::StatusOr<Row> row = rows.Parse(line);
      const absl::Status added = row.ok() ? writer.Add(*row) : row.status();
      if (!added.ok()) return rows.AtLine(line, added);
    }
    return absl::OkStatus();
  }

 private:
  const std::string_view file_;
  const RowLayout layout_;
};

}  // namespace

OpenedReader OpenJsonLines(std::string_view file, const RowLayout& layout) {
  std::string_view rest = WithoutByteOrderMark(file);
  std::string_view line;
  while (IsBlankLine(line) && !rest.empty()) line = TakeLine(rest);
  if (IsBlankLine(line)) return absl::AbortedError("it is empty");
  JsonRows rows(file);
  const absl::StatusOr<Row> row = rows.Parse(line);
  const absl::StatusOr<std::string> key = row.ok() ? KeyIn(*row, layout) : row.status();
  if (!key.ok()) return rows.AtLine(line, key.status());
  RowLayout chosen = layout;
  chosen.key = *key;
  return std::make_unique<JsonLinesReader>(file, std::move(chosen));
}

}  // namespace gimbal::transfer
