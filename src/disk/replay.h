#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include "disk/log_format.h"
#include "store/store.h"
#include "tablet/slots/copy.h"

namespace gimbal {

// Rebuilds copies from the items of a stream, which may begin anywhere and have gaps.
class Replay {
 public:
  // ONCE records that have expired by `now` are left out, since their erasure is not logged.
  Replay(Store& store, WallMs now) : store_(store), now_(now), slots_(kSlotCount) {}

  // The stream's latest note of which ones are old. No other is left out, since the shard held the
  // others to the end. The next two matter only without this.
  void SetOldThrough(OldThrough old_through) {
    old_through_ = std::move(old_through);
    knows_what_is_old_ = true;
  }
  // It covers every record that was left out.
  OldThrough TakeOldThrough() { return std::move(old_through_); }

  // Whether the coming items are so near the end of the stream that their ONCE records were still
  // held then. Those are loaded whatever `now` is, since the wall clock may be wrong.
  void SetNearTheEnd(bool near) { near_the_end_ = near; }

  // When the last block of the stream was written.
  void SetEnd(WallMs ended_at) { ended_at_ = ended_at; }

  // Where the images that were built anew, and have ended, began.
  using Images = std::vector<StreamPosition>;
  const Images& ended_images() const { return ended_images_; }
  // For a pass that only looks for those.
  void SkipRecords() { skips_records_ = true; }
  bool skips_records() const { return skips_records_; }
  // With the result of such a pass no copy is held twice: one is freed when the image that replaces
  // it begins, and an image that never ends is passed over.
  void Foresee(Images ended) { foreseen_ = std::move(ended); }

  // False if they are malformed, which is a gap.
  bool Take(std::string_view items, StreamPosition position);

  // Something is missing here, so the copies stay as they are until they are swept again.
  void Gap();

  // Empty unless the last item closed the stream, and no copy is missing or behind.
  std::vector<ServerId> HeirOf() const { return closed_.value_or(item::Closed{}).incarnations; }
  // From the note before that item. Without one, which older programs do not write, it is them all.
  std::vector<SlotRange> ExpectedSlots() const { return closed_expecting_; }
  // Of the block whose items come next.
  void SetTime(WallMs written_at) { run_ended_at_.back() = written_at; }
  // Every slot has a copy that the stream followed until then. Those that a gap has left behind are
  // older than the last block.
  WallMs SavedAt() const;
  std::vector<std::unique_ptr<Copy>> TakeCopies();
  const std::set<Slot>& torn() const { return torn_; }

 private:
  using Copies = absl::InlinedVector<std::unique_ptr<Copy>, 1>;

  struct SweepInPlace {
    CopyName copy;
    StreamPosition image_at = 0;
    Version since{};
  };

  void PrefetchAhead() const;
  bool ReplayAhead();

  bool On(const item::Image& image);
  bool On(const item::Swept& swept);
  bool On(const item::Applied& applied);
  bool On(const item::Advanced& advanced);
  bool On(const item::Dropped& dropped);
  bool On(item::Closed closed);

  // The copy's finished image, if that has missed nothing.
  Copy* Following(const CopyName& name) const;
  Copy* BeingSwept(const CopyName& name) const;
  bool LeavesOut(const Record& record, Slot slot, bool in_an_image);
  bool SeemsOld(const Record& record, bool in_an_image);
  bool MergeSwept(std::string_view run, Copy& copy);
  bool GoOnInPlace(const item::Swept& swept);
  void AbandonSweep();
  void Restore(std::string_view run, Copy& copy);
  void Remove(const CopyName& name);
  void RestoreTail(const std::vector<item::PendingEntry>& tail);
  void RestoreRestsOn(const CopyName& name, const CopyName& content);
  void EndYouth(const std::vector<CopyName>& names);
  void Finish(std::unique_ptr<Copy> copy);

  Store& store_;
  WallMs now_;
  OldThrough old_through_ = OldThrough(kSlotCount);
  bool knows_what_is_old_ = false;
  bool near_the_end_ = false;
  WallMs ended_at_ = 0;
  size_t expired_bytes_loaded_ = 0;
  size_t expired_image_bytes_loaded_ = 0;
  std::vector<Copies> slots_;
  std::vector<std::pair<StreamPosition, Item>> ahead_;
  // The image that is being read is one of these two. A copy that has missed nothing is not built a
  // second time: a complete one equals its next image, and a partial one lacks only pulled records.
  std::unique_ptr<Copy> sweep_;
  std::optional<SweepInPlace> sweep_in_place_;
  Images ended_images_;
  std::optional<Images> foreseen_;
  bool skips_records_ = false;
  StreamPosition item_position_ = 0;
  // Counts the gaps, from 1.
  uint64_t run_ = 1;
  // The time of each run's last block; the first is that of run 1.
  std::vector<WallMs> run_ended_at_{0};
  std::optional<item::Closed> closed_;
  std::vector<item::PendingEntry> closing_parts_;
  // Of the latest note, if no closing item has followed it yet; and of the latest closing item.
  std::optional<std::vector<SlotRange>> expected_;
  std::vector<SlotRange> closed_expecting_;
  std::set<Slot> torn_;
};

}  // namespace gimbal
