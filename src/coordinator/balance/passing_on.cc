#include "coordinator/balance/passing_on.h"

#include <algorithm>
#include <tuple>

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

std::optional<SlotRange> WhatFitsOn(const Plan& plan, const Plan::Stock& stock, ServerId taker,
                                    double level) {
  const MemoryAccount& memory = plan.census().memory();
  std::optional<SlotRange> slots = stock.slots;
  while (slots && !memory.FitsWithin(level, taker, *slots)) {
    slots = plan.MaySplit() ? memory.FirstHalf(*slots, taker) : std::nullopt;
  }
  return slots;
}

bool PassACopyOn(Plan& plan, ServerId giver, const Nodes& takers, double level,
                 std::string_view purpose) {
  const Context& context = plan.context();
  const MemoryAccount& memory = plan.census().memory();
  // A backup's copy goes first, since a new owner means redirecting clients. Of each kind, those
  // that an operator has just placed go last.
  std::optional<std::tuple<bool, bool, double>> least_cost;
  Plan::Stock* best = nullptr;
  Target step;
  for (Plan::Stock& stock : plan.stocks()) {
    const Tablet& tablet = *stock.tablet;
    const std::optional<NodeId> leaver = NodeOn(tablet.members, giver);
    if (stock.used_up || !leaver) continue;
    const auto taker = std::ranges::find_if(takers, [&](NodeId node) {
      return !NodeOn(tablet.members, node.server) &&
             !IsOnFewerMachines(context, OwnedBy(node, Without(tablet.members, *leaver)),
                                tablet.members);
    });
    const auto part =
        taker == takers.end() ? std::nullopt : WhatFitsOn(plan, stock, taker->server, level);
    if (!part || memory.SizeOf(*part) <= 0) continue;
    const std::tuple cost(leaver == tablet.Owner(), stock.pinned, -memory.SizeOf(*part));
    if (least_cost && cost >= *least_cost) continue;
    Nodes members = tablet.members;
    // As when an owner makes room for a repair, a backup takes over.
    if (leaver == tablet.Owner()) {
      members = OwnedBy(KeptWithout(context, plan.census(), tablet, *leaver)[0], members);
    }
    members = Substitute(plan, tablet, members, giver, taker->server);
    if (memory.WouldAccept(taker->server, *part, kCopies) &&
        context.FitnessOf(taker->server).MayJoin() && !context.AnyLimps({*taker}) &&
        !context.detector.AnyBroken(members) &&
        plan.MayBeginACopy(stock, members, Plan::Errand::kSafety)) {
      least_cost = cost;
      best = &stock;
      step = {*part, members};
    }
  }
  if (best == nullptr) return false;
  plan.Step(*best, step.slots, step.members,
            fmt::format("{} needs {}", context.Server(giver).name, purpose));
  return true;
}

}  // namespace gimbal::coordination
