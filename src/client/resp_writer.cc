#include "client/resp_writer.h"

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

void AppendCommand(std::initializer_list<std::string_view> arguments, std::string& out) {
  AppendCommandHeader(arguments.size(), out);
  for (std::string_view argument : arguments) AppendArgument(argument, out);
}

void AppendWords(std::span<const std::string> words, std::string& out) {
  AppendCommandHeader(words.size(), out);
  for (const std::string& word : words) AppendArgument(word, out);
}

}  // namespace gimbal
