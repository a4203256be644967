#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "base/time.h"
#include "tablet/slots/copy.h"
#include "wire/cluster_map.h"

namespace gimbal {

// The leases of one member in one epoch. A member that gives a promise says: no later epoch will
// commit anything for this long, unless you have been sealed. One that holds a promise from every
// other member can therefore not be missing a write.
class Promises {
 public:
  Promises(const Nodes& members, NodeId self);

  // The giver counts from when it answers, the holder from when it asked.
  void Give(NodeId holder, Instant now);
  void Take(NodeId giver, Instant asked_at);

  bool HoldsAll(Instant now) const { return now < held_until_; }
  bool EverHeldFrom(NodeId giver) const;

  // Promises that earlier epochs gave to members who could not be sealed.
  void Inherit(const std::vector<OpenPromise>& promises, Instant now);
  bool InheritedHaveRunOut(Instant now) const;

  // What a later epoch may have to wait out.
  GivenPromises Outstanding() const;

 private:
  struct Other {
    NodeId node;
    Instant held_until = Instant::min();
    Instant given_until = Instant::min();
  };

  absl::InlinedVector<Other, 3> others_;
  // The earliest of the others' `held_until`.
  Instant held_until_ = Instant::min();
  GivenPromises inherited_;
};

}  // namespace gimbal
