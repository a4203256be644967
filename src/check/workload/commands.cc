#include "check/workload/commands.h"

#include <fmt/format.h>

#include "check/workload/values.h"

namespace gimbal::check {
namespace {

constexpr int64_t kScoreStep = 100;

std::string KeyOfPart(const Spelling& spelling, std::string_view part) {
  return fmt::format("{{{}}}{}", spelling.key_name, part);
}

Command OnStrings(const Operation& op, const Spelling& spelling) {
  Command command{std::string(NameOf(op.verb))};
  const auto add = [&](const auto&... words) { (command.push_back(fmt::to_string(words)), ...); };
  const auto add_key = [&](std::string_view key) {
    add(key);
    if (op.IsPut()) add(EncodeValue(op.value, spelling.value_bytes));
  };
  if (op.verb == Verb::kMGet || op.verb == Verb::kMSet) {
    for (const std::string_view part : kParts) add_key(KeyOfPart(spelling, part));
  } else {
    add_key(spelling.key_name);
  }
  if (op.condition == Condition::kIfAbsent) add("NX");
  if (op.condition == Condition::kIfPresent) add("XX");
  if (op.condition == Condition::kIfVersion) add("IFVERSION", op.if_version);
  if (op.ttl_ms != 0) add("PX", op.ttl_ms);
  if (op.once != 0) add("ONCE", spelling.once_client, op.once);
  return command;
}

Command OnAHash(const Operation& op, const Spelling& spelling) {
  const std::string key(spelling.key_name);
  if (op.verb == Verb::kGet) return {"HGET", key, "count"};
  if (op.verb == Verb::kIncr) return {"HINCRBY", key, "count", "1"};
  Command command{op.IsRead() ? "HMGET" : op.IsPut() ? "HSET" : "HDEL", key};
  for (const std::string_view part : kParts) {
    command.emplace_back(part);
    if (op.IsPut()) command.push_back(EncodeValue(op.value, spelling.value_bytes));
  }
  return command;
}

Command OnALargeCollection(const Operation& op, const Spelling& spelling) {
  const std::string key(spelling.key_name);
  const bool is_hash = op.form == Form::kLargeHash;
  if (!is_hash && op.IsRead()) return {"ZRANGE", key, "0", "-1", "WITHSCORES"};
  if (!is_hash && op.IsDelete()) return {"ZREMRANGEBYSCORE", key, "-inf", "+inf"};
  Command command{!is_hash ? "ZADD" : op.IsRead() ? "HMGET" : op.IsPut() ? "HSET" : "HDEL", key};
  for (size_t i = 0; i < kLargeElements; ++i) {
    if (!is_hash) command.push_back(std::to_string(ScoreOfMember(op.value, i)));
    command.push_back(is_hash ? NameOfElement(i) : NameOfMember(op.value, i));
    if (is_hash && op.IsPut()) command.push_back(EncodeValue(op.value, spelling.value_bytes % 64));
  }
  return command;
}

// The writes reply as HSET and HDEL of every element would, and the reads as HMGET.
std::string_view ScriptOnAListOrSet(const Operation& op) {
  if (op.form == Form::kList) {
    if (op.IsDelete()) return "return #(redis.call('lpop', KEYS[1], 1000) or {})";
    if (op.IsRead()) {
      return "local all = redis.call('lrange', KEYS[1], 0, -1) "
             "for i = #all + 1, ARGV[1] do all[i] = false end return all";
    }
    return "local new = {} for i = 1, ARGV[1] do new[i] = ARGV[2] end "
           "local length = redis.call('rpush', KEYS[1], unpack(new)) "
           "redis.call('ltrim', KEYS[1], -#new, -1) return 2 * #new - length";
  }
  if (op.IsDelete()) return "return #redis.call('spop', KEYS[1], 1000)";
  if (op.IsRead()) {
    return "local all = redis.call('smembers', KEYS[1]) "
           "for i = 1, math.max(#all, ARGV[1]) do all[i] = all[i] and all[i]:sub(3) or false end "
           "return all";
  }
  return "local old, new = redis.call('smembers', KEYS[1]), {} "
         "for i = 1, ARGV[1] do new[i] = (10 + i) .. ARGV[2] end "
         "redis.call('sadd', KEYS[1], 'stays') redis.call('srem', KEYS[1], '', unpack(old)) "
         "redis.call('sadd', KEYS[1], unpack(new)) redis.call('srem', KEYS[1], 'stays') "
         "return #new - #old";
}

Command OnAListOrSet(const Operation& op, const Spelling& spelling) {
  constexpr uint32_t kElementBytes = 64;
  Command command{op.IsRead() ? "EVAL_RO" : "EVAL", std::string(ScriptOnAListOrSet(op)), "1",
                  spelling.key_name, std::to_string(kLargeElements)};
  if (op.IsPut()) command.push_back(EncodeValue(op.value, kElementBytes));
  return command;
}

std::vector<Command> InATransaction(const Operation& op, const Spelling& spelling) {
  std::vector<Command> commands{{"MULTI"}};
  for (const std::string_view part : kParts) {
    const std::string name = op.IsRead() ? "GET" : op.IsPut() ? "SET" : "DEL";
    const std::string key = KeyOfPart(spelling, part);
    commands.push_back(part == kParts.back() ? Command{"H" + name, key, "field"}
                                             : Command{name, key});
    if (op.IsPut()) commands.back().push_back(EncodeValue(op.value, spelling.value_bytes));
  }
  commands.push_back({"EXEC"});
  return commands;
}

// If EXEC goes ahead, the two reads must agree.
std::vector<Command> AfterAWatch(const Operation& op, const Spelling& spelling) {
  const std::string key(spelling.key_name);
  return {{"WATCH", key}, {"GET", key}, {"MULTI"}, {"GET", key}, OnStrings(op, spelling), {"EXEC"}};
}

// Each does what the verb's own command does, in steps that are right only if they are atomic.
std::string_view ScriptFor(Verb verb) {
  switch (verb) {
    case Verb::kGet:
      return "return redis.call('get', KEYS[1])";
    case Verb::kMGet:
      return "local all = {} for i, key in ipairs(KEYS) do all[i] = redis.call('get', key) end "
             "return all";
    case Verb::kSet:
      return "local found = redis.call('exists', KEYS[1]) == 1 "
             "if ARGV[2] == (found and 'NX' or 'XX') then return false end "
             "return redis.call('set', KEYS[1], unpack(ARGV))";
    case Verb::kMSet:
      return "for _, key in ipairs(KEYS) do redis.call('set', key, ARGV[1]) end return {ok = 'OK'}";
    case Verb::kDel:
      return "return redis.call('get', KEYS[1]) and redis.call('del', KEYS[1]) or 0";
    case Verb::kIncr:
      return "local n = (redis.call('get', KEYS[1]) or 0) + 1 redis.call('set', KEYS[1], n) return "
             "n";
    default:
      return {};
  }
}

Command InAScript(const Operation& op, const Spelling& spelling) {
  Command command{op.IsRead() ? "EVAL_RO" : "EVAL", std::string(ScriptFor(op.verb))};
  if (op.verb == Verb::kMGet || op.verb == Verb::kMSet) {
    command.push_back(std::to_string(kParts.size()));
    for (const std::string_view part : kParts) command.push_back(KeyOfPart(spelling, part));
    if (op.IsPut()) command.push_back(EncodeValue(op.value, spelling.value_bytes));
  } else {
    const Command plain = OnStrings(op, spelling);
    command.emplace_back("1");
    command.insert(command.end(), plain.begin() + 1, plain.end());
  }
  return command;
}

}  // namespace

bool HasAScript(Verb verb) { return !ScriptFor(verb).empty(); }

std::string NameOfElement(size_t index) { return fmt::format("{:.>40}", index); }

std::string NameOfMember(ValueId value, size_t rank) {
  return NameOfElement((value + rank * (value % 2 == 0 ? 7 : 25)) % kLargeElements);
}

// A score has 53 bits. So the lower half of the members carry the value's high bits, and the upper
// half its low bits.
int64_t ScoreOfMember(ValueId value, size_t rank) {
  const auto high = static_cast<int64_t>(value >> 32);
  const auto low = static_cast<int64_t>(value & UINT32_MAX);
  return (rank < kLargeElements / 2 ? -1 - high : low) * kScoreStep + static_cast<int64_t>(rank);
}

ValueId ValueOfScores(int64_t lowest, int64_t highest) {
  return static_cast<ValueId>(-1 - lowest / kScoreStep) << 32 |
         static_cast<ValueId>(highest / kScoreStep);
}

std::vector<Command> CommandsFor(const Operation& op, const Spelling& spelling) {
  if (op.form >= Form::kList) return {OnAListOrSet(op, spelling)};
  if (IsLarge(op.form)) return {OnALargeCollection(op, spelling)};
  if (op.form == Form::kScript) return {InAScript(op, spelling)};
  if (op.form == Form::kTransaction) return InATransaction(op, spelling);
  if (op.form == Form::kWatched) return AfterAWatch(op, spelling);
  return {op.form == Form::kHash ? OnAHash(op, spelling) : OnStrings(op, spelling)};
}

}  // namespace gimbal::check
