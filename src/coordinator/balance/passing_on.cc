#include "coordinator/balance/passing_on.h"

#include <algorithm>
#include <map>

#include "coordinator/decide/proposal.h"
#include "coordinator/decide/succession.h"

namespace gimbal::coordination {
namespace {

// The newcomer takes the leaver's place, as owner or as backup.
Nodes Substitute(const Plan& plan, const Tablet& tablet, Nodes members, ServerId leaver,
                 ServerId newcomer) {
  NodeId& place = *std::ranges::find(members, leaver, &NodeId::server);
  place = place == members.front() ? plan.placement().OwnerShard(newcomer, tablet)
                                   : plan.placement().BackupShard(newcomer, tablet);
  return members;
}

Shedding ChooseLargestToPassOn(Plan& plan, ServerId giver, const std::vector<Plan::Stock*>& stocks,
                               FindPart find_part) {
  const Context& context = plan.context();
  const MemoryAccount& memory = plan.census().memory();
  Shedding best;
  for (Plan::Stock* stock : stocks) {
    const Tablet& tablet = *stock->tablet;
    const std::optional<Parting> part = find_part(*stock);
    if (!part || memory.SizeOf(part->slots) <= best.bytes_freed) continue;
    Nodes members = tablet.members;
    // As when an owner makes room for a repair, a backup takes over.
    if (tablet.Owner().server == giver) {
      members = OwnedBy(KeptWithout(context, plan.census(), tablet, tablet.Owner())[0], members);
    }
    members = Substitute(plan, tablet, members, giver, part->taker);
    if (!memory.WouldAccept(part->taker, part->slots, kCopies) ||
        !context.FitnessOf(part->taker).MayJoin() || context.AnyLimps({{part->taker}}) ||
        context.detector.AnyBroken(members) ||
        !plan.MayBeginACopy(*stock, members, Plan::Errand::kSafety)) {
      continue;
    }
    best = {true, memory.SizeOf(part->slots), stock, part->slots, members};
  }
  return best;
}

}  // namespace

std::optional<Nodes> Replace(const Plan& plan, const Tablet& tablet, SlotRange slots,
                             const Nodes& leavers) {
  const Nodes stayers = NotIn(leavers, tablet.members);
  const std::optional<Nodes> completed =
      plan.placement().Complete(tablet, slots, stayers, Placement::Need::kOptional, tablet.members);
  if (!completed) return std::nullopt;

  Nodes members = tablet.members;
  for (size_t i = 0; i < leavers.size(); ++i) {
    const ServerId newcomer = (*completed)[stayers.size() + i].server;
    members = Substitute(plan, tablet, members, leavers[i].server, newcomer);
  }
  return members;
}

Nodes TakersByRoom(const Plan& plan) {
  Nodes takers;
  for (const ServerInfo* server : plan.context().Willing()) {
    if (plan.context().FitnessOf(server->id).contact == Contact::kSteady)
      takers.push_back({server->id});
  }
  std::ranges::stable_sort(takers, std::greater(),
                           [&](NodeId taker) { return plan.census().memory().Room(taker.server); });
  return takers;
}

std::optional<Parting> WhatFitsOn(const Plan& plan, const Plan::Stock& stock, ServerId taker,
                                  double level) {
  const MemoryAccount& memory = plan.census().memory();
  std::optional<SlotRange> slots = stock.slots;
  while (slots && !memory.FitsWithin(level, taker, *slots)) {
    slots = plan.MaySplit() ? memory.FirstHalf(*slots, taker) : std::nullopt;
  }
  return slots ? std::optional(Parting{*slots, taker}) : std::nullopt;
}

Shedding ChooseCopyToPassOn(Plan& plan, ServerId giver, FindPart find_part) {
  std::map<std::pair<bool, bool>, std::vector<Plan::Stock*>> by_cost;
  for (Plan::Stock& stock : plan.stocks()) {
    if (stock.used_up || !NodeOn(stock.tablet->members, giver)) continue;
    by_cost[{stock.tablet->Owner().server == giver, stock.pinned}].push_back(&stock);
  }
  for (const auto& [cost, stocks] : by_cost) {
    Shedding step = ChooseLargestToPassOn(plan, giver, stocks, find_part);
    if (step.stock != nullptr) return step;
  }
  return {};
}

}  // namespace gimbal::coordination
