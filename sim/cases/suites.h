#pragma once

#include <vector>

#include "sim/runner/case.h"

namespace gimbal::sim {

struct SwarmOptions {
  bool disks = false;
  // Hashes, MULTI, WATCH and SCAN, instead of single commands on strings.
  bool compound = false;
  // Every ONCE has a SINCE.
  bool since = false;
  // Small servers, which are anything from roomy to full.
  bool memory = false;
  // SIGTERMs, and rolling restarts that wait only for the probe.
  bool sigterms = false;
  // A server limps, and the other faults come at about the time of its ejection.
  bool limps = false;
};

// A run whose cluster, load, moves and faults are all drawn from its seed.
Tally RunSwarm(World& world, SwarmOptions options);

// The same for shutdowns, losses of power and recoveries of the whole cluster.
Tally RunRestartSwarm(World& world);

// The same for crashes in a cluster that clients have filled to the last tablet.
Tally RunFullSwarm(World& world);
// The same with two servers to a machine. The copies must also return to three machines.
Tally RunFullMachinesSwarm(World& world);

// How much may wait for a disk: so little that recoveries overrun it, or as much as in a server.
enum class DiskBacklog { kSmall, kReal };

// Losses of power in a row, each during the recovery from the last or just after it.
Tally RunPowerCutSwarm(World& world, DiskBacklog backlog);

// Power is lost while slots are being copied, and the old members' disks are behind.
Tally RunGapSwarm(World& world);

// The same for the time during and after a recovery from the loss of every copy of a tablet.
enum class Loss : uint8_t { kOfServers, kOfPower };
Tally RunLossSwarm(World& world, Loss loss);

// Every single and every pair of crashes, at every step of every kind of move and of a recovery.
std::vector<Case> AimedCrashes();

// A thousand servers form a cluster, serve, move a tablet and recover from a crash.
Tally RunLargeCluster(World& world);

}  // namespace gimbal::sim
