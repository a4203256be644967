#include "coordinator/move/moves.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/marks.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/move/progress.h"
#include "coordinator/move/waves.h"

namespace gimbal::coordination {
namespace {

// Between two plans for a move's strays. Many moves that wait must not keep the coordinator busy.
constexpr Duration kPlansApartMin = 50ms;
constexpr Duration kPlansApartPerMove = 25ms;

// A move is not done until its donors have their memory back. But they free it in idle time, and a
// saturated one has none.
Duration FreeingTimeMax(uint64_t moved_bytes) {
  constexpr uint64_t kBytesPerMs = 500'000;
  return 5s + std::chrono::milliseconds(moved_bytes / kBytesPerMs);
}

// Among the members that fill, in proportion to their sizes, so that the tablets end together.
// Sizes can be a second old, so a tenth goes by the number of slots.
void DivideRate(const Context& context, uint64_t rate_max, const std::vector<Tablet*>& tablets) {
  const auto bytes_of = [&](const Tablet* tablet) {
    return static_cast<double>(context.load.Of(tablet->slots).key_value_bytes);
  };
  std::vector<Tablet*> capped;
  double bytes = 0;
  double slots = 0;
  for (Tablet* tablet : tablets) {
    if (rate_max == 0 || IsAwaited(context, *tablet)) {
      tablet->rate_max = 0;
    } else if (!tablet->filling.empty()) {
      capped.push_back(tablet);
      bytes += bytes_of(tablet) * tablet->filling.size();
      slots += tablet->slots.Size() * tablet->filling.size();
    }
  }
  const double by_bytes = bytes > 0 ? 0.9 : 0;
  for (Tablet* tablet : capped) {
    const double share = by_bytes * bytes_of(tablet) / std::max(1.0, bytes) +
                         (1 - by_bytes) * tablet->slots.Size() / slots;
    tablet->rate_max = static_cast<uint64_t>(std::clamp(share * rate_max, 1.0, 1e18));
  }
}

// One shard for each server.
Nodes StillFreeing(const Context& context, const Operation& move) {
  Nodes freeing;
  for (const NodeId donor : context.Live(move.donors)) {
    if (!context.reports.Hears(donor.server) || NodeOn(freeing, donor.server)) continue;
    const Report& report = *context.reports.Latest(donor);
    if (report.map_version < move.settled_in || report.freeing) freeing.push_back(donor);
  }
  return freeing;
}

// What a member completes between its last report and a change of way is in no epoch's counts.
void MakeUpCounts(const Context& context, Operation& move) {
  FillCounts copied;
  for (const Leg& leg : move.legs) {
    const Usage usage = context.load.Of(leg.slots);
    copied.bytes += NotIn(leg.from, leg.to).size() * usage.key_value_bytes;
    copied.records += NotIn(leg.from, leg.to).size() * usage.records;
  }
  move.filled.bytes = std::max(move.filled.bytes, copied.bytes);
  move.filled.records = std::max(move.filled.records, copied.records);
}

std::optional<ServerId> DrainedBy(const Context& context, const Leg& leg) {
  for (const NodeId leaver : NotIn(leg.to, leg.from)) {
    if (context.Server(leaver.server).state == ServerState::kDraining) return leaver.server;
  }
  return std::nullopt;
}

// The target keeps writes out of the room that it expects a queued wave to need.
std::vector<Tablet> ResizedWaves(const Context& context, const Operation& operation) {
  constexpr uint64_t kBytesWorthAMap = uint64_t{64} * 1024;
  std::vector<Tablet> resized;
  for (const Tablet* tablet : context.operations->TabletsOf(operation)) {
    if (!tablet->IsQueued() || !tablet->started) continue;
    const uint64_t bytes = BytesExpected(context, *tablet, tablet->slots);
    const auto [less, more] = std::minmax(bytes, tablet->bytes_expected);
    if (less + std::max(less / 8, kBytesWorthAMap) < more) {
      resized.emplace_back(*tablet).bytes_expected = bytes;
    }
  }
  return resized;
}

}  // namespace

Tablet Dequeued(Tablet tablet) {
  tablet.operation = {};
  tablet.cause = Cause::kNone;
  tablet.next_members.clear();
  tablet.turn = Turn::kNow;
  tablet.bytes_expected = 0;
  return tablet;
}

void Moves::Begin(std::span<const Target> targets) {
  using Step = std::tuple<std::optional<ServerId>, ServerId, std::string_view>;
  std::map<Step, std::vector<Leg>> steps;
  for (const auto& [slots, members, reason] : targets) {
    const Leg leg{slots, context_.map().FindTablet(slots.first)->members, members};
    steps[{DrainedBy(context_, leg), members.front().server, reason}].push_back(leg);
  }
  Departures departures(context_);
  std::set<OperationId> pruned;
  for (auto& [step, legs] : steps) {
    const auto& [drained, owner, reason] = step;
    std::ranges::sort(legs, {}, &Leg::slots);
    Operation& operation = drained ? operations_.Standing(Cause::kDrain, drained, reason)
                                   : operations_.Add(operations_.Prepare(Cause::kBalancer, reason));
    if (!drained) {
      operation.request = {.slots = {legs.front().slots.first, legs.back().slots.last},
                           .to = context_.Server(owner).name};
    }
    // A drain's record would otherwise grow with every tablet that the server had. The legs of
    // this round's earlier steps are not in the map yet.
    if (pruned.insert(operation.id).second) {
      std::erase_if(operation.legs, [&](const Leg& leg) {
        return std::ranges::count(context_.map().Overlapping(leg.slots), operation.id,
                                  &Tablet::operation) == 0;
      });
    }
    AddStep(context_, std::move(legs), {}, operation, departures);
    operations_.Save(operation);
  }
  operations_.Write({departures.Proposals(), Urgency::kOptional, Cause::kBalancer});
}

void Moves::Write(const Operation& operation, Change change) {
  std::vector<Tablet*> sharing;
  std::set<Slot> replaced;
  for (Tablet& tablet : change.tablets) {
    replaced.insert(tablet.slots.first);
    if (tablet.operation == operation.id) sharing.push_back(&tablet);
  }
  const uint64_t rate_max = operation.request.rate_max;
  std::vector<Tablet> others;
  for (const Tablet* tablet : operations_.TabletsOf(operation)) {
    const bool has_a_share = rate_max > 0 ? !tablet->filling.empty() : tablet->rate_max > 0;
    if (has_a_share && !replaced.contains(tablet->slots.first)) others.push_back(*tablet);
  }
  for (Tablet& tablet : others) sharing.push_back(&tablet);
  DivideRate(context_, rate_max, sharing);

  // What the tablets that have finished no longer use goes to the rest, if it is worth a new map.
  const auto differs = [&](const Tablet& tablet) {
    const uint64_t before = context_.map().FindTablet(tablet.slots.first)->rate_max;
    return tablet.rate_max > before + before / 4 || (tablet.rate_max == 0 && before > 0);
  };
  if (!change.tablets.empty() || std::ranges::any_of(others, differs)) {
    std::ranges::move(others, std::back_inserter(change.tablets));
  }
  operations_.Write(std::move(change));
}

void Moves::Advance(Operation& operation) {
  DropUnreachableTargets(operation);
  KeepOnCourse(operation);
  Write(operation, {BeginWaves(context_, operation, held_), Urgency::kOrdinary});
  if (std::vector<Tablet> resized = ResizedWaves(context_, operation); !resized.empty()) {
    operations_.Write({std::move(resized), Urgency::kOrdinary});
  }
}

void Moves::DropUnreachableTargets(Operation& operation) {
  std::vector<Tablet> dropped;
  for (const Tablet* tablet : operations_.TabletsOf(operation)) {
    std::optional<std::string> why = FindDeadEnd(context_, *tablet);
    if (tablet->IsQueued()) {
      const Leg* leg = operation.LegAt(tablet->slots.first);
      if (!why) why = FindObstacle(context_, *tablet);
      if (leg == nullptr || leg->to != tablet->next_members) why = "its plan was not recorded";
      if (why) dropped.push_back(Dequeued(*tablet));
    }
    if (why) operations_.SetBack(operation, *why);
  }
  if (!dropped.empty()) Mark("move.dropped_queued_tablets");
  operations_.Write({std::move(dropped)});
}

void Moves::KeepOnCourse(const Operation& operation) {
  LoadSharing sharing(context_);
  std::vector<Tablet> changed;
  for (const Tablet* tablet : operations_.TabletsOf(operation)) {
    const Leg* leg = operation.LegAt(tablet->slots.first);
    if (leg == nullptr || tablet->IsQueued()) continue;
    if (!leg->turned_back && FinalMembers(*tablet) != leg->to) continue;
    std::vector<Tablet> next = Steer(context_, *leg, *tablet, sharing);
    if (!next.empty() && next.front().epoch != tablet->epoch) Mark("move.steered");
    std::ranges::move(next, std::back_inserter(changed));
  }
  if (!changed.empty()) Write(operation, {std::move(changed), Urgency::kOrdinary});
}

// Where ownership passes last, the tablets of a step pass together, so that a client reloads its
// map only once. They do not wait for a tablet that lacks memory, since their donors may hold the
// memory that it needs. And a proposal that was cancelled before it started must be turned back
// before it can settle.
std::set<Slot> Moves::HeldBack() const {
  std::set<Slot> held;
  for (const Operation* operation : operations_.Unended()) {
    for (const Slot slot : PartialCopiesOf(context_, *operation)) held.insert(slot);
    if (operation->legs.empty()) continue;
    std::vector<std::pair<const Tablet*, const Leg*>> moving;
    std::set<uint32_t> copying;
    std::set<uint32_t> stalled;
    for (const Tablet* tablet : operations_.TabletsOf(*operation)) {
      const Leg* leg = operation->LegAt(tablet->slots.first);
      if (leg == nullptr || tablet->IsQueued()) continue;
      moving.emplace_back(tablet, leg);
      if (IsFilling(context_, *tablet)) copying.insert(leg->wave);
      for (const NodeId filler : tablet->filling) {
        if (context_.reports.LacksMemory(filler, *tablet)) stalled.insert(leg->wave);
      }
    }
    for (const auto& [tablet, leg] : moving) {
      const bool waits = operation->state == OperationState::kRunning &&
                         copying.contains(leg->wave) && !stalled.contains(leg->wave) &&
                         FinalMembers(*tablet).front() != tablet->Owner() &&
                         !IsAwaited(context_, *tablet);
      const bool goes_on = leg->turned_back && FinalMembers(*tablet) == leg->from;
      if (waits || (goes_on && !tablet->started) || WaitsToGoBack(context_, *leg, *tablet))
        held.insert(tablet->slots.first);
    }
  }
  return held;
}

void Moves::Review(MapVersion recorded, std::set<Slot> held) {
  held_ = std::move(held);
  for (Operation* operation : operations_.Unended()) {
    if (operation->cause == Cause::kOperator) Pursue(*operation);
    if (operation->stage != Stage::kActive) continue;
    if (!IsRemedy(operation->cause)) Advance(*operation);
    NoteArrival(*operation);
  }
  for (auto& [id, watch] : watches_) {
    Operation* move = operations_.Find(id);
    if (move == nullptr) continue;
    watch.latency.Review(*move);
    if (move->stage == Stage::kReleasing && recorded >= move->settled_in)
      AwaitRelease(*move, watch);
  }
  std::erase_if(watches_, [&](const auto& entry) {
    const Operation* move = operations_.Find(entry.first);
    if (move == nullptr) return true;
    if (move->stage != Stage::kEnded || !entry.second.latency.HasEnded()) return false;
    operations_.Save(*move);
    return true;
  });
}

void Moves::Pursue(Operation& move) {
  if (move.stage == Stage::kReleasing && FindShortfall(context_, move)) {
    operations_.SetStage(move, Stage::kActive);
    watches_.erase(move.id);
  }
  if (!watches_.contains(move.id))
    watches_.emplace(move.id, Watch{{context_, move}, Goal(context_)});
  const Duration plans_apart = std::max(kPlansApartMin, kPlansApartPerMove * std::ssize(watches_));
  std::vector<Tablet> resumed = watches_.at(move.id).goal.Pursue(move, plans_apart);
  if (!resumed.empty()) Write(move, {std::move(resumed), Urgency::kOptional, Cause::kOperator});
}

void Moves::NoteArrival(Operation& operation) {
  const std::vector<const Tablet*> tablets = operations_.TabletsOf(operation);
  const bool is_an_order = operation.cause == Cause::kOperator;
  if (is_an_order) {
    operation.handed_over |= HasHandedOver(context_, operation);
    const auto has_copied = [&](const Tablet* tablet) {
      return !tablet->IsQueued() && !IsFilling(context_, *tablet);
    };
    if (!operation.copy_time && std::ranges::all_of(tablets, has_copied) &&
        !FindShortfall(context_, operation)) {
      operation.copy_time = AgeOf(context_, operation);
    }
  }
  if (!tablets.empty() || ExpectsTablets(operation)) return;
  operation.settled_in = context_.draft.version();
  operations_.SetStage(operation, is_an_order ? Stage::kReleasing : Stage::kEnded);
}

bool Moves::ExpectsTablets(Operation& operation) {
  if (operation.state != OperationState::kRunning || operation.cancelled) return false;
  if (operation.cause == Cause::kOperator) return FindShortfall(context_, operation).has_value();
  if (operation.cause != Cause::kDrain || !operation.server) return false;
  const ServerId id = *operation.server;
  const auto holds = [&](const Tablet& tablet) { return NodeOn(tablet.members, id).has_value(); };
  if (std::ranges::none_of(context_.map().tablets(), holds)) return false;
  operation.cancelled = context_.Server(id).state == ServerState::kUp;
  return !operation.cancelled;
}

void Moves::AwaitRelease(Operation& move, Watch& watch) {
  if (move.state == OperationState::kRunning) {
    if (!watch.latency.KnowsAfter(move)) return;
    const Instant now = context_.clock.Now();
    if (!watch.freed_by) watch.freed_by = now + FreeingTimeMax(move.filled.bytes);
    if (const Nodes freeing = StillFreeing(context_, move); !freeing.empty()) {
      if (now < *watch.freed_by) return;
      move.remark += fmt::format("{}{} had not yet given all the memory back",
                                 move.remark.empty() ? "" : "; ", context_.List(freeing));
    }
    move.handed_over = !move.cancelled;
    if (move.changes_of_way > 0 && !move.cancelled) MakeUpCounts(context_, move);
  }
  operations_.SetStage(move, Stage::kEnded);
}

}  // namespace gimbal::coordination
