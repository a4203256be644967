#include "command/glob.h"

#include <algorithm>
#include <cstdint>
#include <optional>
#include <tuple>
#include <utility>

namespace gimbal {
namespace {

constexpr Duration kWorkPerStep = 3ns;

uint8_t TakeByte(std::string_view& pattern) {
  const char c = pattern.front();
  pattern.remove_prefix(1);
  return static_cast<uint8_t>(c);
}

// Takes what follows a '['. A class that is never closed runs to the end of the pattern.
bool TakeClass(std::string_view& pattern, uint8_t byte) {
  const bool negated = pattern.starts_with('^');
  if (negated) pattern.remove_prefix(1);
  bool found = false;
  while (!pattern.empty()) {
    const uint8_t c = TakeByte(pattern);
    if (c == ']') break;
    if (c == '\\' && !pattern.empty()) {
      found |= TakeByte(pattern) == byte;
    } else if (pattern.size() >= 2 && pattern.front() == '-') {
      pattern.remove_prefix(1);
      const uint8_t other = TakeByte(pattern);
      found |= std::min(c, other) <= byte && byte <= std::max(c, other);
    } else {
      found |= c == byte;
    }
  }
  return found != negated;
}

// Takes one element other than '*', and returns whether it matches.
bool TakeElement(std::string_view& pattern, uint8_t byte) {
  const uint8_t c = TakeByte(pattern);
  if (c == '?') return true;
  if (c == '[') return TakeClass(pattern, byte);
  return (c == '\\' && !pattern.empty() ? TakeByte(pattern) : c) == byte;
}

}  // namespace

bool GlobMatches(std::string_view pattern, std::string_view text, WorkMeter& meter) {
  // Only the latest star ever needs to take more: what follows it, and where it stopped.
  std::optional<std::pair<std::string_view, std::string_view>> star;
  while (!text.empty()) {
    if (pattern.starts_with('*')) {
      pattern.remove_prefix(1);
      meter.Charge(kWorkPerStep);
      if (pattern.empty()) return true;
      star = {pattern, text};
      continue;
    }
    const int64_t before = std::ssize(pattern);
    const bool fits = !pattern.empty() && TakeElement(pattern, static_cast<uint8_t>(text.front()));
    meter.Charge(std::max<int64_t>(1, before - std::ssize(pattern)) * kWorkPerStep);
    if (fits) {
      text.remove_prefix(1);
    } else if (star) {
      star->second.remove_prefix(1);
      std::tie(pattern, text) = *star;
    } else {
      return false;
    }
  }
  for (; pattern.starts_with('*'); pattern.remove_prefix(1)) meter.Charge(kWorkPerStep);
  return pattern.empty();
}

}  // namespace gimbal
