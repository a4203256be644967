#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/balance/hot_key_relief.h"
#include "coordinator/balance/levels.h"
#include "coordinator/balance/plan.h"
#include "coordinator/decide/context.h"
#include "coordinator/decide/roster.h"
#include "coordinator/move/moves.h"

namespace gimbal::coordination {

// Decides when to pursue which of the goals in goals.h. It never waits for the whole cluster to be
// at rest: a repair holds up only the copies of its own servers. See journal/balancing.md.
class Balancer {
 public:
  Balancer(const Context& context, Roster& roster, Moves& moves)
      : context_(context), roster_(roster), moves_(moves) {}

  void Review();

  absl::StatusOr<std::vector<PlannedMove>> Rebalance(bool dry_run);
  void Switch(bool on);
  // The first slots of its tablets that must keep their owners for now, though they have copied.
  std::set<Slot> HandoversThatWait() const;
  // Drains go on whether the balancer is on or off.
  absl::Status Drain(const std::string& name, bool force);
  absl::Status CancelDrain(const std::string& name);
  // Why a server that drains or is leaving cannot be rid of some copy; empty if there is no such
  // copy.
  const std::string& drain_obstacle() const { return drain_obstacle_; }

 private:
  // Work for a server or shard begins once it has been far from its share for a while, and lasts
  // until it is near. In a large cluster some always are far, and the rest are best left alone.
  struct Trigger {
    std::map<NodeId, Instant> uneven_since;
    std::set<NodeId> pulled;

    // `wait` is for how long one with that multiple of its share must have been far from it.
    void Observe(const Levels& levels, Instant now,
                 absl::FunctionRef<Duration(NodeId, double)> wait);
  };

  void RelieveOfHotKeys();
  void NoteRepairs();
  void PlanUnpausedDrains(Plan& plan);
  void PlanLevels(Plan& plan);
  void PlanOnlyRelief(Plan& plan);

  // A client that scans one node after another would miss slots that changed owner meanwhile.
  bool WaitsForAScan() const;
  bool StaysOverloaded(NodeId shard) const;
  bool HasARepairThatWaitsForMemory() const;
  // The tablets of its steps and of drains.
  size_t CountMoving() const;
  bool IsMoving() const { return CountMoving() > 0; }
  bool HasCopiesToDrain() const;

  const Context& context_;
  Roster& roster_;
  Moves& moves_;
  HotKeyRelief hot_key_relief_{context_};
  Instant last_round_;
  Instant next_round_;
  // The whole cluster is overloaded, or waits for a zone, or has just been so.
  Instant turmoil_until_;
  // CountMoving(), as of the last call of Review().
  size_t moving_ = 0;
  // The members of tablets that are being repaired, or have just been.
  std::map<ServerId, Instant> repairing_until_;
  Trigger memory_;
  Trigger work_;
  Trigger owners_work_;
  Trigger shards_;
  // Only during a scan: since when each shard is overloaded, with the handovers that wait.
  std::map<NodeId, Instant> overloaded_since_;
  std::string drain_obstacle_;
  // An operator has asked for a rebalance, which is not yet finished.
  bool asked_ = false;
};

}  // namespace gimbal::coordination
