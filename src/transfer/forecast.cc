#include "transfer/forecast.h"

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
  return time > 0 && time < kTimeMax && word == std::to_string(time);
}

bool IsAScore(std::string_view word) {
  constexpr size_t kDigitsMax = 32;
  double score = 0;
  const auto [end, error] = std::from_chars(word.begin(), word.end(), score);
  return error == std::errc() && end == word.end() && word.size() <= kDigitsMax &&
         (score == 0 || std::isnormal(score));
}

bool Always(Args /*args*/) { return true; }
bool HasOneKey(Args args) { return args.size() == 2; }
bool HasPairs(Args args) { return args.size() % 2 == 0; }
bool HasATime(Args args) { return IsATime(args[2]); }
bool HasOnlyATime(Args args) { return args.size() == 3 && HasATime(args); }

bool HasAtMostAnExpiry(Args args) {
  const auto is_the_option = [&](std::string_view word) { return IsWord(args[3], word); };
  return args.size() == 3 ||
         (args.size() == 5 && IsATime(args[4]) &&
          std::ranges::any_of(std::array{"ex", "px", "exat", "pxat"}, is_the_option));
}

bool HasScoredMembers(Args args) {
  for (size_t i = 2; i < args.size(); i += 2) {
    if (!IsAScore(args[i])) return false;
  }
  return HasPairs(args);
}

struct Form {
  std::string_view name;
  bool (*fits)(Args);
  PlainWrite write;
};

constexpr auto kForms = std::to_array<Form>({
    {"set", HasAtMostAnExpiry, {"", "string"}},
    {"setex", HasATime, {"", "string"}},
    {"psetex", HasATime, {"", "string"}},
    {"del", HasOneKey, {"", "none"}},
    {"unlink", HasOneKey, {"", "none"}},
    {"expire", HasOnlyATime, {}},
    {"pexpire", HasOnlyATime, {}},
    {"expireat", HasOnlyATime, {}},
    {"pexpireat", HasOnlyATime, {}},
    {"persist", Always, {}},
    {"hset", HasPairs, {"hash", "hash"}},
    {"hmset", HasPairs, {"hash", "hash"}},
    {"hsetnx", Always, {"hash", "hash"}},
    {"hdel", Always, {"hash", ""}},
    {"lpush", Always, {"list", "list"}},
    {"rpush", Always, {"list", "list"}},
    {"sadd", Always, {"set", "set"}},
    {"srem", Always, {"set", ""}},
    {"zadd", HasScoredMembers, {"zset", "zset"}},
    {"zrem", Always, {"zset", ""}},
});

}  // namespace

std::optional<PlainWrite> AsPlainWrite(const Command& command, Args args) {
  const auto* form = std::ranges::find(kForms, command.name, &Form::name);
  if (form == kForms.end() || !form->fits(args) || !IsSmall(args)) return std::nullopt;
  return form->write;
}

void Forecast::NoteType(const std::string& key, std::string_view type) {
  types_[SlotOfKey(key)][key] = type;
}

bool Forecast::Succeeds(const std::string& key, const std::optional<PlainWrite>& write) {
  auto& types = types_[SlotOfKey(key)];
  if (!write) {
    // It may write any key of its slot.
    types.clear();
    return false;
  }
  std::string& type = types[key];
  const bool fits = write->needs.empty() || type == write->needs || type == "none";
  if (!write->leaves.empty()) type = write->leaves;
  return fits;
}

}  // namespace gimbal::transfer
