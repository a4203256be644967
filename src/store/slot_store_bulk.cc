// Copying a whole slot: sweeping its records out, and taking runs of them in.

#include <algorithm>
#include <mutex>
#include <optional>

#include "store/slot_store.h"
#include "store/store.h"

namespace gimbal {
namespace {

// Set in the cursor of a sweep by hash, whose low bits are then the next hash.
constexpr uint64_t kByHash = uint64_t{1} << 63;

// An index must have its tables before sorted entries come, or they all crowd into the first few.
// For more records than this, it takes too many slices to make them.
constexpr size_t kRecordsSweptByHashMax = 16'000'000;

// Indexing a record costs the receiver about as much as this many of its bytes do.
constexpr size_t kRecordBytesMin = 128;

}  // namespace

LogCursor SlotStore::StartOfSweepByHash() const {
  return LogCursor{index_.Size() <= kRecordsSweptByHashMax ? kByHash : 0};
}

bool SlotStore::Export(LogCursor& cursor, size_t bytes_max, VersionRange versions,
                       std::string& out) const {
  auto position = static_cast<uint64_t>(cursor);
  const bool done = log_.Export(position, bytes_max, versions, out);
  cursor = LogCursor{position};
  return done;
}

bool SlotStore::Export(LogCursor& cursor, size_t bytes_max, VersionRange versions,
                       GatherList& list) {
  auto position = static_cast<uint64_t>(cursor);
  list.versions_ = versions;
  list.account_ = &account_;
  const bool done = (position & kByHash) != 0
                        ? ListByHash(position, bytes_max, list)
                        : log_.Export(position, bytes_max, versions, list.copied_, &list.segments_);
  for (const SegmentView& segment : list.segments_) list.estimated_bytes_ += segment.bytes.size();
  cursor = LogCursor{position};
  return done;
}

// It reads the index and the segments' descriptors, and hardly ever a record.
bool SlotStore::ListByHash(uint64_t& position, size_t bytes_max, GatherList& list) const {
  const size_t records_max = std::max(bytes_max / kRecordBytesMin, SlotLog::kSegmentRecordsMax);
  list.records_.resize(std::min(records_max, index_.Size()));
  const char** end = list.records_.data();
  size_t bytes = 0;
  size_t seen = 0;
  uint32_t first_hash = 0;
  const auto take = [&](SlotIndex::Batch batch) {
    if (seen == 0 && !batch.empty()) first_hash = batch.front()->Hash();
    batch = batch.first(std::min(batch.size(), records_max - seen));
    for (const IndexEntry* entry : batch) log_.PrefetchSegment(entry->Where().segment);
    size_t sum = bytes;
    size_t taken = 0;
    for (; taken < batch.size(); ++taken) {
      const SlotLog::Listing record = log_.List(batch[taken]->Where());
      if (sum + record.mean_size > bytes_max && sum > 0) break;
      sum += record.mean_size;
      if (!record.is_void) *end++ = record.bytes;
    }
    bytes = sum;
    seen += taken;
    return taken;
  };
  const std::optional<uint32_t> next = index_.ScanInBatches(static_cast<uint32_t>(position), take);
  list.records_.resize(end - list.records_.data());
  list.estimated_bytes_ = bytes;
  // The cursor cannot go on among records of one hash, so then the sweep starts again in the log.
  position = next == first_hash ? 0 : kByHash | next.value_or(UINT32_MAX);
  return !next;
}

void SlotStore::Expect(size_t records) {
  const std::lock_guard lock(latch_);
  index_.Expect(records);
}

bool SlotStore::MergeBulk(std::string_view run) {
  BulkRun surveyed;
  if (!surveyed.Survey(run, secret_)) return false;
  MergeBulk(surveyed);
  return true;
}

void SlotStore::MergeBulk(BulkRun& run) {
  // The records that lose are counted in and out again, and a snapshot would set those aside.
  store_->snapshots().EndAllOf(*this);
  run.Rehash(secret_);
  for (BulkRun::Piece& piece : run.pieces()) {
    const std::lock_guard lock(latch_);
    const std::span<const BulkRun::Entry> entries = run.EntriesOf(piece);
    if (piece.IsWorthASegment() && (piece.tombstone_bytes == 0 || log_.KeepsTombstones())) {
      TakeAsSegment(piece, entries);
      continue;
    }
    for (const auto [hash, offset] : entries) {
      const Record record = EncodedRecord(piece.bytes.data() + offset).Decode();
      Merge(record, hash, {.bytes = piece.bytes.size() - offset}, Lookup(record.key, hash));
    }
  }
}

// Records are read only if their hash is in the index already.
void SlotStore::TakeAsSegment(BulkRun::Piece& piece, std::span<const BulkRun::Entry> entries) {
  if (!piece.sorted) {
    for (const BulkRun::Entry& entry : entries) index_.Prefetch(entry.hash);
  }
  const uint32_t segment = log_.AppendSegment(piece);
  Count(piece);
  for (; !entries.empty(); entries = entries.subspan(1)) {
    if (piece.sorted) entries = index_.Append(entries, segment);
    if (entries.empty()) break;
    IndexOrRetire(entries.front().hash, {segment, entries.front().offset});
  }
}

void SlotStore::Count(const BulkRun::Piece& piece) {
  account_.Add(&Footprint::records, piece.user_records);
  expiring_records_ += piece.expiring_records;
  key_value_bytes_ += piece.key_value_bytes;
  store_->writes_ += piece.records;
  for (const CollectionId& id : piece.anchors) review_list_.Add(id);
}

void SlotStore::IndexOrRetire(uint32_t hash, Location at) {
  IndexEntry* entry = index_.FindOrInsert(
      hash, at, [&](Location other) { return log_.Read(other).key == log_.Read(at).key; });
  if (entry == nullptr) return;
  if (Replaces(log_.Read(at), entry->Where())) {
    review_list_.OnReplaced(log_.Read(entry->Where()), log_.Read(at));
    Retire(entry->Where());
    entry->MoveTo(at);
  } else {
    Retire(at);
  }
}

}  // namespace gimbal
