#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "disk/log_format.h"
#include "store/store.h"
#include "tablet/slots/copy.h"

namespace gimbal {

// A share of all keys, by their hashes: `count` of the kParts parts, from `first` on.
struct KeyShare {
  static constexpr uint32_t kParts = 64;

  uint32_t first = 0;
  uint32_t count = kParts;

  bool IsAll() const { return count == kParts; }
  bool Has(const Key& key) const { return IsAll() || DigestOf(key.bytes) % kParts - first < count; }
};

// Rebuilds copies from the items of a stream, which may begin anywhere and have gaps.
class Replay {
 public:
  // A server that started while a file was missing has saved copies again in an earlier state. Such
  // an image is passed over, unless the copy is in `set_back`. One that turns out to have gone on
  // from there is added to that, and the replay must then be repeated.
  // The copies get only the records of `keys`, and have no horizons unless that is all of them.
  Replay(Store& store, std::set<CopyName>& set_back, KeyShare keys)
      : store_(store),
        set_back_(set_back),
        keys_(keys),
        slots_(kSlotCount),
        forgot_deletions_(!keys.IsAll()) {}

  // For the items that come next. Any other outcome stays until an entry's floor covers it.
  void LeaveOutOutcomesExpiredBy(WallMs time) { outcomes_expired_by_ = time; }

  // Of the coming items. Format 1 logged an inherited entry under its own version, so what it
  // shows of a copy is made into commit points when it ends.
  void SetIsFormat1(bool is_format1);

  // Whether the complete copies keep the tombstones of the coming items.
  void SetKeepsDeletions(bool keeps) {
    keeps_deletions_ = keeps && !forgot_deletions_ && !is_format1_;
  }
  // Gives up those tombstones, for good.
  void ForgetDeletions();

  // False if their records are malformed, which the caller must treat as a gap.
  bool Take(std::span<const DecodedBlock::PlacedItem> items);

  // The coming items are of another run, which will not confirm this one's provisional copies.
  void EndRun();
  // Something is missing here, so the copies stay as they are until they are swept again.
  void Gap();

  // Empty unless the last item closed the stream, and no copy is missing or behind.
  std::vector<ServerId> HeirOf() const { return closed_.value_or(item::Closed{}).incarnations; }
  // Of the block whose items come next.
  void SetTime(WallMs written_at) { run_ended_at_.back() = written_at; }
  // Every slot has a copy that the stream followed until then. Those that a gap has left behind are
  // older than the last block.
  WallMs SavedAt() const;
  // The server's next writes have failed. Returns the time of the latest copy so far.
  WallMs NoteFailure();
  std::vector<std::unique_ptr<Copy>> TakeCopies();

 private:
  using Copies = absl::InlinedVector<std::unique_ptr<Copy>, 1>;

  struct SweepInPlace {
    CopyName copy;
    StreamPosition image_at = 0;
    Version since{};
  };

  struct CommitPoint {
    LogPoint point;
    WallMs at = 0;
    StreamPosition position = 0;
  };

  void Prefetch(std::span<const DecodedBlock::PlacedItem> items) const;

  bool On(const item::Image& image);
  bool On(const item::Swept& swept);
  bool On(const item::Applied& applied);
  bool On(const item::Advanced& advanced);
  bool On(const item::Dropped& dropped);
  bool On(const item::Tail& tail);
  bool On(const item::Closed& closed);
  bool On(const item::Committed& committed);
  bool On(const item::Kept& kept);
  bool On(const item::Horizon& horizon);
  bool On(const item::Abandoned& abandoned);
  bool On(const item::Thinned& thinned);

  // The copy's finished image, if that has missed nothing.
  Copy* Following(const CopyName& name) const;
  Copy* BeingSwept(const CopyName& name) const;
  bool LeavesOut(const Record& record) const;
  bool MergeSwept(std::string_view run, Copy& copy);
  bool GoOnInPlace(const item::Swept& swept);
  void AbandonSweep();
  void TakeBackAdvances(const item::Closed& closed);
  bool PassesOver(const item::Image& image);
  void NoteProgress(const CopyName& name, Epoch installed, Version through);
  void Restore(std::string_view run, Copy& copy);
  void Remove(const CopyName& name);
  void KeepDeletions(Copy& copy) const;
  void TakeTo(const CommitPoint& commit, Slot slot);
  void ReachCommitPoints();
  WallMs TimeOf(const Copy& copy) const;
  void LimitTombstones();
  void Finish(std::unique_ptr<Copy> copy);

  Store& store_;
  std::set<CopyName>& set_back_;
  const KeyShare keys_;
  std::set<CopyName> passed_over_;
  WallMs outcomes_expired_by_ = 0;
  std::vector<Copies> slots_;
  // The image that is being read is one of these two. A copy that has missed nothing is not built a
  // second time: a complete one equals its next image, and a partial one lacks only pulled records.
  std::unique_ptr<Copy> sweep_;
  std::optional<SweepInPlace> sweep_in_place_;
  StreamPosition item_position_ = 0;
  // Counts the gaps, from 1.
  uint64_t run_ = 1;
  // The time of each run's last block; the first is that of run 1.
  std::vector<WallMs> run_ended_at_{0};
  std::optional<item::Closed> closed_;
  // By first slot. A block names thousands of slots, so the copies get these only when they stop.
  std::map<Slot, CommitPoint> commit_points_;
  bool is_format1_ = false;
  // In format 1: the copies whose last item was an entry from before their epoch.
  std::set<CopyName> amid_inherited_;
  bool keeps_deletions_ = false;
  bool forgot_deletions_;
  // The horizon that `sweep_` began with.
  Version sweep_horizon_{};
};

}  // namespace gimbal
