#include "command/request_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <charconv>
#include <cstdint>

#include "command/table.h"

namespace gimbal {
namespace {

using Status = RequestParser::Status;

// Enough for any length that is worth an error message of its own.
constexpr size_t kLengthDigitsMax = 18;

// Reads "<digits>\r\n" at `at`, and moves `at` past it.
inline Status ReadLength(std::string_view input, size_t& at, size_t& length) {
  size_t end = at;
  length = 0;
  for (; end < input.size() && input[end] >= '0' && input[end] <= '9'; ++end) {
    if (end - at == kLengthDigitsMax) return Status::kError;
    length = 10 * length + (input[end] - '0');
  }
  if (end + 2 > input.size()) return Status::kNeedMore;
  if (end == at || input[end] != '\r' || input[end + 1] != '\n') return Status::kError;
  at = end + 2;
  return Status::kRequest;
}

// Takes what follows a backslash inside double quotes; `line` is not empty.
char TakeEscape(std::string_view& line) {
  if (line.size() >= 3 && line[0] == 'x' && absl::ascii_isxdigit(line[1]) &&
      absl::ascii_isxdigit(line[2])) {
    uint8_t byte = 0;
    std::from_chars(line.data() + 1, line.data() + 3, byte, 16);
    line.remove_prefix(3);
    return static_cast<char>(byte);
  }
  const char letter = line.front();
  line.remove_prefix(1);
  const size_t known = std::string_view("nrtba").find(letter);
  return known == std::string_view::npos ? letter : "\n\r\t\b\a"[known];
}

// Moves the first word of `line` to the end of `out`. Returns false if its quotes are unbalanced.
bool TakeWord(std::string_view& line, std::string& out) {
  char quote = 0;
  while (!line.empty()) {
    const char c = line.front();
    line.remove_prefix(1);
    // As in Redis, other white space is skipped between words but does not end one.
    if (quote == 0 && (c == ' ' || c == '\t' || c == '\r' || c == '\n')) return true;
    if (quote != 0 && c == quote) return line.empty() || absl::ascii_isspace(line.front());
    if (quote == 0 && (c == '"' || c == '\'')) {
      quote = c;
    } else if (c == '\\' && !line.empty() && (quote == '"' || (quote != 0 && line[0] == quote))) {
      out.push_back(TakeEscape(line));
    } else {
      out.push_back(c);
    }
  }
  return quote == 0;
}

// With any method and any form of target. But `SET version HTTP/1.1` is a command.
bool IsRequestLine(std::string_view line) {
  const size_t first_space = line.find(' ');
  const size_t last_space = line.rfind(' ');
  if (first_space == last_space || !line.substr(last_space).starts_with(" HTTP/")) return false;
  const std::string_view target = line.substr(first_space + 1, last_space - first_space - 1);
  const Command* command = FindCommand(line.substr(0, first_space));
  return command == nullptr || command->arity == 2 || target.starts_with('/') || target == "*" ||
         target.substr(0, target.find(' ')).find("://") != std::string_view::npos;
}

// A request line, or the header that every request has.
bool IsHttp(std::string_view line) {
  return IsRequestLine(line) || absl::StartsWithIgnoreCase({line.data(), line.size()}, "POST ") ||
         absl::StartsWithIgnoreCase({line.data(), line.size()}, "Host:");
}

}  // namespace

Status RequestParser::Parse(std::string_view& input) {
  if (input.empty()) return Status::kNeedMore;
  return input.front() == '*' ? ParseArray(input) : ParseInline(input);
}

Status RequestParser::ParseArray(std::string_view& input) {
  // The views from earlier calls may point to where the bytes no longer are. So an unfinished
  // request is only followed to its end, and then read once more from its start.
  if (scanned_ != 0) {
    if (const Status status = ParseBulks(input); status != Status::kRequest) return status;
    scanned_ = 0;
  }
  size_t at = 1;
  const Status header = ReadLength(input, at, bulks_left_);
  if (header == Status::kNeedMore) return header;
  if (header == Status::kError) return Fail("invalid multibulk length");
  if (bulks_left_ > kArgsMax) return Fail("a request may have at most 65536 arguments");
  scanned_ = at;
  if (const Status status = ParseBulks(input); status != Status::kRequest) return status;
  input.remove_prefix(scanned_);
  scanned_ = 0;
  return Status::kRequest;
}

Status RequestParser::ParseBulks(std::string_view input) {
  args_.clear();
  for (; bulks_left_ > 0; --bulks_left_) {
    size_t at = scanned_;
    if (at >= input.size()) return Status::kNeedMore;
    if (input[at] != '$') return Fail(fmt::format("expected '$', got '{}'", input[at]));
    size_t length = 0;
    const Status header = ReadLength(input, ++at, length);
    if (header == Status::kNeedMore) return header;
    if (header == Status::kError) return Fail("invalid bulk length");
    const size_t end = at + length;
    if (end > kRequestBytesMax) {
      return Fail("request too large: it may have 8 MiB, a value 1 MiB and a key 64 KiB");
    }
    if (end + 2 > input.size()) return Status::kNeedMore;
    if (input[end] != '\r' || input[end + 1] != '\n') return Fail("expected CRLF after a bulk");
    args_.emplace_back(input.data() + at, length);
    scanned_ = end + 2;
  }
  return Status::kRequest;
}

// A stranger's page or link can make a program send this port a request of another protocol, with
// lines of the stranger's choice further in. So the first line of such a request ends the
// connection.
Status RequestParser::ParseInline(std::string_view& input) {
  if (!absl::ascii_isprint(input.front()) && !absl::ascii_isspace(input.front())) {
    return Fail("a request must begin with text; this port may not use TLS");
  }
  const size_t end = input.substr(0, kInlineBytesMax).find('\n', scanned_);
  if (end == std::string_view::npos) {
    scanned_ = input.size();
    return input.size() < kInlineBytesMax ? Status::kNeedMore : Fail("too big inline request");
  }
  std::string_view line = input.substr(0, end);
  if (IsHttp(line)) return Fail("this port does not speak HTTP");
  scanned_ = 0;
  args_.clear();
  words_.clear();
  // Words are never longer than their line, so they will not move.
  words_.reserve(line.size());
  while (!line.empty()) {
    if (absl::ascii_isspace(line.front())) {
      line.remove_prefix(1);
      continue;
    }
    const size_t start = words_.size();
    if (!TakeWord(line, words_)) return Fail("unbalanced quotes in request");
    args_.push_back(std::string_view(words_).substr(start));
  }
  input.remove_prefix(end + 1);
  return Status::kRequest;
}

Status RequestParser::Fail(std::string_view why) {
  error_ = fmt::format("ERR Protocol error: {}", why);
  return Status::kError;
}

}  // namespace gimbal
