#include "command/arguments.h"

#include <fmt/format.h>

#include <algorithm>

namespace gimbal {

std::optional<int64_t> IntegerArgument(std::string_view text, Reply& reply) {
  const std::optional<int64_t> value = ParseInteger(text);
  if (!value) reply.Error(kNotAnInteger);
  return value;
}

void ReplyWrongArity(std::string_view command, Reply& reply) {
  reply.Error(fmt::format("ERR wrong number of arguments for '{}' command", command));
}

std::string_view Excerpt(std::string_view argument, size_t bytes_max) {
  return argument.substr(0, std::min(bytes_max, argument.find('\0')));
}

}  // namespace gimbal
