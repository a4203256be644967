#pragma once

#include "base/time.h"

namespace gimbal {

struct PagerOptions {
  // No shard can be kept waiting for a CPU by the pager's faults.
  bool has_own_cpu = true;
  // Freed pages are kept for at least this long and at most twice as long, unless the budget needs
  // them. A server that has given data away often takes some soon after.
  Duration keeps_freed_for{};
};

}  // namespace gimbal
