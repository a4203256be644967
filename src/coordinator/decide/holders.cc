#include "coordinator/decide/holders.h"

#include <algorithm>
#include <iterator>
#include <span>
#include <tuple>

#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {

std::vector<Holder> HoldersOn(const Context& context, ServerId id, SlotRange slots) {
  std::vector<Holder> holders;
  const Reports::Server* server = context.reports.Find(id);
  if (server == nullptr || !context.map().IsLive(id)) return holders;
  for (uint16_t shard = 0; shard < server->shards.size(); ++shard) {
    const DiskStatus& disk = server->shards[shard].report.disk;
    if (disk.cluster != context.map().cluster() && !context.map().tablets().empty()) continue;
    // There may be thousands, in slot order, and this is asked for each of thousands of tablets.
    const auto first = std::ranges::partition_point(
        disk.holdings, [&](const Holding& held) { return held.slots.last < slots.first; });
    for (Holding holding : std::span(first, disk.holdings.end())) {
      if (!holding.slots.Overlaps(slots)) break;
      holding.slots = holding.slots.Intersect(slots);
      holders.push_back({{id, shard}, holding, disk.saved_at});
    }
  }
  return holders;
}

std::vector<Holder> HoldersOf(const Context& context, SlotRange slots) {
  std::vector<Holder> holders;
  for (const auto& [id, server] : context.map().servers()) {
    std::ranges::copy(HoldersOn(context, id, slots), std::back_inserter(holders));
  }
  std::ranges::stable_sort(holders, std::greater(), [](const Holder& holder) {
    return std::tuple(holder.holding.epoch, holder.holding.complete, holder.saved_at);
  });
  return holders;
}

std::optional<NodeId> HolderOn(const Context& context, ServerId server, SlotRange slots) {
  const std::vector<Holder> holders = HoldersOn(context, server, slots);
  return holders.empty() ? std::nullopt : std::optional(holders.front().node);
}

Tablet WithReturned(NodeId member, Tablet tablet) {
  for (Nodes* nodes : {&tablet.returned, &tablet.donors}) {
    if (!Includes(*nodes, member)) nodes->push_back(member);
  }
  return tablet;
}

Nodes WithHolders(const Context& context, Nodes members, const std::vector<Holder>& holders) {
  for (const Holder& holder : holders) {
    if (members.size() >= kCopies) break;
    if (NodeOn(members, holder.node.server) || !context.IsWilling(holder.node.server)) continue;
    members.push_back(holder.node);
    if (context.detector.AnyBroken(members)) members.pop_back();
  }
  return members;
}

void AddAsDonors(const std::vector<Holder>& holders, Tablet& tablet) {
  for (const Holder& holder : holders) {
    if (!Includes(tablet.donors, holder.node)) tablet.donors.push_back(holder.node);
  }
}

bool HoldAll(const std::vector<Holder>& holders, SlotRange slots) {
  std::vector<bool> held(slots.Size());
  for (const Holder& holder : holders) {
    if (!holder.holding.complete) continue;
    for (const Slot slot : holder.holding.slots.Each()) held[slot - slots.first] = true;
  }
  return std::ranges::count(held, false) == 0;
}

}  // namespace gimbal::coordination
