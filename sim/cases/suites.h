#pragma once

#include <vector>

#include "sim/runner/case.h"

namespace gimbal::sim {

struct SwarmOptions {
  bool disks = false;
  // Hashes, MULTI, WATCH and SCAN, instead of single commands on strings.
  bool compound = false;
  // The commands that can be are sent as Lua scripts.
  bool scripts = false;
  // Every ONCE has a SINCE.
  bool since = false;
  // Moves go in waves, and operations are paused and resumed.
  bool waves = false;
  // Sorted sets and hashes that are large enough to have pages.
  bool collections = false;
  // Small servers, which are anything from roomy to full.
  bool memory = false;
  // With `memory`: clients fill the servers amid moves to new backups, which are sent on, steered
  // and cancelled.
  bool crowded_moves = false;
  // SIGTERMs, and rolling restarts that wait only for the probe.
  bool sigterms = false;
  // A server limps, and the other faults come at about the time of its ejection.
  bool limps = false;
  // One server's wall clock keeps being stepped, and any server may be frozen with its clock.
  // Some runs repeat dated ONCE requests while their outcomes are being forgotten.
  bool clocks = false;
  // Most clients go through a proxy of their own, with the real client in it.
  bool proxies = false;
  // Planned restarts take the place of the SIGTERMs that come with the faults.
  bool planned_restarts = false;
  // Crashed servers are started again, during their repair or after it, with the balancer on.
  bool latecomers = false;
  // A reader follows the change feed, and is killed and started again.
  bool feed = false;
  // The servers are on three machines, of which the last has only one or two.
  bool three_machines = false;
  // Servers pass their memory on in a planned restart.
  bool keeps_memory = false;
};

// A run whose cluster, load, moves and faults are all drawn from its seed.
Tally RunSwarm(World& world, SwarmOptions options);

// Like RunSwarm(), with shutdowns, losses of power and recoveries of the whole cluster.
Tally RunRestartSwarm(World& world);
// The same, but before each of those some servers are restarted from kept memory.
Tally RunKeptRestartSwarm(World& world);

// WAITAOF through moves, crashes and troubled disks, and then a loss of power.
Tally RunWaitAofSwarm(World& world);

// Members that miss writes and return, beside WAITAOF, floods of commits and files of format 1.
Tally RunReturnSwarm(World& world);

// The same for crashes in a cluster that clients have filled to the last tablet.
Tally RunFullSwarm(World& world);
// The same with two servers to a machine. The copies must also return to three machines.
Tally RunFullMachinesSwarm(World& world);

// Signals, restarts and cut links on three or four machines, and then the loss of two for good.
// With tight memory, a server's neighbours may have no room for its copies.
enum class Memory : uint8_t { kAmple, kTight };
Tally RunMachineSwarm(World& world, Memory memory);

// How much may wait for a disk: so little that recoveries overrun it, or as much as in a server.
enum class DiskBacklog { kSmall, kReal };

// Losses of power in a row, each during the recovery from the last or just after it.
Tally RunPowerCutSwarm(World& world, DiskBacklog backlog);

// Power cuts and losses of every copy, with disks that hang, are lost and return.
Tally RunDisasterSwarm(World& world);

// The same for the time during and after a recovery from the loss of every copy of a tablet.
enum class Loss : uint8_t { kOfServers, kOfPower };
Tally RunLossSwarm(World& world, Loss loss);

// Scans or flushes of every primary, which overlap with each other and with moves and faults.
Tally RunSweepSwarm(World& world);

// Every single and every pair of crashes, at every step of every kind of move and of a recovery.
std::vector<Case> AimedCrashes();

// Up to 4,000 real clients meet an overload or a failover.
std::vector<Case> Crowds();

// A thousand servers form a cluster, serve, move a tablet and recover from a crash.
Tally RunLargeCluster(World& world);

// A move, drains, restarts, a hot server and growth, with and without servers that limp in turn.
Tally RunAmidNoise(World& world, size_t servers);

}  // namespace gimbal::sim
