// The goals that are a matter of degree: even data, even work and a small map.

#include <algorithm>
#include <optional>

#include "coordinator/balance/goals.h"
#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

// Those that no step can help stay the worst. So that they do not use up every round's effort, the
// rest of a long list begins at another place each time.
template <typename T>
std::vector<T> InTurns(const Plan& plan, std::vector<T> worst_first) {
  constexpr size_t kAlwaysFirst = 8;
  if (worst_first.size() <= 2 * kAlwaysFirst) return worst_first;
  const auto rest = std::span(worst_first).subspan(kAlwaysFirst);
  const size_t turn = plan.context().clock.Now().time_since_epoch() / 100ms;
  std::ranges::rotate(rest, rest.begin() + static_cast<ptrdiff_t>(turn * 7919 % rest.size()));
  return worst_first;
}

// The first slots of the runs of stocks that `is_joined` holds for, lightest first.
std::vector<Slot> LightestRuns(Plan& plan, const auto& is_joined) {
  std::vector<std::pair<double, Slot>> runs;
  const Plan::Stock* previous = nullptr;
  for (const Plan::Stock& stock : plan.stocks()) {
    if (previous == nullptr || !is_joined(previous->tablet->members, stock.tablet->members)) {
      runs.emplace_back(0, stock.slots.first);
    }
    runs.back().first += plan.census().BurdenOf(stock.slots).as_owner;
    previous = &stock;
  }
  std::ranges::sort(runs);
  std::vector<Slot> slots;
  slots.reserve(runs.size());
  for (const auto& [work, first] : runs) slots.push_back(first);
  return slots;
}

}  // namespace

void PlanServers(Plan& plan, Quantity quantity, Levels::Concern concern) {
  std::vector<NodeId> off = InTurns(plan, LevelsOfServers(plan, quantity).Off(concern));
  std::optional<StepSearch> search;
  while (!off.empty() && plan.MayStep()) {
    std::erase_if(off, [&](NodeId server) {
      if (!plan.MayStep() || !concern(server)) return true;
      if (!search) search.emplace(plan, nullptr);
      if (!search->Level(server, quantity)) return true;
      search.reset();
      return false;
    });
  }
}

void PlanShards(Plan& plan, Levels::Concern concern) {
  // What is arriving is dealt to the idlest shards, which may be all that it takes.
  const auto is_due = [&](NodeId shard) {
    return concern(shard) && (plan.census().Of(shard.server).tablets_filling == 0 ||
                              plan.census().IsOverloaded(shard));
  };
  std::vector<NodeId> off = InTurns(plan, LevelsOfShards(plan, plan.willing(), kWork).Off(is_due));
  while (!off.empty() && plan.MayStep()) {
    std::erase_if(off, [&](NodeId shard) {
      return !plan.MayStep() || !concern(shard) ||
             !StepSearch(plan, &plan.context().Server(shard.server)).Level(shard, kWork);
    });
  }
}

void PlanGathering(Plan& plan) {
  if (plan.ranges().HasGrown()) {
    std::optional<StepSearch> search;
    for (const Slot slot : LightestRuns(plan, AreInOneRange)) {
      if (!plan.MayStep()) return;
      if (!search) search.emplace(plan, nullptr);
      if (search->Gather(slot)) search.reset();
    }
  }
  if (!plan.tablets().HasGrown() || !plan.steps().empty()) return;
  for (const Slot slot : LightestRuns(plan, IsSameTeam)) {
    for (const NodeId member : plan.context().map().FindTablet(slot)->members) {
      if (!plan.MayStep()) return;
      if (!plan.context().IsWilling(member.server)) continue;
      if (StepSearch(plan, &plan.context().Server(member.server)).Gather(slot)) break;
    }
  }
}

}  // namespace gimbal::coordination
