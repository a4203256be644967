#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <string>
#include <string_view>

#include "sim/clients/console.h"
#include "sim/clients/traffic.h"
#include "sim/cluster/cluster.h"
#include "sim/runner/case.h"
#include "sim/scenario/faults.h"
#include "sim/world/failure.h"

namespace gimbal::sim {

// A cluster with clients and an operator, for a script to drive. Virtual time passes only inside
// the calls that wait.
class Scenario {
 public:
  // Returns once the cluster serves, with the balancer off and the traffic not yet started.
  Scenario(World& world, const Shape& shape, const TrafficOptions& traffic_options);

  void RunFor(Duration length);
  // The same, and returns the longest outage of writes in that time.
  Duration WatchFor(Duration length);
  // False if `limit` passes first. The condition is tested after every event.
  bool RunUntil(absl::FunctionRef<bool()> condition, Duration limit);
  // The same, but fails the run; and for costly conditions, since it tests only now and then.
  void Await(std::string_view what, absl::FunctionRef<bool()> condition, Duration limit = 30s);
  void AwaitSettled();
  std::string Await(const Awaited& reply);
  std::string Ask(const Command& command) { return Await(console.Send(command)); }

  // Runs `order` at the active coordinator, if there is one.
  void Order(std::function<void(Admin&)> order);
  // Repeats `order` until a coordinator accepts or refuses it.
  absl::Status Insist(const std::function<void(Admin&, Admin::Done)>& order);
  // Does not wait, and may come to nothing.
  void OrderMove(const MoveRequest& request);
  // Waits until the move is recorded.
  absl::Status TryMove(const MoveRequest& request);
  void Move(const MoveRequest& request);

  // These are for the move that began last. They do not wait, and may come to nothing.
  void OrderWay(Way way);
  void OrderCancel();
  void OrderWaves(std::optional<uint32_t> waves);
  // Waits for a coordinator that can tell.
  OperationStatus LastMove();
  // Those that have slots on their way, or are waiting to send them again. It lets no time pass.
  std::vector<OperationStatus> ActiveMoves();

  // As `gimbal recover`, which must be accepted.
  void Recover();
  absl::StatusOr<RecoveryPlan> TryRecovery(const RecoveryRequest& request = {});
  // As `gimbal accept-loss` for all slots, which must be accepted.
  RecoveryPlan AcceptLoss();
  absl::StatusOr<RecoveryPlan> TryAcceptLoss();
  // The records that the last of those has saved.
  const std::string& salvage() const { return salvage_; }
  // Returns when they have all exited.
  void StopEveryServer();

  // A running server that holds no copy of the slot.
  ServerNumber Outsider(Slot slot);
  ServerProcess& ServerOf(NodeId node) { return cluster.server(NumberOf(node)); }

  bool HasReached(std::string_view mark) const { return world.trace.marks().contains(mark); }
  Tally tally() const {
    return {traffic.history().size(), moves_, faults.count(), longest_outage_};
  }

  World& world;
  Cluster cluster;
  Traffic traffic;
  Console console;
  Faults faults;

 private:
  void StartMove(Admin& admin, const MoveRequest& request, Admin::Done done);

  absl::Status SaveFragments(const RecoveryPlan& plan);

  std::string salvage_;
  uint64_t moves_ = 0;
  OperationId last_move_{};
  Duration longest_outage_{};
};

}  // namespace gimbal::sim
