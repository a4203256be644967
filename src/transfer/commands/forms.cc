#include "transfer/commands/forms.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

#include "command/arguments.h"

namespace gimbal::transfer {
namespace {

// Within the limits of keys, names and values alike.
constexpr size_t kPlainWordBytesMax = 60 * 1024;
// Far within the work that one request may do, in a collection of any size.
constexpr size_t kPlainWordsMax = 2048;
constexpr size_t kPlainBytesMax = 256 * 1024;

bool IsSmall(Args args) {
  size_t bytes = 0;
  for (const std::string_view word : args) {
    if (word.size() > kPlainWordBytesMax) return false;
    bytes += word.size();
  }
  return args.size() <= kPlainWordsMax && bytes <= kPlainBytesMax;
}

bool IsATime(std::string_view word) {
  // It overflows in no unit.
  constexpr int64_t kTimeMax = 10'000'000'000'000;
  const int64_t time = ParseInteger<int64_t>(word).value_or(0);
  return time > 0 && time < kTimeMax;
}

bool Always(Args /*args*/) { return true; }
bool HasOneKey(Args args) { return args.size() == 2; }
bool HasPairs(Args args) { return args.size() % 2 == 0; }
bool HasATime(Args args) { return IsATime(args[2]); }
bool HasOnlyATime(Args args) { return args.size() == 3 && HasATime(args); }
bool EndsInAnInteger(Args args) { return ParseInteger(args.back()).has_value(); }
bool EndsInAFloat(Args args) { return ParsePlainFloat(args.back()).has_value(); }
bool HasAScore(Args args) { return ParsePlainFloat(args[2]).has_value(); }

bool HasFieldsAndATime(Args args) {
  return HasATime(args) && IsWord(args[3], "fields") &&
         ParseInteger<size_t>(args[4]) == args.size() - 5;
}

// A field's deadline has 48 bits.
bool HasFieldsAndSeconds(Args args) { return HasFieldsAndATime(args) && args[2].size() <= 11; }

bool HasAPlaceAndABit(Args args) {
  return ParseInteger<size_t>(args[2]).value_or(SIZE_MAX) < 8 * kValueBytesMax &&
         (args[3] == "0" || args[3] == "1");
}

bool IsAtMostAnExpiry(Args words) {
  const auto is_the_option = [&](std::string_view word) { return IsWord(words[0], word); };
  return words.empty() ||
         (words.size() == 2 && IsATime(words[1]) &&
          std::ranges::any_of(std::array{"ex", "px", "exat", "pxat"}, is_the_option));
}

bool HasAtMostAnExpiry(Args args) { return IsAtMostAnExpiry(args.subspan(3)); }

bool HasACondition(Args args) {
  const auto is_one = [](std::string_view word) {
    return IsWord(word, "nx") || IsWord(word, "xx");
  };
  const Args options = args.subspan(3);
  return !options.empty() &&
         ((is_one(options.front()) && IsAtMostAnExpiry(options.subspan(1))) ||
          (is_one(options.back()) && IsAtMostAnExpiry(options.first(options.size() - 1))));
}

bool HasScoredMembers(Args args) {
  for (size_t i = 2; i < args.size(); i += 2) {
    if (!ParsePlainFloat(args[i])) return false;
  }
  return HasPairs(args);
}

using enum Form::Effect;
constexpr bool kJoins = true;

constexpr auto kForms = std::to_array<Form>({
    {"set", HasAtMostAnExpiry, kSetsNextWord},
    {"hset", HasPairs, kSetsFields, KeyType::kHash, kJoins},
    {"hincrby", EndsInAnInteger, kAddsAnInteger, KeyType::kHash},
    {"incr", Always, kAddsAnInteger, KeyType::kString},
    {"incrby", EndsInAnInteger, kAddsAnInteger, KeyType::kString},
    {"decr", Always, kAddsAnInteger, KeyType::kString},
    {"decrby", EndsInAnInteger, kAddsAnInteger, KeyType::kString},
    {"incrbyfloat", EndsInAFloat, kAddsAFloat, KeyType::kString},
    {"hincrbyfloat", EndsInAFloat, kAddsAFloat, KeyType::kHash},
    {"set", HasACondition, kMaySet},
    {"setnx", Always, kMaySet},
    {"setex", HasATime, kSetsLastWord},
    {"psetex", HasATime, kSetsLastWord},
    {"del", HasOneKey, kDeletes},
    {"unlink", HasOneKey, kDeletes},
    {"expire", HasOnlyATime, kRemovesSome},
    {"pexpire", HasOnlyATime, kRemovesSome},
    {"expireat", HasOnlyATime, kRemovesSome},
    {"pexpireat", HasOnlyATime, kRemovesSome},
    {"persist", Always, kRemovesSome},
    {"hmset", HasPairs, kSetsFields, KeyType::kHash, kJoins},
    {"hsetnx", Always, kSetsFields, KeyType::kHash},
    {"hdel", Always, kRemovesSome, KeyType::kHash},
    {"lpush", Always, kAddsElements, KeyType::kList, kJoins},
    {"rpush", Always, kAddsElements, KeyType::kList, kJoins},
    {"sadd", Always, kAddsElements, KeyType::kSet, kJoins},
    {"srem", Always, kRemovesSome, KeyType::kSet},
    {"zadd", HasScoredMembers, kAddsElements, KeyType::kSortedSet, kJoins},
    {"zincrby", HasAScore, kAddsElements, KeyType::kSortedSet},
    {"zrem", Always, kRemovesSome, KeyType::kSortedSet},
    {"hexpire", HasFieldsAndSeconds, kRemovesSome, KeyType::kHash},
    {"hexpireat", HasFieldsAndSeconds, kRemovesSome, KeyType::kHash},
    {"hpexpire", HasFieldsAndATime, kRemovesSome, KeyType::kHash},
    {"hpexpireat", HasFieldsAndATime, kRemovesSome, KeyType::kHash},
    {"setbit", HasAPlaceAndABit, kChangesBytes, KeyType::kString},
    {"pfadd", Always, kChangesBytes, KeyType::kSketch, kJoins},
});

}  // namespace

std::optional<FormId> FormOf(const Command& command, Args args) {
  const auto* form = std::ranges::find_if(
      kForms, [&](const Form& one) { return one.name == command.name && one.fits(args); });
  if (form == kForms.end() || !IsSmall(args)) return std::nullopt;
  return static_cast<FormId>(form - kForms.begin());
}

bool ReplacesKeysOfOneSlot(const Command& command, Args args) {
  const bool sets = command.name == "mset" && !HasPairs(args);
  if (!(sets || command.name == "del" || command.name == "unlink") || !IsSmall(args)) return false;
  const Slot slot = SlotOfKey(args[1]);
  for (size_t i = 1; i < args.size(); i += command.keys.step) {
    if (SlotOfKey(args[i]) != slot) return false;
  }
  return true;
}

const Form& FormWith(FormId id) { return kForms[static_cast<size_t>(id)]; }

std::optional<double> ParsePlainFloat(std::string_view word) {
  constexpr size_t kDigitsMax = 32;
  double number = 0;
  const auto [end, error] = std::from_chars(word.begin(), word.end(), number);
  const bool is_plain = error == std::errc() && end == word.end() && word.size() <= kDigitsMax &&
                        (number == 0 || std::isnormal(number));
  return is_plain ? std::optional(number) : std::nullopt;
}

}  // namespace gimbal::transfer
