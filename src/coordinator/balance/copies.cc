// The goals that concern where copies are.

#include <algorithm>
#include <ranges>
#include <string_view>
#include <utility>

#include "base/marks.h"
#include "coordinator/balance/goals.h"
#include "coordinator/balance/passing_on.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/refusal.h"
#include "coordinator/decide/succession.h"

namespace gimbal::coordination {
namespace {

// A tablet that a repair has just changed is not moved again at once to make room for another.
constexpr Duration kRestBeforeShedding = 5s;

// A server this full is about to refuse writes.
constexpr double kNearlyOutOfRoom = 0.97;
// Neighbours whose fullness differs by less are as even as pieces of tablets can make them.
constexpr double kFullnessGapMin = 0.02;

// Takes the step that does most for the giver, to a server that is not among `avoid`. It serves a
// repair, and so may make that server as full as a repair may.
void Shed(Plan& plan, ServerId giver, const Nodes& avoid) {
  const MemoryAccount& memory = plan.census().memory();
  const double excess = memory.Excess(giver);
  // Whether its taker keeps some slack, since a step to the very limit often stops short and is
  // called off; and how many it frees of the bytes that the giver must be rid of.
  std::pair best_gain(false, 0.0);
  Plan::Stock* best = nullptr;
  Target step;
  size_t searches = 0;
  for (Plan::Stock& stock : plan.stocks()) {
    const Tablet& tablet = *stock.tablet;
    const std::optional<NodeId> leaver = NodeOn(tablet.members, giver);
    if (!leaver || stock.used_up || memory.SizeOf(stock.slots) == 0) continue;
    if (plan.context().draft.Age(tablet) < kRestBeforeShedding) continue;
    // If the giver is the owner, a backup takes over. The newcomer may be unable to reach the
    // giver, and would then serve nothing until the giver's lease has run out.
    const Nodes kept = KeptWithout(plan.context(), plan.census(), tablet, *leaver);
    std::optional<SlotRange> slots = stock.slots;
    for (; slots; slots = memory.FirstHalf(*slots, giver)) {
      const double freed = std::min(excess, memory.SizeOf(*slots));
      if (best_gain.first && freed <= best_gain.second) break;
      if (++searches > kSearchesPerRoundMax && best != nullptr) break;
      const std::optional<Nodes> members =
          plan.placement().Complete(tablet, *slots, kept, Placement::Need::kRelief, avoid);
      if (!members || IsOnFewerMachines(plan.context(), *members, tablet.members)) continue;
      // The fills that wait would otherwise use up the copies that the giver may take part in.
      if (!plan.MayBeginACopy(stock, *members, Plan::Errand::kSafety)) break;
      const bool has_slack = memory.FitsWithin(kFullnessWithSlack, members->back().server, *slots);
      if (std::pair(has_slack, freed) <= best_gain) continue;
      best_gain = {has_slack, freed};
      best = &stock;
      step = {*slots, *members};
    }
  }
  if (best == nullptr) return;
  Mark("coordinator.made_room_for_a_repair");
  plan.Step(*best, step.slots, step.members,
            plan.context().Server(giver).name + " needs the memory for a repair");
}

// The members without the last one that shares a machine, which is never the owner.
Nodes WithoutASharer(const ClusterMap& map, const Nodes& members) {
  for (const NodeId member : members | std::views::reverse) {
    Nodes rest = Without(members, member);
    if (map.CountMachines(rest) == map.CountMachines(members)) return rest;
  }
  return members;
}

// A server that keeps its room to serve comes before the taker that was found.
std::optional<Nodes> MembersApart(const Plan& plan, const Tablet& tablet, SlotRange slots,
                                  ServerId taker) {
  const Context& context = plan.context();
  Nodes kept = WithoutASharer(context.map(), tablet.members);
  std::optional<Nodes> members =
      plan.placement().Complete(tablet, slots, kept, Placement::Need::kOptional, tablet.members);
  if (members && IsOnFewerMachines(context, tablet.members, *members)) return members;
  kept.push_back(plan.placement().BackupShard(taker, tablet));
  if (!context.FitnessOf(taker).MayJoin() || context.detector.AnyBroken(kept)) {
    return std::nullopt;
  }
  return kept;
}

// The machines that lack the tablet are full, so they pass other copies to those that have it.
// Copies go only that way, and only off servers that are fuller than the balancer makes any, so
// none comes back.
void ClearTheWayToPart(Plan& plan, const Tablet& tablet, const Nodes& servers, double level) {
  const Context& context = plan.context();
  Nodes givers;
  Nodes takers;
  for (const NodeId server : servers) {
    (SharesAMachineWith(context, server, tablet.members) ? takers : givers).push_back(server);
  }
  for (const NodeId giver : givers) {
    if (plan.census().memory().Room(giver.server) >= 0 || !plan.MaySplit()) return;
    if (PassACopyOn(plan, giver.server, takers, level, "the memory to part copies")) return;
  }
}

bool HasAStepUnderWay(const ClusterMap& map) {
  return std::ranges::any_of(map.tablets(),
                             [](const Tablet& tablet) { return tablet.IsBalancing(); });
}

struct Neighbours {
  ServerId giver;
  ServerId taker;
  // How full the taker may get.
  double level;
};

// Each server that is nearly out of room, with the emptiest on its machine if that is much emptier.
// There are none on fewer than three machines, where copies are not parted.
std::vector<Neighbours> FindUnevenNeighbours(const Context& context) {
  std::map<std::string_view, std::vector<std::pair<double, const ServerInfo*>>> machines;
  for (const ServerInfo* server : context.Willing()) {
    const Reports::Server* heard = context.reports.Find(server->id);
    if (heard == nullptr || context.FitnessOf(server->id).contact > Contact::kSteady) continue;
    const double budget = std::max<double>(1, server->memory_budget);
    machines[server->host].emplace_back(static_cast<double>(heard->memory_committed) / budget,
                                        server);
  }
  std::vector<Neighbours> found;
  if (machines.size() < kCopies) return found;
  for (const auto& [host, servers] : machines) {
    const auto [least, taker] =
        *std::ranges::min_element(servers, {}, [](const auto& entry) { return entry.first; });
    for (const auto& [fullness, giver] : servers) {
      if (fullness < kNearlyOutOfRoom || fullness - least < kFullnessGapMin) continue;
      // The giver neither gives more than its room to serve, nor ends up the emptier of the two.
      const double share = std::min((fullness - least) / 2, fullness - kFullnessForAnyCopy);
      const double scale =
          static_cast<double>(giver->memory_budget) / std::max<double>(1, taker->memory_budget);
      found.push_back({giver->id, taker->id, least + share * std::min(1.0, scale)});
    }
  }
  return found;
}

}  // namespace

bool HasRoomToGiveBack(const Context& context) { return !FindUnevenNeighbours(context).empty(); }

void PlanRoomToServe(Plan& plan) {
  const Context& context = plan.context();
  if (!plan.steps().empty() || HasAStepUnderWay(context.map())) return;
  for (const Neighbours& pair : FindUnevenNeighbours(context)) {
    if (!plan.MaySplit()) return;
    PassACopyOn(plan, pair.giver, {{pair.taker}}, pair.level, "room to serve");
  }
}

bool HasCopiesToPart(const Context& context) {
  std::set<std::string_view> hosts;
  for (const ServerInfo* server : context.Willing()) hosts.insert(server->host);
  const ClusterMap& map = context.map();
  return hosts.size() >= kCopies && std::ranges::any_of(map.tablets(), [&](const Tablet& tablet) {
           return map.CountMachines(tablet.members) < kCopies;
         });
}

void PlanParting(Plan& plan) {
  const Context& context = plan.context();
  const ClusterMap& map = context.map();
  if (!HasCopiesToPart(context)) return;
  const Nodes takers = TakersByRoom(plan);
  const double level = plan.census().memory().LevelForParting();
  size_t searches = 0;
  const Tablet* stuck = nullptr;
  for (Plan::Stock& stock : plan.stocks()) {
    const Tablet& tablet = *stock.tablet;
    if (stock.used_up || map.CountMachines(tablet.members) >= kCopies) continue;
    const auto taker = std::ranges::find_if(
        takers, [&](NodeId node) { return !SharesAMachineWith(context, node, tablet.members); });
    const auto parting =
        taker == takers.end() ? std::nullopt : WhatFitsOn(plan, stock, taker->server, level);
    if (!parting && stuck == nullptr) stuck = &tablet;
    if (!parting) continue;
    if (!plan.MayStep() || ++searches > kSearchesPerRoundMax) return;
    const std::optional<Nodes> members = MembersApart(plan, tablet, *parting, taker->server);
    if (members && plan.MayBeginACopy(stock, *members, Plan::Errand::kSafety)) {
      plan.Step(stock, *parting, *members, "copies share a host");
    }
  }
  // A step that is under way may yet make the room. And none is made unless the parting can end.
  if (stuck != nullptr && searches == 0 && level > kFullnessForAnyCopy && !HasAStepUnderWay(map)) {
    ClearTheWayToPart(plan, *stuck, takers, level);
  }
}

void PlanRoomForRepairs(Plan& plan) {
  const MemoryAccount& memory = plan.census().memory();
  if (!memory.HasMemoryForAllCopies()) return;
  Nodes waiting;
  for (const ServerInfo* server : plan.willing()) {
    if (memory.HasAFillThatWaits(server->id)) waiting.push_back({server->id});
  }
  for (const NodeId giver : waiting) {
    if (memory.IsOverfilled(giver.server) && plan.MaySplit()) Shed(plan, giver.server, waiting);
  }
}

void PlanSeparation(Plan& plan) {
  const Context& context = plan.context();
  const int least = LeastCrowding(context);
  for (Plan::Stock& stock : plan.stocks()) {
    const Nodes& old = stock.tablet->members;
    const int crowding = Crowding(context, old);
    if (crowding <= least || stock.used_up || !plan.MayStep()) continue;
    // Backups first, since a new owner means redirecting clients.
    for (const NodeId leaver : old | std::views::reverse) {
      const std::optional<Nodes> members = Replace(plan, *stock.tablet, stock.slots, {leaver});
      if (!members || Crowding(context, *members) >= crowding) continue;
      // The repair would take the copy off it again at once.
      if (context.AnyLimps(NotIn(old, *members))) continue;
      if (plan.MayCopy(stock, stock.slots, *members, Plan::Errand::kEvenness)) {
        plan.Step(stock, stock.slots, *members, "copies share a zone or a host");
      }
      break;
    }
  }
}

}  // namespace gimbal::coordination
