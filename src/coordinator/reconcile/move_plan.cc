#include "coordinator/reconcile/move_plan.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <utility>
#include <vector>

#include "coordinator/placement/holders.h"
#include "coordinator/placement/placement.h"
#include "coordinator/placement/proposal.h"
#include "coordinator/placement/refusal.h"
#include "coordinator/reconcile/way_review.h"

namespace gimbal::coordination {
namespace {

// A range with less work than this share of the target's is spread by slots.
constexpr double kNegligibleWork = 0.02;
// A range with less work than this, in reads a second, is spread by slots too, because such a rate
// is mostly chance.
constexpr double kIdleBelow = 200;
// A shard may be given too much by this fraction of its even part of the move, if that saves
// splitting a tablet.
constexpr double kUnevennessMax = 0.15;

absl::Status CheckTarget(const Context& context, const MoveRequest& request) {
  if (!request.slots.Valid()) return absl::InvalidArgumentError("slots run from 0 to 16383");
  if (context.map().tablets().empty()) return Refusal("there are no tablets before `gimbal init`");
  const ServerInfo* target = context.FindByName(request.to);
  if (target == nullptr) return Refusal("unknown server {}", request.to);
  if (target->state != ServerState::kUp) {
    return Refusal("{} is {}", request.to, NameOf(target->state));
  }
  if (context.detector.IsLimping(target->id)) return Refusal("{} is limping", request.to);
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
  if (!HasEpochsLeft(tablet)) return Refusal("{} have used all their epochs", slots);
  if (!context.IsSound(tablet)) return absl::UnavailableError(slots + " are not serving");
  return absl::OkStatus();
}

// Divides a move among the target's shards, so that they end up equally busy. An idle range is
// divided evenly, whatever other work the shards have, since it may be about to get hot.
class ShardDivider {
 public:
  ShardDivider(const Context& context, const Census& census, const ServerInfo& target,
               SlotRange slots)
      : context_(context),
        target_(target.id),
        share_(census.Of(target.id)),
        levels_(target.shards) {
    by_work_ =
        context.load.Of(slots).work.owner >= std::max(kIdleBelow, kNegligibleWork * share_.work);
    for (size_t shard = 0; by_work_ && shard < levels_.size(); ++shard) {
      levels_[shard] = share_.shards[shard].work;
    }
    double to_divide = 0;
    for (const Tablet& old : context.map().Overlapping(slots)) {
      const SlotRange part = old.slots.Intersect(slots);
      if (const std::optional<NodeId> shard = ShardWithACopy(old)) {
        if (*shard != old.Owner()) levels_[shard->shard] += AmountOf(part);
      } else {
        to_divide += AmountOf(part);
      }
    }
    tolerance_ = kUnevennessMax * to_divide / static_cast<double>(levels_.size());
    goal_ = LevelAfterAdding(to_divide);
  }

  // The first part of `slots`, which are in `old`, and the shard that is to own it.
  std::pair<SlotRange, NodeId> Next(const Tablet& old, SlotRange slots) {
    if (const std::optional<NodeId> shard = ShardWithACopy(old)) return {slots, *shard};
    const auto rank = [&](size_t shard) {
      return std::pair(levels_[shard], share_.shards[shard].slots_owned);
    };
    const size_t idlest = std::ranges::min(std::views::iota(size_t{0}, levels_.size()), {}, rank);
    const double room = std::max(goal_ - levels_[idlest], tolerance_);
    SlotRange part = slots;
    if (AmountOf(slots) > room + tolerance_) {
      part.last = part.first;
      for (double taken = AmountOf(part); part.last < slots.last; ++part.last) {
        const auto next = static_cast<Slot>(part.last + 1);
        const double more = AmountOf({next, next});
        if (taken + more / 2 > room) break;
        taken += more;
      }
    }
    levels_[idlest] += AmountOf(part);
    return {part, {target_, static_cast<uint16_t>(idlest)}};
  }

 private:
  // A copy belongs to a shard, so there is no choice where the target has one.
  std::optional<NodeId> ShardWithACopy(const Tablet& old) const {
    if (const auto member = NodeOn(old.members, target_)) return member;
    if (const auto donor = NodeOn(old.donors, target_)) return donor;
    const auto holder = HolderOn(context_, target_, old.slots);
    return holder ? std::optional<NodeId>(*holder) : std::nullopt;
  }

  double AmountOf(SlotRange slots) const {
    return by_work_ ? context_.load.Of(slots).work.owner : static_cast<double>(slots.Size());
  }

  // The level that the idlest shards reach if they share `amount`, and the others get none.
  double LevelAfterAdding(double amount) const {
    std::vector<double> sorted = levels_;
    std::ranges::sort(sorted);
    size_t sharing = 0;
    do {
      amount += sorted[sharing++];
    } while (sharing < sorted.size() && sorted[sharing] < amount / static_cast<double>(sharing));
    return amount / static_cast<double>(sharing);
  }

  const Context& context_;
  const ServerId target_;
  const Share& share_;
  bool by_work_ = false;
  // What each of the target's shards has so far: work if `by_work_`, and otherwise slots of this
  // move.
  std::vector<double> levels_;
  double goal_ = 0;
  double tolerance_ = 0;
};

class Planner {
 public:
  Planner(const Context& context, const MoveRequest& request, MoveId id)
      : context_(context),
        request_(request),
        id_(id),
        target_(*context.FindByName(request.to)),
        placement_(context),
        divider_(context, placement_.census(), target_, request.slots),
        target_room_(std::max(0.0, placement_.census().memory().Room(target_.id))) {}

