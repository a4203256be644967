#pragma once

#include <deque>
#include <map>
#include <vector>

#include "base/time.h"
#include "wire/cluster_map.h"
#include "wire/message.h"

namespace gimbal::coordination {

// Brings the recorded map to the shards. Those that a change concerns get it at once. In a large
// cluster the others get it in answer to their next report, with all else that they have missed.
class Publisher {
 public:
  // `updates` are those that led to `map`.
  Publisher(const Clock& clock, Outbox& outbox, const ClusterMap& map,
            const std::vector<MapUpdate>& updates);

  // The map has just taken this update.
  void Publish(const MapUpdate& update);
  // The shard says that it has this version.
  void CatchUp(NodeId shard, MapVersion version);

  // How many servers keep reporting, and yet do not take what is sent to them.
  size_t CountDeafServers() const;

 private:
  struct Follower {
    MapVersion reported = 0;
    MapVersion sent = 0;
    // When it was last sent something while it had all that went before, or was sent it again.
    Instant waiting_since;
    Instant reported_at;
    int repeats = 0;
    // Of the updates that it has been sent since it last had them all, or was sent them again.
    size_t bytes_on_the_way = 0;
  };

  struct Prepared {
    Message message;
    size_t bytes = 0;
  };

  Duration Patience(NodeId shard, const Follower& follower) const;
  void Push(NodeId shard);
  void Send(NodeId shard, Follower& follower);
  const Prepared& UpdateFrom(MapVersion version);

  const Clock& clock_;
  Outbox& outbox_;
  const ClusterMap& map_;
  std::deque<MapUpdate> recent_;
  // Updates to the current version, by the version that they start from.
  std::map<MapVersion, Prepared> prepared_;
  std::map<NodeId, Follower> followers_;
};

}  // namespace gimbal::coordination
