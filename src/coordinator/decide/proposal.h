#pragma once

// The only ways in which a tablet gets a new epoch. Each keeps the history and the lineage that the
// new owner needs to find every acknowledged write.

#include <optional>
#include <span>

#include "wire/cluster_map.h"

namespace gimbal::coordination {

// Bounds the map, and with it the time of a failover. A cluster of very many shards may have two
// tablets for each.
inline constexpr size_t kTabletsMax = 6144;
size_t TabletsMax(const ClusterMap& map);

// The node that is on that server.
std::optional<NodeId> NodeOn(const Nodes& nodes, ServerId server);
Nodes Without(Nodes nodes, NodeId node);
Nodes NotIn(const Nodes& others, Nodes nodes);
Nodes Replacing(NodeId old, NodeId with, Nodes nodes);
// Puts `owner` first, adding it if need be.
Nodes OwnedBy(NodeId owner, const Nodes& nodes);

// Without the extra members of a move that takes two steps: the first, and the earliest two that
// put them on the most machines. A move lists its complete members first.
Nodes BestThree(const ClusterMap& map, const Nodes& members);
// `members`, which share a machine, with `node` in place of a backup that adds none: for preference
// one that `tablet` has as filling.
Nodes WithASharersSeat(const ClusterMap& map, Nodes members, const Tablet& tablet, NodeId node);
// Once a move has taken its last step.
inline const Nodes& FinalMembers(const Tablet& tablet) {
  return tablet.next_members.empty() ? tablet.members : tablet.next_members;
}

inline Nodes MembersAndDonors(const Tablet& tablet) {
  Nodes holders = NotIn(tablet.members, tablet.donors);
  holders.insert(holders.end(), tablet.members.begin(), tablet.members.end());
  return holders;
}

// Three, on its members: nobody fills, donates or has an extra seat.
inline bool HasOnlyCompleteCopies(const Tablet& tablet) {
  return tablet.members.size() == kCopies && tablet.filling.empty() && tablet.donors.empty() &&
         !tablet.IsRecovering();
}

// An operator's --max-rate holds its copying back, which may then last for days.
inline bool IsCapped(const Tablet& tablet) { return tablet.rate_max > 0; }

// Part `index` of `count` nearly equal ones; there must be that many slots.
SlotRange PartOf(SlotRange slots, size_t index, size_t count);

// Epochs are finite. The functions below need this to hold.
inline bool HasEpochsLeft(const Tablet& tablet) { return tablet.epoch < kEpochMax; }
// The last ones are kept for failures, so that nothing which can wait uses them up.
inline constexpr uint32_t kEpochsForRepairs = 4096;
inline bool HasEpochsToSpare(const Tablet& tablet) {
  return static_cast<uint32_t>(tablet.epoch) < static_cast<uint32_t>(kEpochMax) - kEpochsForRepairs;
}

// A donor that has had the older data does not lose it by filling again.
void AddDonor(Tablet& tablet, NodeId node, bool is_partial);

// The next epoch of some or all of `old`'s slots. It belongs to no operation.
Tablet Propose(const Tablet& old, SlotRange slots, const Nodes& members);

// The same, with the members, the operation and the share of the cap that those slots had.
Tablet CarryOn(const Tablet& old, SlotRange slots);

// `pieces`, which succeed `old` and are in order, together with proposals that carry the slots
// between them on as they were.
std::vector<Tablet> WithRemainders(const Tablet& old, const std::vector<Tablet>& pieces);

// The parts must be adjacent and settled, with the same members and no log members.
Tablet ProposeMerge(std::span<const Tablet> parts);

}  // namespace gimbal::coordination
