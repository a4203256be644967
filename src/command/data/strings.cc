#include <string>
#include <utility>

#include "command/arguments.h"
#include "command/collection/bitmap.h"
#include "command/data/handlers.h"
#include "command/data/values.h"

namespace gimbal::handlers {
namespace {

constexpr ValueType kString = ValueType::kString;

struct SetOptions {
  enum class If { kAlways, kAbsent, kPresent, kEqual };

  If condition = If::kAlways;
  std::string_view expected;
  bool get = false;
  bool keep_ttl = false;
  std::optional<TimeArgument> time;

  bool NeedsOldValue() const { return condition != If::kAlways || get || keep_ttl; }

  // An option may be repeated, but not combined with a rival.
  bool Choose(If chosen) {
    const If earlier = std::exchange(condition, chosen);
    return earlier == If::kAlways || earlier == chosen;
  }

  bool Holds(const std::optional<Record>& old) const {
    if (condition == If::kAlways) return true;
    if (condition == If::kAbsent) return !old;
    return old && (condition == If::kPresent || old->value == expected);
  }
};

// Takes "EX 10" or the like from args[i] on, unless another unit was given before.
bool TakeTime(Args args, size_t& i, std::optional<TimeArgument>& time) {
  const std::optional<TimeUnit> unit = TimeUnitOf(args[i]);
  if (!unit || i + 1 == args.size() || (time && time->unit != *unit)) return false;
  time = {*unit, args[++i]};
  return true;
}

bool ParseSetOptions(Args args, SetOptions& options) {
  using If = SetOptions::If;
  for (size_t i = 3; i < args.size(); ++i) {
    if (IsWord(args[i], "nx")) {
      if (!options.Choose(If::kAbsent)) return false;
    } else if (IsWord(args[i], "xx")) {
      if (!options.Choose(If::kPresent)) return false;
    } else if (IsWord(args[i], "ifeq") && i + 1 < args.size()) {
      if (!options.Choose(If::kEqual)) return false;
      options.expected = args[++i];
    } else if (IsWord(args[i], "get")) {
      options.get = true;
    } else if (IsWord(args[i], "keepttl")) {
      options.keep_ttl = true;
    } else if (!TakeTime(args, i, options.time)) {
      return false;
    }
  }
  return !(options.keep_ttl && options.time);
}

void ReplyValue(const std::optional<Record>& record, Reply& reply) {
  record ? reply.Bulk(record->value) : reply.Nil();
}

// For a record that is not a plain string.
void ReplyIfAString(const Record& record, Transaction& transaction, Reply& reply) {
  Found found{.record = record};
  const std::string_view error = Assemble(found, transaction);
  if (error == kWrongType) return reply.Nil();
  error.empty() ? reply.Bulk(found.record->value) : reply.Error(error);
}

void SetWith(std::string_view command, std::string_view key, std::string_view value,
             const SetOptions& options, Transaction& transaction, Reply& reply) {
  std::optional<WallMs> deadline;
  if (options.time) {
    deadline = PositiveDeadline(*options.time, command, transaction.LatestNow(), reply);
    if (!deadline) return;
  }
  Found old;
  if (options.get || options.condition == SetOptions::If::kEqual) {
    old = FindString(key, transaction, reply);
    if (old.refused) return;
  } else if (options.NeedsOldValue()) {
    old.record = transaction.Get({key});
  }
  const bool holds = options.Holds(old.record);
  if (options.get) {
    ReplyValue(old.record, reply);
  } else {
    holds ? reply.Ok() : reply.Nil();
  }
  if (!holds) return;
  if (deadline) return PutUntil({.key = {key}, .value = value}, *deadline, transaction);
  transaction.Put({key}, kString, value, options.keep_ttl ? old.ExpiresAt() : 0);
}

void PutPairs(Args args, Transaction& transaction) {
  for (size_t i = 1; i < args.size(); i += 2) transaction.Put({args[i]}, kString, args[i + 1], 0);
}

}  // namespace

void Get(Args args, Transaction& transaction, Reply& reply) {
  const Found found = FindString(args[1], transaction, reply);
  if (!found.refused) ReplyValue(found.record, reply);
}

void GetDel(Args args, Transaction& transaction, Reply& reply) {
  const Found found = FindString(args[1], transaction, reply);
  if (found.refused) return;
  ReplyValue(found.record, reply);
  if (found.record) transaction.Delete({args[1]});
}

void GetEx(Args args, Transaction& transaction, Reply& reply) {
  bool persist = false;
  std::optional<TimeArgument> time;
  for (size_t i = 2; i < args.size(); ++i) {
    if (IsWord(args[i], "persist")) {
      persist = true;
    } else if (!TakeTime(args, i, time)) {
      return reply.Error(kSyntaxError);
    }
  }
  if (persist && time) return reply.Error(kSyntaxError);

  const Found found = FindString(args[1], transaction, reply);
  if (found.refused) return;
  if (!found.record) return reply.Nil();
  if (time) {
    const std::optional<WallMs> deadline =
        PositiveDeadline(*time, "getex", transaction.LatestNow(), reply);
    if (!deadline) return;
    PutUntil(*found.record, *deadline, transaction);
  } else if (persist && found.ExpiresAt() != 0) {
    transaction.Put({args[1]}, kString, found.record->value, 0);
  }
  reply.Bulk(found.record->value);
}

void GetSet(Args args, Transaction& transaction, Reply& reply) {
  SetWith("getset", args[1], args[2], {.get = true}, transaction, reply);
}

void MGet(Args args, Transaction& transaction, Reply& reply) {
  reply.Array(args.size() - 1);
  for (const std::string_view key : args.subspan(1)) {
    const std::optional<Record> record = transaction.Get({key});
    if (record && record->type != kString) [[unlikely]] {
      ReplyIfAString(*record, transaction, reply);
    } else {
      ReplyValue(record, reply);
    }
  }
}

void Strlen(Args args, Transaction& transaction, Reply& reply) {
  collection::WithBitmap(args[1], transaction, reply, [&](collection::Bitmap& value) {
    reply.Integer(static_cast<int64_t>(value.size()));
  });
}

void GetRange(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<int64_t> first = IntegerArgument(args[2], reply);
  const std::optional<int64_t> last = first ? IntegerArgument(args[3], reply) : std::nullopt;
  if (!last) return;
  collection::WithBitmap(args[1], transaction, reply, [&](collection::Bitmap& value) {
    const auto size = static_cast<int64_t>(value.size());
    const auto place = [&](int64_t index) {
      return static_cast<size_t>(index < 0 ? std::max<int64_t>(index + size, 0) : index);
    };
    const size_t begin = place(*first);
    const size_t end = std::min(place(*last) + 1, value.size());
    const bool backwards = begin >= end || (*first < 0 && *last < *first);
    reply.Bulk(backwards ? "" : value.Read(begin, end - begin));
  });
}

void SetRange(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<int64_t> offset = IntegerArgument(args[2], reply);
  if (!offset) return;
  if (*offset < 0) return reply.Error("ERR offset is out of range");
  const Found found = FindString(args[1], transaction, reply);
  if (found.refused) return;
  if (args[3].empty()) return reply.Integer(std::ssize(found.ValueOr("")));
  const size_t end = static_cast<size_t>(*offset) + args[3].size();
  if (end > kValueBytesMax) return reply.Error(kValueTooLarge);
  std::string value(found.ValueOr(""));
  value.resize(std::max(value.size(), end));
  value.replace(*offset, args[3].size(), args[3]);
  transaction.Put({args[1]}, kString, value, found.ExpiresAt());
  reply.Integer(std::ssize(value));
}

void Append(Args args, Transaction& transaction, Reply& reply) {
  const Found found = FindString(args[1], transaction, reply);
  if (found.refused) return;
  const std::string value = std::string(found.ValueOr("")).append(args[2]);
  if (value.size() > kValueBytesMax) return reply.Error(kValueTooLarge);
  transaction.Put({args[1]}, kString, value, found.ExpiresAt());
  reply.Integer(std::ssize(value));
}

void Set(Args args, Transaction& transaction, Reply& reply) {
  SetOptions options;
  if (!ParseSetOptions(args, options)) return reply.Error(kSyntaxError);
  SetWith("set", args[1], args[2], options, transaction, reply);
}

void SetEx(Args args, Transaction& transaction, Reply& reply) {
  SetWith("setex", args[1], args[3], {.time = {{kInSeconds, args[2]}}}, transaction, reply);
}

void PSetEx(Args args, Transaction& transaction, Reply& reply) {
  SetWith("psetex", args[1], args[3], {.time = {{kInMs, args[2]}}}, transaction, reply);
}

void MSet(Args args, Transaction& transaction, Reply& reply) {
  if (args.size() % 2 == 0) return ReplyWrongArity("mset", reply);
  PutPairs(args, transaction);
  reply.Ok();
}

void MSetNx(Args args, Transaction& transaction, Reply& reply) {
  if (args.size() % 2 == 0) return ReplyWrongArity("msetnx", reply);
  for (size_t i = 1; i < args.size(); i += 2) {
    if (transaction.Peek({args[i]})) return reply.Integer(0);
  }
  PutPairs(args, transaction);
  reply.Integer(1);
}

}  // namespace gimbal::handlers
