#include <fmt/format.h>

#include <utility>

#include "command/arguments.h"
#include "command/data/elements.h"
#include "command/data/handlers.h"
#include "command/data/values.h"
#include "command/rdb/output.h"

namespace gimbal::handlers {
namespace {

struct RestoreOptions {
  bool replaces = false;
  TimeUnit unit = kInMs;
};

// IDLETIME and FREQ steer Redis's eviction, so they are only checked.
std::optional<RestoreOptions> ParseRestoreOptions(Args words, Reply& reply) {
  RestoreOptions options;
  std::string_view hint;
  std::string_view error;
  for (size_t i = 0; i < words.size() && error.empty(); ++i) {
    const bool is_frequency = IsWord(words[i], "freq");
    const bool is_hint = is_frequency || IsWord(words[i], "idletime");
    if (IsWord(words[i], "replace")) {
      options.replaces = true;
    } else if (IsWord(words[i], "absttl")) {
      options.unit = kAtMs;
    } else if (!is_hint || i + 1 == words.size() || !(hint.empty() || IsWord(words[i], hint))) {
      error = kSyntaxError;
    } else {
      hint = words[i];
      const std::optional<int64_t> number = IntegerArgument(words[++i], reply);
      if (!number) return std::nullopt;
      if (is_frequency && (*number < 0 || *number > 255)) {
        error = "ERR Invalid FREQ value, must be >= 0 and <= 255";
      } else if (*number < 0) {
        error = "ERR Invalid IDLETIME value, must be >= 0";
      }
    }
  }
  if (error.empty()) return options;
  reply.Error(error);
  return std::nullopt;
}

// Returns the error, if there is one.
std::string_view PutRestored(const Key& key, rdb::Value& value, WallMs deadline,
                             Transaction& transaction) {
  const auto has_passed = [now = transaction.Now()](auto time) {
    return time != 0 && std::cmp_less_equal(time, now);
  };
  if (value.kind == Kind::kHash) {
    std::erase_if(value.elements, [&](const Element& field) { return has_passed(field.order); });
  }
  if (has_passed(deadline) || (value.kind && value.elements.empty())) {
    if (transaction.Peek(key)) transaction.Delete(key);
    return {};
  }
  if (!value.kind) {
    transaction.Put(key, ValueType::kString, value.string, deadline);
    return {};
  }
  Collection restored(key, *value.kind, std::nullopt, transaction);
  restored.SetDeadline(deadline);
  if (value.kind == Kind::kHash) {
    for (const Element& field : value.elements) restored.Put(field);
  } else {
    restored.Assign(value.elements);
  }
  return restored.Save();
}

}  // namespace

void Dump(Args args, Transaction& transaction, Reply& reply) {
  const bool is_for_valkey = args.size() == 3 && IsWord(args[2], "valkey");
  if (args.size() > 2 && !is_for_valkey) return ReplyWrongArity("dump", reply);
  const rdb::Dialect dialect = is_for_valkey ? rdb::Dialect::kValkey : rdb::Dialect::kRedis;
  Found found{.record = transaction.Get({args[1]})};
  if (!found.record) return reply.Nil();
  const std::optional<collection::Head> head = collection::HeadOf(*found.record);
  if (!head || head->kind == Kind::kChunks) {
    const std::string_view error = head ? Assemble(found, transaction) : "";
    if (!error.empty()) return reply.Error(error);
    return reply.Bulk(rdb::PayloadOf({.string = found.record->value}, dialect));
  }
  Collection stored({args[1]}, head->kind, found.record, transaction);
  collection::UseAndSave<Collection>(stored, reply, [&](Collection&) {
    rdb::Value value{.kind = head->kind,
                     .elements = collection::RoomForElements(stored.Size(), stored.meter())};
    stored.VisitAll([&](const Element& element) {
      stored.meter().Charge(20ns + static_cast<int64_t>(element.Bytes()) * 1ns);
      value.elements.push_back(element);
    });
    value.elements.empty() ? reply.Nil() : reply.Bulk(rdb::PayloadOf(value, dialect));
  });
}

void Restore(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<RestoreOptions> options = ParseRestoreOptions(args.subspan(4), reply);
  if (!options) return;
  const Key key{args[1]};
  if (!options->replaces && transaction.Peek(key)) {
    return reply.Error("BUSYKEY Target key name already exists.");
  }
  std::optional<WallMs> time = IntegerArgument(args[2], reply);
  if (time > 0)
    time = AnyDeadline({options->unit, args[2]}, "restore", transaction.LatestNow(), reply);
  if (!time) return;
  if (*time < 0) return reply.Error("ERR Invalid TTL value, must be >= 0");

  rdb::Scratch scratch(transaction.meter());
  rdb::Value value;
  std::string_view error = rdb::ReadPayload(args[3], scratch, value);
  if (!error.empty()) return reply.Error(error);
  if (!value.obstacle.empty())
    return reply.Error(fmt::format("ERR the value is {}", value.obstacle));
  error = PutRestored(key, value, *time, transaction);
  error.empty() ? reply.Ok() : reply.Error(error);
}

}  // namespace gimbal::handlers
