#include "shard/redirect_windows.h"

#include <algorithm>

#include "shard/pipeline_stops.h"

namespace gimbal {

void RedirectWindows::Prolong(Slot slot, Instant now) {
  Window& window = windows_[slot];
  const Instant ends_by = window.ends_by;
  // The old owner may have been sealed, and would send everything straight back.
  if (ends_by != Instant::max() && now >= window.ends_at.load()) return;
  window.ends_at.store(std::min(now + PipelineStops::kPipelinePause, ends_by),
                       std::memory_order_relaxed);
}

void RedirectWindows::NoteOwnership(Slot slot, bool is_owner, Instant now) {
  windows_[slot].ends_by.store(is_owner ? now + kHandoverWaitMax : Instant::max(),
                               std::memory_order_relaxed);
}

std::optional<NodeId> RedirectWindows::AwaitedOwner(const ClusterMap& map, const Tablet& tablet,
                                                    Slot slot, Instant now) const {
  if (now >= windows_[slot].ends_at.load() || !tablet.IsMoving()) return std::nullopt;
  const auto has_it = [&](const Membership& earlier) { return earlier.slots.Contains(slot); };
  // With more than one, an earlier proposal may have sealed the owner.
  if (std::ranges::count_if(tablet.history, has_it) != 1) return std::nullopt;
  const NodeId owner = std::ranges::find_if(tablet.history, has_it)->members.front();
  if (owner.server == tablet.Owner().server || !map.IsShown(owner.server)) return std::nullopt;
  return owner;
}

bool RedirectWindows::MayTakeOver(const ClusterMap& map, const Tablet& tablet, Instant now) const {
  return std::ranges::none_of(tablet.slots.Each(), [&](Slot slot) {
    return AwaitedOwner(map, tablet, slot, now).has_value();
  });
}

}  // namespace gimbal
