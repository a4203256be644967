#include <fmt/format.h>

#include <array>

#include "base/marks.h"
#include "command/arguments.h"
#include "command/data/handlers.h"
#include "command/data/values.h"

namespace gimbal::handlers {
namespace {

constexpr uint64_t kVersionMax = uint64_t{1} << 53;

// The promised 60 s, and a margin: the next owner's clock may be ahead of this one's.
constexpr WallMs kOnceKeptMs = 60'000 + 15'000;

// Client, then sequence number.
using OnceId = std::array<uint64_t, 2>;

struct WriteOptions {
  // The version that the key must have; 0, from NX, for an absent key.
  std::optional<Version> expected;
  std::optional<TimeArgument> time;
  std::optional<OnceId> once;
  // The slot's log had come this far before the request was first sent.
  Version since{};
};

// Returns the error, if there is one. NX and PX are allowed only where there is a value.
std::string_view ParseOptions(Args words, bool has_value, WriteOptions& options) {
  for (size_t i = 0; i < words.size(); ++i) {
    const size_t left = words.size() - i - 1;
    if (IsWord(words[i], "ifversion") && left >= 1 && !options.expected) {
      const uint64_t version = ParseInteger<uint64_t>(words[++i]).value_or(0);
      if (version == 0 || version > kVersionMax) {
        return "ERR IFVERSION takes an integer from 1 to 2^53";
      }
      options.expected = Version{version};
    } else if (IsWord(words[i], "nx") && has_value && !options.expected) {
      options.expected = Version{};
    } else if (IsWord(words[i], "px") && has_value && left >= 1 && !options.time) {
      options.time = {kInMs, words[++i]};
    } else if (IsWord(words[i], "once") && left >= 2 && !options.once) {
      const std::optional<uint64_t> client = ParseInteger<uint64_t>(words[++i]);
      const std::optional<uint64_t> sequence = ParseInteger<uint64_t>(words[++i]);
      if (!client || !sequence) return "ERR ONCE takes two unsigned 64-bit integers";
      options.once = {*client, *sequence};
    } else if (IsWord(words[i], "since") && left >= 1 && options.once) {
      const std::optional<uint64_t> version = ParseInteger<uint64_t>(words[++i]);
      if (!version || *version > kVersionMax) return "ERR SINCE takes an integer from 0 to 2^53";
      options.since = Version{*version};
    } else {
      return kSyntaxError;
    }
  }
  return {};
}

// Runs `write`, which replies, unless the request has an outcome already. The outcome is the reply
// itself, which reads the same in both protocols, and commits together with the write.
template <typename Write>
void RunOnce(const WriteOptions& options, Transaction& transaction, Reply& reply, Write write) {
  const std::optional<OnceId>& id = options.once;
  if (!id) return write();
  const Key key{{reinterpret_cast<const char*>(id->data()), sizeof(OnceId)}, KeySpace::kOnce};
  // A version that is yet to come is from some other cluster, and says nothing.
  Version since = options.since < transaction.WriteVersion() ? options.since : Version{};
  if (since != Version{} && Planted("once.since_spares_every_pull")) {
    since = transaction.WriteVersion();
  }
  if (const auto outcome = transaction.GetSince(key, since)) return reply.Raw(outcome->value);
  const Reply outcome = reply.Continued(nullptr);
  write();
  if (Planted("once.conflict_is_not_logged") && outcome.Written().starts_with('-')) return;
  transaction.Put(key, ValueType::kString, outcome.Written(), transaction.Now() + kOnceKeptMs);
}

Version VersionOf(std::string_view key, Transaction& transaction) {
  const std::optional<Record> record = transaction.Get({key});
  return record ? record->version : Version{};
}

void ReplyVersion(Version version, Reply& reply) { reply.Integer(static_cast<int64_t>(version)); }

void ReplyConflict(Version current, Reply& reply) {
  reply.Error(fmt::format("CONFLICT {}", static_cast<uint64_t>(current)));
}

}  // namespace

void GetV(Args args, Transaction& transaction, Reply& reply) {
  const Found found = Find(args[1], ValueType::kString, transaction, reply);
  if (found.refused) return;
  if (!found.record) return reply.Nil();
  reply.Array(2);
  reply.Bulk(found.record->value);
  ReplyVersion(found.record->version, reply);
}

void SetV(Args args, Transaction& transaction, Reply& reply) {
  WriteOptions options;
  const std::string_view error = ParseOptions(args.subspan(3), /*has_value=*/true, options);
  if (!error.empty()) return reply.Error(error);
  std::optional<WallMs> deadline = 0;
  if (options.time) deadline = PositiveDeadline(*options.time, "setv", transaction.Now(), reply);
  if (!deadline) return;

  RunOnce(options, transaction, reply, [&] {
    if (options.expected) {
      const Version current = VersionOf(args[1], transaction);
      if (current != *options.expected) return ReplyConflict(current, reply);
    }
    transaction.Put({args[1]}, ValueType::kString, args[2], *deadline);
    ReplyVersion(transaction.WriteVersion(), reply);
  });
}

void DelV(Args args, Transaction& transaction, Reply& reply) {
  WriteOptions options;
  const std::string_view error = ParseOptions(args.subspan(2), /*has_value=*/false, options);
  if (!error.empty()) return reply.Error(error);

  RunOnce(options, transaction, reply, [&] {
    const Version current = VersionOf(args[1], transaction);
    if (options.expected && current != *options.expected) return ReplyConflict(current, reply);
    if (current == Version{}) return reply.Integer(0);
    transaction.Delete({args[1]});
    ReplyVersion(transaction.WriteVersion(), reply);
  });
}

}  // namespace gimbal::handlers
