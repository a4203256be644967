#pragma once

#include <cstddef>

#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// Keeps Tablet::repair_cannot_end. A filler sees only its own server, so it cannot tell that the
// cluster's repairs would not end even if it gave up all its room for writes.
class RepairOutlook {
 public:
  explicit RepairOutlook(const Context& context) : context_(context) {}

  // After the round's repairs, so that the map which proposes them has the outlook too.
  void Review();

 private:
  const Context& context_;
  bool cannot_end_ = false;
  // As of the last estimate.
  size_t live_servers_ = 0;
  Instant next_estimate_at_;
};

}  // namespace gimbal::coordination
