#pragma once

// What the live servers have loaded from their disks.

#include <optional>
#include <vector>

#include "coordinator/decide/context.h"

namespace gimbal::coordination {

struct Holder {
  NodeId node;
  // Cut down to the slots that were asked about.
  Holding holding;
  WallMs saved_at = 0;
};

// Likeliest to be newest first; a node may come more than once. While the map has no tablets, any
// cluster's disks count.
std::vector<Holder> HoldersOf(const Context& context, SlotRange slots);

// Those of one server, by shard and slot.
std::vector<Holder> HoldersOn(const Context& context, ServerId id, SlotRange slots);
// The shard of that server that has loaded some of the slots.
std::optional<NodeId> HolderOn(const Context& context, ServerId server, SlotRange slots);

// That member is to fetch only what it lacks. It is also a donor, so that it keeps what it has.
Tablet WithReturned(NodeId member, Tablet tablet);

// Adds holders to `members`, as far as they are needed and can be members together.
Nodes WithHolders(const Context& context, Nodes members, const std::vector<Holder>& holders);

void AddAsDonors(const std::vector<Holder>& holders, Tablet& tablet);

// Each of the slots has a complete copy.
bool HoldAll(const std::vector<Holder>& holders, SlotRange slots);

}  // namespace gimbal::coordination
