// Signals, restarts and cut links on three or four machines. At any moment machines are then lost
// for good, with their disks, as many as the promise covers. Nothing may be lost with them.

#include <algorithm>
#include <set>

#include "sim/cases/suites.h"
#include "sim/cases/swarm_draws.h"
#include "sim/scenario/checks.h"
#include "sim/world/describe.h"

namespace gimbal::sim {
namespace {

using Machine = size_t;

// With ample memory, the last machine may have fewer servers than the others.
Shape DrawMachines(Random& random, Memory memory) {
  const auto machines = random.OneOf<size_t>({3, 3, 4});
  const auto each = random.OneOf<size_t>({machines == 3 ? size_t{2} : 1, 2, 2, 3});
  return {.servers =
              (machines - 1) * each + (random.Chance(0.6) || memory == Memory::kTight ? each : 1),
          .servers_per_machine = each,
          .chunk_bytes = random.OneOf<size_t>({2048, 32 * 1024}),
          .memory_budget = memory == Memory::kTight ? 4 << 20 : Shape().memory_budget,
          .disks = random.Chance(0.6)};
}

std::vector<Slot> SlotsOfEveryTablet() {
  std::vector<Slot> slots;
  for (size_t slot = 0; slot < kSlotCount; slot += 100) slots.push_back(slot);
  return slots;
}

class MachineSwarm {
 public:
  MachineSwarm(World& world, Memory memory)
      : random_(world.random),
        memory_(memory),
        scenario_(world, DrawMachines(random_, memory), DrawTraffic(random_)) {}

  Tally Run() {
    ballast_.FillTo(memory_ == Memory::kTight ? DrawFullness() : 0.0003);
    scenario_.traffic.Start();
    cluster_.on_new_map = [this] { LookForExposedWrites(); };
    for (int64_t rounds = random_.Between(1, 2); rounds > 0; --rounds) {
      for (int64_t steps = random_.Between(1, 5); steps > 0; --steps) {
        TakeAStep();
        scenario_.traffic.Burst(30, 20ms);
        scenario_.RunFor(random_.Scale(1ms, random_.OneOf<Duration>({100ms, 4s})));
      }
      LoseMachines();
      Heal();
      ballast_.ExpectIntact();
    }
    // A request may get CLUSTERDOWN while the last copy is on the disk of a restarting server.
    const Tally tally = Conclude(scenario_, Losses::kBeyondPromise);
    Expect(exposed_.empty(), "with no crash, writes were on two machines: {}", exposed_);
    return tally;
  }

 private:
  // On four machines of one server, the others must be able to hold everything.
  double DrawFullness() {
    return random_.OneOf({0.4, 0.5, 0.6, cluster_.shape().servers_per_machine > 1 ? 0.7 : 0.5});
  }

  size_t CountMachines() const { return MachineOf(cluster_.shape().servers - 1) + 1; }
  Machine MachineOf(ServerNumber number) const {
    return number / cluster_.shape().servers_per_machine;
  }
  std::vector<ServerNumber> ServersOn(Machine machine) const {
    std::vector<ServerNumber> numbers;
    for (ServerNumber number = 0; number < cluster_.shape().servers; ++number) {
      if (MachineOf(number) == machine) numbers.push_back(number);
    }
    return numbers;
  }
  // All of them, or one.
  std::vector<ServerNumber> SomeServersOn(Machine machine) {
    const std::vector<ServerNumber> all = ServersOn(machine);
    return random_.Chance(0.5) ? all : std::vector{random_.Pick(all)};
  }

  void TakeAStep() {
    const Machine machine = random_.Chance(0.6) ? favourite_ : random_.Below(CountMachines());
    const uint64_t choice = random_.Below(10);
    if (choice < 5) return Signal(machine, /*to_restart=*/choice >= 3);
    if (choice < 7) return CutALink(machine);
    if (choice < 9) return StartTheExited();
    const Slot first = random_.Below(kSlotCount - 2000);
    scenario_.OrderMove({.slots = {first, static_cast<Slot>(first + 2000)},
                         .to = NameOf(random_.Pick(ServersOn(machine)))});
  }

  void Signal(Machine machine, bool to_restart) {
    for (const ServerNumber number : SomeServersOn(machine)) {
      scenario_.faults.Terminate(cluster_.server(number), to_restart);
      if (random_.Chance(0.5)) scenario_.RunFor(random_.Scale(100us, 50ms));
    }
  }

