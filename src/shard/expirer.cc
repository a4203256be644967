#include "shard/expirer.h"

#include <algorithm>
#include <limits>
#include <string>
#include <utility>
#include <vector>

#include "base/marks.h"
#include "command/collection/head.h"
#include "command/collection/upkeep.h"
#include "store/record/first_expiry.h"

namespace gimbal {
namespace {

// A round of all the slots takes about three seconds, and longer only if there is much to do.
constexpr Duration kGrantInterval = 100ms;
constexpr size_t kSlotsPerGrant = 512;
constexpr Duration kRoundTime = kGrantInterval * (kSlotCount / kSlotsPerGrant);
// While memory is short and keys do expire, it goes four times as fast if the shard has the time.
constexpr size_t kSlotsPerHurriedGrant = 4 * kSlotsPerGrant;
// Each is a cache miss or two.
constexpr size_t kSlotsPerSlice = 64;
// One turn's requests can write several times as many keys as one step deletes.
constexpr int kStepsInAnUrgentSlice = 16;
// Of each task's entries in one tablet, which leaves most of the log to clients. Theirs do not
// count, or a busy writer would keep anything from expiring. Nor do those that a read waits for.
constexpr size_t kPendingEntriesMax = 256;
constexpr size_t kUpkeepBytesMax = kPendingBytesMax / 4;
constexpr size_t kReviewsPerSlice = 16;

// A store notices only the replacement of a head that it holds. In a copy that is filling, a review
// may have found the head elsewhere: in a glimpse, or among the records being absorbed.
bool WouldNoticeLossOfHead(const SlotStore& records, const CollectionId& id) {
  const std::optional<Record> anchor = records.Find(PageKey(id, PageNumber::kAnchor).key());
  // If the anchor is yet to come, that lists the collection again.
  if (!anchor) return true;
  const std::optional<Key> head = collection::HeadKeyIn(anchor->value);
  return !head || records.Find(*head);
}

}  // namespace

void Expirer::Advance(Instant now) {
  if (now < next_grant_at_) return;
  next_grant_at_ = now + kGrantInterval;
  ages_.Advance(now, tablets_.replicas());
  std::erase_if(logged_, [&](const auto& entry) {
    const Owner* owner = tablets_.replicas().FindOwner(entry.first.first);
    const auto& entries = entry.second.entries;
    return owner == nullptr || entries.empty() || entries.back().first <= owner->commit();
  });
  slots_due_ = std::min(slots_due_ + kSlotsPerGrant, kSlotCount);
  if (now <= finds_keys_until_ && IsMemoryShort()) {
    slots_due_ = std::max(slots_due_, kSlotsPerHurriedGrant);
  }
  if (brief_.empty()) brief_ = tablets_.slots().brief_slots().Take();
  if (!IsMemoryShort()) brief_.clear();
}

bool Expirer::IsMemoryShort() const { return context_.pool.Room() < context_.pool.Budget() / 3; }

bool Expirer::HasUrgentWork() const {
  return (slots_due_ > kSlotsPerHurriedGrant || HasHurriedWork()) && IsMemoryShort();
}

void Expirer::Work() {
  Step();
  for (int steps = 1; steps < kStepsInAnUrgentSlice && HasUrgentWork(); ++steps) Step();
}

void Expirer::Step() {
  if (HasHurriedWork()) ReviewAHurriedSlot();
  const WallMs now = context_.time.Now().value_or(ClusterClock::Time{}).earliest;
  if (!brief_.empty()) ExpireInABriefSlot(now);
  for (size_t i = 0; i < kSlotsPerSlice && slots_due_ > 0; ++i) {
    const Slot slot = next_slot_;
    const SlotState& state = tablets_.slots()[slot];
    const bool looked = state.replica != nullptr && ExpireSome(slot, now);
    if (looked && state.copy->records->InRoundOfExpiry()) return;
    if (floor_wanted_ != OutcomeFloor{}) RaiseFloor(slot, std::exchange(floor_wanted_, {}));
    const bool reviewed = state.replica != nullptr && !state.copy->records->review_list().IsEmpty();
    if (reviewed) Hurry(slot);
    next_slot_ = (slot + 1) % kSlotCount;
    --slots_due_;
    if (looked || reviewed) return;
  }
}

void Expirer::ExpireInABriefSlot(WallMs now) {
  const Slot slot = brief_.back();
  const SlotState& state = tablets_.slots()[slot];
  // That is for the round's own slot.
  const OutcomeFloor floor_wanted = floor_wanted_;
  const bool looked = state.replica != nullptr && ExpireSome(slot, now);
  floor_wanted_ = floor_wanted;
  if (!looked || !state.copy->records->InRoundOfExpiry()) brief_.pop_back();
}

Owner* Expirer::OwnerOf(Slot slot) {
  const Replica* replica = tablets_.slots()[slot].replica;
  if (replica == nullptr || !context_.time.IsKnown()) return nullptr;
  // A lost slot takes no writes. Each would put the salvage of `gimbal accept-loss` out of date.
  const Fill* fill = tablets_.fills().Find(replica->ref());
  if (fill != nullptr && fill->IsLost(slot)) return nullptr;
  return tablets_.replicas().FindOwner(replica->ref());
}

Owner* Expirer::OwnerThatMayLog(Slot slot) {
  Owner* owner = OwnerOf(slot);
  return owner != nullptr && owner->CanOrder() && !owner->HasAnOverrunMember() ? owner : nullptr;
}

bool Expirer::HasTakenItsShare(Task task, const Owner& owner) {
  auto& [entries, bytes] = logged_[{owner.ref(), task}];
  for (; !entries.empty() && entries.front().first <= owner.commit(); entries.pop_front()) {
    bytes -= entries.front().second;
  }
  return entries.size() >= kPendingEntriesMax || bytes >= kUpkeepBytesMax;
}

void Expirer::NoteLogged(Task task, const Owner& owner) {
  auto& [entries, bytes] = logged_[{owner.ref(), task}];
  bytes += entries.emplace_back(owner.last(), transaction_.WrittenBytes()).second;
}

void Expirer::LogDeletions(Owner& owner) {
  if (!transaction_.wrote()) return;
  Mark("expiry.logged");
  expired_keys_ += transaction_.expired_keys();
  owner.Order(transaction_.TakeEntry());
  finds_keys_until_ = context_.clock.Now() + kRoundTime;
  tablets_.replicas().Touch(owner);
}

bool Expirer::PullMissedKey(Slot slot) {
  for (const MissedKey& key : transaction_.missed()) {
    if (tablets_.key_puller().IsFull()) break;
    tablets_.key_puller().Want(slot, key, KeyPuller::Use::kLasting);
  }
  return !transaction_.missed().empty();
}

void Expirer::Begin(Slot slot, SlotTransaction::View view) {
  const SlotState& state = tablets_.slots()[slot];
  transaction_.Begin(*state.replica, slot, *state.copy, view);
  // Its source says what has expired.
  if (state.replica->role().IsStandby() && !Planted("standby.expires_keys_itself")) {
    transaction_.LimitNow(0);
  }
}

bool Expirer::Expire(Slot slot, const Key& key) {
  Owner* owner = OwnerThatMayLog(slot);
  if (owner == nullptr) return false;
  Begin(slot, SlotTransaction::View::kLatest);
  const std::optional<Record> record = transaction_.Get(key);
  const bool has_fields = record && record->type == ValueType::kCollection;
  if (has_fields) collection::Expire(key, transaction_);
  const bool lives = record && (record->expires_at != 0 || has_fields) && !transaction_.wrote() &&
                     transaction_.missed().empty();
  // An owner that is filling may lack the key. It will have it when the backup asks again.
  if (!PullMissedKey(slot)) LogDeletions(*owner);
  owner->Hurry();
  tablets_.replicas().Touch(*owner);
  return lives;
}

void Expirer::CatchUp(Slot slot) {
  ReviewCursor cursor;
  for (size_t steps = 0;
       steps < kPendingEntriesMax && ReviewSome(slot, cursor) == Progress::kHasMore;) {
    ++steps;
  }
}

void Expirer::ReviewAHurriedSlot() {
  auto next = hurried_.upper_bound(last_hurried_);
  if (next == hurried_.end()) next = hurried_.begin();
  last_hurried_ = next->first;
  const Progress progress = ReviewSome(next->first, next->second);
  awaits_commit_ = progress == Progress::kAwaitsCommit;
  if (progress == Progress::kDone) hurried_.erase(next);
}

// In a copy that is filling, a head that has not arrived looks like one that was deleted.
bool Expirer::Review(Slot slot, const CollectionId& id, SlotTransaction::View view) {
  Begin(slot, view);
  collection::Review(id, transaction_);
  return transaction_.missed().empty() || Planted("collection.reviewed_while_filling");
}

Expirer::Progress Expirer::ReviewSome(Slot slot, ReviewCursor& cursor) {
  Owner* owner = OwnerOf(slot);
  if (owner == nullptr) return Progress::kDone;
  if (owner->HasAnOverrunMember()) return Progress::kDone;
  if (!owner->CanOrder() || HasTakenItsShare(Task::kReviews, *owner)) {
    return Progress::kAwaitsCommit;
  }
  SlotStore& records = *tablets_.slots()[slot].copy->records;
  ReviewList& list = records.review_list();
  for (size_t i = 0; i < kReviewsPerSlice; ++i) {
    cursor = list.FirstFrom(cursor);
    if (!cursor) return Progress::kDone;
    const CollectionId id = *cursor;
    // A pending entry may yet be abandoned. If it commits, the store lists the collection again.
    if (Review(slot, id, SlotTransaction::View::kCommitted) && !transaction_.wrote()) {
      if (WouldNoticeLossOfHead(records, id) || Planted("collection.unlisted_on_a_glimpse")) {
        list.Remove(id);
      }
    } else if (Review(slot, id, SlotTransaction::View::kLatest) && transaction_.wrote()) {
      LogDeletions(*owner);
      NoteLogged(Task::kReviews, *owner);
      return Progress::kHasMore;
    }
    cursor = list.FirstAfter(id);
    if (!cursor) return Progress::kDone;
  }
  return Progress::kHasMore;
}

bool Expirer::ExpireSome(Slot slot, WallMs now) {
  const SlotState& state = tablets_.slots()[slot];
  SlotStore& records = *state.copy->records;
  if (!records.MayHaveExpired(std::numeric_limits<WallMs>::max() - 1)) return false;
  const OutcomeFloor floor = OutcomeFloor::In(state.copy->Find(OutcomeFloor::kKey));
  // If clocks have been set back, new names are dated just above the floor, and must go in time
  // too.
  const WallMs due = std::max(now, floor.expiry + 1);
  if (!records.MayHaveExpired(due)) return false;
  Owner* owner = OwnerThatMayLog(slot);
  if (owner != nullptr && HasTakenItsShare(Task::kRound, *owner)) owner = nullptr;

  std::vector<std::string> once_keys;
  const Version old_through = ages_.OldThrough(slot);
  Begin(slot, SlotTransaction::View::kLatest);
  records.VisitExpired(due, [&](const Record& record) {
    const bool is_old =
        record.version <= old_through || Planted("once.forgotten_by_the_wall_clock");
    if (record.key.space != KeySpace::kOnce) {
      // Deletes it, unless a pending entry has replaced it.
      const bool lives = owner != nullptr && transaction_.Get(record.key);
      if (lives && HoldsExpiringFields(record)) collection::Expire(record.key, transaction_);
    } else if (floor.Covers(record) || (is_old && Planted("once.forgotten_without_a_floor"))) {
      once_keys.emplace_back(record.key.bytes);
    } else if (is_old && owner != nullptr) {
      floor_wanted_.RaiseTo({record.version, record.expires_at});
    }
  });
  for (const std::string& key : once_keys) records.Erase({key, KeySpace::kOnce});
  if (owner == nullptr || !transaction_.wrote() || PullMissedKey(slot)) return true;
  LogDeletions(*owner);
  NoteLogged(Task::kRound, *owner);
  return true;
}

// What it cannot do now is done in the next round.
void Expirer::RaiseFloor(Slot slot, OutcomeFloor floor) {
  Owner* owner = OwnerThatMayLog(slot);
  if (owner == nullptr) return;
  Begin(slot, SlotTransaction::View::kLatest);
  const OutcomeFloor before = OutcomeFloor::In(transaction_.Get(OutcomeFloor::kKey));
  if (PullMissedKey(slot) && !Planted("once.floor_is_raised_without_a_pull")) return;
  floor.RaiseTo(before);
  if (floor == before) return;
  Mark("once.floor_was_raised");
  transaction_.Put(OutcomeFloor::kKey, ValueType::kString, floor.Encoded(), /*expires_at=*/0);
  owner->Order(transaction_.TakeEntry());
  tablets_.replicas().Touch(*owner);
  NoteLogged(Task::kRound, *owner);
}

}  // namespace gimbal
