#include "check/workload/commands.h"

#include <fmt/format.h>

#include "check/workload/values.h"

namespace gimbal::check {
namespace {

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

}  // namespace

std::vector<Command> CommandsFor(const Operation& op, const Spelling& spelling) {
  if (op.form == Form::kTransaction) return InATransaction(op, spelling);
  if (op.form == Form::kWatched) return AfterAWatch(op, spelling);
  return {op.form == Form::kHash ? OnAHash(op, spelling) : OnStrings(op, spelling)};
}

}  // namespace gimbal::check
