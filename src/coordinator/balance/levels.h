#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/slot.h"
#include "wire/cluster_map.h"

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
  };

  // In order of id. Differences within `noise` mean nothing.
  explicit Levels(std::vector<Level> levels, double noise = 0);

  // Over its share, or, if negative, under. 0 for one that is not listed.
  double Surplus(NodeId id) const;
  // Its amount, as a multiple of its share.
  double Ratio(NodeId id) const;

  // Those that are far enough from their share to start moving. Transfers then go on to a narrower
  // band, so that one at the edge of either does not keep starting and stopping.
  std::vector<NodeId> Outliers() const;
  // Outside the narrow band.
  bool IsOff(NodeId id) const;
  // Whether it would be inside the narrow band after that change, or no further from it. Goals ask
  // this of each other's levels, or two could pass a tablet back and forth for ever.
  bool Tolerates(NodeId id, double change) const;
  bool Tolerates(NodeId giver, NodeId taker, double amount) const;
  // For a quantity that goes by servers: each leaver's loses the amount, and each joiner's gains
  // it.
  bool Tolerates(const Nodes& leavers, const Nodes& joiners, double amount) const;

  // Says for whose sake a transfer may be made. Any other can be the opposite end of one.
  using Concern = absl::FunctionRef<bool(NodeId)>;

  // The furthest over their share, and the furthest under, worst first.
  std::vector<NodeId> Givers() const { return Extremes(1); }
  std::vector<NodeId> Takers() const { return Extremes(-1); }

  // The part of `slots`, at one end or all of them, that had best go from one to the other, with
  // its amount. It narrows their difference by a margin, so it can never be worth moving back.
  // The taker would like to get all that it lacks in no more than `pieces`.
  struct Cut {
    SlotRange slots;
    double amount = 0;
  };
  std::optional<Cut> FindCut(Concern concern, NodeId giver, NodeId taker, SlotRange slots,
                             absl::FunctionRef<double(SlotRange)> amount_of,
                             size_t pieces = SIZE_MAX) const;

 private:
  const Level* Find(NodeId id) const;
  std::vector<NodeId> Extremes(int sign) const;

  double noise_;
  std::vector<Level> levels_;
};

}  // namespace gimbal::coordination
