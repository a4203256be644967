#include "command/data/handlers.h"
#include "command/data/values.h"

namespace gimbal::handlers {
namespace {

// Returns the record, or nothing and an error.
std::optional<Record> FindSource(Args args, Transaction& transaction, Reply& reply) {
  std::optional<Record> record = transaction.Get({args[1]});
  if (!record) reply.Error("ERR no such key");
  return record;
}

void MoveTo(std::string_view key, const Record& record, Transaction& transaction) {
  if (key == record.key.bytes) return;
  transaction.Put({key}, record.type, record.value, record.expires_at);
  transaction.Delete(record.key);
}

}  // namespace

void Del(Args args, Transaction& transaction, Reply& reply) {
  int64_t deleted = 0;
  for (const std::string_view key : args.subspan(1)) {
    if (!transaction.Peek({key})) continue;
    transaction.Delete({key});
    ++deleted;
  }
  reply.Integer(deleted);
}

void Exists(Args args, Transaction& transaction, Reply& reply) {
  reply.Integer(std::ranges::count_if(
      args.subspan(1), [&](std::string_view key) { return transaction.Peek({key}).has_value(); }));
}

void Rename(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<Record> record = FindSource(args, transaction, reply);
  if (!record) return;
  MoveTo(args[2], *record, transaction);
  reply.Ok();
}

void RenameNx(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<Record> record = FindSource(args, transaction, reply);
  if (!record) return;
  if (transaction.Get({args[2]})) return reply.Integer(0);
  MoveTo(args[2], *record, transaction);
  reply.Integer(1);
}

void Type(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<Record> record = transaction.Peek({args[1]});
  reply.Simple(record ? TypeName(record->type) : "none");
}

}  // namespace gimbal::handlers
