#include "disk/log_format.h"

#include <fmt/format.h>

#include <charconv>

namespace gimbal {

std::optional<LogFileName> LogFileName::Parse(std::string_view name) {
  constexpr size_t kDigits = 16;
  const size_t tail_size = LogFileName{}.ToString().size();
  if (name.size() <= tail_size) return std::nullopt;
  LogFileName parsed{.server = std::string(name.substr(0, name.size() - tail_size))};
  const char* stream = name.data() + parsed.server.size() + 1;
  const char* position = stream + kDigits + 1;
  std::from_chars(stream, stream + kDigits, parsed.stream, 16);
  std::from_chars(position, position + kDigits, parsed.position, 16);
  return parsed.ToString() == name ? std::optional(parsed) : std::nullopt;
}

std::string LogFileName::ToString() const {
  return fmt::format("{}.{:016x}.{:016x}.log", server, stream, position);
}

}  // namespace gimbal
