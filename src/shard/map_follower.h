#pragma once

#include <optional>

#include "base/time.h"
#include "wire/message.h"

namespace gimbal {

// Keeps a shard's copy of the map. It normally comes from the coordinator; a shard that the
// coordinator cannot reach learns from pings that it is behind, and asks a peer.
class MapFollower {
 public:
  MapFollower(const Clock& clock, Outbox& outbox) : clock_(clock), outbox_(outbox) {}

  const ClusterMap& map() const { return map_; }

  // Returns whether the map changed.
  bool Apply(const MapUpdate& update);
  void OnPeerVersion(NodeId peer, MapVersion version);
  void OnWanted(NodeId peer, const MapWanted& wanted);

 private:
  const Clock& clock_;
  Outbox& outbox_;
  ClusterMap map_;
  std::optional<Instant> behind_since_;
  // Those that have not answered.
  Nodes asked_;
};

}  // namespace gimbal
