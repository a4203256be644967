#pragma once

#include <vector>

#include "sim/clients/console.h"

namespace gimbal::sim {

// Increments counters under dated names, and goes on repeating each of those requests for the rest
// of the run, long after its outcome is forgotten. It fails the run if one is applied twice.
class LateRepeats {
 public:
  LateRepeats(World& world, Cluster& cluster, SlotRange slots)
      : world_(world), cluster_(cluster), console_(world, cluster), slots_(slots) {}

  void AddRequest();
  void KeepRepeating();

 private:
  void Send(const Command& request);

  World& world_;
  Cluster& cluster_;
  Console console_;
  const SlotRange slots_;
  std::vector<Command> requests_;
  std::vector<Awaited> replies_;
};

}  // namespace gimbal::sim
