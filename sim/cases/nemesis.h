#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "sim/scenario/scenario.h"

namespace gimbal::sim {

// Draws faults, mostly against the servers that hold the slots in use.
class Nemesis {
 public:
  enum class Restraint : uint8_t {
    // Each fault costs one server at most, and a coordinator is left.
    kTolerable,
    // Anything, but no third server crashes before the cluster has settled.
    kKeepsOneCopy,
  };

  // Draws the kinds of fault that this run will see.
  Nemesis(Scenario& scenario, SlotRange hot);

  // One fault, with requests in flight; a moment passes first.
  void Strike(Restraint restraint);

  // Sends SIGTERM, unless that would leave fewer than three servers to take the copies. It does not
  // count against the restraint, since a server that leaves may cost no copy.
  void Terminate();
  // From now on that is a planned restart, which must cost no copy either.
  void PlanRestarts() { plans_restarts_ = true; }
  // Crashes a member, and starts it again with the balancer on. Returns true if it had been
  // repaired by then. Otherwise its crash counts until it has caught up, so this waits for that.
  bool CrashAndComeBack();
  // Gives a server slow links, or a small part of its CPU.
  void Limp();
  // From now on one server's wall clock is stepped again and again, and strikes include freezes.
  void AddClockFaults();

  // The cluster has settled, so earlier faults no longer count against the restraint.
  void Forgive() {
    crashes_ = 0;
    coordinator_faults_ = 0;
  }

 private:
  using Kind = void (Nemesis::*)();

  ServerProcess& DrawServer();
  // Null if the restraint forbids.
  CoordinatorProcess* DrawCoordinator();
  Direction DrawDirection();
  Client& DrawClient();
  // False if one more could take a tablet's last copy.
  bool SpendCrash();
  void MaybeResume(Process& process);
  void StartSoon(const ServerProcess& server);

  void CrashMachineOrProcess(ServerProcess& server);
  void CrashServer();
  void RestartServer();
  void StopServer();
  void RestartOnAWorseDisk();
  void SpoilDisk();
  void PauseServer();
  void FreezeServer();
  void KeepSteppingTheClockOf(ServerNumber number);
  void IsolateServer();
  void CutServers();
  void CutFromCoordinators();
  void SlowServer();
  void CrashCoordinator();
  void PauseCoordinator();
  void CutCoordinator();
  void CrashEtcdLeader();

  Scenario& scenario_;
  Random& random_;
  const SlotRange hot_;
  std::vector<Kind> kinds_;
  Restraint restraint_ = Restraint::kTolerable;
  std::map<ServerNumber, Disk> old_disks_;
  bool plans_restarts_ = false;
  size_t crashes_ = 0;
  int coordinator_faults_ = 0;
};

}  // namespace gimbal::sim
