#include "sim/scenario/scenario.h"

#include "sim/scenario/outage_watch.h"
#include "sim/world/describe.h"
#include "transfer/salvage.h"

namespace gimbal::sim {

Scenario::Scenario(World& world, const Shape& shape, const TrafficOptions& traffic_options)
    : world(world),
      cluster(world, shape),
      traffic(world, cluster, traffic_options),
      console(world, cluster),
      faults(world, cluster) {
  const size_t founders = shape.servers - shape.spare_servers;
  for (ServerNumber spare = founders; spare < shape.servers; ++spare) cluster.server(spare).Crash();
  const auto init = [&](Admin& admin, Admin::Done done) { admin.Init(founders, done); };
  Expect(Insist(init).ok(), "init was refused");
  const auto calm = [](Admin& admin, Admin::Done done) { admin.SetBalancer(false, done); };
  Expect(Insist(calm).ok(), "the balancer would not stop");
  AwaitSettled();
}

void Scenario::RunFor(Duration length) {
  RunUntil([] { return false; }, length);
}

Duration Scenario::WatchFor(Duration length) {
  OutageWatch watch(world, cluster);
  for (const Instant end = world.now() + length; world.now() < end; watch.Look()) {
    RunFor(std::min(OutageWatch::kInterval, end - world.now()));
  }
  longest_outage_ = std::max(longest_outage_, watch.longest());
  return watch.longest();
}

bool Scenario::RunUntil(absl::FunctionRef<bool()> condition, Duration limit) {
  Expect(world.now() < Instant(5min), "the script does not end");
  const Instant deadline = world.now() + limit;
  while (!condition()) {
    if (!world.scheduler.Step(deadline)) return false;
  }
  return true;
}

void Scenario::Await(std::string_view what, absl::FunctionRef<bool()> condition, Duration limit) {
  const Instant deadline = world.now() + limit;
  while (!condition()) {
    Expect(world.now() < deadline, "waited in vain for {}", what);
    RunFor(5ms);
  }
}

void Scenario::AwaitSettled() {
  Await("every tablet to settle", [&] { return cluster.IsSettled() && cluster.HasEveryServer(); });
}

std::string Scenario::Await(const Awaited& reply) {
  Expect(RunUntil([&] { return reply->has_value(); }, 5s), "a request was redirected for ever");
  return **reply;
}

void Scenario::Order(std::function<void(Admin&)> order) {
  CoordinatorProcess* coordinator = cluster.ActiveCoordinator();
  if (coordinator == nullptr) return;
  coordinator->Post([coordinator, order = std::move(order)] {
    if (Admin* admin = coordinator->admin()) order(*admin);
  });
}

absl::Status Scenario::Insist(const std::function<void(Admin&, Admin::Done)>& order) {
  absl::Status status;
  Await("a coordinator's answer", [&] {
    if (cluster.ActiveCoordinator() == nullptr) return false;
    const auto answer = std::make_shared<std::optional<absl::Status>>();
    Order([order, answer](Admin& admin) { order(admin, [answer](auto said) { *answer = said; }); });
    if (!RunUntil([&] { return answer->has_value(); }, 2s)) return false;
    status = **answer;
    return !absl::IsUnavailable(status);
  });
  return status;
}

void Scenario::StartMove(Admin& admin, const MoveRequest& request, Admin::Done done) {
  world.trace.Note("move {} to {}{}, {}", Describe(request.slots), request.to,
                   request.new_backups ? " with new backups" : "", NameOf(request.way));
  admin.StartMove(request, [this, done = std::move(done)](const absl::StatusOr<OperationId>& id) {
    if (id.ok()) {
      ++moves_;
      last_move_ = *id;
    } else {
      world.trace.Note("the move is refused: {}", id.status().ToString());
    }
    done(id.status());
  });
}

void Scenario::OrderMove(const MoveRequest& request) {
  Order([this, request](Admin& admin) { StartMove(admin, request, [](auto) {}); });
}

absl::Status Scenario::TryMove(const MoveRequest& request) {
  return Insist(
      [this, request](Admin& admin, Admin::Done done) { StartMove(admin, request, done); });
}

void Scenario::Move(const MoveRequest& request) {
  const absl::Status status = TryMove(request);
  Expect(status.ok(), "a move was refused: {}", status.ToString());
}

void Scenario::OrderWay(Way way) {
  Order([this, way](Admin& admin) {
    world.trace.Note("the last move is to go on by {}", NameOf(way));
    admin.SetWay(last_move_, way, [](auto) {});
  });
}

void Scenario::OrderWaves(std::optional<uint32_t> waves) {
  Order([this, waves](Admin& admin) { admin.AllowWaves(last_move_, waves, [](auto) {}); });
}

void Scenario::OrderCancel() {
  Order([this](Admin& admin) {
    world.trace.Note("the last move is cancelled");
    admin.CancelMove(last_move_, [](auto) {});
  });
}

std::vector<OperationStatus> Scenario::ActiveMoves() {
  CoordinatorProcess* active = cluster.ActiveCoordinator();
  if (active == nullptr) return {};
  std::vector<OperationStatus> moves = active->admin()->Moves();
  std::erase_if(moves, [](const OperationStatus& move) { return move.phase >= Phase::kReleasing; });
  return moves;
}

OperationStatus Scenario::LastMove() {
  const auto move = std::make_shared<OperationStatus>();
  const absl::Status status = Insist([this, move](Admin& admin, Admin::Done done) {
    const absl::StatusOr<OperationStatus> progress = admin.MoveProgress(last_move_);
    if (progress.ok()) *move = *progress;
    done(progress.status());
  });
  Expect(status.ok(), "the last move is unknown: {}", status.ToString());
  return *move;
}

absl::StatusOr<RecoveryPlan> Scenario::TryRecovery(const RecoveryRequest& request) {
  const auto plan = std::make_shared<RecoveryPlan>();
  const absl::Status status = Insist([plan, request](Admin& admin, Admin::Done done) {
    admin.Recover(request, [plan, done](const absl::StatusOr<RecoveryPlan>& answer) {
      if (answer.ok()) *plan = *answer;
      done(answer.status());
    });
  });
  if (!status.ok()) return status;
  return *plan;
}

void Scenario::Recover() {
  const absl::Status status = TryRecovery().status();
  Expect(status.ok(), "the recovery was refused: {}", status.ToString());
}

RecoveryPlan Scenario::AcceptLoss() {
  const absl::StatusOr<RecoveryPlan> plan = TryAcceptLoss();
  Expect(plan.ok(), "the loss was not accepted: {}", plan.status().ToString());
  return *plan;
}

absl::StatusOr<RecoveryPlan> Scenario::TryAcceptLoss() {
  salvage_.clear();
  absl::StatusOr<RecoveryPlan> plan = RecoveryPlan{};
  Await("the fragments to be at rest", [&] {
    plan = TryRecovery({.accept_loss = true, .salvaged = plan->fragments});
    if (!plan.ok() || plan->is_recorded) return true;
    if (!SaveFragments(*plan).ok()) plan->fragments = 0;
    return false;
  });
  return plan;
}

absl::Status Scenario::SaveFragments(const RecoveryPlan& plan) {
  const auto endpoints = [](const Nodes& nodes) {
    std::vector<Endpoint> all;
    for (const NodeId node : nodes) all.push_back({std::to_string(NumberOf(node)), node.shard});
    return all;
  };
  std::vector<transfer::Fragments> all;
  for (const Cut& cut : plan.cuts) {
    if (cut.fragments.empty()) continue;
    all.push_back({cut.slots, cut.version, endpoints(cut.fragments), endpoints(cut.sources)});
  }
  std::string bytes;
  RespValue reply;
  const auto ask = [&](const Endpoint& shard, std::span<const std::string> command) {
    const Address to{static_cast<ServerNumber>(std::stoul(shard.host)), shard.port};
    bytes = Await(console.Send(to, {command.begin(), command.end()}));
    reply = {};
    ReadResp(bytes, reply);
    return absl::StatusOr<const RespValue*>(&reply);
  };
  const auto save = [&](std::string_view run) {
    salvage_ += run;
    return absl::OkStatus();
  };
  return transfer::GatherFragments(all, ask, save).status();
}

void Scenario::StopEveryServer() {
  for (ServerProcess& server : cluster.servers()) faults.Stop(server);
  Await("the servers to exit",
        [&] { return std::ranges::none_of(cluster.servers(), &Process::alive); });
}

ServerNumber Scenario::Outsider(Slot slot) {
  const Tablet& tablet = cluster.TabletOf(slot);
  std::vector<ServerNumber> outsiders;
  for (ServerNumber number = 0; number < cluster.shape().servers; ++number) {
    const auto is_there = [&](NodeId node) { return NumberOf(node) == number; };
    if (cluster.server(number).running() && std::ranges::none_of(tablet.members, is_there) &&
        std::ranges::none_of(tablet.donors, is_there)) {
      outsiders.push_back(number);
    }
  }
  Expect(!outsiders.empty(), "every server has a copy of slot {}", slot);
  return world.random.Pick(outsiders);
}

}  // namespace gimbal::sim
