#include "command/arguments.h"
#include "command/collection/collection.h"
#include "command/collection/origin.h"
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

// Returns the error, if there is one.
std::string_view CopyValue(const Record& record, const Key& to, Transaction& transaction) {
  if (!IdInHead(record)) {
    transaction.Put(to, record.type, record.value, record.expires_at);
    return {};
  }
  const collection::Kind kind = collection::HeadOf(record)->kind;
  collection::Collection source(record.key, kind, record, transaction);
  collection::Collection copy(to, kind, std::nullopt, transaction);
  copy.SetDeadline(DeadlineOf(record));
  source.VisitAll([&](const collection::Element& element) { copy.Put(element); });
  const std::string_view error = source.Save();
  return error.empty() ? copy.Save() : error;
}

}  // namespace

void Copy(Args args, Transaction& transaction, Reply& reply) {
  bool replaces = false;
  for (size_t i = 3; i < args.size(); ++i) {
    if (IsWord(args[i], "replace")) {
      replaces = true;
    } else if (!IsWord(args[i], "db") || ++i == args.size()) {
      return reply.Error(kSyntaxError);
    } else if (args[i] != "0") {
      return reply.Error("ERR Copying to another database is not allowed in cluster mode");
    }
  }
  if (args[1] == args[2]) return reply.Error("ERR source and destination objects are the same");
  const std::optional<Record> record = transaction.Get({args[1]});
  if (!record || (!replaces && transaction.Peek({args[2]}))) return reply.Integer(0);
  const std::string_view error = CopyValue(*record, {args[2]}, transaction);
  error.empty() ? reply.Integer(1) : reply.Error(error);
}

void Del(Args args, Transaction& transaction, Reply& reply) {
  constexpr Duration kForgettingWorkMax = 1ms;
  int64_t deleted = 0;
  for (const std::string_view key : args.subspan(1)) {
    const std::optional<Record> record = transaction.Peek({key});
    if (!record) continue;
    // A note that stays only takes room until it expires, unless the key can keep its version.
    if (transaction.meter().used() < kForgettingWorkMax ||
        record->version == transaction.WriteVersion()) {
      collection::ForgetOrigin(*record, transaction);
    }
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
  collection::RenameRecord(*record, {args[2]}, transaction);
  reply.Ok();
}

void RenameNx(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<Record> record = FindSource(args, transaction, reply);
  if (!record) return;
  if (transaction.Get({args[2]})) return reply.Integer(0);
  collection::RenameRecord(*record, {args[2]}, transaction);
  reply.Integer(1);
}

// The index and the padding of pages are estimates.
void MemoryUsage(Args args, Transaction& transaction, Reply& reply) {
  constexpr size_t kIndexBytes = 16;
  constexpr size_t kBytesPerName = 6;
  constexpr size_t kBytesPerOrder = 18;
  if (!IsWord(args[1], "usage")) return reply.Error("ERR Gimbal's MEMORY has only USAGE");
  if (args.size() != 3 && (args.size() != 5 || !IsWord(args[3], "samples")))
    return reply.Error(kSyntaxError);
  const std::optional<Record> record = transaction.Peek({args[2]});
  if (!record) return reply.Nil();
  size_t bytes = EncodedSize(*record) + kIndexBytes;
  if (const auto head = collection::HeadOf(*record); head && head->paging) {
    const collection::Head::Paging& paging = *head->paging;
    // The tree by order has the names again, which in a hash are a small part of the bytes.
    const size_t names = head->kind == collection::Kind::kSortedSet ? paging.bytes : 0;
    bytes +=
        (paging.bytes + names + paging.size * kBytesPerName + paging.ordered * kBytesPerOrder) * 5 /
        4;
  }
  reply.Integer(static_cast<int64_t>(bytes));
}

void ObjectFreq(Args args, Transaction& transaction, Reply& reply) {
  if (!IsWord(args[1], "freq")) return reply.Error("ERR Gimbal's OBJECT has only FREQ");
  if (!transaction.Peek({args[2]})) return reply.Nil();
  reply.Integer(static_cast<int64_t>(transaction.RecentRequestsFor({args[2]})));
}

void Type(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<Record> record = transaction.Peek({args[1]});
  reply.Simple(record ? TypeName(*record) : "none");
}

}  // namespace gimbal::handlers
