#include <fmt/format.h>

#include "command/arguments.h"
#include "command/data/handlers.h"
#include "command/data/values.h"

namespace gimbal::handlers {
namespace {

struct ExpireCondition {
  bool nx = false;
  bool xx = false;
  bool gt = false;
  bool lt = false;

  // A key without a deadline counts as having the latest one.
  bool Holds(WallMs current, WallMs wanted) const {
    if (current == 0) return !xx && !gt;
    return !nx && (!gt || wanted > current) && (!lt || wanted < current);
  }
};

std::optional<ExpireCondition> ParseCondition(Args options, Reply& reply) {
  ExpireCondition condition;
  for (const std::string_view option : options) {
    bool* flag = IsWord(option, "nx")   ? &condition.nx
                 : IsWord(option, "xx") ? &condition.xx
                 : IsWord(option, "gt") ? &condition.gt
                 : IsWord(option, "lt") ? &condition.lt
                                        : nullptr;
    if (flag == nullptr) {
      reply.Error(fmt::format("ERR Unsupported option {}", Excerpt(option)));
      return std::nullopt;
    }
    *flag = true;
  }
  if (condition.nx && (condition.xx || condition.gt || condition.lt)) {
    reply.Error("ERR NX and XX, GT or LT options at the same time are not compatible");
    return std::nullopt;
  }
  if (condition.gt && condition.lt) {
    reply.Error("ERR GT and LT options at the same time are not compatible");
    return std::nullopt;
  }
  return condition;
}

void SetDeadline(std::string_view command, TimeUnit unit, Args args, Transaction& transaction,
                 Reply& reply) {
  const std::optional<ExpireCondition> condition = ParseCondition(args.subspan(3), reply);
  if (!condition) return;
  const std::optional<WallMs> deadline =
      AnyDeadline({unit, args[2]}, command, transaction.Now(), reply);
  if (!deadline) return;
  const std::optional<Record> record = transaction.Get({args[1]});
  if (!record || !condition->Holds(record->expires_at, *deadline)) return reply.Integer(0);
  PutUntil(*record, *deadline, transaction);
  reply.Integer(1);
}

void ReplyDeadline(TimeUnit unit, Args args, Transaction& transaction, Reply& reply) {
  const std::optional<Record> record = transaction.Peek({args[1]});
  if (!record) return reply.Integer(-2);
  if (record->expires_at == 0) return reply.Integer(-1);
  const int64_t ms =
      std::max<int64_t>(0, record->expires_at - (unit.absolute ? 0 : transaction.Now()));
  // Rounds to the nearest, without overflowing.
  reply.Integer(ms / unit.ms + (2 * (ms % unit.ms) >= unit.ms ? 1 : 0));
}

}  // namespace

void Expire(Args args, Transaction& transaction, Reply& reply) {
  SetDeadline("expire", kInSeconds, args, transaction, reply);
}

void PExpire(Args args, Transaction& transaction, Reply& reply) {
  SetDeadline("pexpire", kInMs, args, transaction, reply);
}

void ExpireAt(Args args, Transaction& transaction, Reply& reply) {
  SetDeadline("expireat", kAtSeconds, args, transaction, reply);
}

void PExpireAt(Args args, Transaction& transaction, Reply& reply) {
  SetDeadline("pexpireat", kAtMs, args, transaction, reply);
}

void Persist(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<Record> record = transaction.Get({args[1]});
  if (!record || record->expires_at == 0) return reply.Integer(0);
  transaction.Put(record->key, record->type, record->value, 0);
  reply.Integer(1);
}

void Ttl(Args args, Transaction& transaction, Reply& reply) {
  ReplyDeadline(kInSeconds, args, transaction, reply);
}

void PTtl(Args args, Transaction& transaction, Reply& reply) {
  ReplyDeadline(kInMs, args, transaction, reply);
}

void ExpireTime(Args args, Transaction& transaction, Reply& reply) {
  ReplyDeadline(kAtSeconds, args, transaction, reply);
}

void PExpireTime(Args args, Transaction& transaction, Reply& reply) {
  ReplyDeadline(kAtMs, args, transaction, reply);
}

}  // namespace gimbal::handlers
