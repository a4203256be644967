#include <algorithm>
#include <vector>

#include "base/slot.h"
#include "command/arguments.h"
#include "command/collection/collection.h"
#include "command/collection/origin.h"
#include "command/collection/parts.h"
#include "command/data/handlers.h"
#include "command/data/snapshot_reply.h"
#include "command/scan_options.h"

namespace gimbal::handlers {
namespace {

// Other requests wait behind a step, so it is about as large as a move's chunk.
constexpr size_t kStepRecords = 128;
constexpr size_t kDumpBytes = 32 * 1024;

// A cursor is a position in the slot's scan, with this bit set, so that only the ends are 0.
constexpr uint64_t kUnderWayBit = uint64_t{1} << 32;

int64_t CursorOf(std::optional<uint32_t> next) {
  return next ? static_cast<int64_t>(kUnderWayBit | *next) : 0;
}

std::optional<uint32_t> ParseCursor(std::string_view text) {
  const std::optional<uint64_t> cursor = ParseInteger<uint64_t>(text);
  if (!cursor || (*cursor != 0 && *cursor / kUnderWayBit != 1)) return std::nullopt;
  return static_cast<uint32_t>(*cursor);
}

// Returns the error, if there is one.
std::string_view CheckRecords(Slot slot, std::string_view run, Transaction& transaction) {
  constexpr std::string_view kMalformed = "ERR the records are malformed, or not all of that slot";
  const size_t run_bytes = run.size();
  while (const std::optional<Record> record = TakeRecord(run)) {
    if (record->IsTombstone() || !collection::IsLoadableInto(slot, *record, transaction.meter())) {
      return kMalformed;
    }
    if (record->type != ValueType::kCollection) continue;
    // Loading a part can fail, and must then leave nothing written.
    const bool is_alone = EncodedSize(*record) == run_bytes;
    if (collection::IsPart(*record) && !is_alone) return kMalformed;
  }
  return run.empty() ? "" : kMalformed;
}

bool AreOlderThan(Version version, std::string_view run) {
  while (const std::optional<Record> record = TakeRecord(run)) {
    if (record->version >= version) return false;
  }
  return true;
}

bool IsAsNew(const Record& existing, const Record& saved, Transaction& transaction) {
  if (existing.version <= saved.version) return existing.version == saved.version;
  const Version origin = collection::OriginOf(existing, transaction);
  // The backup may be of what an earlier restore stored, under a version newer than its contents.
  return origin >= saved.version || origin >= collection::OriginOf(saved, transaction);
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
    if (IdInHead(records[i].second)) {
      return reply.Error("ERR the slot has a large collection, which only SLOTSNAPSHOT can read");
    }
    AppendRecord(records[i].second, run);
  }
  reply.Array(2);
  reply.Integer(CursorOf(next));
  reply.Bulk(run);
}

void SlotSnapshot(Args args, Transaction& transaction, Reply& reply) {
  const auto reader = ParseInteger<uint64_t>(args[2]);
  const auto number = ParseInteger<uint64_t>(args[3]);
  const auto version = ParseInteger<uint64_t>(args[4]);
  if (!reader || !number || !version) return reply.Error(kInvalidCursor);
  const SnapshotStep step = transaction.ReadSnapshot({*reader, *number, Version{*version}});
  transaction.meter().ChargeRead(step.records.size());
  reply.Array(4);
  reply.Bulk(kSnapshotOutcomes[static_cast<size_t>(step.outcome)]);
  reply.Integer(static_cast<int64_t>(step.version));
  reply.Integer(step.position);
  reply.Bulk(step.records);
}

void SlotLoad(Args args, Transaction& transaction, Reply& reply) {
  const bool keeps_newer = IsWord(args[2], "NEWER");
  const bool keeps_any = keeps_newer || IsWord(args[2], "NX");
  if (!keeps_any && !IsWord(args[2], "REPLACE")) return reply.Error(kSyntaxError);
  // The largest record is larger than an argument may be.
  std::string joined;
  for (const std::string_view piece : args.subspan(3)) joined += piece;
  std::string_view run = joined;
  std::string_view error = CheckRecords(SlotOfKey(args[1]), run, transaction);
  if (!error.empty()) return reply.Error(error);
  if (keeps_newer && !AreOlderThan(transaction.WriteVersion(), run)) {
    return reply.Error(
        "ERR the records are another cluster's, so their versions mean nothing here");
  }
  int64_t stored = 0;
  Version newest_stored{};
  while (const std::optional<Record> record = TakeRecord(run)) {
    const std::optional<Record> existing = keeps_any ? transaction.Peek(record->key) : std::nullopt;
    const bool stays = existing && (!keeps_newer || IsAsNew(*existing, *record, transaction));
    const Version origin =
        keeps_newer && !stays ? collection::OriginOf(*record, transaction) : Version{};
    if (collection::IsPart(*record)) {
      error = collection::LoadPart(*record, collection::PartNumberIn(args[1]), /*discards=*/stays,
                                   transaction);
      if (!error.empty()) return reply.Error(error);
      if (keeps_newer && !stays && collection::IsLastPartOrWhole(*record)) {
        collection::NoteLoaded(1, origin, transaction);
      }
      return reply.Integer(stays ? 0 : 1);
    }
    if (stays) continue;
    if (record->ExpiredAt(transaction.Now())) {
      // The saved record takes the key's place, and has expired since.
      if (transaction.Peek(record->key)) transaction.Delete(record->key);
      continue;
    }
    if (record->type == ValueType::kCollection) {
      collection::LoadWhole(*record, transaction);
    } else {
      transaction.Put(record->key, record->type, record->value, record->expires_at);
    }
    ++stored;
    newest_stored = std::max(newest_stored, origin);
  }
  if (keeps_newer && stored > 0) collection::NoteLoaded(stored, newest_stored, transaction);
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
        collection::ForgetOriginsNear(record, transaction);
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

void SlotSync(Args args, Transaction& transaction, Reply& reply) {
  const auto last_slot = ParseInteger<Slot>(args[2]);
  const auto after = ParseInteger<uint64_t>(args[3]);
  const auto version = ParseInteger<uint64_t>(args[4]);
  if (!last_slot || !after || !version) return reply.Error(kSyntaxError);
  const Transaction::DiskCount count =
      transaction.CountDisks(*last_slot, Version{*after}, Version{*version});
  reply.Array(6);
  reply.Integer(static_cast<int64_t>(count.version));
  reply.Integer(count.last_slot);
  reply.Integer(static_cast<int64_t>(count.disks));
  reply.Integer(count.owner_has_a_disk);
  reply.Integer(static_cast<uint32_t>(count.recovered));
  reply.Integer(count.known_for / 1us);
}

}  // namespace gimbal::handlers
