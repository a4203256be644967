#include "command/data/values.h"

#include <fmt/format.h>

#include "command/arguments.h"
#include "command/collection/bitmap.h"
#include "command/collection/head.h"

namespace gimbal {
namespace {

void PutWithDeadline(const Record& record, WallMs deadline, Transaction& transaction) {
  if (record.type != ValueType::kCollection) {
    return transaction.Put(record.key, record.type, record.value, deadline);
  }
  collection::Head head = *collection::HeadOf(record);
  head.deadline = deadline;
  collection::PutHead(record.key, head, transaction);
}

}  // namespace

WallMs DeadlineOf(const Record& record) {
  return record.type == ValueType::kCollection ? collection::HeadOf(record)->deadline
                                               : record.expires_at;
}

std::string_view Assemble(Found& found, Transaction& transaction) {
  collection::Bitmap bitmap(found.record->key, found.record, transaction);
  found.assembled = std::make_unique<std::string>(bitmap.Read(0, bitmap.size()));
  found.record->value = *found.assembled;
  found.record->type = ValueType::kString;
  return bitmap.error();
}

std::string_view TypeName(const Record& record) {
  const std::optional<collection::Head> head = collection::HeadOf(record);
  if (!head || head->kind == collection::Kind::kChunks) return "string";
  if (head->kind == collection::Kind::kHash) return "hash";
  if (head->kind == collection::Kind::kList) return "list";
  return head->kind == collection::Kind::kSet ? "set" : "zset";
}

bool ExpireCondition::Take(std::string_view option) {
  bool* flag = IsWord(option, "nx")   ? &nx
               : IsWord(option, "xx") ? &xx
               : IsWord(option, "gt") ? &gt
               : IsWord(option, "lt") ? &lt
                                      : nullptr;
  if (flag != nullptr) *flag = true;
  return flag != nullptr;
}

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

std::nullopt_t RefuseTime(std::string_view command, Reply& reply) {
  reply.Error(fmt::format("ERR invalid expire time in '{}' command", command));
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
  PutWithDeadline(record, deadline, transaction);
}

void PutForGood(const Record& record, Transaction& transaction) {
  PutWithDeadline(record, 0, transaction);
}

}  // namespace gimbal
