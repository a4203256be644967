#include "command/data/floats.h"

#include <absl/strings/ascii.h>

#include <cerrno>
#include <cmath>
#include <cstdio>
#include <cstdlib>

namespace gimbal {
namespace {

constexpr size_t kFloatBytesMax = 5 * 1024;

std::string FormatFloat(long double value) {
  std::string text(kFloatBytesMax, '\0');
  text.resize(std::snprintf(text.data(), text.size(), "%.17Lf", value));
  text.erase(text.find_last_not_of('0') + 1);
  if (text.back() == '.') text.pop_back();
  return text == "-0" ? "0" : text;
}

}  // namespace

std::optional<long double> ParseFloat(std::string_view text) {
  if (text.empty() || text.size() >= kFloatBytesMax || absl::ascii_isspace(text.front())) {
    return std::nullopt;
  }
  const std::string terminated(text);
  char* end = nullptr;
  errno = 0;
  const long double value = std::strtold(terminated.c_str(), &end);
  const bool out_of_range = errno == ERANGE && (std::isinf(value) || value == 0);
  if (end != terminated.c_str() + text.size() || out_of_range || std::isnan(value)) {
    return std::nullopt;
  }
  return value;
}

std::optional<std::string> AddFloatsOrRefuse(long double value, long double increment,
                                             Reply& reply) {
  if (std::isfinite(value + increment)) return FormatFloat(value + increment);
  reply.Error("ERR increment would produce NaN or Infinity");
  return std::nullopt;
}

}  // namespace gimbal
