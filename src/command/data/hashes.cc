#include <fmt/format.h>

#include <cmath>

#include "command/arguments.h"
#include "command/data/elements.h"
#include "command/data/floats.h"
#include "command/data/handlers.h"
#include "command/data/values.h"

namespace gimbal::handlers {
namespace {

// Gives `answer` the number of fields that were new.
template <typename Answer>
void SetFields(std::string_view command, Args args, Transaction& transaction, Reply& reply,
               Answer answer) {
  if (args.size() % 2 != 0) return ReplyWrongArity(command, reply);
  WithCollection(args[1], Kind::kHash, transaction, reply, [&](Collection& hash) {
    int64_t added = 0;
    for (size_t i = 2; i < args.size(); i += 2) added += hash.Put({args[i], args[i + 1]}) ? 1 : 0;
    answer(added);
  });
}

// Gives `answer` the field that the command names, if the hash has it.
template <typename Answer>
void WithField(Args args, Transaction& transaction, Reply& reply, Answer answer) {
  WithCollection(args[1], Kind::kHash, transaction, reply,
                 [&](Collection& hash) { answer(hash.Find(args[2])); });
}

// The field that the command names, with a value of 0 if it is absent.
Element CounterIn(Collection& hash, Args args) {
  return hash.Find(args[2]).value_or(Element{args[2], "0"});
}

void ReplyEach(std::string_view Element::*part, Args args, Transaction& transaction, Reply& reply) {
  WithCollection(args[1], Kind::kHash, transaction, reply, [&](Collection& hash) {
    reply.Array(hash.Size());
    hash.VisitAll([&](const Element& field) { reply.Bulk(field.*part); });
  });
}

}  // namespace

void HSet(Args args, Transaction& transaction, Reply& reply) {
  SetFields("hset", args, transaction, reply, [&](int64_t added) { reply.Integer(added); });
}

void HMSet(Args args, Transaction& transaction, Reply& reply) {
  SetFields("hmset", args, transaction, reply, [&](int64_t /*added*/) { reply.Ok(); });
}

void HSetNx(Args args, Transaction& transaction, Reply& reply) {
  WithCollection(args[1], Kind::kHash, transaction, reply, [&](Collection& hash) {
    reply.Integer(!hash.Find(args[2]) && hash.Put({args[2], args[3]}) ? 1 : 0);
  });
}

void HDel(Args args, Transaction& transaction, Reply& reply) {
  EraseNamed(Kind::kHash, args, transaction, reply);
}

void HIncrBy(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<int64_t> increment = IntegerArgument(args[3], reply);
  if (!increment) return;
  WithCollection(args[1], Kind::kHash, transaction, reply, [&](Collection& hash) {
    const Element field = CounterIn(hash, args);
    const std::optional<int64_t> old = ParseInteger(field.value);
    if (!old) return reply.Error("ERR hash value is not an integer");
    const std::optional<int64_t> sum = AddOrRefuse(*old, *increment, reply);
    if (!sum) return;
    hash.Put({args[2], hash.Keep(fmt::to_string(*sum)), field.order});
    reply.Integer(*sum);
  });
}

void HIncrByFloat(Args args, Transaction& transaction, Reply& reply) {
  WorkMeter& meter = transaction.meter();
  const std::optional<long double> increment = ParseFloat(args[3], meter);
  if (!increment) return reply.Error(kNotAFloat);
  if (std::isinf(*increment)) return reply.Error("ERR value is NaN or Infinity");
  WithCollection(args[1], Kind::kHash, transaction, reply, [&](Collection& hash) {
    const Element field = CounterIn(hash, args);
    const std::optional<long double> old = ParseFloat(field.value, meter);
    if (!old) return reply.Error("ERR hash value is not a float");
    const std::optional<std::string> sum = AddFloatsOrRefuse(*old, *increment, meter, reply);
    if (!sum) return;
    hash.Put({args[2], hash.Keep(*sum), field.order});
    reply.Bulk(*sum);
  });
}

void HGet(Args args, Transaction& transaction, Reply& reply) {
  WithField(args, transaction, reply, [&](const auto& field) { ReplyValueOf(field, reply); });
}

void HMGet(Args args, Transaction& transaction, Reply& reply) {
  WithCollection(args[1], Kind::kHash, transaction, reply, [&](Collection& hash) {
    reply.Array(args.size() - 2);
    for (const std::string_view name : args.subspan(2)) ReplyValueOf(hash.Find(name), reply);
  });
}

void HGetAll(Args args, Transaction& transaction, Reply& reply) {
  WithCollection(args[1], Kind::kHash, transaction, reply, [&](Collection& hash) {
    reply.Map(hash.Size());
    hash.VisitAll([&](const Element& field) {
      reply.Bulk(field.name);
      reply.Bulk(field.value);
    });
  });
}

void HExists(Args args, Transaction& transaction, Reply& reply) {
  WithField(args, transaction, reply, [&](const auto& field) { reply.Integer(field ? 1 : 0); });
}

void HLen(Args args, Transaction& transaction, Reply& reply) {
  ReplySize(Kind::kHash, args, transaction, reply);
}

void HStrlen(Args args, Transaction& transaction, Reply& reply) {
  WithField(args, transaction, reply,
            [&](const auto& field) { reply.Integer(field ? std::ssize(field->value) : 0); });
}

void HKeys(Args args, Transaction& transaction, Reply& reply) {
  ReplyEach(&Element::name, args, transaction, reply);
}

void HVals(Args args, Transaction& transaction, Reply& reply) {
  ReplyEach(&Element::value, args, transaction, reply);
}

}  // namespace gimbal::handlers
