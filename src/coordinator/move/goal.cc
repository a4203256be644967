#include "coordinator/move/goal.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/marks.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/move/course.h"
#include "coordinator/move/move_plan.h"
#include "wire/memory_limits.h"
#include "wire/timing.h"

namespace gimbal::coordination {
namespace {

// A server that only the coordinator cannot hear is never declared down, and gets no new tablets.
constexpr Duration kTargetUnheardMax = 2s;
// Each attempt that fails pauses its slots, so the wait for the next doubles: from 1 s to 64 s.
constexpr Duration kSecondAttemptAfter = 1s;
constexpr int kDoublingsMax = 6;
constexpr Duration kAttemptsForgottenAfter = 3min;

bool IsOwnedByTheTarget(const Context& context, const Operation& move, const Tablet& tablet) {
  return context.Server(tablet.Owner().server).name == move.request.to;
}

bool IsFull(const Context& context, const ServerInfo& server, double more) {
  const Reports::Server* heard = context.reports.Find(server.id);
  return heard != nullptr &&
         heard->memory_committed + more > kFullnessToFinish * server.memory_budget;
}

// The move that was given last decides the way and the cap.
bool IsLeftToARepeat(const Context& context, const Operation& move, SlotRange slots) {
  return std::ranges::any_of(context.operations->Unended(), [&](const Operation* later) {
    return later->IsAGoal() && later->Repeats(move) && later->request.slots.Overlaps(slots);
  });
}

// Legs are cut where the new ones begin and end, so that the rest of them stay.
void ReplaceLegs(Operation& move, const std::vector<Leg>& legs) {
  for (const Leg& leg : legs) {
    if (const Leg* earlier = move.LegAt(leg.slots.first)) {
      const Leg whole = *earlier;
      move.legs.erase(move.legs.begin() + (earlier - move.legs.data()));
      if (whole.slots.first < leg.slots.first) {
        move.legs.emplace_back(whole).slots.last = leg.slots.first - 1;
      }
      if (leg.slots.last < whole.slots.last) {
        move.legs.emplace_back(whole).slots.first = leg.slots.last + 1;
      }
    }
    move.legs.push_back(leg);
    std::ranges::sort(move.legs, {}, &Leg::slots);
  }
}

}  // namespace

std::vector<Leg> StraysOf(const Context& context, const Operation& move) {
  std::vector<Leg> strays;
  if (!move.IsAGoal()) return strays;
  for (const Tablet& tablet : context.map().Overlapping(move.request.slots)) {
    if (tablet.IsMoving() || IsOwnedByTheTarget(context, move, tablet)) continue;
    const SlotRange slots = tablet.slots.Intersect(move.request.slots);
    for (size_t first = slots.first; first <= slots.last; first = strays.back().slots.last + 1U) {
      const Leg* leg = move.LegAt(first);
      Leg& stray = strays.emplace_back(leg == nullptr ? Leg{.way = move.way} : *leg);
      const Slot end = leg == nullptr ? slots.last : std::min(slots.last, leg->slots.last);
      stray.slots = {static_cast<Slot>(first), leg == nullptr ? static_cast<Slot>(first) : end};
      while (stray.slots.last < end && move.LegAt(stray.slots.last + 1) == nullptr) {
        ++stray.slots.last;
      }
    }
  }
  return strays;
}

std::optional<std::string> FindShortfall(const Context& context, const Operation& move) {
  if (!move.IsAGoal()) return std::nullopt;
  const ClusterMap& map = context.map();
  for (const Tablet& tablet : map.Overlapping(move.request.slots)) {
    if (tablet.operation == move.id) continue;
    const auto slots = [&] { return Describe(tablet.slots.Intersect(move.request.slots)); };
    const bool is_there = IsOwnedByTheTarget(context, move, tablet);
    if (tablet.cause == Cause::kOperator || (tablet.IsMoving() && !is_there)) {
      return fmt::format("{} are in operation {}", slots(),
                         static_cast<uint64_t>(tablet.operation));
    }
    // A stand-in and its absentee have one copy between them, and no source waits to free its own.
    const bool only_waits = tablet.filling == tablet.stand_ins && context.AnyLimps(tablet.donors) &&
                            tablet.donors == tablet.absentees;
    if (map.CountCompleteCopies(tablet) < kCopies && map.IsRestoring(tablet) && !only_waits) {
      return DescribeRepair(context, tablet, tablet.slots.Intersect(move.request.slots));
    }
    if (!is_there) return slots() + " have yet to set out again";
  }
  return std::nullopt;
}

std::vector<Slot> PartialCopiesOf(const Context& context, const Operation& move) {
  std::vector<Slot> kept;
  const ServerInfo* target = move.IsAGoal() ? context.map().FindServer(*move.server) : nullptr;
  if (target == nullptr || target->has_died || context.IsLeaving(target->id) ||
      context.reports.HasHungUp(target->id, Duration{}) || IsFull(context, *target, 0) ||
      Planted("move.drops_a_partial_copy")) {
    return kept;
  }
  for (const Tablet& tablet : context.map().Overlapping(move.request.slots)) {
    // As long as a silent member's seat is kept for it.
    if (!tablet.IsMoving() && NodeOn(NotIn(tablet.members, tablet.donors), target->id) &&
        context.draft.Age(tablet) < kAbsenteeWait) {
      kept.push_back(tablet.slots.first);
    }
  }
  return kept;
}

std::optional<std::string> FindObstacle(const Context& context, const Tablet& tablet) {
  const auto size = static_cast<double>(context.load.Of(tablet.slots).memory_bytes);
  for (const NodeId newcomer : NotIn(tablet.members, tablet.next_members)) {
    const ServerInfo& server = context.Server(newcomer.server);
    if (server.state != ServerState::kUp) {
      return fmt::format("{} is {}", server.name, NameOf(server.state));
    }
    const Fitness fitness = context.FitnessOf(server.id);
    if (fitness.pace == Pace::kLimping) return server.name + " is limping";
    if (!fitness.is_reachable || (context.reports.Unheard(server.id) > kTargetUnheardMax &&
                                  context.reports.Hears(tablet.Owner().server))) {
      return server.name + " cannot be reached";
    }
    if (IsFull(context, server, size)) return server.name + " has run out of memory";
  }
  if (context.detector.AnyBroken(tablet.next_members)) {
    return "a link is broken among " + context.List(tablet.next_members);
  }
  // The tablet would take no write until the promises of those that cannot be sealed had run out.
  for (const NodeId member : tablet.members) {
    const Nodes ends = {tablet.next_members.front(), member};
    if (context.detector.AnyBroken(ends)) return "a link is broken among " + context.List(ends);
  }
  return std::nullopt;
}

std::optional<std::string> FindDeadEnd(const Context& context, const Tablet& tablet) {
  if (context.IsUnavailable(tablet)) return Describe(tablet.slots) + " are unavailable";
  if (context.AllLive(tablet.members)) return std::nullopt;
  return "a member of " + Describe(tablet.slots) + " is down, and cannot be replaced";
}

std::vector<Tablet> Goal::Pursue(Operation& move, Duration plans_apart) {
  move.obstacle.clear();
  YieldToLaterOrders(move);
  if (!move.IsAGoal()) return {};
  // The goal names a server, whichever process runs under that name.
  const ServerInfo* target = context_.FindByName(move.request.to);
  if (target != nullptr && std::exchange(move.server, target->id) != target->id) {
    context_.operations->Save(move);
  }
  std::vector<Leg> strays = StraysOf(context_, move);
  if (!strays.empty() && target != nullptr && target->drains_but_stays) {
    context_.operations->Overtake(move, target->name + " is draining");
    return {};
  }

  std::vector<Tablet> resumed;
  if (strays.empty()) refusal_.clear();
  if (!strays.empty() && context_.clock.Now() >= next_plan_) {
    next_plan_ = context_.clock.Now() + plans_apart;
    refusal_.clear();
    Replan plan = PlanAgain(context_, move.request, ChooseDue(move, std::move(strays)));
    if (!plan.refusal.empty()) refusal_ = std::move(plan.refusal);
    resumed = SetOut(move, std::move(plan.legs));
  }
  move.obstacle = refusal_;
  for (const Tablet& tablet : context_.map().Overlapping(move.request.slots)) {
    if (move.obstacle.empty()) move.obstacle = FindDeadEnd(context_, tablet).value_or("");
  }
  if (move.obstacle.empty() && resumed.empty()) {
    move.obstacle = FindShortfall(context_, move).value_or("");
  }
  return resumed;
}

// Tablets that have arrived or strayed name no move, so nothing else tells it of those orders. A
// recovery is one too: it places the slots anew, and an operator may be about to restore them.
void Goal::YieldToLaterOrders(Operation& move) {
  for (const Tablet& tablet : context_.map().Overlapping(move.request.slots)) {
    if (!move.IsAGoal() || tablet.cause != Cause::kRecovery) continue;
    context_.operations->Overtake(move,
                                  Describe(tablet.slots) + " are being recovered from a loss");
  }
  const auto& all = context_.operations->all();
  for (auto next = all.upper_bound(std::max(orders_seen_, move.id)); next != all.end(); ++next) {
    const auto& [id, later] = *next;
    orders_seen_ = id;
    if (move.IsAGoal() && later.cause == Cause::kOperator && later.request.to != move.request.to &&
        later.request.slots.Overlaps(move.request.slots)) {
      context_.operations->Overtake(
          move, fmt::format("{} have gone on to {}, in a later move",
                            Describe(later.request.slots.Intersect(move.request.slots)),
                            later.request.to));
    }
  }
}

// A tablet that is still under repair cannot be queued. It goes on only when its wave has come.
std::vector<Leg> Goal::ChooseDue(const Operation& move, std::vector<Leg> strays) {
  std::optional<uint32_t> wave;
  for (const Tablet* tablet : context_.operations->TabletsOf(move)) {
    const Leg* leg = move.LegAt(tablet->slots.first);
    if (leg != nullptr && !tablet->IsQueued()) wave = std::max(wave.value_or(0), leg->wave);
  }
  if (!wave && !move.waves_allowed) wave = std::ranges::min(strays, {}, &Leg::wave).wave;

  std::erase_if(strays, [&](const Leg& stray) {
    if (IsLeftToARepeat(context_, move, stray.slots)) {
      refusal_ = Describe(stray.slots) + " are left to a later move";
      return true;
    }
    if (const auto tried = attempts_.find(stray.slots.first); tried != attempts_.end()) {
      const auto [last_at, count] = tried->second;
      const Duration wait = kSecondAttemptAfter * (1 << std::min(count - 1, kDoublingsMax));
      if (context_.clock.Now() < last_at + wait) {
        refusal_ = fmt::format("{} have been set back {} times", Describe(stray.slots), count + 1);
        return true;
      }
    }
    const bool may_queue = HasOnlyCompleteCopies(*context_.map().FindTablet(stray.slots.first));
    return !may_queue && (!wave || stray.wave > *wave);
  });
  return strays;
}

std::vector<Tablet> Goal::SetOut(Operation& move, std::vector<Leg> legs) {
  const ClusterMap& map = context_.map();
  size_t tablets = map.tablets().size();
  std::erase_if(legs, [&](const Leg& leg) {
    Tablet piece = *map.FindTablet(leg.slots.first);
    const bool splits = std::exchange(piece.slots, leg.slots) != leg.slots;
    piece.next_members = leg.to;
    std::optional<std::string> why = FindObstacle(context_, piece);
    if (!why && splits && (tablets += 2) > TabletsMax(map)) why = "the map has too many tablets";
    if (why) refusal_ = *why;
    return why.has_value();
  });
  if (legs.empty()) return {};

  Mark("move.resumed");
  const Instant now = context_.clock.Now();
  std::erase_if(attempts_, [&](const auto& entry) {
    return now - entry.second.last_at > kAttemptsForgottenAfter;
  });
  Departures departures(context_);
  for (const Leg& leg : legs) {
    Attempts& attempts = attempts_[leg.slots.first];
    attempts = {now, attempts.count + 1};
    const bool may_queue = HasOnlyCompleteCopies(*map.FindTablet(leg.slots.first));
    departures.Add(move, leg, may_queue ? Turn::kLater : Turn::kNow);
  }
  ReplaceLegs(move, legs);
  move.waves = std::max(move.waves, 1U);
  move.copy_time.reset();
  context_.operations->Save(move);
  context_.events.Add("move", "{} set out for {} again",
                      Describe({legs.front().slots.first, legs.back().slots.last}),
                      move.request.to);
  return departures.Proposals();
}

}  // namespace gimbal::coordination