  absl::StatusOr<MovePlan> Plan() {
    size_t replaced = 0;
    for (const Tablet& old : context_.map().Overlapping(request_.slots)) {
      if (absl::Status status = CheckTablet(context_, old); !status.ok()) return status;
      if (old.Owner().server == target_.id && old.IsSettled() && !request_.new_backups) continue;
      if (absl::Status status = PlanTablet(old); !status.ok()) return status;
      ++replaced;
    }
    if (target_bytes_ > target_room_) {
      return Refusal("{} is too full: it has memory for {:.1f} MB more, and would get {:.1f} MB",
                     target_.name, target_room_ / 1e6, target_bytes_ / 1e6);
    }
    Course course = PlanCourse(context_, std::move(legs_), request_.way, request_.rate_max);
    Departures departures(context_);
    for (const Leg& leg : course.legs) departures.Add(course, leg, id_);
    std::vector<Tablet> proposals = departures.Proposals();
    if (context_.map().tablets().size() + proposals.size() - replaced > kTabletsMax) {
      return Refusal("there would be more than {} tablets", kTabletsMax);
    }
    DivideRate(context_.load, request_.rate_max, id_, proposals);
    return MovePlan{target_.id, std::move(proposals), std::move(course)};
  }

 private:
  absl::Status PlanTablet(const Tablet& old) {
    for (SlotRange rest = old.slots.Intersect(request_.slots);;) {
      const auto [slots, owner] = divider_.Next(old, rest);
      absl::StatusOr<Tablet> piece = PlanPiece(old, slots, owner);
      if (!piece.ok()) return piece.status();
      placement_.census().Add(*piece);
      legs_.push_back({piece->slots, ServingMembers(old), piece->members});
      if (slots == rest) return absl::OkStatus();
      rest.first = slots.last + 1;
    }
  }

  // Returns the tablet that these slots are to become.
  absl::StatusOr<Tablet> PlanPiece(const Tablet& old, SlotRange slots, NodeId owner) {
    const std::optional<Nodes> members =
        request_.new_backups
            ? placement_.Complete(old, slots, {owner}, Placement::Need::kOptional, old.members)
            : WithoutTheDraining(old, slots, placement_.HandOver(old, owner));
    if (!members) return Refusal("no two other servers can take copies of {}", Describe(slots));
    if (!Includes(old.members, owner)) {
      target_bytes_ += placement_.census().memory().Lacking(target_.id, slots);
    }

    Tablet piece = Propose(old, slots, *members);
    if (context_.detector.AnyBroken(piece.members)) {
      return Refusal("a link is broken among {}", context_.List(piece.members));
    }
    return piece;
  }

  // Replaces the draining servers among the members, if others can be found. A drain takes only
  // tablets that are at rest, so it would never get one that operators keep moving. A server that
  // is about to stop is left for Repair::ReplaceLeavers().
  Nodes WithoutTheDraining(const Tablet& old, SlotRange slots, const Nodes& members) const {
    Nodes stayers;
    std::ranges::copy_if(members, std::back_inserter(stayers), [&](NodeId member) {
      return context_.Server(member.server).state != ServerState::kDraining ||
             context_.IsLeaving(member.server);
    });
    return placement_.Complete(old, slots, stayers, Placement::Need::kOptional).value_or(members);
  }

  const Context& context_;
  const MoveRequest& request_;
  const MoveId id_;
  const ServerInfo& target_;
  Placement placement_;
  ShardDivider divider_;
  const double target_room_;
  double target_bytes_ = 0;
  std::vector<Leg> legs_;
};

}  // namespace

// The pieces get the rate in proportion to their sizes, so that they end together. Sizes can be a
// second old, so a tenth of the rate is divided by the number of slots instead.
void DivideRate(const Load& load, uint64_t rate_max, MoveId id, std::span<Tablet> tablets) {
  if (rate_max == 0) return;
  const auto is_filling = [&](const Tablet& one) { return one.move == id && !one.filling.empty(); };
  const auto bytes_of = [&](const Tablet& piece) {
    return static_cast<double>(load.Of(piece.slots).key_value_bytes);
  };
  double bytes = 0;
  double slots = 0;
  for (const Tablet& piece : tablets | std::views::filter(is_filling)) {
    bytes += bytes_of(piece) * piece.filling.size();
    slots += piece.slots.Size() * piece.filling.size();
  }
  const double by_bytes = bytes > 0 ? 0.9 : 0;
  for (Tablet& piece : tablets | std::views::filter(is_filling)) {
    const double share = by_bytes * bytes_of(piece) / std::max(1.0, bytes) +
                         (1 - by_bytes) * piece.slots.Size() / slots;
    piece.rate_max = static_cast<uint64_t>(std::clamp(share * rate_max, 1.0, 1e18));
  }
}

absl::StatusOr<MovePlan> PlanMove(const Context& context, const MoveRequest& request, MoveId id) {
  if (absl::Status status = CheckTarget(context, request); !status.ok()) return status;
  return Planner(context, request, id).Plan();
}

}  // namespace gimbal::coordination
