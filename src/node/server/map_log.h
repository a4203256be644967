#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "base/time.h"
#include "wire/cluster_map.h"

namespace gimbal {

// Tells the log what each new map means for one shard, so that an operator can follow a move or a
// failover from any server that took part.
class MapLog {
 public:
  explicit MapLog(NodeId self) : self_(self) {}

  void Update(const ClusterMap& map);

  // For each turn until the first map comes.
  void NoteNoMap(Instant now);

 private:
  enum class Phase : uint8_t { kProposed, kStarted, kSettled };
  using Stage = std::tuple<SlotRange, Epoch, Phase>;

  void LogServers(const ClusterMap& map);
  void LogTablets(const ClusterMap& map);

  const NodeId self_;
  std::map<ServerId, ServerState> servers_;
  // In the order of their slots.
  std::vector<Stage> tablets_;
  std::optional<Instant> next_warning_;
};

}  // namespace gimbal
