#include "store/log/slot_log.h"

#include <cmath>
#include <iterator>
#include <utility>

#include "base/marks.h"
#include "store/record/first_expiry.h"

namespace gimbal {
namespace {

// A slot of S bytes wastes half a head, and about 90 bytes for each segment. Heads of
// sqrt(kHeadScale * S) bytes make the sum least.
constexpr double kHeadScale = 384;

// With the pool this close to full, heads are smaller still; the cleaner joins them up later. Not
// much smaller, since each has a descriptor.
constexpr size_t kFrugalRoomShare = 16;
constexpr size_t kFrugalHeadShare = 32;

constexpr uint16_t kTinySegmentWaste = 24;  // Its header and padding.

// A look at a segment that is passed over costs at most one cache miss.
constexpr size_t kSegmentsSeenMax = 64;

// Each later death makes so many of the marks that were put off. Each costs a cache miss.
constexpr size_t kLateMarksAtOnce = 4;

// Any slot may have a few descriptors, and one more for each so many bytes of its log. The usual
// number is left to MemoryPool::Overhead(), and the rest count as used.
constexpr size_t kDescriptorsFree = 32;
constexpr size_t kBytesPerUsualDescriptor = 4096;
constexpr size_t kBytesPerToleratedDescriptor = 512;
// With its place in one of the two trees.
constexpr size_t kDescriptorBytes = 72;
// Packing leaves segments of at least this size on average, and so half the tolerated number.
constexpr size_t kPackedSegmentBytesMin = 2 * kBytesPerToleratedDescriptor;

}  // namespace

Location SlotLog::Append(const Record& record, Outlook outlook) {
  const auto bytes = static_cast<uint32_t>(EncodedRecord::SizeOf(record));
  const bool opens_head = bytes > head_room_;
  if (opens_head) OpenHead(bytes, outlook);
  Segment& head = segments_[head_];
  const Location at{head_, head.size};
  char* out = head.block.Data() + head.size;
  if (outlook.bytes > kPrefetchBytes) PrefetchLines(out + kPrefetchBytes, kLinesPerRecord);
  EncodedRecord::Write(record, out);
  head.size += bytes;
  Cover(head, record);
  head_room_ -= bytes;
  end_ += bytes;
  account_.Add(&Footprint::log_bytes, bytes);
  account_.Subtract(&Footprint::loose_bytes, bytes);
  if (record.IsTombstone()) CountTombstones(head, bytes);
  if (++head.records == kSegmentRecordsMax) SealHead();
  if (opens_head) SettleDescriptors();
  return at;
}

uint32_t SlotLog::AppendSegment(BulkRun::Piece& piece) {
  SealHead();
  const auto bytes = static_cast<uint32_t>(piece.bytes.size());
  const uint32_t number = TakeSegmentNumber();
  Segment& segment = segments_[number];
  segment = {.position = end_,
             .versions = piece.versions,
             .size = bytes,
             .records = static_cast<uint16_t>(piece.records)};
  if (piece.block) {
    segment.block = account_.Adopt(std::move(piece.block));
  } else {
    segment.block = account_.Allocate(bytes, bytes);
    piece.bytes.copy(segment.block.Data(), bytes);
  }
  by_position_.emplace_hint(by_position_.end(), end_, number);
  end_ += bytes;
  account_.Add(&Footprint::log_bytes, bytes);
  CountTombstones(segment, piece.tombstone_bytes);
  CoverExpiry(segment, piece.earliest_expiry);
  SettleDescriptors();
  return number;
}

SlotLog::Kept SlotLog::Describe() {
  SealHead();
  if (const auto unmarked = std::move(unmarked_)) {
    for (const Location at : *unmarked) {
      EncodedRecord::MarkDead(segments_[at.segment].block.Data() + at.offset);
    }
  }
  Kept kept{.end = end_, .tombstones_from = tombstones_from_};
  kept.segments.reserve(by_position_.size());
  for (const auto& [position, number] : by_position_) {
    const Segment& one = segments_[number];
    kept.segments.push_back({number, account_.arena().ExtentOf(one.block, one.size), position,
                             one.earliest_expiry, one.versions.oldest, one.versions.newest,
                             one.dead_bytes, one.tombstone_bytes, one.records, one.loose_bytes});
  }
  return kept;
}

void SlotLog::Adopt(const Kept& kept) {
  end_ = kept.end;
  tombstones_from_ = kept.tombstones_from;
  const auto prefetch = [&](size_t i) {
    if (i < kept.segments.size()) account_.arena().PrefetchHeader(kept.segments[i].extent);
  };
  size_t next = 0;
  while (next < Arena::kHeadersAhead) prefetch(next++);
  for (const KeptSegment& one : kept.segments) {
    prefetch(next++);
    while (segments_.Size() <= one.number) segments_.Append();
    Segment& segment = segments_[one.number];
    segment = {.block = account_.Claim(one.extent),
               .position = one.position,
               .versions = {one.oldest, one.newest},
               .size = one.extent.bytes,
               .dead_bytes = one.dead_bytes,
               .records = one.records,
               .loose_bytes = one.loose_bytes};
    by_position_.emplace_hint(by_position_.end(), one.position, one.number);
    account_.Add(&Footprint::log_bytes, segment.size);
    account_.Add(&Footprint::dead_bytes, segment.dead_bytes);
    account_.Add(&Footprint::loose_bytes, segment.loose_bytes);
    CountTombstones(segment, one.tombstone_bytes);
    CoverExpiry(segment, one.earliest_expiry);
  }
  for (uint32_t number = 0; number < segments_.Size(); ++number) {
    if (!segments_[number].block) unused_.insert(unused_.end(), number);
  }
  SettleDescriptors();
}

void SlotLog::CountTombstones(Segment& segment, uint32_t bytes) {
  segment.tombstone_bytes += bytes;
  tombstone_bytes_ += bytes;
  if (!KeepsTombstones()) account_.Add(&Footprint::dead_bytes, bytes);
}

void SlotLog::Overwrite(Location at, const Record& record) {
  Segment& segment = segments_[at.segment];
  EncodedRecord::Write(record, segment.block.Data() + at.offset);
  Cover(segment, record);
}

void SlotLog::Cover(Segment& segment, const Record& record) {
  segment.versions.Cover(record.version);
  if (const WallMs expiry = FirstExpiryIn(record); expiry != 0) CoverExpiry(segment, expiry);
}

void SlotLog::CoverExpiry(Segment& segment, WallMs expires_at) {
  segment.earliest_expiry = std::min(segment.earliest_expiry, expires_at);
  earliest_expiry_ = std::min(earliest_expiry_, expires_at);
  if (segment.position < expiry_hand_) {
    earliest_expiry_in_round_ = std::min(earliest_expiry_in_round_, expires_at);
  }
}

void SlotLog::Kill(Location at) {
  Segment& segment = segments_[at.segment];
  const EncodedRecord record(BytesAt(at));
  const auto bytes = static_cast<uint32_t>(record.Size());
  const bool tombstone = record.Decode().IsTombstone();
  if (tombstone) {
    segment.tombstone_bytes -= bytes;
    tombstone_bytes_ -= bytes;
  }
  if (!tombstone || KeepsTombstones()) account_.Add(&Footprint::dead_bytes, bytes);
  MarkDead(at);
  segment.dead_bytes += bytes;
  if (segment.dead_bytes == segment.size) Release(at.segment);
}

void SlotLog::MarkDead(Location at) {
  const auto mark = [this](Location dead) {
    EncodedRecord::MarkDead(segments_[dead.segment].block.Data() + dead.offset);
  };
  if (account_.IsPinned() && !Planted("store.marks_pinned_records")) [[unlikely]] {
    Mark("store.put_off_a_dead_mark");
    if (unmarked_ == nullptr) unmarked_ = std::make_unique<absl::btree_set<Location>>();
    unmarked_->insert(at);
    return;
  }
  mark(at);
  if (unmarked_ == nullptr) [[likely]] {
    return;
  }
  for (size_t count = 0; count < kLateMarksAtOnce && !unmarked_->empty(); ++count) {
    mark(unmarked_->extract(unmarked_->begin()).value());
  }
  if (unmarked_->empty()) unmarked_.reset();
}

SegmentView SlotLog::ViewOf(uint32_t number) const {
  const Segment& segment = segments_[number];
  SegmentView view{
      .bytes = {segment.block.Data(), segment.size},
      .tombstones_from = tombstones_from_ - std::min(tombstones_from_, segment.position)};
  if (unmarked_ == nullptr) return view;
  const auto end = unmarked_->lower_bound({number + 1, 0});
  for (auto at = unmarked_->lower_bound({number, 0}); at != end; ++at) {
    view.unmarked.push_back(at->offset);
  }
  return view;
}

void SlotLog::KeepTombstones(bool keep) {
  if (keep == KeepsTombstones()) return;
  tombstones_from_ = keep ? end_ : kNoPosition;
  account_.Add(&Footprint::dead_bytes, keep ? -tombstone_bytes_ : tombstone_bytes_);
}

SlotLog::Victims SlotLog::PickVictims(WasteBar bar) {
  Victims victims;
  bool worthwhile = false;
  size_t records = 0;
  auto next = by_position_.lower_bound(cleaning_hand_);
  for (size_t seen = 0; next != by_position_.end() && seen < kSegmentsSeenMax; ++next, ++seen) {
    const Segment& segment = segments_[next->second];
    const Footprint usage = UsageOf(segment);
    const bool wasteful = bar.IsMetBy(usage);
    if (!wasteful && segment.size >= kTinySegmentBytes) continue;  // Tiny ones come along.
    const size_t live_bytes = usage.log_bytes - usage.dead_bytes;
    records += segment.records;
    if (!victims.segments.empty() &&
        (records > kSegmentRecordsMax || victims.live_bytes + live_bytes > kSegmentBytesMax)) {
      break;
    }
    victims.segments.push_back(next->second);
    victims.live_bytes += live_bytes;
    worthwhile |= wasteful;
  }
  cleaning_hand_ = next == by_position_.end() ? 0 : next->first;
  if (!worthwhile) return {};
  if (victims.segments.back() == head_) SealHead();
  return victims;
}

SlotLog::Victims SlotLog::PickVictimsToPack() {
  SettleDescriptors();
  if (!NeedsPacking() || !segments_.Back().block) return {};
  if (packing_hand_ >= packing_end_) {
    packing_hand_ = 0;
    packing_end_ = end_;
  }
  Victims victims;
  size_t records = 0;
  auto next = by_position_.lower_bound(packing_hand_);
  const auto end = by_position_.lower_bound(packing_end_);
  for (size_t seen = 0; next != end && seen < kSegmentsSeenMax; ++next, ++seen) {
    const Segment& segment = segments_[next->second];
    const bool is_high = next->second >= DescriptorsTolerated() / 2;
    if (!is_high && segment.size >= kPackedSegmentBytesMin) continue;
    const size_t live_bytes = segment.size - UsageOf(segment).dead_bytes;
    records += segment.records;
    if (!victims.segments.empty() &&
        (records > kSegmentRecordsMax || victims.live_bytes + live_bytes > kSegmentBytesMax)) {
      break;
    }
    victims.segments.push_back(next->second);
    victims.live_bytes += live_bytes;
  }
  packing_hand_ = next == end ? packing_end_ : next->first;
  if (!victims.segments.empty() && victims.segments.back() == head_) SealHead();
  return victims;
}

void SlotLog::SealHead() {
  if (head_ == kNoSegment) return;
  Segment& head = segments_[std::exchange(head_, kNoSegment)];
  account_.Shrink(head.block, head.size);
  account_.Subtract(&Footprint::loose_bytes, std::exchange(head_room_, 0));
}

bool SlotLog::FreeSome() {
  if (segments_.Size() == 0) return false;
  Segment& segment = segments_.Back();
  if (segment.block) by_position_.erase(segment.position);
  account_.Free(segment.block);
  segments_.PopBack();
  unused_.erase(static_cast<uint32_t>(segments_.Size()));
  SettleDescriptors();
  return true;
}

void SlotLog::OpenHead(size_t record_bytes, Outlook outlook) {
  SealHead();
  const size_t wanted = HeadBytesFor(record_bytes, outlook);
  head_ = TakeSegmentNumber();
  Segment& head = segments_[head_];
  const size_t least = std::max(record_bytes, std::min(wanted / 4, kTinySegmentBytes));
  head = {.block = account_.Allocate(least, wanted), .position = end_};
  head_room_ = static_cast<uint32_t>(std::min(wanted, head.block.Capacity()));
  // What the cleaner makes never counts as tiny, or it could clean the same records for ever.
  if (!outlook.exact && head_room_ < kTinySegmentBytes) head.loose_bytes = kTinySegmentWaste;
  account_.Add(&Footprint::loose_bytes, head_room_ + head.loose_bytes);
  by_position_.emplace_hint(by_position_.end(), end_, head_);
}

size_t SlotLog::HeadBytesFor(size_t record_bytes, Outlook outlook) const {
  size_t bytes = outlook.bytes;
  if (!outlook.exact) {
    const MemoryPool& pool = account_.Pool();
    const size_t live_bytes = account_.Own().log_bytes - account_.Own().dead_bytes;
    auto usual = static_cast<size_t>(std::sqrt(kHeadScale * static_cast<double>(live_bytes)));
    if (pool.Room() < pool.Budget() / kFrugalRoomShare) {
      usual = std::min(usual, live_bytes / kFrugalHeadShare);
    }
    // A slot's records tend to be alike, and then a multiple of one leaves nothing over.
    bytes = std::max(bytes, usual - usual % record_bytes);
  }
  return std::max(record_bytes, std::min(bytes, kSegmentBytesMax));
}

uint32_t SlotLog::TakeSegmentNumber() {
  if (!unused_.empty()) return unused_.extract(unused_.begin()).value();
  CHECK(segments_.Size() < Location::kSegmentsMax);
  segments_.Append();
  return static_cast<uint32_t>(segments_.Size() - 1);
}

void SlotLog::Release(uint32_t number) {
  if (number == head_) SealHead();
  Segment& segment = segments_[number];
  account_.Subtract(&Footprint::log_bytes, segment.size);
  account_.Subtract(&Footprint::dead_bytes, segment.size);
  account_.Subtract(&Footprint::loose_bytes, segment.loose_bytes);
  account_.Free(segment.block);
  by_position_.erase(segment.position);
  if (unmarked_ != nullptr) {
    unmarked_->erase(unmarked_->lower_bound({number, 0}), unmarked_->lower_bound({number + 1, 0}));
  }
  unused_.insert(number);
  SettleDescriptors();
}

size_t SlotLog::DescriptorsTolerated() const {
  return kDescriptorsFree + account_.Own().log_bytes / kBytesPerToleratedDescriptor;
}

void SlotLog::SettleDescriptors() {
  for (size_t dropped = 0; dropped < kSegmentsSeenMax && !unused_.empty(); ++dropped) {
    const auto last = std::prev(unused_.end());
    if (*last + size_t{1} != segments_.Size()) break;
    unused_.erase(last);
    segments_.PopBack();
  }
  const auto beyond = [count = segments_.Size()](size_t limit) {
    return count - std::min(count, limit);
  };
  const Footprint& own = account_.Own();
  account_.Add(&Footprint::excess_descriptors,
               beyond(DescriptorsTolerated()) - own.excess_descriptors);
  account_.SetHeapBytes(kDescriptorBytes *
                        beyond(kDescriptorsFree + own.log_bytes / kBytesPerUsualDescriptor));
}

Footprint SlotLog::UsageOf(const Segment& segment) const {
  return {.log_bytes = segment.size,
          .dead_bytes = segment.dead_bytes + (KeepsTombstones() ? 0 : segment.tombstone_bytes),
          .loose_bytes = segment.loose_bytes};
}

}  // namespace gimbal
