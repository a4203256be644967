#include "command/collection/parts.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "command/arguments.h"
#include "command/collection/collection.h"

namespace gimbal::collection {
namespace {

constexpr size_t kPartElementsMax = 256;
constexpr size_t kPartBytes = 32 * 1024;

// A step of a dump is about as large as a move's chunk. It scans a few elements at a time, because
// each may have a megabyte.
constexpr size_t kStepBytes = 32 * 1024;
constexpr size_t kStepElementsMax = 512;
constexpr size_t kElementsPerScan = 6;

// What can be dumped in one reply, within the work that a request may do.
constexpr size_t kAtOnceElementsMax = 200'000;
constexpr size_t kAtOnceBytesMax = size_t{5} * 1024 * 1024;

// A load that sends no part for this long has been abandoned.
constexpr WallMs kLoadTimeoutMs = 10 * 60'000;
constexpr std::string_view kLoading = "loading";
constexpr std::string_view kLoaded = "loaded";

// The hidden keys of one load, which are shorter than those of pages.
std::string LoadKey(char purpose, const Record& part) {
  std::string key(1, purpose);
  AppendFixed(DigestOf(part.key.bytes), key);
  AppendFixed(part.version, key);
  return key;
}

bool IsValidIn(Kind kind, const Element& element) {
  if (!FitsInAPage(element)) return false;
  if (kind == Kind::kSortedSet) {
    return !std::isnan(ScoreOf(element.order)) && OrderOf(ScoreOf(element.order)) == element.order;
  }
  if (kind == Kind::kSet) return element.value.empty();
  return std::cmp_less_equal(element.order, kFieldDeadlineMax);
}

void PutElements(const Head& head, Collection& collection) {
  for (std::string_view rest = head.elements; !rest.empty();) {
    const Element element = TakeElement(head.layout(), rest);
    const bool has_expired = head.kind == Kind::kHash && element.order != 0 &&
                             std::cmp_less_equal(element.order, collection.Now());
    if (!has_expired) collection.Put(element);
  }
}

}  // namespace

PartWriter::PartWriter(const Key& key, Kind kind, WallMs deadline, bool has_earlier, Output output)
    : key_(key),
      head_{.kind = kind,
            .part = {.has_earlier = has_earlier},
            .deadline = deadline,
            .has_field_deadlines = kind == Kind::kHash},
      output_(output) {}

void PartWriter::Add(const Element& element) {
  const bool is_full =
      count_ == kPartElementsMax || elements_.size() + element.Bytes() > kPartBytes;
  if (count_ > 0 && is_full) Finish(/*has_later=*/true);
  AppendElement(head_.layout(), element, elements_);
  ++count_;
}

void PartWriter::Finish(bool has_later) {
  head_.part.has_later = has_later;
  head_.elements = elements_;
  std::string buffer;
  output_(RecordOf(key_, head_, buffer));
  head_.part.has_earlier = true;
  elements_.clear();
  count_ = 0;
}

std::optional<DumpCursor> DumpCursor::Parse(std::string_view text) {
  DumpCursor cursor;
  if (text == "0") return cursor;
  for (uint64_t* number : {&cursor.collection, &cursor.version, &cursor.scan}) {
    const std::optional<uint64_t> parsed = ParseInteger<uint64_t>(TakeBytes(text.find('.'), text));
    if (!parsed) return std::nullopt;
    *number = *parsed;
    TakeBytes(1, text);
  }
  return text.empty() ? std::optional(cursor) : std::nullopt;
}

std::string DumpCursor::ToString() const {
  return scan == 0 ? "0" : fmt::format("{}.{}.{}", collection, version, scan);
}

DumpStep DumpSome(const Key& key, DumpCursor cursor, Transaction& transaction) {
  DumpStep step;
  const auto append = [&](const Record& record) {
    transaction.meter().ChargeRead(record.value.size());
    AppendRecord(record, step.records);
  };
  const std::optional<Record> record = transaction.Peek(key);
  if (!record || !IdInHead(*record)) {
    if (record) append(*record);
    return step;
  }
  const Head head = *HeadOf(*record);
  const DumpCursor start{DigestOf({head.paging->id.data(), head.paging->id.size()}),
                         static_cast<uint64_t>(record->version)};
  const bool at_once = cursor.scan != 0 && cursor.version != start.version &&
                       head.paging->size <= kAtOnceElementsMax &&
                       head.paging->bytes <= kAtOnceBytesMax;
  step.next = at_once || cursor.collection != start.collection ? start : cursor;

  Collection collection(key, head.kind, record, transaction);
  PartWriter writer(key, head.kind, head.deadline, /*has_earlier=*/step.next.scan != 0, append);
  size_t bytes = 0;
  size_t count = 0;
  const auto add = [&](const Element& element) {
    transaction.meter().Charge(20ns);
    transaction.meter().ChargeRead(element.Bytes());
    writer.Add(element);
    bytes += element.Bytes();
  };
  if (at_once) {
    collection.VisitAll(add);
  } else {
    do {
      step.next.scan = collection.Scan(step.next.scan, kElementsPerScan, add);
      count += kElementsPerScan;
    } while (step.next.scan != 0 && bytes < kStepBytes && count < kStepElementsMax);
  }
  writer.Finish(/*has_later=*/step.next.scan != 0);
  step.error = collection.Save();
  return step;
}

bool IsPart(const Record& record) {
  const std::optional<Head> head = HeadOf(record);
  return head && (head->part.has_earlier || head->part.has_later);
}

bool IsLastPartOrWhole(const Record& record) {
  return record.type != ValueType::kCollection || !HeadOf(record)->part.has_later;
}

bool IsLoadable(const Record& record, WorkMeter& meter) {
  const Head head = *HeadOf(record);
  if (head.kind > Kind::kChunks || head.paging || head.deadline < 0) return false;
  for (std::string_view rest = head.elements; !rest.empty();) {
    meter.Charge(20ns);
    if (!IsValidIn(head.kind, TakeElement(head.layout(), rest))) return false;
  }
  return true;
}

bool IsLoadableHash(const Record& record, WorkMeter& meter) {
  absl::InlinedVector<std::string_view, 32> names;
  for (std::string_view rest = record.value; !rest.empty();) {
    meter.Charge(100ns);
    names.push_back(TakePair(rest).key);
  }
  std::ranges::sort(names);
  return !names.empty() && std::ranges::adjacent_find(names) == names.end();
}

void LoadWhole(const Record& record, Transaction& transaction) {
  const Head head = *HeadOf(record);
  Collection collection(record.key, head.kind, std::nullopt, transaction);
  collection.SetDeadline(head.deadline);
  PutElements(head, collection);
  collection.Save();
}

std::string_view LoadPart(const Record& part, bool discards, Transaction& transaction) {
  const Head head = *HeadOf(part);
  const std::string state_name = LoadKey('s', part);
  const std::string gathered_name = LoadKey('g', part);
  const Key state_key{state_name, KeySpace::kPage};
  const Key gathered_key{gathered_name, KeySpace::kPage};
  if (head.part.has_earlier) {
    const std::optional<Record> state = transaction.Peek(state_key);
    if (!state) return "ERR the earlier parts of this collection have expired, or were never sent";
    if (state->value == kLoaded) return {};
  }

  const WallMs timeout = transaction.Now() + kLoadTimeoutMs;
  Collection collection(gathered_key, head.kind,
                        head.part.has_earlier ? transaction.Peek(gathered_key) : std::nullopt,
                        transaction);
  collection.SetDeadline(head.part.has_later ? timeout : head.deadline);
  PutElements(head, collection);
  if (const std::string_view error = collection.Save(); !error.empty()) return error;
  transaction.Put(state_key, ValueType::kString, head.part.has_later ? kLoading : kLoaded, timeout);
  if (head.part.has_later) return {};

  const std::optional<Record> gathered = transaction.Peek(gathered_key);
  if (gathered && discards) transaction.Delete(gathered_key);
  if (gathered && !discards) RenameRecord(*gathered, part.key, transaction);
  return {};
}

}  // namespace gimbal::collection
