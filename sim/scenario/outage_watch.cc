#include "sim/scenario/outage_watch.h"

#include <algorithm>

namespace gimbal::sim {

void OutageWatch::Look() {
  const auto can_commit = [this](const Tablet& tablet) { return CanCommit(tablet); };
  if (std::ranges::all_of(cluster_.map().tablets(), can_commit)) served_at_ = world_.now();
  longest_ = std::max(longest_, world_.now() - served_at_);
}

// An earlier epoch serves until it is sealed.
bool OutageWatch::CanCommit(const Tablet& tablet) const {
  const Slot slot = tablet.slots.first;
  return CanCommitAt(tablet.Owner(), slot) ||
         std::ranges::any_of(tablet.history, [&](const Membership& earlier) {
           return CanCommitAt(earlier.members.front(), slot);
         });
}

bool OutageWatch::CanCommitAt(NodeId owner, Slot slot) const {
  const Replica* replica = ReplicaAt(owner, slot);
  if (replica == nullptr || !replica->IsOwner() || !replica->HasStarted()) return false;
  return std::ranges::all_of(replica->members(), [&](NodeId member) {
    const Replica* other = ReplicaAt(member, slot);
    return other != nullptr && other->ref() == replica->ref() &&
           world_.network.Passes(NumberOf(owner), NumberOf(member)) &&
           world_.network.Passes(NumberOf(member), NumberOf(owner));
  });
}

const Replica* OutageWatch::ReplicaAt(NodeId node, Slot slot) const {
  if (!cluster_.IsRunning(node)) return nullptr;
  return cluster_.ShardOf(node).tablets().slots()[slot].replica;
}

}  // namespace gimbal::sim
