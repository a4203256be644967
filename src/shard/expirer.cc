#include "shard/expirer.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "base/marks.h"
#include "command/collection/upkeep.h"

namespace gimbal {
namespace {

// A round of all the slots takes 0.8 s if few have expired records. Reading a slot's records costs
// more than passing it by, so a round takes 3.2 s if all have some, and longer if there are many.
constexpr Duration kGrantInterval = 100ms;
constexpr size_t kCreditPerGrant = 2048;
constexpr size_t kCreditPerReadSlot = 4;
// Each is a cache miss or two.
constexpr size_t kSlotsPerSlice = 64;
// Leaves most of the owner's log to clients.
constexpr size_t kPendingEntriesMax = 256;
// Each takes a few lookups.
constexpr size_t kReviewsPerSlice = 16;
// Enough for the pages of a sorted set of 100,000 members.
constexpr size_t kCatchUpSlicesMax = 240;

}  // namespace

void Expirer::Advance(Instant now) {
  if (now < next_grant_at_) return;
  next_grant_at_ = now + kGrantInterval;
  credit_ = std::min(credit_ + kCreditPerGrant, kSlotCount * kCreditPerReadSlot);
}

void Expirer::Work() {
  const WallMs now = context_.clock.WallNow();
  for (size_t i = 0; i < kSlotsPerSlice && credit_ > 0; ++i) {
    const Slot slot = next_slot_;
    const SlotState& state = tablets_.slots()[slot];
    const bool looked = state.replica != nullptr && state.copy->records->MayHaveExpired(now);
    if (looked && ExpireSome(slot, now)) return;
    const bool reviewed = state.replica != nullptr && !state.copy->records->review_list().IsEmpty();
    if (reviewed && ReviewSome(slot)) return;
    next_review_.reset();
    next_slot_ = (slot + 1) % kSlotCount;
    credit_ -= std::min(credit_, looked || reviewed ? kCreditPerReadSlot : 1);
    if (looked || reviewed) return;
  }
}

Owner* Expirer::FindWritableOwner(Slot slot) {
  Owner* owner = tablets_.replicas().FindOwner(tablets_.slots()[slot].replica->ref());
  const bool has_room =
      owner != nullptr && owner->CanOrder() && owner->log().entries().size() < kPendingEntriesMax;
  return has_room ? owner : nullptr;
}

void Expirer::Log(Owner& owner) {
  expired_keys_ += transaction_.expired_keys();
  owner.Order(transaction_.TakeEntry());
  tablets_.replicas().Touch(owner);
}

void Expirer::CatchUp(Slot slot) {
  const std::optional<CollectionId> in_round = std::exchange(next_review_, std::nullopt);
  for (size_t i = 0; i < kCatchUpSlicesMax && ReviewSome(slot); ++i) {
  }
  next_review_ = in_round;
}

bool Expirer::ReviewSome(Slot slot) {
  const SlotState& state = tablets_.slots()[slot];
  Owner* owner = FindWritableOwner(slot);
  // In a copy that is filling, a head that has not arrived looks like one that was deleted.
  const bool is_complete = state.copy->IsComplete() || Planted("collection.reviewed_while_filling");
  if (owner == nullptr || !is_complete) return false;
  ReviewList& list = state.copy->records->review_list();
  for (size_t i = 0; i < kReviewsPerSlice; ++i) {
    const std::optional<CollectionId> id = list.FirstFrom(next_review_);
    if (!id) return false;
    transaction_.Begin(*state.replica, slot, *state.copy, SlotTransaction::View::kLatest);
    collection::Review(*id, transaction_);
    if (transaction_.wrote()) {
      next_review_ = *id;
      Log(*owner);
      return true;
    }
    // What a pending entry has done may yet be abandoned, so that must be looked at again.
    if (transaction_.depends_on() == Version{}) list.Remove(*id);
    next_review_ = list.FirstAfter(*id);
    if (!next_review_) return false;
  }
  return true;
}

bool Expirer::ExpireSome(Slot slot, WallMs now) {
  const SlotState& state = tablets_.slots()[slot];
  Owner* owner = FindWritableOwner(slot);

  std::vector<std::string> once_keys;
  transaction_.Begin(*state.replica, slot, *state.copy, SlotTransaction::View::kLatest);
  state.copy->records->VisitExpired(now, [&](const Record& record) {
    if (record.key.space == KeySpace::kOnce) {
      once_keys.emplace_back(record.key.bytes);
    } else if (owner != nullptr) {
      // Reading the expired key deletes it, unless a pending entry has replaced it.
      transaction_.Get(record.key);
    }
  });
  for (const std::string& key : once_keys) state.copy->records->Erase({key, KeySpace::kOnce});
  if (transaction_.wrote()) {
    Mark("expiry.logged");
    Log(*owner);
  }
  return transaction_.wrote() || !once_keys.empty();
}

}  // namespace gimbal
