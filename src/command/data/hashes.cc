#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <cmath>

#include "base/keyed_hash.h"
#include "command/arguments.h"
#include "command/data/floats.h"
#include "command/data/handlers.h"
#include "command/data/hash_value.h"
#include "command/data/values.h"
#include "command/glob.h"
#include "command/scan_options.h"

namespace gimbal::handlers {
namespace {

// The hash that a command names: empty if the key is absent.
class OpenHash {
 public:
  OpenHash(Args args, Transaction& transaction, Reply& reply)
      : key_{args[1]},
        transaction_(transaction),
        reply_(reply),
        found_(Find(args[1], ValueType::kHash, transaction, reply)),
        value_(found_.refused ? "" : found_.ValueOr(""), transaction.meter()) {}

  // The key holds another type, and the error has been written.
  bool refused() const { return found_.refused; }
  HashValue* operator->() { return &value_; }

  // Returns false, and writes the error, if the hash has outgrown a record.
  bool Save() { return SaveAs(value_.Encode()); }

  bool SaveAs(std::string_view encoded) {
    if (encoded.size() > kValueBytesMax) {
      reply_.Error("ERR hash is too large: the limit is 1 MiB");
      return false;
    }
    if (encoded.empty()) {
      transaction_.Delete(key_);
    } else {
      transaction_.Put(key_, ValueType::kHash, encoded, found_.ExpiresAt());
    }
    return true;
  }

