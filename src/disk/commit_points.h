#pragma once

#include <optional>
#include <vector>

#include "disk/log_format.h"
#include "tablet/log/replicas.h"

namespace gimbal {

// The commit points of a shard's tablets, as its stream last noted them. Without these a loaded
// copy would end at its slot's last write, and a recovery could not tell that it lacks no later
// one.
class CommitPoints {
 public:
  CommitPoints(const Context& context, const Replicas& replicas)
      : context_(context), replicas_(replicas) {}

  // Those that have moved since the last call. The stream must have every entry that was applied.
  std::optional<item::Committed> TakeChanges();

  // The copy has every write that was acknowledged before then.
  WallMs TimeOf(const Copy& copy) const;

 private:
  struct Noted {
    TabletRef tablet;
    Version commit{};
    WallMs at = 0;
    // Every write that was acknowledged before `logged_at` is in the log up to `logged`.
    Version logged{};
    WallMs logged_at = 0;
  };

  Noted Follow(const Replica& replica, Noted noted) const;

  const Context& context_;
  const Replicas& replicas_;
  // In slot order.
  std::vector<Noted> noted_;
};

}  // namespace gimbal
