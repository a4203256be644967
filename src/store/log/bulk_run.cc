#include "store/log/bulk_run.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/copy_past_cache.h"
#include "store/log/slot_log.h"
#include "store/record/first_expiry.h"

namespace gimbal {
namespace {

constexpr size_t kUsualRecordBytesMin = 192;
constexpr size_t kHeadersAhead = 8;

}  // namespace

bool BulkRun::Piece::IsWorthASegment() const { return bytes.size() >= SlotLog::kTinySegmentBytes; }

bool BulkRun::Survey(std::string_view run, const HashSecret& secret) {
  secret_ = secret;
  pieces_.clear();
  entries_.clear();
  entries_.reserve(run.size() / kUsualRecordBytesMin);
  while (EncodedRecord::Starts(run)) {
    run.remove_prefix(pieces_.emplace_back(CutPiece(run)).bytes.size());
  }
  if (!run.empty()) pieces_.clear();
  return run.empty();
}

void BulkRun::Rehash(const HashSecret& secret) {
  if (std::exchange(secret_, secret) == secret) return;
  for (const Piece& piece : pieces_) {
    for (Entry& entry : std::span(entries_).subspan(piece.first_entry, piece.records)) {
      entry.hash = IndexHashOf(secret, EncodedRecord(&piece.bytes[entry.offset]).Decode().key);
    }
  }
}

BulkRun::Piece BulkRun::CutPiece(std::string_view run) {
  Piece piece{.first_entry = static_cast<uint32_t>(entries_.size())};
  std::array<std::string_view, SlotLog::kSegmentRecordsMax> keys;
  uint32_t size = 0;
  while (piece.records < SlotLog::kSegmentRecordsMax && EncodedRecord::Starts(run.substr(size))) {
    const EncodedRecord encoded(run.data() + size);
    if (size > 0 && size + encoded.Size() > SlotLog::kSegmentBytesMax) break;
    const Record record = encoded.Decode();
    // Each header tells where the next is, and records are mostly as long as their neighbours.
    __builtin_prefetch(run.data() + size + kHeadersAhead * encoded.Size());
    // Field by field: a whole view would be read back from two stores, and wait for both.
    keys[piece.records++] = {record.key.bytes.data(), record.key.bytes.size()};
    entries_.emplace_back().offset = size;
    size += encoded.Size();
    piece.versions.Cover(record.version);
    if (record.IsTombstone()) {
      piece.tombstone_bytes += encoded.Size();
    } else if (const WallMs expiry = FirstExpiryIn(record); expiry != 0) {
      piece.earliest_expiry = std::min(piece.earliest_expiry, expiry);
    }
    if (!HoldsUsersData(record)) continue;
    if (IsUsers(record)) {
      ++piece.user_records;
      piece.expiring_records += record.expires_at != 0 ? 1 : 0;
    } else if (const auto id = IdInKeyOf(PageNumber::kAnchor, record.key)) {
      piece.anchors.push_back(*id);
    }
    piece.key_value_bytes += record.key.bytes.size() + record.value.size();
  }
  std::array<uint64_t, SlotLog::kSegmentRecordsMax> hashes;
  HashEach(secret_, std::span(keys).first(piece.records), hashes.data());
  for (uint32_t i = 0; i < piece.records; ++i) {
    entries_[piece.first_entry + i].hash = IndexHashOf(hashes[i]);
  }
  piece.bytes = run.substr(0, size);
  piece.sorted = std::ranges::is_sorted(EntriesOf(piece), {}, &Entry::hash);
  return piece;
}

size_t BulkRun::Bytes() const {
  size_t bytes = 0;
  for (const Piece& piece : pieces_) bytes += piece.bytes.size();
  return bytes;
}

void BulkRun::FillBlocks() {
  for (const Piece& piece : pieces_) {
    if (piece.block) CopyPastCache(piece.bytes, piece.block.Data());
  }
}

}  // namespace gimbal
