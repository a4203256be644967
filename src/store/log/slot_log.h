#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <memory>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/prefetch.h"
#include "store/log/bulk_run.h"
#include "store/log/location.h"
#include "store/log/segment_view.h"
#include "store/memory/account.h"
#include "store/memory/paged_vector.h"
#include "store/record/record_layout.h"

namespace gimbal {

// How wasteful a slot or a segment must be for the cleaner to take it.
struct WasteBar {
  double share;
  bool counts_loose_bytes;

  bool IsMetBy(const Footprint& usage) const {
    const size_t waste = usage.dead_bytes + (counts_loose_bytes ? usage.loose_bytes : 0);
    return waste > 0 && static_cast<double>(waste) >= share * static_cast<double>(usage.log_bytes);
  }
};

// One slot's records, in the order they were stored, cut into segments. Only the last segment, the
// head, takes new ones. A position counts every byte that was ever appended.
class SlotLog {
 public:
  // A segment is bounded in both bytes and records, so that it can be the unit of all background
  // work. A larger record has a segment to itself.
  static constexpr size_t kSegmentBytesMax = size_t{1} << Location::kOffsetBits;
  static constexpr size_t kSegmentRecordsMax = 128;
  // A smaller one is not worth its descriptor, and the cleaner joins it to others.
  static constexpr size_t kTinySegmentBytes = 2048;

  // What the caller is about to append, this record included; it sizes a new head.
  struct Outlook {
    size_t bytes = 0;
    bool exact = false;
  };

  struct Victims {
    absl::InlinedVector<uint32_t, 16> segments;
    size_t live_bytes = 0;
  };

  // See KeptSlot.
  struct KeptSegment {
    uint32_t number = 0;
    Extent extent;
    uint64_t position = 0;
    WallMs earliest_expiry = 0;
    Version oldest{};
    Version newest{};
    uint32_t dead_bytes = 0;
    uint32_t tombstone_bytes = 0;
    uint16_t records = 0;
    uint16_t loose_bytes = 0;
    GIMBAL_FIXED_FIELDS(number, extent, position, earliest_expiry, oldest, newest, dead_bytes,
                        tombstone_bytes, records, loose_bytes)
  };
  struct Kept {
    // By position.
    std::vector<KeptSegment> segments;
    uint64_t end = 0;
    uint64_t tombstones_from = 0;
    GIMBAL_FIELDS(segments, end, tombstones_from)
  };

  explicit SlotLog(Account& account) : account_(account) {}

  // It makes the marks that were put off, so no other thread may be reading pinned records.
  Kept Describe();
  // For an empty log.
  void Adopt(const Kept& kept);

  const char* BytesAt(Location at) const { return segments_[at.segment].block.Data() + at.offset; }
  Record Read(Location at) const { return EncodedRecord(BytesAt(at)).Decode(); }

  // What BytesAt() needs.
  void PrefetchSegment(uint32_t segment) const { PrefetchObject(segments_.WithoutBranch(segment)); }
  // What Append() needs: first the head's descriptor, and later the room at its end.
  void PrefetchHead() const {
    if (head_ != kNoSegment) PrefetchSegment(head_);
  }
  void PrefetchEnd() const {
    if (head_ == kNoSegment) return;
    PrefetchLines(BytesAt({head_, segments_[head_].size}), kLinesPerRecord + 1);
  }

  Location Append(const Record& record, Outlook outlook);
  // Returns the number of the segment. It takes the piece's block, or else copies its bytes.
  uint32_t AppendSegment(BulkRun::Piece& piece);

  bool MayOverwrite(Location at) const {
    return segments_[at.segment].position + at.offset >= overwritten_from_ && !account_.IsPinned();
  }
  // For a sweep that has come this far, and must see every write.
  void ForbidOverwritesBefore(uint64_t position) {
    overwritten_from_ = std::max(overwritten_from_, position - std::min(position, origin_));
  }
  // Neither record may be a tombstone, and they must be of one size.
  void Overwrite(Location at, const Record& record);

  // Marks the record dead, and frees its segment if it was the last alive there. Pinned bytes never
  // change, so in a pinned slot the mark is only noted, and is made later.
  void Kill(Location at);

  void KeepTombstones(bool keep);
  size_t TombstoneBytes() const { return tombstone_bytes_; }
  bool KeepsTombstones() const { return tombstones_from_ != kNoPosition; }
  // For SlotStore::EraseTombstones(). The caller must kill what it finds.
  using Locations = absl::InlinedVector<Location, kSegmentRecordsMax>;
  bool FindTombstones(Version through, Locations& found);

  // Whether this is a tombstone that is no longer kept, and only waits for the cleaner.
  bool IsVoid(const Record& record, Location at) const {
    return record.IsTombstone() && segments_[at.segment].position + at.offset < tombstones_from_;
  }

