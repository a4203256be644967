#include "coordinator/move/move_plan.h"

#include <algorithm>

#include "coordinator/decide/placement.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/refusal.h"

namespace gimbal::coordination {
namespace {

// Longer than it takes to find that a server which has come back still has a broken link.
constexpr Duration kSteadyFor = 300ms;

size_t DivideUp(size_t a, size_t b) { return (a + b - 1) / b; }

absl::Status CheckTarget(const Context& context, const MoveRequest& request) {
  if (!request.slots.Valid()) return absl::InvalidArgumentError("slots run from 0 to 16383");
  if (request.waves && (*request.waves == 0 || *request.waves > kWavesMax)) {
    return absl::InvalidArgumentError(fmt::format("a move has from 1 to {} waves", kWavesMax));
  }
  if (context.map().tablets().empty()) return Refusal("there are no tablets before `gimbal init`");
  const ServerInfo* target = context.FindByName(request.to);
  if (target == nullptr) return Refusal("unknown server {}", request.to);
  if (target->state != ServerState::kUp) {
    return Refusal("{} is {}", request.to, NameOf(target->state));
  }
  const Fitness fitness = context.FitnessOf(target->id);
  if (fitness.pace == Pace::kLimping) return Refusal("{} is limping", request.to);
  if (!fitness.is_reachable) {
    return Refusal("{} cannot be reached at its address", request.to);
  }
  if (!context.reports.Hears(target->id)) {
    return absl::UnavailableError(request.to + " is not answering");
  }
  if (const size_t up = context.Willing().size(); request.new_backups && up < 2 * kCopies) {
    return Refusal("--new-backups needs six servers, and {} are up", up);
  }
  return absl::OkStatus();
}

absl::Status CheckTablet(const Context& context, const Tablet& tablet) {
  const std::string slots = Describe(tablet.slots);
  if (context.IsUnavailable(tablet)) return Refusal("{} are unavailable", slots);
  if (!HasEpochsToSpare(tablet)) {
    return Refusal("{} have used all their epochs but those that are kept for repairs", slots);
  }
  if (!context.IsSound(tablet)) return absl::UnavailableError(slots + " are not serving");
  return absl::OkStatus();
}

// A member that leaves before it is complete becomes a donor, and the map cannot tell it from the
// complete ones. It must not pass for the third machine of copies that are only on two.
bool HidesSharing(const ClusterMap& map, const Tablet& old, Tablet piece) {
  piece.cause = Cause::kOperator;
  return !piece.filling.empty() && map.SharesAMachine(old) && !map.SharesAMachine(piece);
}

class Planner {
 public:
  Planner(const Context& context, const MoveRequest& request)
      : context_(context),
        request_(request),
        target_(*context.FindByName(request.to)),
        placement_(context),
        target_room_(std::max(0.0, placement_.census().memory().Room(target_.id))) {}

  absl::StatusOr<std::vector<Leg>> Plan() {
    for (const Tablet& old : context_.map().Overlapping(request_.slots)) {
      if (absl::Status status = CheckTablet(context_, old); !status.ok()) return status;
      if (old.Owner().server == target_.id && old.IsSettled() && !old.IsQueued() &&
          !request_.new_backups)
        continue;
      if (absl::Status status = PlanTablet(old); !status.ok()) return status;
    }
    if (absl::Status status = CheckRoom(); !status.ok()) return status;
    return std::move(legs_);
  }

  absl::StatusOr<Leg> PlanAgain(Leg leg) {
    const Tablet& old = *context_.map().FindTablet(leg.slots.first);
    if (absl::Status status = CheckTablet(context_, old); !status.ok()) return status;
    // A backup that limps is out for 15 s or more, so its stand-in gets the seat for good.
    for (size_t i = 0; i < std::min(old.stand_ins.size(), old.absentees.size()); ++i) {
      if (!context_.AnyLimps({old.absentees[i]}) || NodeOn(leg.to, old.stand_ins[i].server))
        continue;
      std::ranges::replace(leg.to, old.absentees[i], old.stand_ins[i]);
    }
    const bool is_repaired = HasOnlyCompleteCopies(old);
    if (!is_repaired && !MayTakeFromItsRepair(old, leg)) {
      return Refusal("{}", DescribeRepair(context_, old, leg.slots));
    }
    const double bytes_before = target_bytes_;
    const absl::StatusOr<Tablet> piece =
        is_repaired ? PlanPiece(old, leg.slots, leg.to) : CheckPiece(old, leg.slots, leg.to);
    absl::Status status = piece.ok() ? CheckRoom() : piece.status();
    if (status.ok()) status = CheckSteady(piece->members);
    if (!status.ok()) {
      target_bytes_ = bytes_before;
      return status;
    }
    placement_.census().Add(*piece);
    if (!leg.from.empty()) leg.origin = leg.Home();
    leg.to = piece->members;
    // The repair's own recruits are dropped, since some ways keep all of `from` to the end.
    leg.from = NotIn(NotIn(leg.to, old.filling), old.members);
    std::ranges::copy(NotIn(leg.from, leg.to), std::back_inserter(leg.from));
    leg.from = BestThree(context_.map(), leg.from);
    return leg;
  }

