// The goal that undoes the others' splits. Without it, each shift of the load would leave the map
// larger, and the servers with more peers.

#include <algorithm>
#include <set>
#include <tuple>

#include "coordinator/balance/goals.h"
#include "coordinator/decide/layout.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/upkeep.h"

namespace gimbal::coordination {
namespace {

// Of a new cluster's tablets. The rest is room to spread hot ranges.
constexpr size_t kGrowthMax = 2;

// A tablet that could go to the members of its neighbour, and then be merged with it.
struct Stray {
  // The cheapest go first.
  double weight_copied = 0;
  double requests = 0;
  Plan::Stock* stock = nullptr;
  const Tablet* neighbour = nullptr;
};

// What would be left once every merge that is due has been made.
size_t CountRuns(std::span<const Tablet> tablets) {
  size_t runs = 1;
  for (size_t i = 1; i < tablets.size(); ++i) {
    runs += FinalMembers(tablets[i]) != FinalMembers(tablets[i - 1]);
  }
  return runs;
}

// Each server that is in both must be so with the same shard: no copy moves within a server.
bool AreCompatible(const Nodes& from, const Nodes& to) {
  return std::ranges::all_of(
      to, [&](NodeId member) { return NodeOn(from, member.server).value_or(member) == member; });
}

std::vector<Stray> FindStrays(Plan& plan) {
  const Context& context = plan.context();
  const std::span<const Tablet> tablets = context.map().tablets();
  const size_t slots_max = MergedSlotsMax(context);
  std::vector<Stray> strays;
  for (Plan::Stock& stock : plan.stocks()) {
    const Tablet& tablet = *stock.tablet;
    std::vector<const Tablet*> neighbours;
    if (&tablet != &tablets.front()) neighbours.push_back(&tablet - 1);
    if (&tablet != &tablets.back()) neighbours.push_back(&tablet + 1);
    const auto parts_from = [&](const Tablet* other) {
      return context.IsAtRest(*other) && other->members != tablet.members;
    };
    if (stock.pinned || !std::ranges::all_of(neighbours, parts_from)) continue;
    for (const Tablet* neighbour : neighbours) {
      if (tablet.slots.Size() + neighbour->slots.Size() > slots_max ||
          !AreCompatible(tablet.members, neighbour->members) ||
          Crowding(context, neighbour->members) > Crowding(context, tablet.members)) {
        continue;
      }
      const auto copies = static_cast<double>(NotIn(tablet.members, neighbour->members).size());
      strays.push_back({copies * plan.census().Weight(tablet.slots),
                        context.load.Of(tablet.slots).recurring_requests, &stock, neighbour});
    }
  }
  std::ranges::stable_sort(strays, {}, [](const Stray& stray) {
    return std::tuple(stray.weight_copied, stray.requests);
  });
  return strays;
}

// Whether the other goals would be content afterwards.
bool KeepsLevel(const Plan& plan, const Levels& memory, const Levels& ownership,
                const Stray& stray) {
  const Tablet& tablet = *stray.stock->tablet;
  const Nodes& members = stray.neighbour->members;
  const Nodes joiners = NotIn(tablet.members, members);
  const auto is_shaky = [&](NodeId node) { return plan.context().detector.IsShaky(node.server); };
  return ownership.Tolerates(tablet.Owner(), members.front(), OwnershipOf(plan, tablet.slots)) &&
         memory.Tolerates(NotIn(members, tablet.members), joiners,
                          plan.census().Weight(tablet.slots)) &&
         plan.MayCopy(*stray.stock, tablet.slots, members, /*urgent=*/false) &&
         std::ranges::none_of(joiners, is_shaky);
}

}  // namespace

void PlanGathering(Plan& plan) {
  if (plan.willing().size() < kCopies) return;
  const Context& context = plan.context();
  const size_t runs_max = kGrowthMax * CountFirstTablets(plan.willing(), kTabletsPerShard);
  size_t runs = CountRuns(context.map().tablets());
  if (runs <= runs_max) return;

  Levels memory = MemoryLevels(plan);
  Levels ownership = OwnershipLevels(plan);
  std::set<const Tablet*> taken;
  for (const Stray& stray : FindStrays(plan)) {
    if (runs <= runs_max || !plan.MayStep()) return;
    if (taken.contains(stray.stock->tablet) || taken.contains(stray.neighbour) ||
        !KeepsLevel(plan, memory, ownership, stray)) {
      continue;
    }
    taken.insert({stray.stock->tablet, stray.neighbour});
    plan.Step(*stray.stock, stray.stock->slots, stray.neighbour->members,
              "the map has many tablets, and these can then be merged with their neighbours");
    --runs;
    memory = MemoryLevels(plan);
    ownership = OwnershipLevels(plan);
  }
}

}  // namespace gimbal::coordination
