#include <fmt/format.h>

#include <limits>

#include "command/arguments.h"
#include "command/data/floats.h"
#include "command/data/handlers.h"
#include "command/data/values.h"

namespace gimbal::handlers {
namespace {

void Add(std::string_view key, int64_t increment, Transaction& transaction, Reply& reply) {
  const Found found = FindString(key, transaction, reply);
  if (found.refused) return;
  const std::optional<int64_t> old = IntegerArgument(found.ValueOr("0"), reply);
  if (!old) return;
  const std::optional<int64_t> sum = AddOrRefuse(*old, increment, reply);
  if (!sum) return;
  transaction.Put({key}, ValueType::kString, fmt::format_int(*sum).c_str(), found.ExpiresAt());
  reply.Integer(*sum);
}

}  // namespace

void Incr(Args args, Transaction& transaction, Reply& reply) {
  Add(args[1], 1, transaction, reply);
}

void Decr(Args args, Transaction& transaction, Reply& reply) {
  Add(args[1], -1, transaction, reply);
}

void IncrBy(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<int64_t> increment = IntegerArgument(args[2], reply);
  if (increment) Add(args[1], *increment, transaction, reply);
}

void DecrBy(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<int64_t> decrement = IntegerArgument(args[2], reply);
  if (decrement == std::numeric_limits<int64_t>::min()) {
    return reply.Error("ERR decrement would overflow");
  }
  if (decrement) Add(args[1], -*decrement, transaction, reply);
}

void IncrByFloat(Args args, Transaction& transaction, Reply& reply) {
  const Found found = FindString(args[1], transaction, reply);
  if (found.refused) return;
  const std::optional<long double> old = ParseFloat(found.ValueOr("0"), transaction.meter());
  const std::optional<long double> increment = ParseFloat(args[2], transaction.meter());
  if (!old || !increment) return reply.Error(kNotAFloat);
  const std::optional<std::string> sum =
      AddFloatsOrRefuse(*old, *increment, transaction.meter(), reply);
  if (!sum) return;
  transaction.Put({args[1]}, ValueType::kString, *sum, found.ExpiresAt());
  reply.Bulk(*sum);
}

}  // namespace gimbal::handlers
