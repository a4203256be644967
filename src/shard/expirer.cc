#include "shard/expirer.h"

#include <algorithm>
#include <string>
#include <vector>

#include "base/marks.h"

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
// Of the round's entries in one tablet, which leaves most of the log to clients. Theirs do not
// count, or a busy writer would keep anything from expiring. Nor do those that a read waits for.
constexpr size_t kPendingEntriesMax = 256;

}  // namespace

void Expirer::Advance(Instant now, LogAges::OnOld on_old) {
  if (now < next_grant_at_) return;
  next_grant_at_ = now + kGrantInterval;
  ages_.Advance(now, tablets_.replicas(), on_old);
  std::erase_if(logged_, [&](const auto& entry) {
    const Owner* owner = tablets_.replicas().FindOwner(entry.first);
    return owner == nullptr || entry.second.empty() || entry.second.back() <= owner->commit();
  });
  slots_due_ = std::min(slots_due_ + kSlotsPerGrant, kSlotCount);
  if (now <= finds_keys_until_ && IsMemoryShort()) {
    slots_due_ = std::max(slots_due_, kSlotsPerHurriedGrant);
  }
}

bool Expirer::IsMemoryShort() const { return context_.pool.Room() < context_.pool.Budget() / 3; }

bool Expirer::HasUrgentWork() const {
  return slots_due_ > kSlotsPerHurriedGrant && IsMemoryShort();
}

void Expirer::Work() {
  Step();
  for (int steps = 1; steps < kStepsInAnUrgentSlice && HasUrgentWork(); ++steps) Step();
}

void Expirer::Step() {
  const WallMs now = context_.clock.WallNow();
  for (size_t i = 0; i < kSlotsPerSlice && slots_due_ > 0; ++i) {
    const Slot slot = next_slot_;
    const SlotState& state = tablets_.slots()[slot];
    const bool looked = state.replica != nullptr && state.copy->records->MayHaveExpired(now);
    if (looked) {
      ExpireSome(slot, now);
      if (state.copy->records->InRoundOfExpiry()) return;
    }
    next_slot_ = (slot + 1) % kSlotCount;
    --slots_due_;
    if (looked) return;
  }
}

Owner* Expirer::OwnerThatMayLog(Slot slot) {
  const Replica* replica = tablets_.slots()[slot].replica;
  Owner* owner = replica == nullptr ? nullptr : tablets_.replicas().FindOwner(replica->ref());
  return owner != nullptr && owner->CanOrder() ? owner : nullptr;
}

bool Expirer::HasTakenItsShare(const Owner& owner) {
  std::deque<Version>& pending = logged_[owner.ref()];
  while (!pending.empty() && pending.front() <= owner.commit()) pending.pop_front();
  return pending.size() >= kPendingEntriesMax;
}

void Expirer::LogDeletions(Owner& owner) {
  if (!transaction_.wrote()) return;
  Mark("expiry.logged");
  owner.Order(transaction_.TakeEntry());
  finds_keys_until_ = context_.clock.Now() + kRoundTime;
  tablets_.replicas().Touch(owner);
}

bool Expirer::Expire(Slot slot, const Key& key) {
  Owner* owner = OwnerThatMayLog(slot);
  if (owner == nullptr) return false;
  transaction_.Begin(*owner, slot, *tablets_.slots()[slot].copy, SlotTransaction::View::kLatest);
  const std::optional<Record> record = transaction_.Get(key);
  const bool lives = record && record->expires_at != 0;
  // An owner that is filling may lack the key. It will have it when the backup asks again.
  if (!transaction_.missed().empty() && !tablets_.key_puller().IsFull()) {
    tablets_.key_puller().Want(slot, transaction_.missed().front(), KeyPuller::Use::kLasting);
  }
  LogDeletions(*owner);
  return lives;
}

void Expirer::ExpireSome(Slot slot, WallMs now) {
  const SlotState& state = tablets_.slots()[slot];
  Owner* owner = OwnerThatMayLog(slot);
  if (owner != nullptr && HasTakenItsShare(*owner)) owner = nullptr;

  std::vector<std::string> once_keys;
  const Version old_through = ages_.OldThrough(slot);
  transaction_.Begin(*state.replica, slot, *state.copy, SlotTransaction::View::kLatest);
  state.copy->records->VisitExpired(now, [&](const Record& record) {
    if (record.key.space == KeySpace::kOnce) {
      if (record.version <= old_through || Planted("once.forgotten_by_the_wall_clock")) {
        once_keys.emplace_back(record.key.bytes);
      }
    } else if (owner != nullptr) {
      // Deletes it, unless a pending entry has replaced it.
      transaction_.Get(record.key);
    }
  });
  for (const std::string& key : once_keys) state.copy->records->Erase({key, KeySpace::kOnce});
  if (owner == nullptr || !transaction_.wrote()) return;
  LogDeletions(*owner);
  logged_[owner->ref()].push_back(owner->last());
}

}  // namespace gimbal
