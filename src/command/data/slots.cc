#include <algorithm>
#include <vector>

#include "base/slot.h"
#include "command/arguments.h"
#include "command/data/handlers.h"
#include "command/data/hash_value.h"
#include "command/scan_options.h"

namespace gimbal::handlers {
namespace {

// Other requests wait behind a step, so it is about as large as a move's chunk.
constexpr size_t kStepRecords = 128;
constexpr size_t kDumpBytes = 32 * 1024;

// A cursor is a position in the slot's scan, with this bit set. Servers of format 2 scan in another
// order and give cursors without the bit. Each kind refuses the other's, and so skips no keys.
constexpr uint64_t kKeyedOrder = uint64_t{1} << 32;

int64_t CursorOf(std::optional<uint32_t> next) {
  return next ? static_cast<int64_t>(kKeyedOrder | *next) : 0;
}

std::optional<uint32_t> ParseCursor(std::string_view text) {
  const std::optional<uint64_t> cursor = ParseInteger<uint64_t>(text);
  if (!cursor || (*cursor != 0 && *cursor / kKeyedOrder != 1)) return std::nullopt;
  return static_cast<uint32_t>(*cursor);
}

// No command makes a hash that is empty or has a field twice, and none could handle one.
bool IsSoundHash(std::string_view encoded, WorkMeter& meter) {
  const HashValue hash(encoded, meter);
  return !encoded.empty() && !hash.NamesAFieldTwice() && hash.Encode() == encoded;
}

bool AreUsersRecordsOf(Slot slot, std::string_view run, WorkMeter& meter) {
  while (const std::optional<Record> record = TakeRecord(run)) {
    if (record->key.space != KeySpace::kUser || record->IsTombstone() ||
        (record->type == ValueType::kHash && !IsSoundHash(record->value, meter)) ||
        SlotOfKey(record->key.bytes) != slot) {
      return false;
    }
  }
  return run.empty();
}

bool AreOlderThan(Version version, std::string_view run) {
  while (const std::optional<Record> record = TakeRecord(run)) {
    if (record->version >= version) return false;
  }
  return true;
}

}  // namespace

void SlotDump(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<uint32_t> cursor = ParseCursor(args[2]);
  if (!cursor) return reply.Error(kInvalidCursor);
  std::vector<std::pair<uint32_t, Record>> records;
  std::optional<uint32_t> next = transaction.Scan(*cursor, kStepRecords, [&](const Record& record) {
    records.emplace_back(transaction.ScanPositionOf(record.key), record);
  });
  std::ranges::sort(records, {}, &std::pair<uint32_t, Record>::first);

  std::string run;
  for (size_t i = 0; i < records.size(); ++i) {
    if (run.size() >= kDumpBytes && records[i].first != records[i - 1].first) {
      next = records[i].first;
      break;
    }
    AppendRecord(records[i].second, run);
  }
  reply.Array(2);
  reply.Integer(CursorOf(next));
  reply.Bulk(run);
}

void SlotLoad(Args args, Transaction& transaction, Reply& reply) {
  const bool keeps_newer = IsWord(args[2], "NEWER");
  const bool keeps_any = keeps_newer || IsWord(args[2], "NX");
  if (!keeps_any && !IsWord(args[2], "REPLACE")) return reply.Error(kSyntaxError);
  // The largest record is larger than an argument may be.
  std::string joined;
  for (const std::string_view piece : args.subspan(3)) joined += piece;
  std::string_view run = joined;
  if (!AreUsersRecordsOf(SlotOfKey(args[1]), run, transaction.meter())) {
    return reply.Error("ERR the records are malformed, or not all of that slot");
  }
  if (keeps_newer && !AreOlderThan(transaction.WriteVersion(), run)) {
    return reply.Error(
        "ERR the records are another cluster's, so their versions mean nothing here");
  }
  int64_t stored = 0;
  while (const std::optional<Record> record = TakeRecord(run)) {
    const std::optional<Record> existing = keeps_any ? transaction.Get(record->key) : std::nullopt;
    if (existing && (!keeps_newer || existing->version >= record->version)) continue;
    if (record->ExpiredAt(transaction.Now())) {
      // The saved record takes the key's place, and has expired since.
      if (existing || (!keeps_any && transaction.Get(record->key))) transaction.Delete(record->key);
      continue;
    }
    transaction.Put(record->key, record->type, record->value, record->expires_at);
    ++stored;
  }
  reply.Integer(stored);
}

void SlotFlush(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<uint32_t> cursor = ParseCursor(args[2]);
  if (!cursor) return reply.Error(kInvalidCursor);
  int64_t records = 0;
  size_t bytes = 0;
  const std::optional<uint32_t> next =
      transaction.Scan(*cursor, kStepRecords, [&](const Record& record) {
        ++records;
        bytes += record.key.bytes.size() + record.value.size();
        transaction.Delete(record.key);
      });
  reply.Array(3);
  reply.Integer(CursorOf(next));
  reply.Integer(records);
  reply.Integer(static_cast<int64_t>(bytes));
}

void SlotCount(Args /*args*/, Transaction& transaction, Reply& reply) {
  const Transaction::KeyCount count =
      transaction.CountKeysToEndOfTablet(Transaction::Counted::kAsRead);
  reply.Array(2);
  reply.Integer(static_cast<int64_t>(count.keys));
  reply.Integer(count.last_slot);
}

}  // namespace gimbal::handlers
