#include "base/wait_aof.h"

#include <charconv>
#include <cstdint>
#include <optional>

namespace gimbal {
namespace {

std::optional<int64_t> WholeNumberIn(std::string_view word) {
  int64_t number = 0;
  const auto [end, error] = std::from_chars(word.begin(), word.end(), number);
  return error == std::errc() && end == word.end() ? std::optional(number) : std::nullopt;
}

}  // namespace

WaitAofArguments WaitAofArguments::Of(std::span<const std::string_view> words) {
  constexpr std::chrono::milliseconds kCentury = std::chrono::years(100);
  if (words.size() != 4) return {.error = "ERR wrong number of arguments for 'waitaof' command"};
  const std::optional<int64_t> local = WholeNumberIn(words[1]);
  const std::optional<int64_t> replicas = WholeNumberIn(words[2]);
  const std::optional<int64_t> ms = WholeNumberIn(words[3]);
  if (!local) return {.error = "ERR value is not an integer or out of range"};
  if (*local < 0 || *local > 1)
    return {.error = "ERR value is out of range, value must between 0 and 1"};
  if (!replicas || *replicas < 0) return {.error = "ERR value is out of range, must be positive"};
  if (!ms) return {.error = "ERR timeout is not an integer or out of range"};
  if (*ms < 0) return {.error = "ERR timeout is negative"};
  return {.wanted = {static_cast<size_t>(*local), static_cast<size_t>(*replicas)},
          .timeout = *ms == 0 ? kCentury : std::min(std::chrono::milliseconds(*ms), kCentury)};
}

}  // namespace gimbal
