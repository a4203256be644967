// The commands on hashes that name their fields after the word FIELDS. A field's order is the time
// at which it expires.

#include <algorithm>
#include <optional>

#include "command/arguments.h"
#include "command/data/elements.h"
#include "command/data/handlers.h"
#include "command/data/values.h"

namespace gimbal::handlers {
namespace {

constexpr int64_t kNoField = -2;
constexpr int64_t kNoDeadline = -1;

// Takes "FIELDS n", and returns the words after it; or nothing and an error.
std::optional<Args> ParseFields(Args words, size_t words_per_field, Reply& reply) {
  if (words.size() < 2 || !IsWord(words[0], "fields")) {
    reply.Error("ERR Mandatory argument FIELDS is missing or not at the right position");
    return std::nullopt;
  }
  const int64_t count = ParseInteger(words[1]).value_or(0);
  words = words.subspan(2);
  if (count < 1) {
    reply.Error("ERR Parameter `numFields` should be greater than 0");
  } else if (words.size() != static_cast<size_t>(count) * words_per_field) {
    reply.Error("ERR The `numfields` parameter must match the number of arguments");
  } else {
    return words;
  }
  return std::nullopt;
}

// It may have passed. Nothing after an error.
std::optional<WallMs> FieldDeadline(TimeArgument time, std::string_view command, WallMs now,
                                    Reply& reply) {
  if (ParseInteger(time.amount).value_or(0) < 0) {
    reply.Error("ERR invalid expire time, must be >= 0");
    return std::nullopt;
  }
  const std::optional<WallMs> deadline = AnyDeadline(time, command, now, reply);
  if (deadline > collection::kFieldDeadlineMax) return RefuseTime(command, reply);
  return deadline;
}

enum class Value : uint8_t { kSame, kNew };

// Stores the field with the deadline. If that has passed, deletes it instead and returns false.
bool PutUntil(Element field, Value value, WallMs deadline, Collection& hash) {
  if (deadline <= hash.Now()) {
    hash.Erase(field.name);
    return false;
  }
  field.order = deadline;
  if (value == Value::kSame) {
    hash.PutDeadline(field);
  } else {
    hash.Put(field);
  }
  return true;
}

// Replies with an array, for which `answer` writes one element for each field that `words` name.
template <typename Answer>
void ForEachField(std::string_view key, Args words, Transaction& transaction, Reply& reply,
                  Answer answer) {
  const std::optional<Args> names = ParseFields(words, 1, reply);
  if (!names) return;
  WithCollection(key, Kind::kHash, transaction, reply, [&](Collection& hash) {
    reply.Array(names->size());
    for (const std::string_view name : *names) answer(hash, hash.Find(name));
  });
}

void SetDeadlines(std::string_view command, TimeUnit unit, Args args, Transaction& transaction,
                  Reply& reply) {
  const std::optional<WallMs> deadline =
      FieldDeadline({unit, args[2]}, command, transaction.LatestNow(), reply);
  if (!deadline) return;
  ExpireCondition condition;
  const Args words = args.subspan(condition.Take(args[3]) ? 4 : 3);
  ForEachField(args[1], words, transaction, reply, [&](Collection& hash, const auto& field) {
    if (!field) return reply.Integer(kNoField);
    if (!condition.Holds(static_cast<WallMs>(field->order), *deadline)) return reply.Integer(0);
    reply.Integer(PutUntil(*field, Value::kSame, *deadline, hash) ? 1 : 2);
  });
}

void ReplyDeadlines(TimeUnit unit, Args args, Transaction& transaction, Reply& reply) {
  ForEachField(args[1], args.subspan(2), transaction, reply,
               [&](Collection& /*hash*/, const auto& field) {
                 if (!field || field->order == 0)
                   return reply.Integer(field ? kNoDeadline : kNoField);
                 const WallMs from = unit.absolute ? 0 : transaction.Present();
                 const WallMs ms = std::max<WallMs>(static_cast<WallMs>(field->order) - from, 1);
                 reply.Integer((ms + unit.ms - 1) / unit.ms);
               });
}

// What comes between the key and FIELDS in HGETEX and HSETEX.
struct FieldOptions {
  std::optional<WallMs> deadline;
  // PERSIST in HGETEX, and KEEPTTL in HSETEX.
  bool has_other_expiry = false;
  // Whether the fields must all exist, or must all be absent.
  std::optional<bool> must_exist;
  // The same of the key.
  std::optional<bool> key_must_exist;
  Args rest;
};

std::optional<FieldOptions> ParseOptions(std::string_view command, Args args, WallMs now,
                                         Reply& reply) {
  const bool sets = command == "hsetex";
  FieldOptions options;
  size_t i = 2;
  for (; i < args.size() && !IsWord(args[i], "fields"); ++i) {
    const bool has_expiry = options.deadline || options.has_other_expiry;
    const std::optional<TimeUnit> unit = TimeUnitOf(args[i]);
    if (unit && !has_expiry && i + 1 < args.size()) {
      options.deadline = FieldDeadline({*unit, args[++i]}, command, now, reply);
      if (!options.deadline) return std::nullopt;
    } else if (IsWord(args[i], sets ? "keepttl" : "persist") && !has_expiry) {
      options.has_other_expiry = true;
    } else if (sets && !options.must_exist && (IsWord(args[i], "fnx") || IsWord(args[i], "fxx"))) {
      options.must_exist = IsWord(args[i], "fxx");
    } else if (sets && !options.key_must_exist &&
               (IsWord(args[i], "nx") || IsWord(args[i], "xx"))) {
      options.key_must_exist = IsWord(args[i], "xx");
    } else {
      reply.Error(kSyntaxError);
      return std::nullopt;
    }
  }
  options.rest = args.subspan(i);
  return options;
}

}  // namespace

void HExpire(Args args, Transaction& transaction, Reply& reply) {
  SetDeadlines("hexpire", kInSeconds, args, transaction, reply);
}

void HPExpire(Args args, Transaction& transaction, Reply& reply) {
  SetDeadlines("hpexpire", kInMs, args, transaction, reply);
}

void HExpireAt(Args args, Transaction& transaction, Reply& reply) {
  SetDeadlines("hexpireat", kAtSeconds, args, transaction, reply);
}

void HPExpireAt(Args args, Transaction& transaction, Reply& reply) {
  SetDeadlines("hpexpireat", kAtMs, args, transaction, reply);
}

void HTtl(Args args, Transaction& transaction, Reply& reply) {
  ReplyDeadlines(kInSeconds, args, transaction, reply);
}

void HPTtl(Args args, Transaction& transaction, Reply& reply) {
  ReplyDeadlines(kInMs, args, transaction, reply);
}

void HExpireTime(Args args, Transaction& transaction, Reply& reply) {
  ReplyDeadlines(kAtSeconds, args, transaction, reply);
}

void HPExpireTime(Args args, Transaction& transaction, Reply& reply) {
  ReplyDeadlines(kAtMs, args, transaction, reply);
}

void HPersist(Args args, Transaction& transaction, Reply& reply) {
  ForEachField(args[1], args.subspan(2), transaction, reply,
               [&](Collection& hash, const auto& field) {
                 if (!field || field->order == 0)
                   return reply.Integer(field ? kNoDeadline : kNoField);
                 hash.Put({field->name, field->value});
                 reply.Integer(1);
               });
}

void HGetDel(Args args, Transaction& transaction, Reply& reply) {
  ForEachField(args[1], args.subspan(2), transaction, reply,
               [&](Collection& hash, const auto& field) {
                 ReplyValueOf(field, reply);
                 if (field) hash.Erase(field->name);
               });
}

void HGetEx(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<FieldOptions> options =
      ParseOptions("hgetex", args, transaction.LatestNow(), reply);
  if (!options) return;
  ForEachField(args[1], options->rest, transaction, reply,
               [&](Collection& hash, const auto& field) {
                 ReplyValueOf(field, reply);
                 if (!field) return;
                 if (options->deadline) PutUntil(*field, Value::kSame, *options->deadline, hash);
                 if (options->has_other_expiry && field->order != 0)
                   hash.Put({field->name, field->value});
               });
}

void HSetEx(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<FieldOptions> options =
      ParseOptions("hsetex", args, transaction.LatestNow(), reply);
  const std::optional<Args> pairs = options ? ParseFields(options->rest, 2, reply) : std::nullopt;
  if (!pairs) return;
  WithCollection(args[1], Kind::kHash, transaction, reply, [&](Collection& hash) {
    if (options->key_must_exist == !hash.existed()) return reply.Integer(0);
    for (size_t i = 0; options->must_exist && i < pairs->size(); i += 2) {
      if (hash.Find((*pairs)[i]).has_value() != *options->must_exist) return reply.Integer(0);
    }
    for (size_t i = 0; i < pairs->size(); i += 2) {
      Element field{(*pairs)[i], (*pairs)[i + 1]};
      if (options->has_other_expiry) field.order = hash.Find(field.name).value_or(field).order;
      options->deadline ? PutUntil(field, Value::kNew, *options->deadline, hash) : hash.Put(field);
    }
    reply.Integer(1);
  });
}

}  // namespace gimbal::handlers