  // Only between two machines at a time: one that is cut off from two counts as crashed.
  void CutALink(Machine machine) {
    if (std::exchange(is_cut_, true)) return;
    const Machine other = (machine + 1 + random_.Below(CountMachines() - 1)) % CountMachines();
    const std::vector<ServerNumber> ends = SomeServersOn(other);
    for (const ServerNumber one : SomeServersOn(machine)) {
      for (const ServerNumber end : ends) scenario_.faults.Cut(one, end);
    }
    scenario_.RunFor(random_.Scale(200ms, 2s));
    if (random_.Chance(0.3)) return;
    scenario_.world.network.Heal();
    // Until the coordinator has heard of that, a second cut would be one of two.
    scenario_.RunFor(1s);
    is_cut_ = false;
  }

  // An exit without a handover is one of the two crashes, until the copies are apart again.
  void NoteAbsences() {
    for (ServerProcess& server : cluster_.servers()) {
      if (server.HasStoppedWithItsTablets()) crashed_.insert(MachineOf(server.host()));
    }
  }

  void StartTheExited() {
    NoteAbsences();
    for (ServerProcess& server : cluster_.servers()) cluster_.StartServer(server.host());
  }

  // It is reported last, so that a loss which follows from it is told first.
  void LookForExposedWrites() {
    NoteAbsences();
    if (!crashed_.empty() || !exposed_.empty()) return;
    for (const Tablet& tablet : cluster_.map().tablets()) {
      if (cluster_.map().CountMachines(tablet.members) < kCopies && !tablet.third_machine_is_full) {
        exposed_ = Describe(tablet);
      }
    }
  }

  void LoseMachines() {
    NoteAbsences();
    if (crashed_.size() >= kCopies) return;
    while (crashed_.size() < kCopies - 1) {
      const Machine machine = random_.Below(CountMachines());
      if (machine != favourite_ || random_.Chance(0.2)) crashed_.insert(machine);
    }
    for (const Machine machine : crashed_) {
      for (const ServerNumber number : ServersOn(machine)) {
        scenario_.faults.Crash(cluster_.server(number));
        cluster_.disk(number) = Disk(cluster_.disk(number).size());
      }
    }
    scenario_.RunFor(random_.Scale(1ms, 2s));
  }

  // It leaves every machine in its first state, without an operator's help but for second signals.
  void Heal() {
    AwaitThreeMachines();
    for (ServerProcess& server : cluster_.servers()) {
      if (!server.HasBeenTerminated()) continue;
      const bool has_exited = scenario_.RunUntil([&] { return !server.alive(); }, 8s);
      Expect(has_exited || memory_ == Memory::kTight || scenario_.faults.MustKeepAMachine(server),
             "{} does not exit", server.name());
      // The second signal goes to the whole machine, which is one crash.
      for (const ServerNumber number : ServersOn(MachineOf(server.host()))) {
        ServerProcess& neighbour = cluster_.server(number);
        if (!has_exited && neighbour.HasBeenTerminated()) scenario_.faults.Crash(neighbour);
      }
      AwaitThreeMachines();
    }
    crashed_.clear();
    is_cut_ = false;
  }

  void AwaitThreeMachines() {
    scenario_.faults.EndAll();
    const auto is_apart = [&](const Tablet& tablet) {
      return cluster_.map().IsOnThreeMachines(tablet);
    };
    scenario_.Await("every tablet to have its data on three machines", [&] {
      if (!std::ranges::all_of(cluster_.servers(), &Process::alive)) scenario_.faults.EndAll();
      return cluster_.IsSettled() && cluster_.HasEveryServer() &&
             std::ranges::all_of(cluster_.map().tablets(), is_apart);
    });
  }

  Random& random_;
  const Memory memory_;
  Scenario scenario_;
  Cluster& cluster_ = scenario_.cluster;
  Ballast ballast_{scenario_, SlotsOfEveryTablet(),
                   memory_ == Memory::kTight ? size_t{16'000} : 2000};
  // Most steps concern this one, and the others are the ones to crash.
  const Machine favourite_ = random_.Chance(0.5) ? CountMachines() - 1 : 0;
  // Those that count among the two crashes.
  std::set<Machine> crashed_;
  bool is_cut_ = false;
  std::string exposed_;
};

}  // namespace

Tally RunMachineSwarm(World& world, Memory memory) {
  world.network.weather = DrawWeather(world.random);
  return MachineSwarm(world, memory).Run();
}

}  // namespace gimbal::sim
