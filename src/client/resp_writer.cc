#include "client/resp_writer.h"

#include <algorithm>
#include <charconv>
#include <iterator>

namespace gimbal {
namespace {

void AppendLength(char tag, size_t length, std::string& out) {
  char line[24] = {tag};
  char* end = std::to_chars(line + 1, line + 21, length).ptr;
  *end++ = '\r';
  *end++ = '\n';
  out.append(line, static_cast<size_t>(end - line));
}

}  // namespace

void AppendCommandHeader(size_t argument_count, std::string& out) {
  AppendLength('*', argument_count, out);
}

void AppendArgument(std::string_view argument, std::string& out) {
  AppendLength('$', argument.size(), out);
  out.append(argument).append("\r\n");
}

void AppendArgument(uint64_t argument, std::string& out) {
  char digits[20];
  AppendArgument({digits, std::to_chars(digits, std::end(digits), argument).ptr}, out);
}

void AppendArguments(std::span<const std::string_view> arguments, std::string& out) {
  constexpr size_t kDigitsMax = 10;
  size_t bytes = out.size();
  for (const std::string_view argument : arguments) bytes += argument.size() + kDigitsMax + 5;
  const size_t had = out.size();
  out.resize(bytes);
  char* at = &out[had];
  for (const std::string_view argument : arguments) {
    *at++ = '$';
    at = std::to_chars(at, at + kDigitsMax, static_cast<uint32_t>(argument.size())).ptr;
    at = std::copy_n("\r\n", 2, at);
    at = std::copy_n("\r\n", 2, std::copy_n(argument.data(), argument.size(), at));
  }
  out.resize(at - out.data());
}

void AppendCommand(std::initializer_list<std::string_view> arguments, std::string& out) {
  AppendCommandHeader(arguments.size(), out);
  for (std::string_view argument : arguments) AppendArgument(argument, out);
}

void AppendWords(std::span<const std::string> words, std::string& out) {
  AppendCommandHeader(words.size(), out);
  for (const std::string& word : words) AppendArgument(word, out);
}

}  // namespace gimbal
