#pragma once

// What the live servers have loaded from their disks.

#include <optional>
#include <vector>

#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// Epochs can settle within milliseconds, so a crash may keep the last few from every disk.
inline constexpr uint32_t kEpochsUnsavedMax = 4;

struct Holder {
  NodeId node;
  // Cut down to the slots that were asked about.
  Holding holding;
  WallMs saved_at = 0;
  bool stopped_cleanly = false;
};

// Likeliest to be newest first; a node may come more than once. While the map has no tablets, any
// cluster's disks count.
std::vector<Holder> HoldersOf(const Context& context, SlotRange slots);

// The same for one tablet, but without taking the word of a server of format 3 that a copy of an
// epoch after the settled one is complete. That is listed as partial, above a settled complete one.
std::vector<Holder> BelievedHoldersOf(const Context& context, const Tablet& tablet);

// The shard of that server that has loaded some of the slots.
std::optional<NodeId> HolderOn(const Context& context, ServerId server, SlotRange slots);

// Adds holders to `members`, as far as they are needed and can be members together.
Nodes WithHolders(const Context& context, Nodes members, const std::vector<Holder>& holders);

void AddAsDonors(const std::vector<Holder>& holders, Tablet& tablet);

// The slots that have no complete copy that may be of that epoch or a later one.
size_t CountUnheld(const std::vector<Holder>& holders, SlotRange slots, Epoch epoch);
inline bool HoldAll(const std::vector<Holder>& holders, SlotRange slots, Epoch epoch) {
  return CountUnheld(holders, slots, epoch) == 0;
}

}  // namespace gimbal::coordination
