#pragma once

// If a server took a slot over while it was redirecting a pipeline, the rest of that would run
// before the part that comes back. See
// journal/bugs/bug-a-slot-that-came-back-reordered-a-pipeline.md.

#include <array>
#include <atomic>
#include <optional>

#include "base/time.h"
#include "wire/cluster_map.h"

namespace gimbal {

// For each slot, until when a server may be in the midst of redirecting a pipeline. Any thread may
// use it.
//
// A move leaves the old owner serving until the new one seals it. So the new one puts that off
// while a window is open, and meanwhile sends the rest of those pipelines to the old one too.
class RedirectWindows {
 public:
  // Other requests are held at the new owner meanwhile, and must still be answered in time.
  static constexpr Duration kHandoverWaitMax = 1s;

  // A pipeline has been redirected twice or more.
  void Prolong(Slot slot, Instant now);
  // A map has made this server the slot's owner, or another in its place.
  void NoteOwnership(Slot slot, bool is_owner, Instant now);

  // For a tablet that the map gives to this server: who is to go on serving the slot for now.
  std::optional<NodeId> AwaitedOwner(const ClusterMap& map, const Tablet& tablet, Slot slot,
                                     Instant now) const;
  bool MayTakeOver(const ClusterMap& map, const Tablet& tablet, Instant now) const;

 private:
  struct Window {
    std::atomic<Instant> ends_at = Instant::min();
    // The greatest instant, unless the map gives this server the slot.
    std::atomic<Instant> ends_by = Instant::max();
  };

  std::array<Window, kSlotCount> windows_;
};

}  // namespace gimbal