 private:
  Key key_;
  Transaction& transaction_;
  Reply& reply_;
  Found found_;
  HashValue value_;
};

// Returns how many fields were new, or nothing after an error.
std::optional<int64_t> SetFields(std::string_view command, Args args, Transaction& transaction,
                                 Reply& reply) {
  if (args.size() % 2 != 0) {
    ReplyWrongArity(command, reply);
    return std::nullopt;
  }
  OpenHash hash(args, transaction, reply);
  if (hash.refused()) return std::nullopt;
  hash->ExpectLookups(args.subspan(2), 2, transaction.meter());
  int64_t added = 0;
  for (size_t i = 2; i < args.size(); i += 2) added += hash->Set(args[i], args[i + 1]) ? 1 : 0;
  return hash.Save() ? std::optional(added) : std::nullopt;
}

void ReplyField(std::optional<std::string_view> value, Reply& reply) {
  value ? reply.Bulk(*value) : reply.Nil();
}

// Gives `answer` the field that the command names, unless the key holds another type.
template <typename Answer>
void WithField(Args args, Transaction& transaction, Reply& reply, Answer answer) {
  const Found found = Peek(args[1], ValueType::kHash, transaction, reply);
  if (found.refused) return;
  answer(HashValue::FindIn(found.ValueOr(""), args[2], transaction.meter()));
}

void ReplyPairs(const HashValue::Fields& fields, Reply& reply) {
  for (const auto& [name, value] : fields) {
    reply.Bulk(name);
    reply.Bulk(value);
  }
}

void ReplyEach(std::string_view HashValue::Field::*part, Args args, Transaction& transaction,
               Reply& reply) {
  OpenHash hash(args, transaction, reply);
  if (hash.refused()) return;
  reply.Array(hash->fields().size());
  for (const HashValue::Field& field : hash->fields()) reply.Bulk(field.*part);
}

}  // namespace

void HSet(Args args, Transaction& transaction, Reply& reply) {
  if (const auto added = SetFields("hset", args, transaction, reply)) reply.Integer(*added);
}

void HMSet(Args args, Transaction& transaction, Reply& reply) {
  if (SetFields("hmset", args, transaction, reply)) reply.Ok();
}

void HSetNx(Args args, Transaction& transaction, Reply& reply) {
  OpenHash hash(args, transaction, reply);
  if (hash.refused()) return;
  if (hash->Find(args[2])) return reply.Integer(0);
  hash->Set(args[2], args[3]);
  if (hash.Save()) reply.Integer(1);
}

void HDel(Args args, Transaction& transaction, Reply& reply) {
  OpenHash hash(args, transaction, reply);
  if (hash.refused()) return;
  const absl::flat_hash_set<std::string_view, KeyedHash> doomed(args.begin() + 2, args.end());
  std::string kept;
  int64_t removed = 0;
  for (const HashValue::Field& field : hash->fields()) {
    if (doomed.contains(field.name)) {
      ++removed;
    } else {
      HashValue::AppendField(field, kept);
    }
  }
  if (removed == 0 || hash.SaveAs(kept)) reply.Integer(removed);
}

void HIncrBy(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<int64_t> increment = IntegerArgument(args[3], reply);
  if (!increment) return;
  OpenHash hash(args, transaction, reply);
  if (hash.refused()) return;
  const std::optional<int64_t> old = ParseInteger(hash->Find(args[2]).value_or("0"));
  if (!old) return reply.Error("ERR hash value is not an integer");
  const std::optional<int64_t> sum = AddOrRefuse(*old, *increment, reply);
  if (!sum) return;
  const fmt::format_int digits(*sum);
  hash->Set(args[2], {digits.data(), digits.size()});
  if (hash.Save()) reply.Integer(*sum);
}

void HIncrByFloat(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<long double> increment = ParseFloat(args[3], transaction.meter());
  if (!increment) return reply.Error(kNotAFloat);
  if (std::isinf(*increment)) return reply.Error("ERR value is NaN or Infinity");
  OpenHash hash(args, transaction, reply);
  if (hash.refused()) return;
  const std::optional<long double> old =
      ParseFloat(hash->Find(args[2]).value_or("0"), transaction.meter());
  if (!old) return reply.Error("ERR hash value is not a float");
  const std::optional<std::string> sum =
      AddFloatsOrRefuse(*old, *increment, transaction.meter(), reply);
  if (!sum) return;
  hash->Set(args[2], *sum);
  if (hash.Save()) reply.Bulk(*sum);
}

void HGet(Args args, Transaction& transaction, Reply& reply) {
  WithField(args, transaction, reply, [&](auto value) { ReplyField(value, reply); });
}

void HMGet(Args args, Transaction& transaction, Reply& reply) {
  OpenHash hash(args, transaction, reply);
  if (hash.refused()) return;
  hash->ExpectLookups(args.subspan(2), 1, transaction.meter());
  reply.Array(args.size() - 2);
  for (const std::string_view name : args.subspan(2)) ReplyField(hash->Find(name), reply);
}

void HGetAll(Args args, Transaction& transaction, Reply& reply) {
  OpenHash hash(args, transaction, reply);
  if (hash.refused()) return;
  reply.Map(hash->fields().size());
  ReplyPairs(hash->fields(), reply);
}

void HExists(Args args, Transaction& transaction, Reply& reply) {
  WithField(args, transaction, reply, [&](auto value) { reply.Integer(value ? 1 : 0); });
}

void HLen(Args args, Transaction& transaction, Reply& reply) {
  OpenHash hash(args, transaction, reply);
  if (!hash.refused()) reply.Integer(std::ssize(hash->fields()));
}

void HStrlen(Args args, Transaction& transaction, Reply& reply) {
  WithField(args, transaction, reply,
            [&](auto value) { reply.Integer(std::ssize(value.value_or(""))); });
}

void HScan(Args args, Transaction& transaction, Reply& reply) {
  if (!ParseInteger<uint64_t>(args[2])) return reply.Error(kInvalidCursor);
  OpenHash hash(args, transaction, reply);
  if (hash.refused()) return;
  HashValue::Fields fields = hash->fields();
  ScanOptions options;
  // As in Redis, the options of an absent key are not looked at.
  const std::string_view error = fields.empty() ? "" : ParseScanOptions(args.subspan(3), options);
  if (!error.empty() || options.type) return reply.Error(error.empty() ? kSyntaxError : error);
  const auto unwanted = std::ranges::remove_if(fields, [&](const auto& field) {
    return !GlobMatches(options.pattern, field.name, transaction.meter());
  });
  fields.erase(unwanted.begin(), unwanted.end());
  reply.Array(2);
  reply.Bulk("0");
  reply.Array(2 * fields.size());
  ReplyPairs(fields, reply);
}

void HKeys(Args args, Transaction& transaction, Reply& reply) {
  ReplyEach(&HashValue::Field::name, args, transaction, reply);
}

void HVals(Args args, Transaction& transaction, Reply& reply) {
  ReplyEach(&HashValue::Field::value, args, transaction, reply);
}

}  // namespace gimbal::handlers
