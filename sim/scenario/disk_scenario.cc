#include "sim/scenario/disk_scenario.h"

#include "client/resp_reader.h"
#include "sim/world/describe.h"

namespace gimbal::sim {
namespace {

constexpr uint64_t kKeys = 24;

Shape WithDisks(Shape shape) {
  shape.disks = true;
  return shape;
}

std::string KeyNamed(const std::string& name) {
  return KeyIn(DiskScenario::kSlots.first + name.back() % DiskScenario::kSlots.Size(), name);
}

}  // namespace

DiskScenario::DiskScenario(World& world, Shape shape)
    : Scenario(world, WithDisks(shape),
               {.workload = {.seed = world.random.Next(), .slots = kSlots, .cold_keys_max = 50}}) {}

std::string DiskScenario::AskUntilAnswered(const Command& command) {
  std::string reply;
  Await("an answer", [&] {
    reply = Ask(command);
    return !reply.empty() && !reply.starts_with('-');
  });
  return reply;
}

void DiskScenario::Write(const std::string& name, const std::string& value) {
  const std::string key = KeyNamed(name);
  const std::string sequence = std::to_string(++writes_);
  RespValue version;
  ReadResp(AskUntilAnswered(value.empty() ? Command{"DELV", key, "ONCE", "77", sequence}
                                          : Command{"SETV", key, value, "ONCE", "77", sequence}),
           version);
  if (version.integer != 0) {
    Expect(std::exchange(versions_[key], version.integer) < version.integer, "a version fell");
  }
  if (pasts_[key].empty()) pasts_[key].emplace_back();
  pasts_[key].push_back({value, world.now()});
}

void DiskScenario::WriteSome(int count, size_t value_bytes_max) {
  for (int i = 0; i < count; ++i) {
    const std::string value =
        std::to_string(writes_) + std::string(world.random.Below(value_bytes_max), '.');
    Write(fmt::format("k{}", world.random.Below(kKeys)), world.random.Chance(0.2) ? "" : value);
  }
}

void DiskScenario::ExpectStateAsOf(Instant moment) {
  for (auto& [key, past] : pasts_) {
    const std::string reply = AskUntilAnswered({"GET", key});
    RespValue found;
    ReadResp(reply, found);
    const auto later = std::ranges::upper_bound(past, moment, {}, &Past::acknowledged_at);
    const auto oldest = later == past.begin() ? later : later - 1;
    Expect(std::ranges::count(oldest, past.end(), found.text, &Past::value) > 0,
           "{} is {}, but was last {}", key, Describe(found.text), Describe(past.back().value));
    if (found.text != past.back().value) past = {{std::string(found.text), world.now()}};
  }
}

void DiskScenario::ExpectRefusal() {
  RunFor(3s);
  const std::string reply = Await(console.Send(Address{0, 0}, {"GET", KeyNamed("k0")}));
  Expect(reply.starts_with("-CLUSTERDOWN"), "a lost slot answered {}", Describe(reply));
}

void DiskScenario::MendDisks() {
  for (ServerNumber number = 0; number < cluster.shape().servers; ++number) {
    for (FakeFolder& folder : cluster.disk(number)) {
      folder.health = FakeFolder::Health::kSound;
      folder.changes_left = MemoryFolder::kNever;
    }
  }
}

void DiskScenario::AwaitDisks() {
  Await("the disks to catch up", [&] {
    RunFor(300ms);
    CoordinatorProcess* active = cluster.ActiveCoordinator();
    return active != nullptr &&
           std::ranges::none_of(active->admin()->Status().servers, [](const ServerStatus& server) {
             return std::ranges::any_of(server.disk.alarms, [](std::string_view alarm) {
               return alarm.starts_with("the disk");
             });
           });
  });
  RunFor(300ms);
}

void DiskScenario::MoveSlots(bool slowly, bool new_backups) {
  uint64_t rate_max = 100'000;
  for (const auto& [key, past] : pasts_) rate_max += past.back().value.size();
  const Epoch before = cluster.TabletOf(kSlots.first).epoch;
  const MoveRequest move{.slots = kSlots,
                         .to = NameOf(Outsider(kSlots.first)),
                         .new_backups = new_backups,
                         .way = Way::kOwnershipFirst,
                         .rate_max = slowly ? rate_max : 0};
  if (!TryMove(move).ok()) return;
  Await("the move to start", [&] {
    return cluster.TabletOf(kSlots.first).epoch > before && cluster.TabletOf(kSlots.first).started;
  });
}

void DiskScenario::ShutDown() {
  const absl::Status told = Insist([](Admin& admin, auto done) { admin.ShutDown(true, done); });
  Expect(told.ok(), "the shutdown was refused: {}", told.ToString());
  StopEveryServer();
  CutPower();
}

void DiskScenario::CutPower() {
  faults.CrashEveryServer();
  if (!world.random.Chance(0.5)) faults.CrashEveryCoordinator();
}

}  // namespace gimbal::sim
