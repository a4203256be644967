#include "sim/cases/nemesis.h"

#include <algorithm>

namespace gimbal::sim {

Nemesis::Nemesis(Scenario& scenario, SlotRange hot)
    : scenario_(scenario), random_(scenario.world.random), hot_(hot) {
  constexpr std::pair<Kind, double> kChances[] = {
      {&Nemesis::CrashServer, 0.5},         {&Nemesis::RestartServer, 0.3},
      {&Nemesis::PauseServer, 0.5},         {&Nemesis::IsolateServer, 0.5},
      {&Nemesis::CutServers, 0.5},          {&Nemesis::SlowServer, 0.2},
      {&Nemesis::CrashCoordinator, 0.2},    {&Nemesis::PauseCoordinator, 0.2},
      {&Nemesis::CutCoordinator, 0.2},      {&Nemesis::CrashEtcdLeader, 0.2},
      {&Nemesis::CutFromCoordinators, 0.15}};
  while (kinds_.empty()) {
    for (const auto& [kind, chance] : kChances) {
      if (random_.Chance(chance)) kinds_.push_back(kind);
    }
  }
  if (!scenario.cluster.shape().disks) return;
  kinds_.insert(kinds_.end(),
                {&Nemesis::StopServer, &Nemesis::RestartOnAWorseDisk, &Nemesis::SpoilDisk});
}

void Nemesis::Strike(Restraint restraint) {
  restraint_ = restraint;
  const Duration latency = scenario_.world.network.weather.latency;
  scenario_.traffic.Burst(30, 6 * latency);
  scenario_.RunFor(3 * latency);
  (this->*random_.Pick(kinds_))();
}

void Nemesis::Terminate() {
  const size_t staying = std::ranges::count_if(
      scenario_.cluster.servers(), [](const auto& server) { return !server.HasBeenTerminated(); });
  if (staying <= kCopies) return;
  scenario_.traffic.Burst(30, 6 * scenario_.world.network.weather.latency);
  if (!plans_restarts_) return scenario_.faults.Terminate(DrawServer());
  // The faults that follow should also find it saving, down and coming back.
  ServerProcess& server = DrawServer();
  scenario_.faults.Restart(server);
  if (random_.Chance(0.7))
    scenario_.RunUntil([&] { return !server.alive() || server.MayStop(); }, 6s);
}

bool Nemesis::CrashAndComeBack() {
  const NodeId member = scenario_.cluster.TabletOf(hot_.first).members[random_.Below(kCopies)];
  scenario_.faults.CrashBeforeAWitness(scenario_.ServerOf(member));
  scenario_.traffic.Burst(100, 1s);
  scenario_.RunFor(random_.Between(100ms, 4s));
  const bool is_late = random_.Chance(0.7);
  if (is_late) scenario_.AwaitSettled();
  scenario_.Order([](Admin& admin) { admin.SetBalancer(true, [](const auto&) {}); });
  scenario_.RunFor(20ms);
  scenario_.faults.EndAll();
  if (!is_late) scenario_.AwaitSettled();
  return is_late;
}

void Nemesis::Limp() {
  ServerProcess& server = DrawServer();
  if (random_.Chance(0.5)) return scenario_.faults.Slow(server.host(), random_.Scale(10ms, 40ms));
  scenario_.faults.Starve(server, random_.Scale(20ms, 90ms), 10ms);
}

void Nemesis::AddClockFaults() {
  kinds_.insert(kinds_.end(), 1 + kinds_.size() / 2, &Nemesis::FreezeServer);
  KeepSteppingTheClockOf(DrawServer().host());
}

void Nemesis::KeepSteppingTheClockOf(ServerNumber number) {
  const Duration step = random_.Scale(100ms, 1000h);
  scenario_.cluster.server(number).StepWallClock(random_.Chance(0.5) ? step : -step);
  scenario_.world.scheduler.After(random_.Scale(5ms, 2s),
                                  [this, number] { KeepSteppingTheClockOf(number); });
}

// It mostly hears nothing at first when it wakes, or the news would come before any read.
void Nemesis::FreezeServer() {
  ServerProcess& server = DrawServer();
  scenario_.faults.Freeze(server, Process::Counter::kRunsOn);
  if (random_.Chance(0.7)) scenario_.faults.Isolate(server.host(), Direction::kIncoming);
  MaybeResume(server);
}

ServerProcess& Nemesis::DrawServer() {
  Cluster& cluster = scenario_.cluster;
  if (random_.Chance(0.15)) return cluster.server(random_.Below(cluster.shape().servers));
  const Tablet& tablet = cluster.TabletOf(random_.Between(hot_.first, hot_.last));
  if (!tablet.donors.empty() && random_.Chance(0.3)) {
    // A rebuilt map has a donor that never was a server.
    const NodeId donor = random_.Pick(tablet.donors);
    if (NumberOf(donor) < cluster.shape().servers) return scenario_.ServerOf(donor);
  }
  return scenario_.ServerOf(random_.Chance(0.3) ? tablet.Owner() : random_.Pick(tablet.members));
}

CoordinatorProcess* Nemesis::DrawCoordinator() {
  Cluster& cluster = scenario_.cluster;
  const bool last = ++coordinator_faults_ >= cluster.shape().coordinators;
  if (last && restraint_ == Restraint::kTolerable) return nullptr;
  CoordinatorProcess* active = cluster.ActiveCoordinator();
  if (active != nullptr && random_.Chance(0.85)) return active;
  return &cluster.coordinator(random_.Below(cluster.shape().coordinators));
}

Direction Nemesis::DrawDirection() {
  return random_.OneOf(
      {Direction::kBoth, Direction::kBoth, Direction::kOutgoing, Direction::kIncoming});
}

Client& Nemesis::DrawClient() {
  return scenario_.traffic.client(random_.Below(scenario_.traffic.clients()));
}

// From shorter than a suspicion to well beyond a promise.
void Nemesis::MaybeResume(Process& process) {
  if (random_.Chance(0.3)) return;
  scenario_.world.scheduler.After(random_.Scale(100ms, 1500ms), [&process] { process.Resume(); });
}

bool Nemesis::SpendCrash() {
  if (crashes_ == kCopies - 1) return false;
  ++crashes_;
  return true;
}

void Nemesis::CrashMachineOrProcess(ServerProcess& server) {
  if (random_.Chance(0.7)) return scenario_.faults.Crash(server);
  scenario_.faults.CrashBeforeAWitness(server);
}

void Nemesis::CrashServer() {
  if (!SpendCrash()) return PauseServer();
  CrashMachineOrProcess(DrawServer());
}

void Nemesis::RestartServer() {
  if (!SpendCrash()) return PauseServer();
  ServerProcess& server = DrawServer();
  CrashMachineOrProcess(server);
  StartSoon(server);
}

void Nemesis::StartSoon(const ServerProcess& server) {
  scenario_.world.scheduler.After(random_.Scale(1ms, 1s), [this, number = server.host()] {
    scenario_.cluster.StartServer(number);
  });
}

void Nemesis::StopServer() {
  if (!SpendCrash()) return PauseServer();
  ServerProcess& server = DrawServer();
  scenario_.faults.Stop(server);
  scenario_.RunUntil([&] { return !server.alive(); }, 500ms);
  if (!server.alive()) old_disks_[server.host()] = scenario_.cluster.disk(server.host());
  StartSoon(server);
}

// Empty, damaged, or as it was at an earlier stop or fault.
void Nemesis::RestartOnAWorseDisk() {
  if (!SpendCrash()) return PauseServer();
  ServerProcess& server = DrawServer();
  scenario_.faults.Crash(server);
  Disk& disk = scenario_.cluster.disk(server.host());
  if (random_.Chance(0.3)) {
    disk[random_.Below(disk.size())].DamageAnywhere(random_);
  } else {
    disk = old_disks_.try_emplace(server.host(), disk.size()).first->second;
  }
  StartSoon(server);
}

void Nemesis::SpoilDisk() {
  const ServerNumber server = DrawServer().host();
  Disk& disk = scenario_.cluster.disk(server);
  old_disks_.try_emplace(server, disk);
  SetHealth(disk, random_.OneOf({FakeFolder::Health::kFailing, FakeFolder::Health::kHung}));
  scenario_.world.scheduler.After(random_.Scale(50ms, 2s),
                                  [&disk] { SetHealth(disk, FakeFolder::Health::kSound); });
}

void Nemesis::PauseServer() {
  ServerProcess& server = DrawServer();
  scenario_.faults.Pause(server);
  MaybeResume(server);
}

void Nemesis::IsolateServer() {
  const Host host = DrawServer().host();
  scenario_.faults.Isolate(host, DrawDirection());
  if (random_.Chance(0.15)) scenario_.faults.Strand(DrawClient(), host);
  if (random_.Chance(0.3)) scenario_.faults.CutClient(DrawClient(), host);
}

void Nemesis::CutServers() {
  const Host host = DrawServer().host();
  const Direction direction = DrawDirection();
  for (int64_t links = random_.OneOf({1, 1, 2, 4}); links > 0; --links) {
    scenario_.faults.Cut(host, DrawServer().host(), direction);
  }
}

void Nemesis::CutFromCoordinators() {
  const Host host = DrawServer().host();
  const Direction direction = DrawDirection();
  for (uint16_t i = 0; i < scenario_.cluster.shape().coordinators; ++i) {
    scenario_.faults.Cut(host, scenario_.cluster.coordinator(i).host(), direction);
  }
}

void Nemesis::SlowServer() {
  const Duration longest = restraint_ == Restraint::kTolerable ? 40ms : 600ms;
  scenario_.faults.Slow(DrawServer().host(), random_.Scale(2ms, longest));
}

void Nemesis::CrashCoordinator() {
  if (Process* coordinator = DrawCoordinator()) scenario_.faults.Crash(*coordinator);
}

void Nemesis::PauseCoordinator() {
  Process* coordinator = DrawCoordinator();
  if (coordinator == nullptr) return;
  scenario_.faults.Pause(*coordinator);
  MaybeResume(*coordinator);
}

void Nemesis::CutCoordinator() {
  const Process* coordinator = DrawCoordinator();
  if (coordinator == nullptr) return;
  const Host host = coordinator->host();
  const Direction direction = DrawDirection();
  switch (random_.Below(4)) {
    case 0:
      return scenario_.faults.Isolate(host, direction);
    case 1:
      return scenario_.faults.Cut(host, scenario_.cluster.etcd().host(), direction);
    case 2:
      return scenario_.faults.Cut(host, DrawServer().host(), direction);
    default:
      for (ServerNumber server = 0; server < scenario_.cluster.shape().servers; ++server) {
        scenario_.faults.Cut(host, server, direction);
      }
  }
}

void Nemesis::CrashEtcdLeader() { scenario_.faults.CrashEtcdLeader(); }

}  // namespace gimbal::sim
