#include "command/data/floats.h"

#include <absl/strings/ascii.h>

#include <cerrno>
#include <cfloat>
#include <cmath>
#include <cstdio>
#include <cstdlib>

namespace gimbal {
namespace {

constexpr size_t kFloatBytesMax = 5 * 1024;

// Converting takes arithmetic on numbers that have as many digits as the exponent is large.
Duration WorkToConvert(long double value) {
  return 500ns + (std::isfinite(value) && value != 0 ? std::abs(std::ilogb(value)) : 0) * 50ns;
}

std::string FormatFloat(long double value, WorkMeter& meter) {
  meter.Charge(WorkToConvert(value));
  std::string text(kFloatBytesMax, '\0');
  text.resize(std::snprintf(text.data(), text.size(), "%.17Lf", value));
  text.erase(text.find_last_not_of('0') + 1);
  if (text.back() == '.') text.pop_back();
  return text == "-0" ? "0" : text;
}

}  // namespace

std::optional<long double> ParseFloat(std::string_view text, WorkMeter& meter) {
  if (text.empty() || text.size() >= kFloatBytesMax || absl::ascii_isspace(text.front())) {
    return std::nullopt;
  }
  const std::string terminated(text);
  char* end = nullptr;
  errno = 0;
  const long double value = std::strtold(terminated.c_str(), &end);
  const bool out_of_range = errno == ERANGE && (std::isinf(value) || value == 0);
  meter.Charge(WorkToConvert(out_of_range ? LDBL_MAX : value) + std::ssize(text) * 10ns);
  if (end != terminated.c_str() + text.size() || out_of_range || std::isnan(value)) {
    return std::nullopt;
  }
  return value;
}

std::optional<std::string> AddFloatsOrRefuse(long double value, long double increment,
                                             WorkMeter& meter, Reply& reply) {
  if (std::isfinite(value + increment)) return FormatFloat(value + increment, meter);
  reply.Error("ERR increment would produce NaN or Infinity");
  return std::nullopt;
}

}  // namespace gimbal
