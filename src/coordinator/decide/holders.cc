#include "coordinator/decide/holders.h"

#include <algorithm>
#include <span>
#include <tuple>

#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

void AddHolders(const Context& context, ServerId id, SlotRange slots,
                std::vector<Holder>& holders) {
  const Reports::Server* server = context.reports.Find(id);
  if (server == nullptr || !context.map().IsLive(id)) return;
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
}

void SortNewestFirst(std::vector<Holder>& holders) {
  std::ranges::stable_sort(holders, std::greater(), [](const Holder& holder) {
    return std::tuple(holder.holding.epoch, holder.holding.complete, holder.saved_at);
  });
}

}  // namespace

std::vector<Holder> HoldersOf(const Context& context, SlotRange slots) {
  std::vector<Holder> holders;
  for (const auto& [id, server] : context.map().servers()) AddHolders(context, id, slots, holders);
  SortNewestFirst(holders);
  return holders;
}

std::optional<NodeId> HolderOn(const Context& context, ServerId server, SlotRange slots) {
  std::vector<Holder> holders;
  AddHolders(context, server, slots, holders);
  return holders.empty() ? std::nullopt : std::optional(holders.front().node);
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
