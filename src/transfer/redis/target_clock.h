#pragma once

#include <absl/status/statusor.h>

#include "transfer/cluster/courier.h"

namespace gimbal::transfer {

// Keys expire by the target's clocks, which may differ from this machine's and from the source's.
// A target that cannot be reached is an error only once its time is needed.
class TargetClock {
 public:
  explicit TargetClock(const CourierOptions& cluster) : cluster_(cluster), reading_(ReadAny()) {}

  // What it said at that moment, or a little less.
  absl::StatusOr<WallMs> At(Instant moment);

  // Redis Cluster and Gimbal both begin at port 7000, so the two are easily confused.
  absl::Status CheckIsNotAt(const Endpoint& source, Link& link) const;

 private:
  struct Reading {
    WallMs time = 0;
    // The target's clock said at least that by then.
    Instant at;
    // What it answers to GIMBAL CLUSTER.
    int64_t tag = 0;
  };

  absl::StatusOr<Reading> Read(const Endpoint& server) const;
  absl::StatusOr<Reading> ReadAny() const;

  const CourierOptions& cluster_;
  absl::StatusOr<Reading> reading_;
};

}  // namespace gimbal::transfer