 private:
  // The move's own members can take the place of the repair's, if no copy is lost and none of them
  // is away. So a source that limps holds nothing up, and the target keeps what it has copied.
  bool MayTakeFromItsRepair(const Tablet& old, const Leg& leg) const {
    const auto may_sit = [&](NodeId node) {
      if (Includes(old.members, node)) return context_.IsWilling(node.server);
      return context_.map().IsLive(node.server) && context_.IsWilling(node.server) &&
             !NodeOn(AllInTheLog(old), node.server) && !NodeOn(old.absentees, node.server) &&
             NodeOn(old.donors, node.server).value_or(node) == node &&
             placement_.census().memory().RoomAfter(node.server, leg.slots) >= 0;
    };
    return !leg.to.empty() && !old.IsRecovering() && !old.frozen && context_.AllLive(old.donors) &&
           std::ranges::all_of(leg.to, may_sit) && !context_.AnyLimps(leg.to);
  }

  absl::Status CheckSteady(const Nodes& members) const {
    for (const NodeId member : members) {
      if (!context_.reports.Hears(member.server) ||
          context_.clock.Now() - context_.reports.Find(member.server)->steady_since < kSteadyFor) {
        return Refusal("{} is not answering", context_.Server(member.server).name);
      }
      // One that has come back deaf is heard, and its links are not found broken for a while yet.
      const auto is_member = [&](ServerId peer) { return NodeOn(members, peer).has_value(); };
      if (std::ranges::any_of(context_.reports.Latest(member)->silent, is_member)) {
        return Refusal("a link is silent among {}", context_.List(members));
      }
    }
    return absl::OkStatus();
  }

  absl::Status CheckRoom() const {
    if (target_bytes_ <= target_room_) return absl::OkStatus();
    return Refusal("{} is too full: it has memory for {:.1f} MB more, and would get {:.1f} MB",
                   target_.name, target_room_ / 1e6, target_bytes_ / 1e6);
  }

  absl::Status PlanTablet(const Tablet& old) {
    const SlotRange slots = old.slots.Intersect(request_.slots);
    const bool has_shard = NodeOn(AllInTheLog(old), target_.id) || NodeOn(old.donors, target_.id);
    const size_t slots_per_shard = DivideUp(request_.slots.Size(), target_.shards);
    const size_t parts = has_shard ? 1 : DivideUp(slots.Size(), slots_per_shard);

    for (size_t i = 0; i < parts; ++i) {
      absl::StatusOr<Tablet> piece = PlanPiece(old, PartOf(slots, i, parts));
      if (!piece.ok()) return piece.status();
      placement_.census().Add(*piece);
      legs_.push_back({piece->slots, BestThree(context_.map(), old.members), piece->members});
    }
    return absl::OkStatus();
  }

  // As it is to end up. `earlier` is where a stray was going.
  absl::StatusOr<Tablet> PlanPiece(const Tablet& old, SlotRange slots, const Nodes& earlier = {}) {
    const NodeId owner = ChooseOwner(old, slots, NodeOn(earlier, target_.id));
    const std::optional<Nodes> members =
        request_.new_backups
            ? placement_.Complete(old, slots, {owner}, Placement::Need::kOptional, old.members)
            : placement_.HandOver(old, owner);
    if (!members) return Refusal("no two other servers can take copies of {}", Describe(slots));
    return CheckPiece(old, slots, *members);
  }

  absl::StatusOr<Tablet> CheckPiece(const Tablet& old, SlotRange slots, const Nodes& members) {
    if (IsOnFewerMachines(context_, members, old.members)) {
      return Refusal("copies of {} would share a machine, on {}", Describe(slots),
                     context_.List(members));
    }
    if (context_.AnyLimps(NotIn(old.members, members))) {
      return Refusal("copies of {} would go to {}, of which one is limping", Describe(slots),
                     context_.List(members));
    }
    if (!Includes(old.members, members.front())) {
      target_bytes_ += placement_.census().memory().Lacking(target_.id, slots);
    }

    Tablet piece = Propose(old, slots, members);
    if (context_.detector.AnyBroken(piece.members)) {
      return Refusal("a link is broken among {}", context_.List(piece.members));
    }
    if (HidesSharing(context_.map(), old, piece)) {
      return Refusal("copies of {} share a machine, and are still being parted", Describe(slots));
    }
    return piece;
  }

