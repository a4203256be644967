#pragma once

#include <absl/status/statusor.h>

#include "transfer/cluster/courier.h"

namespace gimbal::transfer {

// Keys expire by the clock of the cluster that is filled, which may differ from this machine's and
// from the source's.
class TargetClock {
 public:
  // It asks the cluster now. If that fails, it asks again when the answer is needed.
  explicit TargetClock(CourierOptions cluster) : cluster_(std::move(cluster)) { Read(); }

  // The cluster's clock said at least this at that moment.
  absl::StatusOr<WallMs> At(Instant moment);
  // What to add to a deadline of that server's. It is 0 if the clocks may agree within 0.1 s, so
  // that deadlines stay as their writers set them.
  absl::StatusOr<WallMs> AheadOf(Link& source);

  // Redis Cluster and Gimbal both begin at port 7000, so the two are easily confused.
  absl::Status CheckIsNotAt(const Endpoint& at, Link& link) const;

 private:
  struct Reading {
    WallMs time = 0;
    // The answer came then, so long after the question.
    Instant at;
    Duration took{};
    // What it answers to GIMBAL CLUSTER.
    int64_t tag = 0;
  };

  void Read();
  absl::StatusOr<Reading> ReadAt(const Endpoint& server) const;

  const CourierOptions cluster_;
  absl::StatusOr<Reading> reading_;
};

}  // namespace gimbal::transfer
