#include "coordinator/move/orders.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/marks.h"
#include "coordinator/decide/memory_account.h"
#include "coordinator/decide/placement.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/refusal.h"
#include "coordinator/move/move_plan.h"
#include "coordinator/move/waves.h"

namespace gimbal::coordination {
namespace {

// For a handover or a failover of the same slots, which takes less.
constexpr Duration kWaitMax = 1500ms;
// Each running move is looked at in every round of decisions.
constexpr size_t kRunningMax = 256;

bool HasArrived(const Tablet& tablet) {
  return tablet.filling.empty() && tablet.next_members.empty();
}

// It has taken its last step, and an earlier member has freed it. So it can go back only by setting
// out anew, once it has settled.
bool IsPastItsDonors(const Operation& move, const Tablet& tablet) {
  const Leg* leg = move.LegAt(tablet.slots.first);
  return leg != nullptr && HasArrived(tablet) &&
         !NotIn(tablet.donors, NotIn(tablet.members, leg->Home())).empty();
}

bool IsUnderWay(const Operations& operations, const Operation& move) {
  return !std::ranges::all_of(operations.TabletsOf(move),
                              [](const Tablet* tablet) { return HasArrived(*tablet); });
}

size_t CountTabletsWith(const ClusterMap& map, const std::vector<Tablet>& proposals) {
  return map.tablets().size() + std::ranges::count_if(proposals, [&](const Tablet& piece) {
           return map.FindTablet(piece.slots.first)->slots.first != piece.slots.first;
         });
}

// For a tablet of that move which no cancel can send back.
std::string WayBack(const ClusterMap& map, const Operation& move, const Tablet& tablet) {
  const SlotRange slots = tablet.slots.Intersect(move.request.slots);
  const Leg* leg = move.LegAt(slots.first);
  const ServerInfo* owner = leg == nullptr ? nullptr : map.FindServer(leg->Home().front().server);
  if (owner == nullptr) return "`gimbal move`";
  return fmt::format("`gimbal move {}-{} --to {}`", slots.first, slots.last, owner->name);
}

std::vector<Leg> CutAtTablets(const ClusterMap& map, const std::vector<Leg>& legs) {
  std::vector<Leg> cut;
  for (const Leg& leg : legs) {
    for (const Tablet& tablet : map.Overlapping(leg.slots)) {
      cut.emplace_back(leg).slots = leg.slots.Intersect(tablet.slots);
    }
  }
  return cut;
}

// The servers that it came from, restarted or not. A present backup stays in place of an earlier
// one that is gone. Nothing if the earlier owner is.
std::optional<Nodes> HomeOfArrived(const Context& context, const Leg& leg, const Tablet& tablet) {
  Nodes home;
  for (const NodeId node : leg.Home()) {
    const ServerInfo* server = context.map().FindServer(node.server);
    if (server != nullptr) server = context.FindByName(server->name);
    if (server != nullptr && context.map().IsLive(server->id)) {
      const NodeId same{server->id, static_cast<uint16_t>(node.shard % server->shards)};
      home.push_back(NodeOn(tablet.members, server->id).value_or(same));
    }
    if (home.empty()) return std::nullopt;
  }
  if (home.size() == kCopies) return home;
  for (const NodeId member : tablet.members | std::views::reverse) {
    if (!Includes(home, member)) home.push_back(member);
  }
  return BestThree(context.map(), home);
}

}  // namespace

void Orders::StartMove(const MoveRequest& request, Admin::Reply<OperationId> reply) {
  const size_t running =
      std::ranges::count(operations_.Unended(), Cause::kOperator, &Operation::cause);
  if (running + waiting_.size() >= kRunningMax) {
    return reply(absl::ResourceExhaustedError("too many moves are running"));
  }
  Waiting waiting{request, std::move(reply), context_.clock.Now() + kWaitMax};
  if (TryToStart(waiting)) return;
  Mark("coordinator.move_waited");
  waiting_.push_back(std::move(waiting));
}

void Orders::Review() {
  for (Waiting& waiting : std::exchange(waiting_, {})) {
    if (!TryToStart(waiting)) waiting_.push_back(std::move(waiting));
  }
}

void Orders::AbandonWaiting() {
  for (const Waiting& waiting : std::exchange(waiting_, {})) {
    waiting.reply(absl::UnavailableError("the coordinator stepped down"));
  }
}

bool Orders::TryToStart(const Waiting& waiting) {
  const absl::StatusOr<OperationId> id = Begin(waiting.request);
  if (id.ok()) {
    context_.draft.WhenRecorded([id, reply = waiting.reply](const absl::Status& status) {
      reply(status.ok() ? id : status);
    });
  } else if (!absl::IsUnavailable(id.status())) {
    waiting.reply(id.status());
  } else if (context_.clock.Now() >= waiting.until) {
    waiting.reply(absl::FailedPreconditionError(id.status().message()));
  } else {
    return false;
  }
  return true;
}

absl::StatusOr<OperationId> Orders::Begin(const MoveRequest& request) {
  absl::StatusOr<std::vector<Leg>> legs = PlanMove(context_, request);
  if (!legs.ok()) return legs.status();
  Operation move = operations_.Prepare(Cause::kOperator, "an operator asked");
  move.server = context_.FindByName(request.to)->id;
  move.request = request;
  if (request.paused) move.waves_allowed = 0;
  for (Leg& leg : *legs) {
    const Slot slot = leg.slots.first;
    const Operation* earlier = operations_.Find(context_.map().FindTablet(slot)->operation);
    if (earlier == nullptr || earlier->cause != move.cause || earlier->server != move.server)
      continue;
    const Leg* repeated = earlier->LegAt(slot);
    if (repeated != nullptr && repeated->Home() != leg.from) leg.origin = repeated->Home();
  }

  Departures departures(context_);
  AddStep(context_, *std::move(legs), request, move, departures);
  std::vector<Tablet> proposals = departures.Proposals();
  if (CountTabletsWith(context_.map(), proposals) > TabletsMax(context_.map())) {
    return Refusal("there would be more than {} tablets", TabletsMax(context_.map()));
  }

  move.p99.before = LatencyWatch(context_, move).Lately();
  const std::string slots = Describe(request.slots);
  context_.events.Add("move", "{} go to {}: an operator asked", slots, request.to);
  context_.events.Add("move", "{} move by {}, in {} {}: {}", slots, NameOf(move.way), move.waves,
                      move.waves == 1 ? "wave" : "waves", move.why_this_way);
  const Operation& added = operations_.Add(std::move(move));
  moves_.Write(added, {std::move(proposals), Urgency::kOptional, Cause::kOperator,
                       fmt::format("a later move took {} to {}", slots, request.to)});
  return added.id;
}

absl::StatusOr<Operation*> Orders::FindMove(OperationId id) {
  Operation* operation = operations_.Find(id);
  if (operation == nullptr) return absl::NotFoundError("there is no such move");
  const bool is_a_departure = operation->cause == Cause::kDrain && operation->server &&
                              context_.IsLeaving(*operation->server);
  if (IsRemedy(operation->cause) || is_a_departure) {
    return Refusal("operation {} is a {}, which makes copies that are needed and cannot be held up",
                   static_cast<uint64_t>(id),
                   NameOf(is_a_departure ? Cause::kDeparture : operation->cause));
  }
  return operation;
}

absl::Status Orders::SetWay(OperationId id, Way way) {
  if (way == Way::kAuto) return absl::InvalidArgumentError("name one of the three ways");
  const absl::StatusOr<Operation*> found = FindMove(id);
  if (!found.ok()) return found.status();
  Operation& move = **found;
  if (move.state != OperationState::kRunning || move.cancelled || move.copy_time) {
    return Refusal("the move is no longer copying");
  }
  if (move.cause == Cause::kDrain) return Refusal("each step of a drain chooses its own way");
  if (move.legs.empty()) return Refusal("an older coordinator has handled this move");
  if (std::exchange(move.way, way) != way) ++move.changes_of_way;
  move.why_this_way = "an operator chose it";
  for (Leg& leg : move.legs) leg.way = way;
  operations_.Save(move);
  context_.events.Add("move", "{} move by {}: {}", Describe(move.request.slots), NameOf(way),
                      move.why_this_way);
  moves_.Advance(move);
  move.handed_over = false;
  return absl::OkStatus();
}

absl::Status Orders::AllowWaves(OperationId id, std::optional<uint32_t> waves) {
  const absl::StatusOr<Operation*> found = FindMove(id);
  if (!found.ok()) return found.status();
  Operation& move = **found;
  if (move.stage == Stage::kEnded) return Refusal("the move has already ended");
  move.waves_allowed = waves;
  operations_.Save(move);
  context_.events.Add("move", "operation {} {}: an operator asked", static_cast<uint64_t>(id),
                      waves == 0U ? "pauses" : "goes on");
  moves_.Advance(move);
  return absl::OkStatus();
}

// A cancel never touches the tablets of a later move. So it is refused if that move would go on
// taking them to the same target, or has left it nothing to send back.
absl::Status Orders::CheckCancel(const Operation& move) const {
  const bool is_under_way = IsUnderWay(operations_, move);
  for (const Tablet& tablet : context_.map().Overlapping(move.request.slots)) {
    if (move.state == OperationState::kDone || move.cause != Cause::kOperator) break;
    if (move.waves > 1 && tablet.cause == Cause::kNone && !tablet.started &&
        context_.draft.Age(tablet) < kWaitMax) {
      return absl::UnavailableError("waves that have arrived are being merged");
    }
    if (move.waves > 1 && is_under_way && tablet.operation == move.id &&
        IsPastItsDonors(move, tablet) && context_.draft.Age(tablet) < kWaitMax) {
      return absl::UnavailableError("a wave is just arriving");
    }
    if (tablet.cause != move.cause || tablet.operation <= move.id || HasArrived(tablet)) continue;
    const Operation& later = *operations_.Find(tablet.operation);
    if (later.cancelled || (is_under_way && later.server != move.server)) continue;
    if (later.legs.empty()) {
      return Refusal(
          "move {} is now taking {} to {}, and cannot be cancelled since an older coordinator has "
          "handled it; send them back with {}",
          static_cast<uint64_t>(later.id), Describe(tablet.slots), later.request.to,
          WayBack(context_.map(), move, tablet));
    }
    return Refusal("move {0} is now taking {1} to {2}; give `gimbal cancel {0}` first",
                   static_cast<uint64_t>(later.id), Describe(tablet.slots), later.request.to);
  }
  if (!is_under_way && move.state != OperationState::kRunning) {
    return Refusal("the move has already ended");
  }
  if (is_under_way && move.legs.empty()) {
    return Refusal(
        "an older coordinator has handled this move; send its slots back with `gimbal move`");
  }
  return absl::OkStatus();
}

absl::Status Orders::Cancel(OperationId id) {
  const absl::StatusOr<Operation*> found = FindMove(id);
  if (!found.ok()) return found.status();
  Operation& move = **found;
  if (move.cancelled && move.state != OperationState::kOvertaken) return absl::OkStatus();
  if (absl::Status status = CheckCancel(move); !status.ok()) return status;
  const bool is_under_way = IsUnderWay(operations_, move);
  if (!is_under_way && !FindShortfall(context_, move) && move.cause != Cause::kDrain) {
    return absl::OkStatus();
  }

  Mark("move.cancelled");
  // A fault may have undone its arrival since the last review.
  if (move.stage == Stage::kReleasing) operations_.SetStage(move, Stage::kActive);
  move.remark = fmt::format("an operator cancelled it{}{}",
                            move.remark.empty() ? "" : "; before that, ", move.remark);
  move.state = OperationState::kRunning;
  move.copy_time = move.elapsed = std::nullopt;
  move.waves_allowed.reset();
  move.request.rate_max = 0;
  move.handed_over = false;
  operations_.Save(move);
  context_.events.Add("move", "the slots of operation {} go back: an operator asked",
                      static_cast<uint64_t>(id));
  // It was overtaken on its way back.
  if (move.cancelled) return absl::OkStatus();

  constexpr std::string_view kRepeatCancelled = "a later move took over, and was cancelled";
  for (const Leg& stray : StraysOf(context_, move)) {
    operations_.OvertakeRepeated(move, stray.slots, kRepeatCancelled);
  }
  std::vector<Tablet> dequeued;
  for (const Tablet* tablet : operations_.TabletsOf(move)) {
    if (tablet->IsQueued()) dequeued.push_back(Dequeued(*tablet));
    const Leg* leg = move.LegAt(tablet->slots.first);
    if (leg != nullptr && leg->Home().front().server == move.server) continue;
    operations_.OvertakeRepeated(move, tablet->slots, kRepeatCancelled);
  }
  move.cancelled = true;
  operations_.Write({std::move(dequeued)});
  for (Leg& leg : move.legs) {
    leg.from = std::exchange(leg.to, leg.Home());
    leg.turned_back = true;
  }
  if (move.cause == Cause::kOperator && (move.waves > 1 || !is_under_way)) {
    SendArrivedWavesBack(move);
  }
  moves_.Advance(move);
  return absl::OkStatus();
}

// Their earlier members have freed them, so they go back as a move of their own would take them.
// Those stay that are being changed, or whose earlier members cannot take them.
void Orders::SendArrivedWavesBack(Operation& move) {
  MemoryAccount memory(context_);
  std::vector<Leg> back;
  move.legs = CutAtTablets(context_.map(), move.legs);
  for (const Leg& leg : move.legs) {
    const Tablet& tablet = *context_.map().FindTablet(leg.slots.first);
    if (tablet.operation == move.id || leg.from == leg.to ||
        context_.Server(FinalMembers(tablet).front().server).name != move.request.to) {
      continue;
    }
    const std::optional<Nodes> home = HomeOfArrived(context_, leg, tablet);
    if (home && IsSameTeam(*home, tablet.members)) continue;
    const auto can_take_it = [&](NodeId node) {
      return context_.IsWilling(node.server) && memory.RoomAfter(node.server, leg.slots) >= 0;
    };
    if (!home || tablet.cause != Cause::kNone || !HasOnlyCompleteCopies(tablet) ||
        !MayChange(context_, tablet, Urgency::kOptional) ||
        !std::ranges::all_of(NotIn(tablet.members, *home), can_take_it) ||
        context_.detector.AnyBroken(*home) || context_.AnyLimps(*home) ||
        IsOnFewerMachines(context_, *home, tablet.members)) {
      operations_.Overtake(move,
                           fmt::format("{} had arrived, and cannot go back", Describe(leg.slots)));
      continue;
    }
    memory.Count({.slots = leg.slots, .filling = NotIn(tablet.members, *home)}, 1);
    back.push_back({.slots = leg.slots, .from = tablet.members, .to = *home, .origin = *home});
  }
  if (back.empty()) return;
  Mark("move.sent_waves_back");
  Departures departures(context_);
  AddStep(context_, std::move(back), {}, move, departures);
  moves_.Write(move, {departures.Proposals(), Urgency::kOptional, Cause::kOperator});
}

}  // namespace gimbal::coordination
