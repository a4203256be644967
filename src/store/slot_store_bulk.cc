// Copying a whole slot: sweeping its records out, and taking runs of them in.

#include <algorithm>

#include "store/slot_store.h"
#include "store/store.h"

namespace gimbal {
namespace {

// Set in the cursor of a sweep by hash, whose low bits are then the next hash.
constexpr uint64_t kByHash = uint64_t{1} << 63;

// An index must have its tables before sorted entries come, or they all crowd into the first few.
// For more records than this, it takes too many slices to make them.
constexpr size_t kRecordsSweptByHashMax = 1'000'000;

// About as many records as a core can fetch at once.
constexpr size_t kRecordsAhead = 6;
constexpr size_t kEntriesPerLine = kCacheLineBytes / sizeof(IndexEntry);

}  // namespace

LogCursor SlotStore::StartOfSweepByHash() const {
  return LogCursor{index_.Size() <= kRecordsSweptByHashMax ? kByHash : 0};
}

bool SlotStore::Export(LogCursor& cursor, size_t bytes_max, VersionRange versions,
                       std::string& out) const {
  auto position = static_cast<uint64_t>(cursor);
  const bool done = (position & kByHash) != 0 ? ExportByHash(position, bytes_max, versions, out)
                                              : log_.Export(position, bytes_max, versions, out);
  cursor = LogCursor{position};
  return done;
}

// One segment's worth, so that the receiver makes whole segments of it.
bool SlotStore::ExportByHash(uint64_t& position, size_t bytes_max, VersionRange versions,
                             std::string& out) const {
  absl::InlinedVector<IndexEntry, SlotLog::kSegmentRecordsMax> entries;
  std::optional<uint32_t> next = index_.Scan(
      static_cast<uint32_t>(position), SlotLog::kSegmentRecordsMax, [&](const IndexEntry& entry) {
        entries.push_back(entry);
        log_.PrefetchSegment(entry.Where().segment);
      });
  const auto prefetch = [&](size_t i) {
    if (i < entries.size()) PrefetchLines(log_.BytesAt(entries[i].Where()), kLinesPerRecord + 1);
  };
  for (size_t i = 0; i < kRecordsAhead; ++i) prefetch(i);

  const size_t size_max = out.size() + bytes_max;
  for (size_t i = 0; i < entries.size(); ++i) {
    prefetch(i + kRecordsAhead);
    const Location at = entries[i].Where();
    const EncodedRecord encoded(log_.BytesAt(at));
    const Record record = encoded.Decode();
    if (!versions.Contains(record.version) || log_.IsVoid(record, at)) continue;
    if (i > 0 && out.size() + encoded.Size() > size_max) {
      // The cursor cannot stop among records of one hash, and there is no bound on those.
      const bool stuck = entries[i].Hash() == entries[0].Hash();
      position = stuck ? 0 : kByHash | entries[i].Hash();
      return false;
    }
    out.append(log_.BytesAt(at), encoded.Size());
  }
  position = kByHash | next.value_or(UINT32_MAX);
  return !next;
}

void SlotStore::Expect(size_t records) { index_.Expect(records); }

bool SlotStore::MergeBulk(std::string_view run) {
  BulkRun surveyed;
  if (!surveyed.Survey(run, secret_)) return false;
  MergeBulk(surveyed);
  return true;
}

void SlotStore::MergeBulk(BulkRun& run) {
  run.Rehash(secret_);
  for (BulkRun::Piece& piece : run.pieces()) {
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
  // Sorted entries lie side by side, a few to a cache line.
  const size_t step =
      std::ranges::is_sorted(entries, {}, &BulkRun::Entry::hash) ? kEntriesPerLine : 1;
  for (size_t i = 0; i < entries.size(); i += step) index_.Prefetch(entries[i].hash);
  const uint32_t segment = log_.AppendSegment(piece);
  account_.Add(&Footprint::records, piece.user_records);
  key_value_bytes_ += piece.key_value_bytes;
  store_->writes_ += entries.size();
  for (const auto [hash, offset] : entries) {
    const Location at{segment, offset};
    IndexEntry* entry = index_.FindOrAppend(
        hash, at, [&](Location other) { return log_.Read(other).key == log_.Read(at).key; });
    if (entry == nullptr) continue;
    if (Replaces(log_.Read(at), entry->Where())) {
      Retire(entry->Where());
      entry->MoveTo(at);
    } else {
      Retire(at);
    }
  }
}

}  // namespace gimbal
