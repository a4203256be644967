#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/time.h"
#include "tablet/context.h"

namespace gimbal {

// Finds out whether a client may have had a newer map than this shard has. The active coordinator
// knows. While it is silent other servers are asked instead, and all of them must answer.
class MapConfirmer {
 public:
  MapConfirmer(Context& context, uint16_t coordinators)
      : context_(context), coordinators_(coordinators) {}

  // If not, it goes on asking for as long as a request may be held.
  bool HasEveryMapShownBy(Instant time);

  // Returns whether HasEveryMapShownBy() now holds for a later time.
  bool OnChecked(NodeId from, const MapChecked& checked);
  void OnMapChanged() { asked_at_ = Instant::min(); }
  void Advance(Instant now);
  Instant NextDeadline() const;

 private:
  std::vector<NodeId> Witnesses() const;

  Context& context_;
  const uint16_t coordinators_;
  Instant confirmed_through_ = Instant::min();
  Instant wanted_through_ = Instant::min();
  // Since when something has been wanted, with nothing confirmed.
  Instant waiting_since_;
  Instant asked_at_ = Instant::min();
  // What each witness has confirmed in this wait.
  std::map<NodeId, Instant> witnessed_;
};

}  // namespace gimbal
