#include "command/data/handlers.h"
#include "command/data/values.h"

namespace gimbal::handlers {

void Del(Args args, Transaction& transaction, Reply& reply) {
  int64_t deleted = 0;
  for (const std::string_view key : args.subspan(1)) {
    if (!transaction.Get({key})) continue;
    transaction.Delete({key});
    ++deleted;
  }
  reply.Integer(deleted);
}

void Exists(Args args, Transaction& transaction, Reply& reply) {
  reply.Integer(std::ranges::count_if(
      args.subspan(1), [&](std::string_view key) { return transaction.Get({key}).has_value(); }));
}

void Type(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<Record> record = transaction.Get({args[1]});
  reply.Simple(record ? TypeName(record->type) : "none");
}

}  // namespace gimbal::handlers
