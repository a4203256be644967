// Every pair of an operator's orders. Each must end whatever the other does, unless it is itself
// held; and once nothing is held, no trace of either may be left.

#include <algorithm>
#include <functional>
#include <set>

#include "sim/cases/suites.h"
#include "sim/stories/disk_steps.h"
#include "sim/stories/order_steps.h"

namespace gimbal::sim {
namespace {

enum class Manner : uint8_t { kPlain, kPaused, kCapped, kCancelled };

class Operator {
 public:
  explicit Operator(Story& s) : s_(s), ballast_(SpreadBallast(s, 100)) {
    ballast_.FillTo(ballast_.Fullness() + 0.002);
    // An empty server gives a rebalance something to do.
    const ServerNumber empty = s.Outsider();
    s.Drain(empty);
    s.Await("an empty server", [&] { return HoldsNothing(s, empty); });
    CancelDrain(empty);
    s.world.network.weather.bulk_delay = 20ms;
  }

  void Move(Manner manner) {
    const MoveRequest request{.slots = s_.tablet().slots,
                              .to = NameOf(s_.Outsider()),
                              .rate_max = manner == Manner::kCapped ? 1U : 0U,
                              .waves = 2,
                              .paused = manner == Manner::kPaused};
    if (!s_.TryMove(request).ok()) return;
    if (manner == Manner::kCancelled) s_.OrderCancel();
    if (manner == Manner::kPlain || manner == Manner::kCancelled) ExpectToEnd(s_.LastMove().id);
  }

  void Drain(Manner manner) {
    const ServerNumber server = ChooseServer();
    s_.Drain(server);
    if (manner != Manner::kCancelled) drained_.insert(server);
    if (manner == Manner::kPlain) {
      ends_.emplace_back("the drain", [=, this] { return HoldsNothing(s_, server); });
      return;
    }
    for (const OperationStatus& one : Running()) {
      if (one.reason != NameOf(server) + " is draining") continue;
      AllowWaves(one.id, 0);
      if (manner == Manner::kCancelled) ExpectToEnd(one.id);
    }
    if (manner == Manner::kCancelled) CancelDrain(server);
  }

  void Rebalance(Manner manner) {
    const absl::Status status = s_.Insist([](Admin& admin, Admin::Done done) {
      admin.Rebalance(/*dry_run=*/false, [done](const auto& plan) { done(plan.status()); });
    });
    for (const OperationStatus& one : Running()) {
      if (!status.ok() || one.cause != Cause::kBalancer || paused_.contains(one.id)) continue;
      if (manner != Manner::kPlain) AllowWaves(one.id, 0);
      if (manner == Manner::kCancelled) Cancel(one.id);
      if (manner != Manner::kPaused) ExpectToEnd(one.id);
    }
  }

  void Restart(Manner /*manner*/) {
    const ServerNumber server = ChooseServer();
    if (TryToPlan(s_, {NameOf(server), PlannedAbsence::kRestart}).ok()) Stop(server, true);
  }

  void Terminate(Manner /*manner*/) { Stop(ChooseServer(), false); }

  void Maintain(Manner manner) {
    const ServerNumber server = ChooseServer();
    if (!TryToPlan(s_, {NameOf(server), PlannedAbsence::kMaintenance}).ok()) return;
    Stop(server, false);
    s_.Await(ends_.back().first, ends_.back().second);
    if (manner != Manner::kCancelled) return;
    Expect(TryToPlan(s_, {NameOf(server)}).ok(), "the maintenance cannot be ended");
    ends_.emplace_back("the repair", [=, this] {
      const ClusterMap& map = s_.cluster.map();
      return std::ranges::none_of(map.tablets(), [&](const Tablet& tablet) {
        return std::ranges::count(tablet.donors, server, NumberOf) > 0 && map.IsRestoring(tablet);
      });
    });
  }

  void ShutDownAndStart(Manner /*manner*/) {
    ShutDown(s_);
    s_.faults.EndAll();
    s_.Await("every tablet to serve", [&] {
      return s_.cluster.HasEveryServer() &&
             std::ranges::all_of(s_.cluster.map().tablets(), [&](const Tablet& tablet) {
               return tablet.started && s_.cluster.IsRunning(tablet.Owner());
             });
    });
  }

  void ExpectAllToEnd() {
    for (const auto& [what, has_ended] : ends_) s_.Await(what, has_ended);
    for (const OperationStatus& one : Running()) {
      if (one.request.rate_max > 0) Cancel(one.id);
      if (paused_.contains(one.id) || one.request.paused) AllowWaves(one.id, std::nullopt);
    }
    s_.faults.EndAll();
    s_.Await("no operation to be left", [&] {
      return s_.cluster.HasEveryServer() && s_.cluster.IsSettled() && Running().empty();
    });
    for (const ServerProcess& server : s_.cluster.servers()) {
      const ServerInfo& info = *s_.cluster.map().FindServer(server.info().id);
      const bool is_drained = drained_.contains(server.host());
      Expect(info.state == (is_drained ? ServerState::kDraining : ServerState::kUp) &&
                 info.absence == PlannedAbsence::kNone,
             "{} is {}, or still has a plan", info.name, NameOf(info.state));
      if (is_drained) s_.Await("a drain", [&] { return HoldsNothing(s_, server.host()); });
    }
    ballast_.ExpectIntact();
  }

