#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/time.h"
#include "wire/cluster_map.h"
#include "wire/message.h"

namespace gimbal {

// Decides when a shard polls rather than sleeps. A request that needs a priority pull wakes three
// threads in turn instead of one, and waking is most of a short request's time; so a shard that is
// pulling, or being pulled from, stays awake. So does any other peer of a shard that is filling:
// it is the sender that pays for a wake-up, and that one can least afford it.
// See journal/staying-awake.md.
class Vigil {
 public:
  void OnMap(const ClusterMap& map);
  void OnMessage(NodeId from, const Message& message);

  // To be asked by the shard's own thread, once a turn.
  bool StaysAwake(const Clock& clock);

  // Between two polls that find nothing. It leaves the CPU to whoever waits for it, and the core to
  // its other hardware thread, which may be the very shard that this one is staying awake for.
  static void Pause();

 private:
  absl::flat_hash_set<NodeId> fillers_;
  bool needed_ = false;
  bool awake_ = false;
  Instant awake_until_;
};

}  // namespace gimbal