  // What a sweep needs to know of a record. It comes from the segment's descriptor, so the record
  // is read only if the segment has tombstones that are void.
  struct Listing {
    const char* bytes;
    size_t mean_size;
    bool is_void;
  };
  Listing List(Location at) const {
    const Segment& segment = segments_.WithoutBranch(at.segment);
    const bool may_be_void = segment.tombstone_bytes > 0 && segment.position < tombstones_from_;
    return {segment.block.Data() + at.offset, segment.size / segment.records,
            may_be_void && IsVoid(Read(at), at)};
  }

  // Visits the records of a segment that are not dead, as (record, location).
  template <typename Visit>
  void ForEachAlive(uint32_t segment, Visit visit) const {
    ViewOf(segment).ForEachAlive([&](const Record& record, uint32_t offset) {
      visit(record, Location{segment, offset});
    });
  }

  // See SlotStore. With `listed`, the segments that it covers whole go there, unread.
  bool Export(uint64_t& cursor, size_t bytes_max, VersionRange versions, std::string& out,
              std::vector<SegmentView>* listed = nullptr) const;
  // As a cursor.
  uint64_t EndPosition() const { return origin_ + end_; }
  // From now on any cursor of that log lies before all of this one.
  void Succeed(const SlotLog& predecessor) { origin_ = predecessor.EndPosition(); }

  WallMs EarliestExpiry() const { return earliest_expiry_; }
  bool InRoundOfExpiry() const { return expiry_hand_ != 0; }
  void VisitExpired(WallMs now, absl::FunctionRef<void(const Record&)> visit);

  // The next segments to clean, on a pass from the oldest to the newest; possibly none.
  Victims PickVictims(WasteBar bar);
  bool InCleaningPass() const { return cleaning_hand_ != 0; }

  // Each segment has a descriptor on the heap, in a table that is as long as the highest number in
  // use. A client can make every record a segment, or delete all but the last. The table is then
  // too long for the data, and is packed: these are the next segments whose records must move.
  bool NeedsPacking() const { return account_.Own().excess_descriptors > 0; }
  Victims PickVictimsToPack();

  // Gives back the unfilled end of the head; the next record starts a new one.
  void SealHead();

  // Frees one segment, after which the log is good for nothing else. False if none is left.
  bool FreeSome();

 private:
  static constexpr uint64_t kNoPosition = std::numeric_limits<uint64_t>::max();
  static constexpr uint32_t kNoSegment = std::numeric_limits<uint32_t>::max();
  static constexpr WallMs kNever = std::numeric_limits<WallMs>::max();

  struct Segment {
    Block block;
    uint64_t position = 0;
    WallMs earliest_expiry = kNever;
    VersionBounds versions;
    uint32_t size = 0;
    uint32_t dead_bytes = 0;
    uint32_t tombstone_bytes = 0;
    uint16_t records = 0;
    uint16_t loose_bytes = 0;
  };

  void CountTombstones(Segment& segment, uint32_t bytes);
  // Keep the bounds on versions and expiry times true of what has just been written there.
  void Cover(Segment& segment, const Record& record);
  void CoverExpiry(Segment& segment, WallMs expires_at);
  void OpenHead(size_t record_bytes, Outlook outlook);
  size_t HeadBytesFor(size_t record_bytes, Outlook outlook) const;
  uint32_t TakeSegmentNumber();
  void Release(uint32_t number);
  size_t DescriptorsTolerated() const;
  // Drops some of the unused descriptors at the table's end, and accounts for those that are left.
  void SettleDescriptors();
  Footprint UsageOf(const Segment& segment) const;
  SegmentView ViewOf(uint32_t number) const;
  void MarkDead(Location at);

  PagedVector<Segment> segments_;
  Account& account_;
  uint32_t head_ = kNoSegment;
  uint32_t head_room_ = 0;
  uint64_t end_ = 0;
  uint64_t overwritten_from_ = 0;
  uint64_t tombstones_from_ = kNoPosition;
  size_t tombstone_bytes_ = 0;
  // The dead records that bear no mark yet; null while there are none.
  std::unique_ptr<absl::btree_set<Location>> unmarked_;
  // A cursor is a position plus this.
  uint64_t origin_ = 0;
  // The lowest is taken first, so that the table can shrink from its end.
  absl::btree_set<uint32_t> unused_;
  absl::btree_map<uint64_t, uint32_t> by_position_;
  uint64_t cleaning_hand_ = 0;
  // No segment that ends before this has a tombstone.
  uint64_t tombstone_hand_ = 0;
  // A pass ends where the log ended when it began, or it could follow its own copies for ever.
  uint64_t packing_hand_ = 0;
  uint64_t packing_end_ = 0;

  // Lower bounds: for the whole log, and for the part that this round of expiry has passed.
  WallMs earliest_expiry_ = kNever;
  WallMs earliest_expiry_in_round_ = kNever;
  uint64_t expiry_hand_ = 0;
};

}  // namespace gimbal
