#include "client/resp_reader.h"

#include <algorithm>
#include <charconv>

namespace gimbal {
namespace {

using Status = RespRead::Status;
using Type = RespValue::Type;

// No real reply nests this deeply; a hostile one must not overflow the stack.
constexpr int kDepthMax = 16;
// Redis's own limit on a string. Also keeps the arithmetic on lengths from overflowing.
constexpr int64_t kLengthMax = int64_t{512} << 20;
// "+\r\n": an array cannot be complete, and is not allocated, until this much per element is here.
constexpr size_t kReplyBytesMin = 3;

// Unless it is to `keep` them, an array's elements are read over one another.
Status Read(std::string_view& input, RespValue& value, int depth, bool keep);

Status ReadString(std::string_view& input, size_t length, RespValue& value) {
  if (input.size() < length + 2) return Status::kIncomplete;
  if (input[length] != '\r' || input[length + 1] != '\n') return Status::kMalformed;
  value.type = Type::kString;
  value.text = input.substr(0, length);
  input.remove_prefix(length + 2);
  return Status::kComplete;
}

Status ReadArray(std::string_view& input, size_t length, RespValue& value, int depth, bool keep) {
  if (depth == kDepthMax) return Status::kMalformed;
  if (input.size() < length * kReplyBytesMin) return Status::kIncomplete;
  value.type = Type::kArray;
  if (keep) value.elements.resize(length);
  for (size_t i = 0; i < length; ++i) {
    const Status status = Read(input, keep ? value.elements[i] : value, depth + 1, keep);
    if (status != Status::kComplete) return status;
  }
  return Status::kComplete;
}

Status Read(std::string_view& input, RespValue& value, int depth, bool keep) {
  const size_t end = input.find('\n');
  if (end == std::string_view::npos) return Status::kIncomplete;
  if (end < 2 || input[end - 1] != '\r') return Status::kMalformed;
  const char tag = input[0];
  const std::string_view line = input.substr(1, end - 2);
  input.remove_prefix(end + 1);

  value.text = {};
  value.integer = 0;
  value.is_nil_array = false;
  value.elements.clear();
  if (tag == '+' || tag == '-') {
    value.type = tag == '+' ? Type::kStatus : Type::kError;
    value.text = line;
    return Status::kComplete;
  }

  int64_t number = 0;
  const auto [stop, error] = std::from_chars(line.begin(), line.end(), number);
  if (error != std::errc{} || stop != line.end()) return Status::kMalformed;
  if (tag == ':') {
    value.type = Type::kInteger;
    value.integer = number;
    return Status::kComplete;
  }
  if ((tag != '$' && tag != '*') || number < -1 || number > kLengthMax) return Status::kMalformed;
  if (number == -1) {
    value.type = Type::kNil;
    value.is_nil_array = tag == '*';
    return Status::kComplete;
  }
  const auto length = static_cast<size_t>(number);
  return tag == '$' ? ReadString(input, length, value)
                    : ReadArray(input, length, value, depth, keep);
}

// Most replies are a whole string, or a number that is not negative. Returns 0 for any other.
size_t ReadUsual(std::string_view input, RespValue& value) {
  constexpr size_t kLineBytesMax = 18;
  if (input.empty() || (input[0] != '$' && input[0] != ':')) return 0;
  const size_t limit = std::min(input.size(), kLineBytesMax);
  size_t number = 0;
  size_t at = 1;
  for (; at < limit && input[at] >= '0' && input[at] <= '9'; ++at)
    number = 10 * number + (input[at] - '0');
  const auto ends_at = [&](size_t end) {
    return end + 2 <= input.size() && input[end] == '\r' && input[end + 1] == '\n';
  };
  const bool is_string = input[0] == '$';
  if (at == 1 || !ends_at(at) || (is_string && !ends_at(at + 2 + number))) return 0;
  value.type = is_string ? Type::kString : Type::kInteger;
  value.text = is_string ? std::string_view(&input[at + 2], number) : std::string_view();
  value.integer = is_string ? 0 : static_cast<int64_t>(number);
  value.is_nil_array = false;
  return is_string ? at + number + 4 : at + 2;
}

// The tag of a value that is framed in the same way.
char AsInResp2(char tag) {
  if (tag == '%' || tag == '~') return '*';
  if (tag == '=') return '$';
  return tag == '_' || tag == ',' || tag == '#' || tag == '(' ? '+' : tag;
}

RespRead ReadFirst(std::string_view input, RespValue& value, bool keep) {
  std::string_view rest = input;
  const Status status = Read(rest, value, 0, keep);
  return {status, status == Status::kComplete ? input.size() - rest.size() : 0};
}

}  // namespace

RespRead ReadResp(std::string_view input, RespValue& value) {
  if (const size_t size = value.elements.empty() ? ReadUsual(input, value) : 0)
    return {Status::kComplete, size};
  return ReadFirst(input, value, true);
}

bool RespScanner::HasWhole(size_t replies, std::string_view input) {
  for (; values_begun_ < replies + elements_; ++values_begun_) {
    const size_t end = input.find('\n', next_);
    if (end == std::string_view::npos) return false;
    const char tag = knows_resp3_ ? AsInResp2(input[next_]) : input[next_];
    int64_t length = -1;
    if (tag == '$' || tag == '*') {
      std::from_chars(input.data() + next_ + 1, input.data() + end, length);
    } else if (tag != '+' && tag != '-' && tag != ':') {
      return true;
    }
    if (length > kLengthMax) return true;
    if (input[next_] == '%') length *= 2;
    next_ = end + 1;
    if (length >= 0 && tag == '$') next_ += static_cast<size_t>(length) + 2;
    if (length >= 0 && tag == '*') elements_ += static_cast<size_t>(length);
  }
  return next_ <= input.size();
}

RespRead MeasureResp(std::string_view input) {
  RespValue discarded;
  return ReadFirst(input, discarded, false);
}

}  // namespace gimbal
