#pragma once

#include <cstdint>
#include <vector>

#include "check/judge/judge.h"
#include "sim/clients/client.h"
#include "sim/cluster/cluster.h"

namespace gimbal::sim {

enum class Direction : uint8_t { kBoth, kOutgoing, kIncoming };

// Breaks things, and keeps the record of which servers could not be expected to answer.
class Faults {
 public:
  Faults(World& world, Cluster& cluster) : world_(world), cluster_(cluster) {}

  void Crash(Process& process);
  // Its witness outlives it, and tells the coordinators.
  void CrashBeforeAWitness(ServerProcess& server);
  void Stop(ServerProcess& server);
  // Sends SIGTERM. The server exits when it chooses, and fails the run if that loses a needed copy.
  void Terminate(ServerProcess& server, bool to_restart = false);
  // One that got SIGTERM stops serving now, and saves its copies.
  void StopToLeave(ServerProcess& server);
  // As `systemctl restart` does.
  void Restart(ServerProcess& server);
  // Some server that got SIGTERM has not exited yet.
  bool AnyLeaving();
  // It has no disk, and the servers that have got no signal are on two other machines at most.
  bool MustKeepAMachine(const ServerProcess& leaver);
  void CrashEveryServer();
  void CrashEveryCoordinator();
  void Pause(Process& process);
  void Freeze(Process& process, Process::Counter counter);
  void CrashEtcdLeader();
  // The direction is as seen from `host`.
  void Cut(Host host, Host other, Direction direction = Direction::kBoth);
  // From every server, coordinator and etcd. Clients still reach it.
  void Isolate(Host host, Direction direction = Direction::kBoth);
  // Leaves the client with this server alone.
  void Strand(Client& client, ServerNumber server);
  void CutClient(Client& client, ServerNumber server);
  // Everything that the host sends to other servers takes longer.
  void Slow(Host host, Duration extra);
  // The process is stopped for `stopped` and then runs for `running`, over and over.
  void Starve(Process& process, Duration stopped, Duration running);

  // Heals the network, resumes what is paused and restarts what has crashed.
  void EndAll();

  uint64_t count() const { return count_; }
  const std::vector<check::Outage>& outages() const { return outages_; }

 private:
  void KeepStarving(Process& process, Duration stopped, Duration running);
  void StartWhenItHasExited(const ServerProcess& server);
  void StopWhenItMay(ServerProcess& server);
  void KeepOutageUntilExit(const ServerProcess& server, size_t outage);
  void ExpectNoNeededCopy(ServerProcess& server) const;
  void CutLink(Host host, Host other, Direction direction);
  void NoteOutage(Host host);

  World& world_;
  Cluster& cluster_;
  uint64_t count_ = 0;
  // How often EndAll() has been called.
  uint64_t endings_ = 0;
  std::vector<Process*> stopping_;
  std::vector<check::Outage> outages_;
};

}  // namespace gimbal::sim
