#include "sim/scenario/faults.h"

#include <algorithm>
#include <set>

#include "sim/world/describe.h"
#include "sim/world/failure.h"

namespace gimbal::sim {
namespace {

std::string_view Arrow(Direction direction) {
  if (direction == Direction::kBoth) return "<-x->";
  return direction == Direction::kOutgoing ? "-x->" : "<-x-";
}

}  // namespace

void Faults::Crash(Process& process) {
  ++count_;
  NoteOutage(process.host());
  process.Crash();
  if (process.host() >= cluster_.shape().servers) return;
  cluster_.server(process.host()).kept().clear();
  for (FakeFolder& folder : cluster_.disk(process.host())) folder.LosePower(world_.random);
}

void Faults::CrashBeforeAWitness(ServerProcess& server) {
  static struct Deaf final : Receiver {
    void Receive(NodeId /*from*/, std::string /*bytes*/) override {}
  } deaf;
  const bool was_alive = server.alive();
  Crash(server);
  if (!was_alive) return;
  const NodeId witness{server.info().id, server.info().shards};
  world_.network.Attach(witness, server.host(), deaf);
  for (size_t number = 0; number < cluster_.shape().coordinators; ++number) {
    world_.network.Send(witness, NodeId::Coordinator(number), DeathNotice{witness.server});
  }
}

void Faults::Stop(ServerProcess& server) {
  ++count_;
  NoteOutage(server.host());
  server.Stop();
  stopping_.push_back(&server);
}

void Faults::Terminate(ServerProcess& server, bool to_restart) {
  if (!server.alive() || server.HasBeenTerminated()) return;
  ++count_;
  server.Terminate(to_restart);
  StopWhenItMay(server);
}

void Faults::Restart(ServerProcess& server) {
  if (!server.alive()) return;
  Terminate(server, /*to_restart=*/true);
  StartWhenItHasExited(server);
}

void Faults::StartWhenItHasExited(const ServerProcess& server) {
  if (&cluster_.server(server.host()) != &server) return;
  if (!server.alive()) return cluster_.StartServer(server.host());
  world_.scheduler.After(50ms, [this, &server] { StartWhenItHasExited(server); });
}

bool Faults::AnyLeaving() {
  return std::ranges::any_of(cluster_.servers(), [](const ServerProcess& server) {
    return server.alive() && server.HasBeenTerminated();
  });
}

bool Faults::MustKeepAMachine(const ServerProcess& leaver) {
  std::set<std::string_view> staying;
  for (const ServerProcess& server : cluster_.servers()) {
    if (!server.HasBeenTerminated()) staying.insert(server.info().host);
  }
  return !cluster_.shape().disks && staying.size() < kCopies &&
         !staying.contains(leaver.info().host);
}

void Faults::StopWhenItMay(ServerProcess& server) {
  if (!server.alive()) return;
  if (!server.MayStop()) {
    return world_.scheduler.After(5ms, [this, &server] { StopWhenItMay(server); });
  }
  // A disk keeps the copies, and the end of the run shows whether they came back.
  const ServerInfo* known = cluster_.map().FindServer(server.info().id);
  const bool counts_as_a_crash = known != nullptr && known->absence == PlannedAbsence::kMaintenance;
  const bool keeps = cluster_.shape().keeps_memory && server.loop(0).shard().IsToldToRestart();
  if (!cluster_.shape().disks && !counts_as_a_crash && !keeps) ExpectNoNeededCopy(server);
  StopToLeave(server);
}

void Faults::StopToLeave(ServerProcess& server) {
  NoteOutage(server.host());
  server.StopToLeave();
  KeepOutageUntilExit(server, outages_.size() - 1);
}

// An EndAll() while it is still saving does not start it again, and so does not end its outage.
void Faults::KeepOutageUntilExit(const ServerProcess& server, size_t outage) {
  if (&cluster_.server(server.host()) != &server) return;
  outages_[outage].to = Instant::max();
  if (!server.alive()) return;
  world_.scheduler.After(1ms, [this, &server, outage] { KeepOutageUntilExit(server, outage); });
}

// This compares what the server holds with the newest map, which the server may not have seen.
void Faults::ExpectNoNeededCopy(ServerProcess& server) const {
  for (uint16_t shard = 0; shard < server.info().shards; ++shard) {
    const SlotTable& slots = server.loop(shard).shard().tablets().slots();
    for (const Tablet& tablet : cluster_.map().tablets()) {
      const auto is_needed = [&](Slot slot) {
        return slots[slot].copy != nullptr && slots[slot].copy->installed >= tablet.settled;
      };
      if (std::ranges::none_of(tablet.slots.Each(), is_needed)) continue;
      throw Failure(fmt::format("{} exits with a copy of {}", server.name(), Describe(tablet)));
    }
  }
}

void Faults::CrashEveryServer() {
  for (ServerProcess& server : cluster_.servers()) Crash(server);
}

void Faults::CrashEveryCoordinator() {
  for (uint16_t i = 0; i < cluster_.shape().coordinators; ++i) Crash(cluster_.coordinator(i));
}

void Faults::Pause(Process& process) {
  ++count_;
  NoteOutage(process.host());
  process.Pause();
}

void Faults::Freeze(Process& process, Process::Counter counter) {
  process.Freeze(counter);
  Pause(process);
}

void Faults::CrashEtcdLeader() {
  ++count_;
  cluster_.etcd().CrashLeader();
}

void Faults::Cut(Host host, Host other, Direction direction) {
  ++count_;
  world_.trace.Note("cut: host {} {} host {}", host, Arrow(direction), other);
  CutLink(host, other, direction);
}

void Faults::Isolate(Host host, Direction direction) {
  ++count_;
  world_.trace.Note("cut: host {} {} the cluster", host, Arrow(direction));
  for (Host other = 0; other <= cluster_.etcd().host(); ++other) CutLink(host, other, direction);
}

void Faults::Strand(Client& client, ServerNumber server) {
  for (ServerNumber other = 0; other < cluster_.shape().servers; ++other) {
    if (other != server) CutClient(client, other);
  }
}

void Faults::CutClient(Client& client, ServerNumber server) {
  NoteOutage(server);
  CutLink(client.host(), server, Direction::kBoth);
}

void Faults::Slow(Host host, Duration extra) {
  ++count_;
  world_.trace.Note("host {} is slower by {:.3f} s", host, Seconds(extra));
  for (ServerNumber other = 0; other < cluster_.shape().servers; ++other) {
    if (other != host) world_.network.Slow(host, other, extra);
  }
}

void Faults::Starve(Process& process, Duration stopped, Duration running) {
  ++count_;
  KeepStarving(process, stopped, running);
}

void Faults::KeepStarving(Process& process, Duration stopped, Duration running) {
  process.Pause();
  world_.scheduler.After(stopped, [&process] { process.Resume(); });
  world_.scheduler.After(stopped + running, [=, this, &process, endings = endings_] {
    if (endings == endings_ && process.alive()) KeepStarving(process, stopped, running);
  });
}

void Faults::EndAll() {
  ++endings_;
  world_.trace.Note("every fault ends");
  world_.network.Heal();
  // Whoever was waiting for it to exit has lost patience.
  for (Process* server : std::exchange(stopping_, {})) server->Crash();
  cluster_.ReviveAll();
  for (check::Outage& outage : outages_) outage.to = std::min(outage.to, world_.now());
}

void Faults::CutLink(Host host, Host other, Direction direction) {
  if (host == other) return;
  if (direction != Direction::kIncoming) world_.network.Cut(host, other);
  if (direction != Direction::kOutgoing) world_.network.Cut(other, host);
}

void Faults::NoteOutage(Host host) {
  if (host >= cluster_.shape().servers) return;
  outages_.push_back({.first = Address{host, 0}.AsEndpoint(),
                      .last = Address{host, cluster_.shape().shards}.AsEndpoint(),
                      .from = world_.now()});
}

}  // namespace gimbal::sim
