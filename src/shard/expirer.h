#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "shard/log_ages.h"
#include "shard/slot_transaction.h"
#include "store/outcome_floor.h"
#include "tablet/tablets.h"

namespace gimbal {

// Gives back the memory of expired records that nobody reads. It goes round the slots in the
// background, and through the whole log of each before the next. An owner logs the deletions of
// keys, and a floor over the old ONCE outcomes. Every member erases what that floor covers.
// It also reviews collections, to delete the pages of dead ones and to purge expired fields. One
// short command can leave megabytes of those, so reviews neither wait for the round nor hold it up.
class Expirer {
 public:
  Expirer(Context& context, Tablets& tablets)
      : context_(context), tablets_(tablets), transaction_(context, tablets.slots()) {}

  // Grants the slots to look at in the coming interval.
  void Advance(Instant now);
  void BeginTurn() { awaits_commit_ = false; }
  bool HasWork() const { return slots_due_ > 0 || !brief_.empty() || HasHurriedWork(); }
  // Memory is short, and the round lags because requests leave the shard no idle time.
  bool HasUrgentWork() const;
  void Work();

  // Logs the key's deletion at once, if this shard owns it and it has expired. Returns true
  // if it owns the key and that has a time to live left.
  bool Expire(Slot slot, const Key& key);

  uint64_t expired_keys() const { return expired_keys_; }

  // For a slot that is being written, and has collections to review.
  void Hurry(Slot slot) { hurried_.try_emplace(slot); }
  // Deletes about as many dead pages as a costly write can make, so that it cannot outrun them.
  void CatchUp(Slot slot);

 private:
  // The next collection of a slot's list, or nothing for the first.
  using ReviewCursor = std::optional<CollectionId>;
  // Each has a share of a tablet's log to itself.
  enum class Task : uint8_t { kRound, kReviews };
  enum class Progress : uint8_t { kDone, kHasMore, kAwaitsCommit };

  bool HasHurriedWork() const { return !hurried_.empty() && !awaits_commit_; }
  bool IsMemoryShort() const;
  void Step();
  // The slot's owner, if that is here and knows the time.
  Owner* OwnerOf(Slot slot);
  // The same, if it has room in its log.
  Owner* OwnerThatMayLog(Slot slot);
  bool HasTakenItsShare(Task task, const Owner& owner);
  void NoteLogged(Task task, const Owner& owner);
  void LogDeletions(Owner& owner);
  Progress ReviewSome(Slot slot, ReviewCursor& cursor);
  // Returns false if it needed a record that has not arrived, and so must be discarded.
  bool Review(Slot slot, const CollectionId& id, SlotTransaction::View view);
  void ReviewAHurriedSlot();
  void ExpireInABriefSlot(WallMs now);
  // Returns whether the transaction has missed one.
  bool PullMissedKey(Slot slot);
  // Returns false if nothing can have expired.
  bool ExpireSome(Slot slot, WallMs now);
  void Begin(Slot slot, SlotTransaction::View view);
  void RaiseFloor(Slot slot, OutcomeFloor floor);

  Context& context_;
  Tablets& tablets_;
  SlotTransaction transaction_;
  LogAges ages_;
  // Its entries that were not committed when it last looked, with their sizes.
  struct Logged {
    std::deque<std::pair<Version, size_t>> entries;
    size_t bytes = 0;
  };
  std::map<std::pair<TabletRef, Task>, Logged> logged_;
  // These take turns.
  std::map<Slot, ReviewCursor> hurried_;
  Slot last_hurried_ = 0;
  // That slot had no room in its log. The next is tried in the shard's next turn.
  bool awaits_commit_ = false;
  // While memory is short, these do not wait for the round; see BriefSlots.
  std::vector<Slot> brief_;
  Slot next_slot_ = 0;
  // Covers the old outcomes that the round has met in that slot, and that its floor does not.
  OutcomeFloor floor_wanted_;
  size_t slots_due_ = 0;
  uint64_t expired_keys_ = 0;
  Instant next_grant_at_ = Instant::min();
  // A round after it last logged a deletion.
  Instant finds_keys_until_ = Instant::min();
};

}  // namespace gimbal
