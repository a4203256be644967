#include "command/data/once_name.h"

#include "base/once.h"
#include "command/arguments.h"
#include "command/data/handlers.h"

namespace gimbal {
namespace {

uint64_t UncheckedNumber(std::string_view text) {
  uint64_t number = 0;
  for (const char digit : text) {
    if (digit == once::kBornMark) break;
    number = number * 10 + static_cast<uint64_t>(digit - '0');
  }
  return number;
}

}  // namespace

LikelyKeys GuessKeys(Args args) {
  const auto name_at = [args](size_t at) {
    const bool is_on_a_track = args[at + 2].starts_with(once::kTrackMark);
    return OutcomeKey({UncheckedNumber(args[at + 1]),
                       is_on_a_track ? once::kSequenceOfATrack : UncheckedNumber(args[at + 2])});
  };
  const auto is_once = [](std::string_view word) { return IsWord(word, "once"); };
  if (args.size() <= kOnceWords) return {args[1]};
  if (args.size() > kOnceWords + 1 && is_once(args[0])) return {args[kOnceWords + 1], name_at(0)};
  // As an option it usually comes last, or just before SINCE.
  for (const size_t from_end : {3, 5}) {
    if (is_once(args[args.size() - from_end])) return {args[1], name_at(args.size() - from_end)};
  }
  return {args[1]};
}

}  // namespace gimbal
