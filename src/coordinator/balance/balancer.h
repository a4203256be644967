#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <vector>

#include "coordinator/balance/plan.h"
#include "coordinator/decide/context.h"
#include "coordinator/decide/moves.h"
#include "coordinator/decide/roster.h"

namespace gimbal::coordination {

// Decides when to pursue which of the goals in goals.h. See journal/balancing.md.
class Balancer {
 public:
  Balancer(const Context& context, Roster& roster, const Moves& moves)
      : context_(context), roster_(roster), moves_(moves) {}

  void Review();

  absl::StatusOr<std::vector<PlannedMove>> Rebalance(bool dry_run);
  void Switch(bool on);
  // Drains go on whether the balancer is on or off.
  absl::Status Drain(const std::string& name);
  absl::Status CancelDrain(const std::string& name);

 private:
  // Work on a goal begins once it has been missed for a while, and lasts until none is left.
  struct Trigger {
    std::optional<Instant> uneven_since;
    bool pulled = false;

    void Observe(bool uneven, Instant now);
  };

  bool MustYieldToRepair() const;
  bool IsMoving() const;
  bool AnyDraining() const;

  const Context& context_;
  Roster& roster_;
  const Moves& moves_;
  Instant next_round_;
  Instant calm_at_ = Instant::min();
  Trigger memory_;
  Trigger ownership_;
  // An operator has asked for a rebalance, which is not yet finished.
  bool asked_ = false;
};

}  // namespace gimbal::coordination
