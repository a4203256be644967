#include "coordinator/balance/plan.h"

#include <algorithm>
#include <utility>

#include "coordinator/decide/proposal.h"
#include "coordinator/decide/way_review.h"

namespace gimbal::coordination {
namespace {

// Each step pauses its slots for a few round trips; few at a time keeps that out of the tail.
constexpr size_t kStepsPerRoundMin = 4;
// A round must not hold up the coordinator's beats, or a failover.
constexpr size_t kStepsPerRoundMax = 32;
constexpr size_t kStepsShownMax = 512;
// A server paces all its filling together, so more at once would only make each last longer.
constexpr int kFillingPerServerMax = 2;
// Each filler paces itself, and takes whatever time its donors have to spare. Several would leave a
// donor none for a burst of requests.
constexpr int kCopyingPerShardMax = 2;

}  // namespace

Plan::Plan(const Context& context, const std::vector<SlotRange>& pinned, Pace pace)
    : context_(context),
      pace_(pace),
      placement_(context),
      willing_(context.Willing()),
      departures_(context) {
  std::erase_if(willing_,
                [&](const ServerInfo* server) { return context.detector.IsLimping(server->id); });
  for (const Tablet& tablet : context.map().tablets()) {
    if (context.IsCopying(tablet) && !IsCapped(tablet)) ++copying_;
    if (!context.IsAtRest(tablet)) continue;
    const auto overlaps = [&](SlotRange slots) { return slots.Overlaps(tablet.slots); };
    stocks_.push_back({&tablet, tablet.slots, std::ranges::any_of(pinned, overlaps)});
    for (const NodeId member : tablet.members) {
      stocks_by_server_[member.server].push_back(&stocks_.back());
    }
  }
}

std::vector<Plan::Stock*> Plan::StocksOn(ServerId server) {
  std::vector<Stock*> stocks = stocks_by_server_[server];
  std::erase_if(stocks, [](const Stock* stock) { return stock->pinned || stock->used_up; });
  return stocks;
}

// Operators keep some room for their own splits.
bool Plan::MaySplit() const {
  return MayStep() && context_.map().tablets().size() + steps_.size() < kTabletsMax * 7 / 8;
}

bool Plan::MayStep() const {
  if (pace_ == Pace::kUnlimited) return steps_.size() < kStepsShownMax;
  return steps_.size() < std::clamp(willing_.size() / 4, kStepsPerRoundMin, kStepsPerRoundMax);
}

bool Plan::MayCopy(const Stock& stock, SlotRange slots, const Nodes& members, bool urgent) const {
  const auto lacks_room = [&](NodeId node) {
    return census().memory().RoomAfter(node.server, slots) < 0;
  };
  return std::ranges::none_of(NotIn(stock.tablet->members, members), lacks_room) &&
         MayBeginACopy(stock, members, urgent);
}

bool Plan::MayBeginACopy(const Stock& stock, const Nodes& members, bool urgent) const {
  const Nodes& old = stock.tablet->members;
  const Nodes newcomers = NotIn(old, members);
  if (newcomers.empty() || pace_ == Pace::kUnlimited) return true;

  const auto fills_enough = [&](NodeId node) {
    return census().Of(node.server).tablets_filling >= kFillingPerServerMax;
  };
  const auto gives_enough = [&](NodeId node) {
    return census().Of(node.server).shards[node.shard].copying >= kCopyingPerShardMax;
  };
  return copying_ < context_.map().servers().size() &&
         std::ranges::none_of(newcomers, fills_enough) &&
         (urgent || std::ranges::none_of(old, gives_enough));
}

void Plan::Step(Stock& stock, SlotRange slots, const Nodes& members, std::string reason) {
  const Tablet& old = *stock.tablet;
  const Leg leg{slots, old.members, members};
  const Course& course = courses_.emplace_back(PlanCourse(context_, {leg}, Way::kAuto, 0));
  const size_t newcomers = NotIn(old.members, members).size();
  if (newcomers > 0) ++copying_;

  Tablet rest{.slots = stock.slots, .members = old.members};
  placement_.census().Remove(rest);
  for (const Tablet& piece : departures_.Add(course, leg, kBalancerMove)) {
    placement_.census().Add(piece);
  }
  if (slots == stock.slots) {
    stock.used_up = true;
  } else {
    stock.slots = slots.first == stock.slots.first
                      ? SlotRange{static_cast<Slot>(slots.last + 1), stock.slots.last}
                      : SlotRange{stock.slots.first, static_cast<Slot>(slots.first - 1)};
    rest.slots = stock.slots;
    placement_.census().Add(rest);
  }

  steps_.push_back({.slots = slots,
                    .from = context_.Names(old.members),
                    .to = context_.Names(members),
                    .bytes = newcomers * context_.load.Of(slots).key_value_bytes,
                    .reason = std::move(reason)});
}

void Plan::CarryOut(Moves& moves) const {
  if (steps_.empty()) return;
  context_.draft.PutTablets(departures_.Proposals());
  for (size_t i = 0; i < steps_.size(); ++i) {
    const PlannedMove& step = steps_[i];
    const Course& course = courses_[i];
    context_.events.Add("balancer", "{} go from {} to {}: {}", Describe(step.slots),
                        fmt::join(step.from, ", "), fmt::join(step.to, ", "), step.reason);
    if (course.way != Way::kOwnershipFirst) moves.AnnounceWay(step.slots, course);
    moves.AddBalancerStep(course);
  }
}

}  // namespace gimbal::coordination
