#pragma once

#include "sim/cluster/cluster.h"

namespace gimbal::sim {

// Times outages from the shards' own state. Requests would be too few to, and would change the run.
class OutageWatch {
 public:
  // How often Look() should be called.
  static constexpr Duration kInterval = 10ms;

  OutageWatch(World& world, Cluster& cluster)
      : world_(world), cluster_(cluster), served_at_(world.now()) {}

  void Look();
  // The longest stretch in which there always was some tablet that could commit no write.
  Duration longest() const { return longest_; }

 private:
  bool CanCommit(const Tablet& tablet) const;
  bool CanCommitAt(NodeId owner, Slot slot) const;
  // Null unless the node is running, and an installed member.
  const Replica* ReplicaAt(NodeId node, Slot slot) const;

  World& world_;
  Cluster& cluster_;
  Instant served_at_;
  Duration longest_{};
};

}  // namespace gimbal::sim
