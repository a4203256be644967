// Connections write and send WAITAOF while slots move, servers crash and disks hang or fail. Each
// count is compared with the disks at once, and in the end the power is cut.

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "client/resp_reader.h"
#include "sim/cases/suites.h"
#include "sim/scenario/disk_scenario.h"

namespace gimbal::sim {
namespace {

class WaitAofSwarm {
 public:
  explicit WaitAofSwarm(World& world)
      : random_(world.random),
        scenario_(world, {.servers = random_.OneOf<size_t>({4, 7, 9})}),
        host_(world.network.AddHost()) {}

  Tally Run() {
    for (int64_t steps = random_.Between(20, 60); steps > 0; --steps) {
      const uint64_t choice = random_.Below(10);
      if (choice < 4) Write();
      if (choice >= 4 && choice < 7) Wait();
      if (choice >= 7) Disturb();
    }
    Write();
    Wait();
    scenario_.CutPower();
    scenario_.MendDisks();
    scenario_.faults.EndAll();
    scenario_.RunFor(3 * kRecoveryBound);
    scenario_.AcceptLoss();
    scenario_.AwaitSettled();
    for (const std::string& key : saved_) {
      Expect(scenario_.Ask({"EXISTS", key}) == ":1\r\n", "{} was called saved, and is lost", key);
    }
    return Conclude(scenario_, Losses::kBeyondPromise);
  }

 private:
  struct Caller {
    std::shared_ptr<Connection> connection;
    // Each key is written once.
    std::vector<std::string> keys;
  };

  std::string Call(Caller& caller, const Command& command) {
    if (caller.connection->broken()) return "";
    auto reply = std::make_shared<std::optional<std::string>>();
    caller.connection->Call(command, [reply](auto got) { *reply = got.value_or(""); });
    return scenario_.Await(reply);
  }

  void Write() {
    const auto slot =
        static_cast<Slot>(DiskScenario::kSlots.first + random_.Below(DiskScenario::kSlots.Size()));
    const NodeId owner = scenario_.cluster.TabletOf(slot).Owner();
    if (!scenario_.cluster.IsRunning(owner)) return scenario_.RunFor(200ms);
    ServerProcess& server = scenario_.ServerOf(owner);
    auto caller = std::ranges::find(callers_, &server,
                                    [](const Caller& one) { return &one.connection->server(); });
    if (caller == callers_.end() || random_.Chance(0.1)) {
      caller =
          callers_.insert(callers_.begin(), {Connection::Open(host_, server.loop(owner.shard))});
    }
    const std::string key = KeyIn(slot, fmt::format("<{}>", ++writes_));
    const std::string value(random_.OneOf<size_t>({10, 10, 100'000}), 'v');
    if (Call(*caller, {"SET", key, value}) == "+OK\r\n") caller->keys.push_back(key);
  }

  size_t CountDisksWith(const std::string& key) {
    size_t count = 0;
    for (ServerNumber server = 0; server < scenario_.cluster.shape().servers; ++server) {
      count +=
          std::ranges::any_of(scenario_.cluster.disk(server).front().files, [&](const auto& file) {
            return std::string_view(file.second.bytes).substr(0, file.second.synced).find(key) !=
                   std::string::npos;
          });
    }
    return count;
  }

  void Wait() {
    if (callers_.empty()) return;
    Caller& caller = callers_[random_.Chance(0.6) ? 0 : random_.Below(callers_.size())];
    const std::string reply = Call(caller, {"WAITAOF", "1", std::to_string(random_.Below(3)),
                                            random_.OneOf({"5", "100", "1000"})});
    if (reply.empty()) return;
    RespValue counts;
    ReadResp(reply, counts);
    Expect(counts.elements.size() == 2, "WAITAOF answered {}", reply);
    const auto disks = static_cast<size_t>(counts.elements[0].integer + counts.elements[1].integer);
    for (const std::string& key : caller.keys) {
      const size_t found = CountDisksWith(key);
      Expect(found >= disks, "{} is said to be on {} disks, and is on {}", key, disks, found);
      if (disks > 0) saved_.insert(key);
    }
    // Later it may be on fewer, while a disk that had it is being replaced.
    if (disks > 0) caller.keys.clear();
  }

  void Disturb() {
    const size_t servers = scenario_.cluster.shape().servers;
    const ServerNumber server = random_.Below(servers);
    const uint64_t choice = random_.Below(8);
    if (choice < 3) {
      using enum FakeFolder::Health;
      const NodeId member =
          scenario_.cluster.TabletOf(DiskScenario::kSlots.first).members[random_.Below(kCopies)];
      SetHealth(scenario_.cluster.disk(NumberOf(member)), random_.OneOf({kHung, kHung, kFailing}));
    } else if (choice < 6) {
      const auto first = static_cast<Slot>(DiskScenario::kSlots.first + random_.Below(2) * 4);
      scenario_.OrderMove({.slots = {first, DiskScenario::kSlots.last},
                           .to = NameOf(server),
                           .new_backups = servers > 6 && random_.Chance(0.5),
                           .way = Way::kOwnershipFirst,
                           .rate_max = random_.OneOf<uint64_t>({0, 100'000})});
    } else if (choice == 6 && scenario_.cluster.IsSettled()) {
      scenario_.faults.Crash(scenario_.cluster.server(server));
      scenario_.RunFor(random_.Scale(1ms, 1s));
      scenario_.faults.EndAll();
    } else {
      scenario_.MendDisks();
    }
    scenario_.RunFor(random_.Scale(1ms, 1s));
  }

  Random& random_;
  DiskScenario scenario_;
  const Host host_;
  // The newest first.
  std::vector<Caller> callers_;
  std::set<std::string> saved_;
  uint64_t writes_ = 0;
};

}  // namespace

Tally RunWaitAofSwarm(World& world) { return WaitAofSwarm(world).Run(); }

}  // namespace gimbal::sim