  // The move is spread over the target's shards, whatever else they have: it may be hot.
  NodeId ChooseOwner(const Tablet& old, SlotRange slots, std::optional<NodeId> earlier) {
    NodeId owner = placement_.OwnerShard(target_.id, old);
    slots_given_.resize(target_.shards);
    const auto least = std::ranges::min_element(slots_given_);
    const bool free = !Includes(AllInTheLog(old), owner) && !Includes(old.donors, owner);
    if (free && *least < slots_given_[owner.shard]) owner.shard = least - slots_given_.begin();
    if (free && earlier) owner = *earlier;
    slots_given_[owner.shard] += slots.Size();
    return owner;
  }

  const Context& context_;
  const MoveRequest& request_;
  const ServerInfo& target_;
  Placement placement_;
  const double target_room_;
  double target_bytes_ = 0;
  std::vector<size_t> slots_given_;
  std::vector<Leg> legs_;
};

}  // namespace

void ChooseWay(const Context& context, Way wanted, std::vector<Leg>& legs, Operation& operation) {
  // A target that cannot reach the source would have to pause the slots until the source's promises
  // have run out.
  const auto is_cut_off = [&](const Leg& leg) {
    return context.detector.IsBroken(leg.from.front().server, leg.to.front().server);
  };
  if (wanted != Way::kAuto) {
    operation.way = wanted;
    operation.why_this_way = "an operator chose it";
  } else if (std::ranges::any_of(legs, is_cut_off)) {
    operation.way = Way::kThroughBackups;
    operation.why_this_way = "the link between the source and the target is broken";
  } else if (operation.cause == Cause::kDrain || getenv("LAB_COPY")) {
    // All its tablets fill at once, so each auction would meet misses for as long as it lasts.
    operation.way = Way::kCopyFirst;
    operation.why_this_way = "a draining server needs no relief";
  } else {
    operation.way = Way::kOwnershipFirst;
    operation.why_this_way = "it is the default";
  }
  const Instant since = context.clock.Now() - Latencies::kKeptFor;
  for (Leg& leg : legs) {
    // If the owner is complete, a drained member leaves at once, as on SIGTERM. That spares a
    // fourth member and a handover.
    const bool leaves_at_once = wanted == Way::kAuto && operation.way == Way::kCopyFirst && operation.cause == Cause::kDrain &&
                                Includes(leg.from, leg.to.front());
    leg.way = leaves_at_once ? Way::kOwnershipFirst : operation.way;
    leg.keeps_backups = wanted == Way::kAuto && operation.cause != Cause::kDrain;
    if (leg.keeps_backups || NotIn(leg.to, leg.from).size() <= 1) continue;
    // A named way has no use for them, unless the clients would read from them.
    const Sample range = context.latencies.OfSlots(leg.slots, leg.from, since);
    leg.keeps_backups = range.skipping > range.requests / 2;
  }
}

absl::StatusOr<std::vector<Leg>> PlanMove(const Context& context, const MoveRequest& request) {
  if (absl::Status status = CheckTarget(context, request); !status.ok()) return status;
  return Planner(context, request).Plan();
}

std::string DescribeRepair(const Context& context, const Tablet& tablet, SlotRange slots) {
  if (tablet.stand_ins.empty()) return Describe(slots) + " are being repaired";
  return fmt::format("{} wait for {} to come back", Describe(slots),
                     context.List(tablet.absentees));
}

Replan PlanAgain(const Context& context, const MoveRequest& request,
                 const std::vector<Leg>& strays) {
  if (context.FindByName(request.to) == nullptr) return {.refusal = request.to + " is down"};
  Replan plan{.refusal = std::string(CheckTarget(context, request).message())};
  if (!plan.refusal.empty() || strays.empty()) return plan;
  Planner planner(context, request);
  for (const Leg& stray : strays) {
    if (absl::StatusOr<Leg> leg = planner.PlanAgain(stray); leg.ok()) {
      plan.legs.push_back(*std::move(leg));
    } else {
      plan.refusal = std::string(leg.status().message());
    }
  }
  return plan;
}

}  // namespace gimbal::coordination
