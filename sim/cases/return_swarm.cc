// Members miss writes and come back, while clients send WAITAOF, large writes commit in floods, and
// the cluster is upgraded from files of format 1. Each tablet has a counter, which must never fall.

#include <algorithm>
#include <deque>
#include <functional>
#include <string>
#include <utility>

#include "client/resp_reader.h"
#include "sim/cases/suites.h"
#include "sim/scenario/disk_scenario.h"
#include "sim/scenario/format1_files.h"

namespace gimbal::sim {
namespace {

class ReturnSwarm {
 public:
  explicit ReturnSwarm(World& world)
      : random_(world.random),
        scenario_(world, {.servers = random_.OneOf<size_t>({4, 5}),
                          .tablets_per_shard = 10,
                          .chunk_bytes = 256 * kKiB,
                          .memory_budget = uint64_t{64} << 30,
                          .backlog_bytes = 64 * kMiB}) {
    for (const Tablet& tablet : scenario_.cluster.map().tablets()) {
      counters_.push_back({tablet.slots.first, Client(world, scenario_.cluster)});
    }
  }

  Tally Run() {
    CountUp();
    scenario_.RunFor(500ms);
    for (int64_t rounds = random_.Between(1, 3); rounds > 0; --rounds) {
      const auto round = random_.OneOf(
          {&ReturnSwarm::Stall, &ReturnSwarm::Restart, &ReturnSwarm::Upgrade, &ReturnSwarm::Flood});
      (this->*round)(scenario_.cluster.server(random_.Below(scenario_.cluster.shape().servers)));
      scenario_.AwaitSettled();
      scenario_.RunFor(1s);
      ReadEverywhere();
      scenario_.RunFor(200ms);
    }
    return Conclude(scenario_, Losses::kBeyondPromise);
  }

 private:
  struct Counter {
    Slot slot;
    Client client;
    NodeId written_at;
    // No request that is sent now may show less.
    int64_t seen = 0;
  };

  const Tablet& TabletOf(const Counter& counter) {
    return scenario_.cluster.TabletOf(counter.slot);
  }

  // `then` is called if it is answered.
  static void Send(
      const std::string& verb, Counter& counter, NodeId node, std::function<void()> then = [] {}) {
    auto done = [&counter, least = counter.seen, then = std::move(then)](auto reply) {
      if (!reply || reply->starts_with('-')) return;
      RespValue value;
      ReadResp(*reply, value);
      int64_t count = reply->starts_with(':') ? value.integer : 0;
      if (reply->starts_with('$') && !value.text.empty())
        count = std::stoll(std::string(value.text));
      Expect(count >= least, "the counter of slot {} fell from {} to {}", counter.slot, least,
             count);
      counter.seen = std::max(counter.seen, count);
      then();
    };
    counter.client.Call(Address::Of(node), /*read_only=*/verb == "GET",
                        Command{verb, KeyIn(counter.slot, "counter")}, std::move(done));
  }

  void CountUp() {
    for (Counter& counter : counters_) {
      counter.written_at = TabletOf(counter).Owner();
      Send("INCR", counter, counter.written_at);
    }
  }

  // At each backup, and then at once at the owner.
  void ReadEverywhere() {
    for (Counter& counter : counters_) {
      const NodeId owner = TabletOf(counter).Owner();
      for (const NodeId member : TabletOf(counter).members) {
        if (member == owner) continue;
        Send("GET", counter, member, [&counter, owner] { Send("GET", counter, owner); });
      }
    }
  }

  void KeepWaitingForDisks(Duration length) {
    for (const Instant end = scenario_.world.now() + length; scenario_.world.now() < end;) {
      Counter& counter = counters_[random_.Below(counters_.size())];
      const Command wait{"WAITAOF", "1", std::to_string(random_.Below(3)), "100"};
      counter.client.Call(Address::Of(counter.written_at), /*read_only=*/false, wait, [](auto) {});
      scenario_.RunFor(random_.Scale(1ms, 100ms));
    }
  }

  void Stall(ServerProcess& server) {
    random_.Chance(0.5) ? scenario_.faults.Pause(server) : scenario_.faults.Isolate(server.host());
    CountUp();
    scenario_.RunFor(random_.Between(300ms, 1500ms));
    scenario_.faults.EndAll();
    KeepWaitingForDisks(1s);
  }

  void Restart(ServerProcess& server) {
    const MapVersion before = scenario_.cluster.map().version();
    scenario_.faults.Restart(server);
    scenario_.RunUntil([&] { return scenario_.cluster.map().version() > before; }, 1s);
    for (int64_t writes = random_.Between(1, 30); writes > 0; --writes) {
      CountUp();
      scenario_.RunFor(random_.Scale(100us, 5ms));
    }
    KeepWaitingForDisks(1s);
    scenario_.Await("the restart", [&] { return !server.alive(); });
    scenario_.faults.EndAll();
  }

  // It comes before that server's tablets have been repaired.
  void Upgrade(ServerProcess& server) {
    scenario_.faults.Isolate(server.host());
    CountUp();
    scenario_.RunFor(random_.Between(300ms, 1500ms));
    scenario_.ShutDown();
    for (const ServerProcess& each : scenario_.cluster.servers()) {
      RewriteInFormat1(scenario_.cluster.disk(each.host()));
    }
    scenario_.faults.EndAll();
  }

  // The owner finds more acknowledged at once than it may apply in a turn. Simulated turns are
  // short, so the network must be fast for a request to come between them.
  void Flood(ServerProcess& owner) {
    // Until no entry is guarded.
    scenario_.RunFor(6s);
    CountUp();
    scenario_.RunFor(100ms);
    Weather& weather = scenario_.world.network.weather;
    const Duration usual = std::exchange(weather.latency, 1us);
    for (ServerProcess& other : scenario_.cluster.servers()) {
      if (&other != &owner) scenario_.faults.Pause(other);
    }
    CountUp();
    scenario_.RunFor(1ms);
    for (const Counter& counter : counters_) {
      if (NumberOf(counter.written_at) != owner.host()) continue;
      const Command large{"SET", KeyIn(counter.slot, "large"), std::string(kMiB / 2, 'v')};
      for (int i = 0; i < 4; ++i) scenario_.console.Send(Address::Of(counter.written_at), large);
    }
    scenario_.RunFor(10ms);
    scenario_.faults.EndAll();
    scenario_.faults.Pause(owner);
    scenario_.RunFor(2ms);
    ReadEverywhere();
    scenario_.RunFor(random_.Between(1ms, 10ms));
    scenario_.faults.EndAll();
    scenario_.RunFor(10ms);
    weather.latency = usual;
  }

  Random& random_;
  DiskScenario scenario_;
  std::deque<Counter> counters_;
};

}  // namespace

Tally RunReturnSwarm(World& world) { return ReturnSwarm(world).Run(); }

}  // namespace gimbal::sim
