#include "disk/horizons.h"

#include <algorithm>

#include "base/marks.h"

namespace gimbal {
namespace {

constexpr size_t kGrantsPerRound = 100;
// While memory is short, the tombstones go within a second.
constexpr size_t kHurriedGrantsPerRound = 10;
constexpr size_t kShortOfMemoryShare = 16;
// Each is a cache miss or two.
constexpr size_t kSlotsPerSliceMax = 64;

}  // namespace

void ShedBurdensomeTombstones(Copy& copy) {
  if (copy.horizon == Version{} || !copy.records->AreTombstonesABurden()) return;
  copy.horizon = copy.through;
  while (!copy.records->EraseTombstones(copy.horizon)) {
  }
}

void SetHorizon(Version horizon, Copy& copy) {
  // No write has the first version, and a horizon of 0 means none.
  copy.horizon = std::max(horizon, Version{1});
  copy.records->KeepTombstones(true);
}

bool Horizons::IsMemoryShort() const {
  const MemoryPool& pool = context_.pool;
  return pool.Room() < pool.Budget() / kShortOfMemoryShare || pool.Awaited() > 0;
}

void Horizons::NoteAbsentees(Instant now) {
  const ClusterMap& map = context_.map;
  for (const Tablet& tablet : map.tablets()) {
    if (tablet.absentees.empty() || !Includes(tablet.members, context_.self)) continue;
    for (const NodeId node : tablet.absentees) {
      Absentee& absentee = absentees_[node.server];
      for (const Slot slot : tablet.slots.Each()) absentee.slots[slot] = true;
      absentee.awaited_until = now + kChangesAreKeptFor;
    }
  }
  std::erase_if(absentees_, [&](const auto& entry) {
    return map.FindServer(entry.first) == nullptr || map.IsLive(entry.first) ||
           now >= entry.second.awaited_until;
  });
}

void Horizons::Advance(Instant now) {
  if (now - granted_at_ < kHorizonAge / kGrantsPerRound) return;
  granted_at_ = now;
  NoteAbsentees(now);
  const size_t grants = IsMemoryShort() ? kHurriedGrantsPerRound : kGrantsPerRound;
  slots_due_ = std::min(slots_due_ + kSlotCount / grants, kSlotCount);
}

void Horizons::Work() {
  for (size_t visited = 0; visited < kSlotsPerSliceMax && slots_due_ > 0; ++visited) {
    const SlotState& state = slots_[next_slot_];
    const bool has_tombstones =
        state.replica != nullptr && state.copy->records->TombstoneBytes() > 0;
    if (state.replica != nullptr && !MoveOn(next_slot_, *state.copy)) return;
    next_slot_ = (next_slot_ + 1) % kSlotCount;
    --slots_due_;
    if (has_tombstones) return;
  }
}

bool Horizons::MoveOn(Slot slot, Copy& copy) {
  const Tablet* tablet = context_.map.FindTablet(slot);
  if (!copy.IsComplete() || tablet == nullptr || !tablet->IsSettled() ||
      tablet->epoch != copy.installed) {
    return true;
  }
  const Version commit = slots_[slot].CommitOf(copy);
  if (IsMemoryShort() && copy.records->TombstoneBytes() > 0) {
    copy.ForgetDeletions();
    return true;
  }
  const bool had_none = copy.horizon == Version{};
  const auto awaits = [slot](const auto& entry) { return entry.second.slots[slot]; };
  if (!had_none && std::ranges::any_of(absentees_, awaits)) {
    // This leaves a successor one round in which to take its seat.
    seen_[slot] = copy.horizon;
    return true;
  }
  const Version horizon = had_none ? commit : std::max(copy.horizon, std::min(seen_[slot], commit));
  if (!had_none && !Planted("disk.horizon_stays_behind_its_tombstones")) copy.horizon = horizon;
  if (!copy.records->EraseTombstones(horizon)) return false;
  if (had_none) SetHorizon(horizon, copy);
  seen_[slot] = commit;
  return true;
}

}  // namespace gimbal
