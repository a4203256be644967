#include "command/data/values.h"

#include <fmt/format.h>

#include "command/arguments.h"

namespace gimbal {
namespace {

std::nullopt_t RefuseTime(std::string_view command, Reply& reply) {
  reply.Error(fmt::format("ERR invalid expire time in '{}' command", command));
  return std::nullopt;
}

}  // namespace

std::string_view TypeName(ValueType type) { return type == ValueType::kHash ? "hash" : "string"; }

std::optional<int64_t> AddOrRefuse(int64_t value, int64_t increment, Reply& reply) {
  if (!__builtin_add_overflow(value, increment, &value)) return value;
  reply.Error("ERR increment or decrement would overflow");
  return std::nullopt;
}

std::optional<TimeUnit> TimeUnitOf(std::string_view option) {
  if (IsWord(option, "ex")) return kInSeconds;
  if (IsWord(option, "px")) return kInMs;
  if (IsWord(option, "exat")) return kAtSeconds;
  if (IsWord(option, "pxat")) return kAtMs;
  return std::nullopt;
}

std::optional<WallMs> PositiveDeadline(TimeArgument time, std::string_view command, WallMs now,
                                       Reply& reply) {
  if (ParseInteger(time.amount).value_or(1) <= 0) return RefuseTime(command, reply);
  return AnyDeadline(time, command, now, reply);
}

std::optional<WallMs> AnyDeadline(TimeArgument time, std::string_view command, WallMs now,
                                  Reply& reply) {
  const std::optional<int64_t> amount = IntegerArgument(time.amount, reply);
  if (!amount) return std::nullopt;
  WallMs deadline = 0;
  if (__builtin_mul_overflow(*amount, time.unit.ms, &deadline) ||
      __builtin_add_overflow(deadline, time.unit.absolute ? 0 : now, &deadline)) {
    return RefuseTime(command, reply);
  }
  return deadline;
}

void PutUntil(const Record& record, WallMs deadline, Transaction& transaction) {
  if (deadline <= transaction.Now()) return transaction.Delete(record.key);
  transaction.Put(record.key, record.type, record.value, deadline);
}

}  // namespace gimbal
