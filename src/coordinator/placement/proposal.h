#pragma once

// The only ways in which a tablet gets a new epoch. Each keeps the history and the lineage that the
// new owner needs to find every acknowledged write.

#include <optional>
#include <span>

#include "protocol/cluster_map.h"

namespace gimbal::coordination {

// Bounds the map, which must fit in one etcd request.
inline constexpr size_t kTabletsMax = 6144;

// Returns the one among `nodes` that is on this server, if any.
std::optional<NodeId> NodeOn(const Nodes& nodes, ServerId server);
Nodes Without(Nodes nodes, NodeId node);
Nodes NotIn(const Nodes& others, Nodes nodes);
// Puts `owner` first, adding it if need be.
Nodes OwnedBy(NodeId owner, const Nodes& nodes);

// Returns the members without the extra ones of a move that takes two steps. Complete members come
// first.
inline Nodes ServingMembers(const Tablet& tablet) {
  return {tablet.members.begin(), tablet.members.begin() + kCopies};
}
// Returns the members that the tablet will have once its move has taken its last step.
inline const Nodes& FinalMembers(const Tablet& tablet) {
  return tablet.next_members.empty() ? tablet.members : tablet.next_members;
}

// Returns part `index` of `count` nearly equal parts. There must be at least that many slots.
SlotRange PartOf(SlotRange slots, size_t index, size_t count);

// Epochs are finite. The functions below need this to hold.
inline bool HasEpochsLeft(const Tablet& tablet) { return tablet.epoch < kEpochMax; }

// The next epoch of some or all of `old`'s slots. It belongs to no move.
Tablet Propose(const Tablet& old, SlotRange slots, const Nodes& members);

// Returns `pieces`, which succeed parts of `old` and are in slot order, together with proposals
// that keep the slots between them as they were.
std::vector<Tablet> WithRemainders(const Tablet& old, const std::vector<Tablet>& pieces);

// The parts must be adjacent and settled, with the same members.
Tablet ProposeMerge(std::span<const Tablet> parts);

}  // namespace gimbal::coordination
