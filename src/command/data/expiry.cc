#include <fmt/format.h>

#include "command/arguments.h"
#include "command/data/handlers.h"
#include "command/data/values.h"

namespace gimbal::handlers {
namespace {

std::optional<ExpireCondition> ParseCondition(Args options, Reply& reply) {
  ExpireCondition condition;
  for (const std::string_view option : options) {
    if (!condition.Take(option)) {
      reply.Error(fmt::format("ERR Unsupported option {}", Excerpt(option)));
      return std::nullopt;
    }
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
      AnyDeadline({unit, args[2]}, command, transaction.LatestNow(), reply);
  if (!deadline) return;
  const std::optional<Record> record = transaction.Get({args[1]});
  if (!record || !condition->Holds(DeadlineOf(*record), *deadline)) return reply.Integer(0);
  PutUntil(*record, *deadline, transaction);
  reply.Integer(1);
}

void ReplyDeadline(TimeUnit unit, Args args, Transaction& transaction, Reply& reply) {
  const std::optional<Record> record = transaction.Peek({args[1]});
  if (!record) return reply.Integer(-2);
  if (DeadlineOf(*record) == 0) return reply.Integer(-1);
  const int64_t ms =
      std::max<int64_t>(0, DeadlineOf(*record) - (unit.absolute ? 0 : transaction.Present()));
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
  if (!record || DeadlineOf(*record) == 0) return reply.Integer(0);
  PutForGood(*record, transaction);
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
