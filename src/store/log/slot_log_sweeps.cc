// The sweeps that read a log in order: for export, for expiry, and for old tombstones.

#include "store/log/slot_log.h"
#include "store/record/first_expiry.h"

namespace gimbal {
namespace {

// One slice of expiry. Passing over a segment counts as one record, and reporting an expired
// record, which the caller then deletes, as several.
constexpr size_t kExpiryRecordsMax = 256;
constexpr size_t kExpiredRecordCost = 4;

// What passing over a segment counts as in an export.
constexpr size_t kSkippedSegmentBytes = 256;
// And the least that a record does: indexing it costs the receiver more than copying that much.
constexpr size_t kRecordBytesMin = 128;

}  // namespace

bool SlotLog::Export(uint64_t& cursor, size_t bytes_max, VersionRange versions, std::string& out,
                     std::vector<SegmentView>* listed) const {
  const uint64_t position = cursor - std::min(cursor, origin_);
  auto next = by_position_.upper_bound(position);
  if (next != by_position_.begin()) --next;
  size_t bytes_left = std::max<size_t>(bytes_max, 1);
  for (; next != by_position_.end(); ++next) {
    const auto [start, number] = *next;
    const size_t size = segments_[number].size;
    const size_t from = position - std::min(position, start);
    if (from >= size) continue;
    if (!segments_[number].versions.MayMeet(versions)) {
      cursor = origin_ + start + size;
      if (bytes_left <= kSkippedSegmentBytes) return false;
      bytes_left -= kSkippedSegmentBytes;
      continue;
    }
    // Better to stop between segments: in the middle, the next call must find its place again.
    if (size - from > bytes_left && bytes_left <= bytes_max / 2) return false;
    const size_t to = from + std::min(size - from, bytes_left);
    const size_t records = segments_[number].records * (to - from) / size;
    size_t resume_at = size;
    if (listed != nullptr && to - from == size) {
      listed->push_back(ViewOf(number));
    } else {
      resume_at = ViewOf(number).AppendTo(out, versions, from, to);
    }
    cursor = origin_ + start + resume_at;
    bytes_left -= std::min(bytes_left, std::max(to - from, records * kRecordBytesMin));
    if (resume_at < size) return false;
  }
  return true;
}

bool SlotLog::FindTombstones(Version through, Locations& found) {
  if (tombstone_bytes_ == 0) {
    tombstone_hand_ = end_;
    return true;
  }
  auto next = by_position_.upper_bound(tombstone_hand_);
  if (next != by_position_.begin()) --next;
  bool has_later = false;
  for (size_t cost = 0; next != by_position_.end(); ++next, ++cost) {
    tombstone_hand_ = next->first;
    if (cost >= kSegmentRecordsMax) return false;
    if (segments_[next->second].tombstone_bytes == 0) continue;
    cost += segments_[next->second].records;
    ForEachAlive(next->second, [&](const Record& record, Location at) {
      if (!record.IsTombstone()) return;
      if (record.version <= through || IsVoid(record, at)) return found.push_back(at);
      has_later = true;
    });
    if (has_later) break;
  }
  return true;
}

void SlotLog::VisitExpired(WallMs now, absl::FunctionRef<void(const Record&)> visit) {
  auto next = by_position_.lower_bound(expiry_hand_);
  for (size_t cost = 0; next != by_position_.end() && cost < kExpiryRecordsMax; ++next, ++cost) {
    Segment& segment = segments_[next->second];
    if (segment.earliest_expiry <= now) {
      segment.earliest_expiry = kNever;
      cost += segment.records;
      ForEachAlive(next->second, [&](const Record& record, Location) {
        const WallMs expiry = FirstExpiryIn(record);
        if (expiry == 0) return;
        segment.earliest_expiry = std::min(segment.earliest_expiry, expiry);
        if (expiry > now) return;
        visit(record);
        cost += kExpiredRecordCost;
      });
    }
    earliest_expiry_in_round_ = std::min(earliest_expiry_in_round_, segment.earliest_expiry);
  }
  if (next != by_position_.end()) {
    expiry_hand_ = next->first;
  } else {
    expiry_hand_ = 0;
    earliest_expiry_ = std::exchange(earliest_expiry_in_round_, kNever);
  }
}

}  // namespace gimbal