 private:
  std::vector<OperationStatus> Running() {
    return s_.cluster.ActiveCoordinator()->admin()->Operations(/*with_ended=*/false);
  }

  // Half of the time it has the tablet that moves take.
  ServerNumber ChooseServer() {
    while (true) {
      const size_t seat = s_.world.random.Next() % (2 * kCopies);
      const ServerNumber server =
          seat < kCopies ? NumberOf(s_.tablet().members[seat]) : s_.Outsider();
      if (chosen_.insert(server).second) return server;
    }
  }

  void Stop(ServerNumber number, bool to_restart) {
    ServerProcess& server = s_.cluster.server(number);
    to_restart ? s_.faults.Restart(server) : s_.faults.Terminate(server);
    ends_.emplace_back("the server to exit", [&server] { return !server.alive(); });
  }

  void ExpectToEnd(OperationId id) {
    paused_.erase(id);
    ends_.emplace_back("the operation to end", [=, this] {
      return paused_.contains(id) || std::ranges::none_of(Running(), [&](const auto& one) {
               return one.id == id && !WaitsForAStoppedServer(one);
             });
    });
  }

  // A move is held while its target is stopped or a member is in maintenance, and must say so. It
  // has to end when the server is back.
  bool WaitsForAStoppedServer(const OperationStatus& move) {
    return std::ranges::any_of(s_.cluster.servers(), [&](const ServerProcess& server) {
      const std::string& name = server.info().name;
      return !server.alive() && (move.waits_for == name + " is down" ||
                                 move.waits_for.ends_with("wait for " + name + " to come back"));
    });
  }

  // It may have ended meanwhile.
  void AllowWaves(OperationId id, std::optional<uint32_t> waves) {
    if (waves) paused_.insert(id);
    s_.Insist([=](Admin& admin, auto done) { admin.AllowWaves(id, waves, done); }).IgnoreError();
  }
  void Cancel(OperationId id) {
    s_.Insist([=](Admin& admin, auto done) { admin.CancelMove(id, done); }).IgnoreError();
  }
  void CancelDrain(ServerNumber server) {
    const auto order = [=](Admin& admin, auto done) { admin.CancelDrain(NameOf(server), done); };
    Expect(s_.Insist(order).ok(), "the drain cannot be cancelled");
  }

  Story& s_;
  Ballast ballast_;
  std::set<ServerNumber> chosen_;
  std::set<ServerNumber> drained_;
  std::set<OperationId> paused_;
  std::vector<std::pair<std::string_view, std::function<bool()>>> ends_;
};

struct Order {
  std::string_view name;
  void (Operator::*give)(Manner);
  Manner manner = Manner::kPlain;

  bool NeedsDisks() const {
    return give == &Operator::Restart || give == &Operator::ShutDownAndStart;
  }
};

constexpr Order kOrders[] = {{"move", &Operator::Move},
                             {"paused-move", &Operator::Move, Manner::kPaused},
                             {"capped-move", &Operator::Move, Manner::kCapped},
                             {"cancelled-move", &Operator::Move, Manner::kCancelled},
                             {"drain", &Operator::Drain},
                             {"paused-drain", &Operator::Drain, Manner::kPaused},
                             {"cancelled-drain", &Operator::Drain, Manner::kCancelled},
                             {"rebalance", &Operator::Rebalance},
                             {"paused-rebalance", &Operator::Rebalance, Manner::kPaused},
                             {"cancelled-rebalance", &Operator::Rebalance, Manner::kCancelled},
                             {"restart", &Operator::Restart},
                             {"sigterm", &Operator::Terminate},
                             {"maintenance", &Operator::Maintain},
                             {"cancelled-maintenance", &Operator::Maintain, Manner::kCancelled},
                             {"shutdown", &Operator::ShutDownAndStart}};

}  // namespace

std::vector<Case> PairsOfOrders() {
  std::vector<Case> cases;
  for (const Order& first : kOrders) {
    for (const Order& second : kOrders) {
      const auto run = [&first, &second](World& world) {
        Story story(
            world, {.memory_budget = 16 << 20, .disks = first.NeedsDisks() || second.NeedsDisks()});
        Operator person(story);
        for (const Order& order : {first, second}) (person.*order.give)(order.manner);
        person.ExpectAllToEnd();
        return Conclude(story, story.losses);
      };
      cases.push_back({fmt::format("pair/{}-then-{}", first.name, second.name), run});
    }
  }
  return cases;
}

}  // namespace gimbal::sim
