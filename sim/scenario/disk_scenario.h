#pragma once

#include <map>
#include <string>
#include <vector>

#include "sim/scenario/checks.h"

namespace gimbal::sim {

// How far behind a sound disk may be.
inline constexpr Duration kDiskLag = 1s;

// A cluster with disks, and a few keys whose whole past is known. The checker's workload cannot be
// used across a loss of power, which may take acknowledged writes.
class DiskScenario : public Scenario {
 public:
  static constexpr SlotRange kSlots{100, 107};

  DiskScenario(World& world, Shape shape);

  // Insists until it is acknowledged. An empty value deletes.
  void Write(const std::string& name, const std::string& value);
  void WriteSome(int count, size_t value_bytes_max = 100);
  // Each key must be as it was at `moment`, or as some later write left it.
  void ExpectStateAsOf(Instant moment);
  void ExpectLatestState() { ExpectStateAsOf(world.now()); }
  // Every server is back, and still the slots must refuse to serve.
  void ExpectRefusal();

  void MendDisks();
  // Returns when no disk is in trouble or behind.
  void AwaitDisks();
  // A slow one takes a few seconds, however much the keys hold.
  void MoveSlots(bool slowly, bool new_backups);

  void ShutDown();
  void CutPower();

 private:
  struct Past {
    std::string value;
    Instant acknowledged_at;
  };

  std::string AskUntilAnswered(const Command& command);

  std::map<std::string, std::vector<Past>> pasts_;
  std::map<std::string, int64_t> versions_;
  uint64_t writes_ = 0;
};

}  // namespace gimbal::sim
