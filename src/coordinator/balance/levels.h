#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "base/ids.h"

namespace gimbal::coordination {

// How some quantity is spread over some servers or shards, against each one's fair share of it.
// A server goes by the id of its first shard.
class Levels {
 public:
  struct Level {
    NodeId id;
    double amount = 0;
    // Given as a capacity, in any unit.
    double share = 0;
    // A difference from the share that is within this means nothing, or cannot be mended.
    double noise = 0;
    // The same, as a part of the share.
    double wavering = 0;
  };

  // In order of id.
  explicit Levels(std::vector<Level> levels);

  // Null for one that is not listed.
  const Level* Find(NodeId id) const;
  // Its amount, as a multiple of its share.
  double Ratio(NodeId id) const { return Find(id)->amount / Find(id)->share; }

  // Those that are far enough from their share to start moving. Transfers then go on to a narrower
  // band, so that one at the edge of either does not keep starting and stopping.
  std::vector<NodeId> Outliers() const;
  static bool IsFar(const Level& level);
  // Outside the narrow band.
  bool IsOff(NodeId id) const;

  // Says for whose sake a transfer may be made. Any other can be the opposite end of one.
  using Concern = absl::FunctionRef<bool(NodeId)>;
  // Those of concern that are off, worst first.
  std::vector<NodeId> Off(Concern concern) const;

  // The few that are highest against their share, and the few that are lowest.
  std::vector<NodeId> Givers() const { return Extremes(1); }
  std::vector<NodeId> Takers() const { return Extremes(-1); }

 private:
  std::vector<NodeId> Extremes(int sign) const;

  std::vector<Level> levels_;
};

}  // namespace gimbal::coordination
