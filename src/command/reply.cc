#include "command/reply.h"

#include <algorithm>
#include <charconv>

namespace gimbal {

void Reply::Header(char type, int64_t number) {
  char line[24];
  line[0] = type;
  char* end = std::to_chars(line + 1, line + sizeof(line) - 2, number).ptr;
  *end++ = '\r';
  *end++ = '\n';
  Raw({line, end});
}

void Reply::Simple(std::string_view text) {
  Charge(text.size());
  out_.append("+").append(text).append("\r\n");
}

void Reply::Error(std::string_view text) {
  Charge(text.size());
  const auto start = static_cast<ptrdiff_t>(out_.size());
  out_.append("-").append(text);
  // Errors quote what the client sent, which must not end the line early.
  std::replace_if(
      out_.begin() + start, out_.end(), [](char c) { return c == '\r' || c == '\n'; }, ' ');
  out_.append("\r\n");
}

void Reply::Integer(int64_t value) { Header(':', value); }

void Reply::Bulk(std::string_view bytes) {
  Header('$', std::ssize(bytes));
  Raw(bytes);
  out_.push_back('\r');
  out_.push_back('\n');
}

void Reply::Double(std::string_view digits) {
  if (!Resp3()) return Bulk(digits);
  Charge(digits.size());
  out_.append(",").append(digits).append("\r\n");
}

void Reply::Text(std::string_view text, std::string_view format) {
  if (!Resp3()) return Bulk(text);
  std::string head = "   :";
  format.copy(head.data(), head.size() - 1);
  Header('=', std::ssize(head) + std::ssize(text));
  Charge(text.size());
  out_.append(head).append(text).append("\r\n");
}

void Reply::Nil() { Raw(Resp3() ? "_\r\n" : "$-1\r\n"); }

void Reply::NilArray() { Raw(Resp3() ? "_\r\n" : "*-1\r\n"); }

void Reply::Array(size_t elements) { Header('*', static_cast<int64_t>(elements)); }

void Reply::Set(size_t elements) { Header(Resp3() ? '~' : '*', static_cast<int64_t>(elements)); }

void Reply::Map(size_t pairs) {
  if (!Resp3()) return Array(2 * pairs);
  Header('%', static_cast<int64_t>(pairs));
}

}  // namespace gimbal
