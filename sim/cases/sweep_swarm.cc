// Stock clients scan or flush every primary while slots move and servers fail. Keys lie all over
// the cluster, and there is no other workload, since a flush would delete its keys.

#include <algorithm>
#include <memory>

#include "sim/cases/nemesis.h"
#include "sim/cases/suites.h"
#include "sim/clients/primaries.h"
#include "sim/clients/scanner.h"
#include "sim/scenario/checks.h"

namespace gimbal::sim {
namespace {

constexpr int kSweptKeys = 40;

class SweepSwarm {
 public:
  explicit SweepSwarm(World& world)
      : random_(world.random),
        scenario_(world,
                  {.servers = random_.OneOf<size_t>({5, 6, 7}),
                   .shards = random_.OneOf<uint16_t>({1, 1, 2}),
                   .disks = random_.Chance(0.2)},
                  {}),
        nemesis_(scenario_, kAllSlots),
        client_(world, scenario_.cluster) {
    for (int i = 0; i < kSweptKeys; ++i) {
      keys_.push_back(KeyIn(random_.Below(kSlotCount), fmt::format("scanned-{}", i)));
    }
  }

  Tally Run() {
    SetKeys("old");
    Scanner scanner(
        scenario_.world, scenario_.cluster, [this] { return scenario_.faults.count() > 0; }, keys_);
    // Until the first sweep, the coordinator finds most losses harmless.
    if (random_.Chance(0.5)) Disturb([] {});
    const bool scans = random_.Chance(0.5);
    do {
      if (scans) {
        Disturb([&] { scanner.ScanSoon(random_.Scale(10us, 20ms)); });
        scenario_.Await("the scans to end", [&] { return scanner.IsIdle(); });
      } else {
        Flush();
      }
    } while (random_.Chance(0.5));
    return Conclude(scenario_, Losses::kBeyondPromise);
  }

 private:
  struct Round {
    // Those that are still to be asked.
    std::vector<Address> primaries;
    bool all_said_ok = true;
  };

  void SetKeys(const std::string& value) {
    for (const std::string& key : keys_) {
      scenario_.Await("a write", [&] { return scenario_.Ask({"SET", key, value}) == "+OK\r\n"; });
    }
  }

  void Move() {
    const Slot slot = SlotOfKey(random_.Pick(keys_));
    const ServerNumber to = random_.Below(scenario_.cluster.shape().servers);
    scenario_.OrderMove(
        {.slots = random_.OneOf({SlotRange{slot, slot}, scenario_.cluster.TabletOf(slot).slots}),
         .to = NameOf(to),
         .way = random_.OneOf({Way::kOwnershipFirst, Way::kThroughBackups, Way::kCopyFirst})});
  }

  // Calls `sweep` at least once, and returns when the cluster has healed.
  void Disturb(const std::function<void()>& sweep) {
    const double faults = random_.OneOf({0.0, 0.3, 0.6});
    const int64_t steps = random_.Between(1, 6);
    const int64_t sweep_at = random_.Between(0, steps - 1);
    for (int64_t step = 0; step < steps; ++step) {
      if (step == sweep_at || random_.Chance(0.2)) sweep();
      if (!random_.Chance(faults)) {
        Move();
      } else if (random_.Chance(0.7)) {
        scenario_.world.network.weather.loss = random_.OneOf({0.0, 0.0, 0.05});
        nemesis_.Strike(Nemesis::Restraint::kKeepsOneCopy);
      } else {
        scenario_.faults.EndAll();
      }
      scenario_.RunFor(random_.Scale(200us, random_.OneOf<Duration>({20ms, 900ms})));
    }
    scenario_.RunFor(20ms);
    scenario_.world.network.weather.loss = 0;
    scenario_.faults.EndAll();
    scenario_.AwaitSettled();
    nemesis_.Forgive();
  }

  // Some rounds overlap. Another client keeps appending to a key, which must lose its old value
  // too.
  void Flush() {
    SetKeys("old");
    emptied_ = has_no_answer_ = false;
    Append(keys_.front());
    Disturb([&] { BeginRound(); });
    Expect(scenario_.RunUntil([&] { return rounds_ == 0; }, 60s), "a round did not end");
    // At once, so that a deletion which is still on its way would come after these.
    std::vector<Awaited> writes;
    for (const std::string& key : keys_) {
      writes.push_back(scenario_.console.Send({"APPEND", key, "new"}));
    }
    for (size_t i = 0; i < keys_.size(); ++i) {
      const bool is_written = scenario_.Await(writes[i]).starts_with(':');
      if (i == 0) scenario_.RunFor(300ms);
      std::string value;
      scenario_.Await("a read", [&] {
        return (value = scenario_.Ask({"GET", keys_[i]}))[0] == '$';
      });
      Expect(!emptied_ || value.find("old") == std::string::npos, "{} outlived a flush", keys_[i]);
      Expect(has_no_answer_ || !is_written || value.find("new") != std::string::npos,
             "{} was deleted after FLUSHALL had returned", keys_[i]);
    }
  }

  void Append(const std::string& key) {
    scenario_.console.Send({"APPEND", key, "."});
    scenario_.world.scheduler.After(random_.Scale(200us, 20ms), [this, key] {
      if (rounds_ > 0 || random_.Chance(0.9)) Append(key);
    });
  }

  void BeginRound() {
    ++rounds_;
    const Address from{static_cast<ServerNumber>(random_.Below(scenario_.cluster.shape().servers))};
    LoadPrimaries(scenario_.world, client_, from, [this](std::vector<Address> primaries) {
      const bool has_a_map = !primaries.empty();
      FlushNext({std::move(primaries), has_a_map});
    });
  }

  void FlushNext(Round round) {
    if (round.primaries.empty()) {
      emptied_ |= round.all_said_ok;
      --rounds_;
      return;
    }
    Address next = round.primaries.back();
    next.shard = random_.Below(scenario_.cluster.shape().shards);
    round.primaries.pop_back();
    const auto done = [this, round](std::optional<std::string_view> reply) mutable {
      // A request with no answer may take effect at any time.
      has_no_answer_ |= !reply;
      round.all_said_ok &= reply == "+OK\r\n";
      if (round.primaries.empty()) return FlushNext(round);
      scenario_.world.scheduler.After(random_.Scale(10us, 200ms),
                                      [this, round] { FlushNext(round); });
    };
    if (client_.CallAlone(next, false, Command{"FLUSHALL"}, done)) return;
    round.all_said_ok = false;
    FlushNext(round);
  }

  Random& random_;
  Scenario scenario_;
  Nemesis nemesis_;
  Client client_;
  std::vector<std::string> keys_;
  int rounds_ = 0;
  // Of the present flush: some round has got OK from every primary.
  bool emptied_ = false;
  bool has_no_answer_ = false;
};

}  // namespace

Tally RunSweepSwarm(World& world) {
  world.network.weather = {.latency = world.random.Scale(30us, 2ms),
                           .straggle = world.random.OneOf({0.0, 0.01, 0.2}),
                           .straggle_max = world.random.OneOf<Duration>({2ms, 10ms, 40ms}),
                           .repeat = world.random.OneOf({0.0, 0.05})};
  return SweepSwarm(world).Run();
}

}  // namespace gimbal::sim
