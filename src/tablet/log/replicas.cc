#include "tablet/log/replicas.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"
#include "wire/abridged_log.h"

namespace gimbal {
namespace {

// In the smallest records, this takes about as long as the costliest request. Every tablet may have
// as much pending, and when a slow member catches up they all commit at once.
constexpr size_t kAppliedBytesMax = kPendingBytesMax;

// Returns the bytes that it applied.
size_t FlushAndCount(Replica& replica) {
  const size_t pending = replica.log().bytes();
  replica.Flush();
  return pending - replica.log().bytes();
}

}  // namespace

Replica* Replicas::Find(const TabletRef& tablet) const {
  Replica* replica = slots_[tablet.slots.first].replica;
  return replica != nullptr && replica->ref() == tablet ? replica : nullptr;
}

Owner* Replicas::FindOwner(const TabletRef& tablet) const {
  Replica* replica = Find(tablet);
  return replica != nullptr && replica->IsOwner() ? static_cast<Owner*>(replica) : nullptr;
}

Backup* Replicas::FindBackup(const TabletRef& tablet) const {
  Replica* replica = Find(tablet);
  return replica != nullptr && !replica->IsOwner() ? static_cast<Backup*>(replica) : nullptr;
}

const Replicas::TabletsByMember& Replicas::Shared() const {
  if (!shared_.empty()) return shared_;
  for (const Replica& replica : All()) {
    for (const NodeId member : replica.members()) shared_[member].push_back(replica.ref());
  }
  return shared_;
}

const std::vector<TabletRef>& Replicas::SharedWith(NodeId node) const {
  static const std::vector<TabletRef> kNone;
  const auto found = Shared().find(node);
  return found == shared_.end() ? kNone : found->second;
}

Holdings Replicas::HeldIn(SlotRange slots) const {
  Holdings held;
  for (const Replica& one : Overlapping(slots)) {
    const Version last = one.log().empty() ? one.commit() : one.log().entries().back().version;
    held.push_back({one.ref().slots, one.commit(), last});
  }
  return held.empty() ? HoldingsOf(slots_.Tails(slots)) : held;
}

bool Replicas::SealBefore(const TabletRef& successor) {
  bool sealed_any = false;
  for (const Slot slot : successor.slots.Each()) {
    SlotState& state = slots_[slot];
    state.fence = std::max(state.fence, successor.epoch);
    Replica* replica = state.replica;
    if (replica == nullptr || replica->ref().epoch >= successor.epoch) continue;
    // The whole replica, not only the shared slots: a change replaces whole tablets, so the rest
    // has a successor too.
    Mark("replica.sealed");
    const SlotRange slots = replica->ref().slots;
    replica->Seal();
    if (replica->touched_) std::erase(touched_, replica);
    replicas_.erase(slots.first);
    shared_.clear();
    context_.events.OnMembership(slots, false);
    sealed_any = true;
  }
  return sealed_any;
}

bool Replicas::MayInstall(const TabletRef& tablet) const {
  return !slots_.IsSuperseded(tablet) && std::ranges::all_of(tablet.slots.Each(), [&](Slot slot) {
    const Copy* copy = slots_[slot].copy.get();
    return copy == nullptr || copy->installed < tablet.epoch;
  });
}

void Replicas::Touch(Replica& replica) {
  if (!std::exchange(replica.touched_, true)) touched_.push_back(&replica);
}

// A tablet commits an entry or two in a turn, which is too few to wait for memory side by side.
void Replicas::Flush() {
  size_t applied = 0;
  auto next = touched_.begin();
  for (auto foreseen = next; next != touched_.end() && applied < kAppliedBytesMax; ++next) {
    if (next == foreseen) {
      Prefetcher prefetcher(slots_, SlotStore::Purpose::kMerge);
      while (foreseen != touched_.end() && !prefetcher.IsFull()) (*foreseen++)->Foresee(prefetcher);
      prefetcher.Fetch();
    }
    applied += FlushAndCount(**next);
  }
  std::for_each(touched_.begin(), next, [](Replica* replica) { replica->touched_ = false; });
  touched_.erase(touched_.begin(), next);
}

void Replicas::Tick(Instant now) {
  size_t applied = 0;
  for (Replica& replica : All()) {
    replica.Tick(now);
    if (applied < kAppliedBytesMax) {
      applied += FlushAndCount(replica);
    } else if (!replica.log().empty()) {
      Touch(replica);
    } else {
      replica.Flush();
    }
  }
}

}  // namespace gimbal
