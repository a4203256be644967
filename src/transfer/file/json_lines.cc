#include <fmt/format.h>
#include <simdjson.h>

#include <vector>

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

class JsonLineReader {
 public:
  JsonLineReader(const RowLayout& layout, Sink& sink) : writer_(layout, sink) {}

  absl::Status Read(std::string_view line) {
    const size_t start = line.find_first_not_of(kJsonSpaces);
    if (start == line.npos) return absl::OkStatus();
    std::string why =
        "it is not a JSON object. Each line must be one; `jq -c '.[]'` makes them of an array";
    try {
      if (line[start] == '{') return ReadObject(line);
    } catch (const simdjson::simdjson_error& error) {
      why = fmt::format("it is not a whole, valid JSON object ({})", error.what());
    }
    const absl::Status decoded = CheckIsUtf8(line);
    return decoded.ok() ? absl::AbortedError(why) : decoded;
  }

 private:
  absl::Status ReadObject(std::string_view text) {
    padded_.assign(text).append(simdjson::SIMDJSON_PADDING, ' ');
    ondemand::document line = parser_.iterate(padded_.data(), text.size(), padded_.size());
    row_.clear();
    for (ondemand::field field : line.get_object()) {
      const std::string_view name = field.unescaped_key();
      writer_.ProposeKey(name);
      if (const auto value = TextOf(field.value(), line, 1)) row_.push_back({name, *value});
    }
    if (!line.current_location().error()) return absl::AbortedError("it goes on after its object");
    if (absl::Status differ = CheckNamesDiffer(row_); !differ.ok()) return differ;
    return row_.empty() ? absl::AbortedError("it has no key") : writer_.Add(row_);
  }

  RowWriter writer_;
  ondemand::parser parser_;
  std::string padded_;
  std::vector<collection::Pair> row_;
};

}  // namespace

absl::Status ReadJsonLines(std::string_view text, const RowLayout& layout, const OnRead& on_read,
                           Sink& sink) {
  JsonLineReader reader(layout, sink);
  std::string_view rest = WithoutByteOrderMark(text);
  for (uint64_t number = 1; !rest.empty(); ++number) {
    if (absl::Status read = reader.Read(TakeLine(rest)); !read.ok()) return AtLine(number, read);
    NoteRead(number, rest, text, on_read);
  }
  return absl::OkStatus();
}

}  // namespace gimbal::transfer
