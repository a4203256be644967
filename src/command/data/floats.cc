#include "command/data/floats.h"

#include <absl/strings/ascii.h>

#include <cerrno>
#include <cfloat>
#include <charconv>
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

// Sets errno as strtod() does.
std::optional<double> ParseDouble(std::string_view text, WorkMeter& meter) {
  if (text.size() >= kFloatBytesMax) return std::nullopt;
  meter.Charge(20ns + std::ssize(text) * 5ns);
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  errno = 0;
  if (error != std::errc{} || end != text.end()) {
    const std::string terminated(text);
    meter.Charge(500ns + std::ssize(text) * 10ns);
    char* stop = nullptr;
    value = std::strtod(terminated.c_str(), &stop);
    if (stop != terminated.c_str() + text.size()) return std::nullopt;
  }
  return std::isnan(value) ? std::nullopt : std::optional(value);
}

}  // namespace

std::optional<double> ParseScore(std::string_view text, WorkMeter& meter) {
  if (text.empty() || absl::ascii_isspace(text.front())) return std::nullopt;
  const std::optional<double> score = ParseDouble(text, meter);
  const bool out_of_range = score && errno == ERANGE && (std::isinf(*score) || *score == 0);
  return out_of_range ? std::nullopt : score;
}

std::optional<double> ParseScoreBound(std::string_view text, WorkMeter& meter) {
  return ParseDouble(text, meter);
}

// As printf's "%.17g". Most scores are times or counts, and integers are far quicker to print.
ScoreDigits::ScoreDigits(double score, WorkMeter& meter) {
  constexpr int kDigits = 17;
  const bool is_integer = std::abs(score) < 1e17 && score == std::trunc(score);
  meter.Charge(is_integer ? 10ns : 100ns);
  const char* end =
      is_integer ? std::to_chars(digits_.begin(), digits_.end(), static_cast<int64_t>(score)).ptr
                 : std::to_chars(digits_.begin(), digits_.end(), score, std::chars_format::general,
                                 kDigits)
                       .ptr;
  size_ = end - digits_.data();
}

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
