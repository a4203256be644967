#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"
#include "base/time.h"
#include "coordinator/placement/context.h"

namespace gimbal::coordination {

using WorkByShard = absl::flat_hash_map<NodeId, double>;

// The work of every shard that has any, with the tablets' members as they are now, whatever the
// moves under way will change.
WorkByShard PresentWork(const Context& context);

// Estimates how much work each shard gets done in a second of busy time, relative to the others.
// That covers slower processors, and whatever else the count of work does not see.
//
// Busy time alone is a poor guide: a busier shard has larger batches, so twice the work takes less
// than twice the time, and a saturated shard shows no more at all. So a measurement only bounds a
// shard's speed, and an estimate is changed no further than to those bounds. They narrow as the
// shards become equally busy. See journal/balancing-by-busy-time.md.
class Speeds {
 public:
  // Call it a few times a second.
  void Observe(const Context& context);

  double Of(NodeId shard) const;

 private:
  // Samples from a time in which the shard's work hardly changed. Busy time and work are both
  // multiples of the median shard's.
  struct Window {
    Instant began;
    double first_work = 0;
    int samples = 0;
    double work = 0;
    double busy = 0;
    bool saturated = false;
  };
  struct Estimate {
    double speed = 1;
    bool is_measured = false;
    Window window;
  };

  static void Correct(Estimate& estimate);

  absl::flat_hash_map<NodeId, Estimate> estimates_;
};

}  // namespace gimbal::coordination
