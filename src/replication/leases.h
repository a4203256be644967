#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "base/time.h"
#include "protocol/cluster_map.h"
#include "replication/slots/copy.h"

namespace gimbal {

// The read leases of one member in one epoch. By giving a lease, a member guarantees that no later
// epoch will commit anything for that long, unless the holder has been sealed. So a member that
// holds a lease from every other member cannot be missing a write. Executor::FinishRead() checks
// that for every read.
class Leases {
 public:
  Leases(const Nodes& members, NodeId self);

  // The giver counts from when it answers, the holder from when it asked.
  void Give(NodeId holder, Instant now);
  void Take(NodeId giver, Instant asked_at);

  bool HoldsAll(Instant now) const { return now < held_until_; }
  bool EverHeldFrom(NodeId giver) const;

  // Takes over the leases that earlier epochs gave to members which could not be sealed.
  void Inherit(const std::vector<OpenLease>& leases, Instant now);
  bool InheritedHaveRunOut(Instant now) const;

  // Returns the leases that a later epoch may have to wait out.
  GivenLeases Outstanding() const;

 private:
  struct Other {
    NodeId node;
    Instant held_until = Instant::min();
    Instant given_until = Instant::min();
  };

  absl::InlinedVector<Other, 3> others_;
  // The earliest of the others' `held_until`.
  Instant held_until_ = Instant::min();
  GivenLeases inherited_;
};

}  // namespace gimbal
