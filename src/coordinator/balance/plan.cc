#include "coordinator/balance/plan.h"

#include <algorithm>
#include <utility>

#include "coordinator/decide/layout.h"
#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

// Each step pauses its slots for a few round trips; few at a time keeps that out of the tail.
constexpr size_t kStepsPerRoundMin = 4;
// A round must not hold up the coordinator's beats, or a failover.
constexpr size_t kStepsPerRoundMax = 32;
constexpr size_t kStepsShownMax = 512;
// About 20 ms of searching, and twice that for an operator who asks to see the whole plan.
constexpr size_t kEffortPerRoundMax = 500'000;
// A shard paces all its filling together, so more at once would only make each last longer.
constexpr int kFillingPerShardMax = 2;
// Each filler paces itself, and takes whatever time its donors have to spare. Several would leave a
// donor none for a burst of requests.
constexpr int kCopyingPerShardMax = 2;
// An auction meets most servers, and is late if any of them is. So among requests the balancer has
// one copy under way for so many shards. See journal/few-copies-at-a-time.md.
constexpr size_t kShardsPerGentleCopy = 16;
constexpr size_t kGentleCopiesMin = 4;

// Of its share of the data.
constexpr double kFilledFrom = 0.8;

// A server in maintenance can be away for a day, and its neighbours' work must be evened out.
constexpr Duration kAbsenceDiscountedFor = 10min;

// Of one more range or tablet: in a map that has not grown, and in one that has used its allowance.
constexpr double kCostOfGrowthMin = 0.004;
constexpr double kCostOfGrowthAtAllowance = 0.6;
// A small cluster may double its ranges, up to so many more. A large one may add one for each
// server.
constexpr size_t kRangesAllowed = 48;

Nodes ExpectedMembers(const Tablet& tablet) {
  Nodes members = FinalMembers(tablet);
  for (size_t i = 0; i < std::min(tablet.stand_ins.size(), tablet.absentees.size()); ++i) {
    std::ranges::replace(members, tablet.stand_ins[i], tablet.absentees[i]);
  }
  return members;
}

}  // namespace

double Growth::CostOf(int added) const {
  const auto total = [&](double count) {
    const double used = std::max(0.0, count) / allowance;
    return kCostOfGrowthMin * count + kCostOfGrowthAtAllowance * allowance * used * used * used / 3;
  };
  return total(excess + added) - total(excess);
}

Plan::Plan(const Context& context, const std::vector<SlotRange>& pinned, Pace pace)
    : context_(context),
      pace_(pace),
      placement_(context),
      willing_(context.Willing()),
      tablets_max_(TabletsMax(context.map())) {
  std::erase_if(willing_, [&](const ServerInfo* server) {
    return context.AnyLimps({{server->id}}) || context.FitnessOf(server->id).loses_packets;
  });
  for (const ServerInfo* server : willing_) {
    shards_ += server->shards;
    // Enough to fill one new server with all its shards.
    gentle_copies_max_ =
        std::max({gentle_copies_max_, kGentleCopiesMin, shards_ / kShardsPerGentleCopy,
                  size_t{kFillingPerShardMax} * server->shards});
    // One that is being filled may be slow for that; and if all are full, none is worse than
    // another.
    const bool is_slow = context.FitnessOf(server->id).pace > coordination::Pace::kBrisk &&
                         census().Of(server->id).tablets_filling == 0 &&
                         !context.detector.paces().lacks_capacity();
    if (is_slow || context.reports.LatelyGotNoData(server->id)) KeepFree(server->id);
  }
  if (!willing_.empty()) {
    const auto [ranges, tablets] = SizeOfFirstMap(context.Willing());
    const size_t allowed = std::max(willing_.size(), std::min(ranges, kRangesAllowed));
    ranges_ = {1.0 - ranges, static_cast<double>(allowed)};
    tablets_ = {1.0 - tablets, static_cast<double>(tablets)};
  }
  std::set<std::string_view> zones;
  for (const auto& [id, server] : context.map().servers()) zones.insert(server.zone);
  size_t short_of_a_zone = 0;
  for (const Tablet& tablet : context.map().tablets()) {
    const auto zone = [&](size_t i) { return &context.Server(tablet.members[i].server).zone; };
    if (zones.size() >= kCopies && context.draft.Age(tablet) < kAbsenceDiscountedFor &&
        (*zone(0) == *zone(1) || *zone(0) == *zone(2) || *zone(1) == *zone(2))) {
      short_of_a_zone += tablet.slots.Size();
    }
    // Stand-ins come and go, so the borders that they make are no reason to gather other slots.
    if (tablet.slots.first > 0) {
      CountBorder(ExpectedMembers(*(&tablet - 1)), ExpectedMembers(tablet), 1);
    }
    if (context.IsCopying(tablet) && !IsCapped(tablet)) {
      ++copying_;
      if (tablet.cause == Cause::kBalancer) ++copying_to_balance_;
    }
    if (!context.IsAtRest(tablet)) continue;
    const auto overlaps = [&](SlotRange slots) { return slots.Overlaps(tablet.slots); };
    stocks_.push_back({&tablet, tablet.slots, std::ranges::any_of(pinned, overlaps)});
    for (const NodeId member : tablet.members) {
      stocks_by_server_[member.server].push_back(&stocks_.back());
    }
  }
  awaits_a_zone_ = short_of_a_zone > kSlotCount / 4;
  DiscountAbsences();
}

// The census counts a stand-in's seat for the absentee, which is expected to get it back. Otherwise
// the one would seem too full and the other empty, and their other slots would move there and back.
void Plan::DiscountAbsences() {
  for (const Tablet& tablet : context_.draft.Unsettled()) {
    if (tablet.IsMoving() || (tablet.absentees.empty() && tablet.returned.empty())) continue;
    if (context_.draft.Age(tablet) < kAbsenceDiscountedFor) {
      for (const NodeId member : tablet.members) beside_absences_.insert(member.server);
    }
    Tablet expected = tablet;
    expected.members = ExpectedMembers(tablet);
    for (const NodeId absentee : NotIn(tablet.members, expected.members)) {
      const ServerId present = context_.FindByName(context_.Server(absentee.server).name)->id;
      beside_absences_.insert(present);
      KeepFree(present);
    }
    placement_.census().Remove(tablet);
    placement_.census().Add(expected);
  }
}

std::vector<Plan::Stock*> Plan::StocksOn(ServerId server) {
  std::vector<Stock*> stocks = stocks_by_server_[server];
  std::erase_if(stocks, [](const Stock* stock) { return stock->pinned || stock->used_up; });
  return stocks;
}

Plan::Stock* Plan::FreeStockAt(Slot slot) {
  const auto found = std::ranges::lower_bound(stocks_, slot, {},
                                              [](const Stock& stock) { return stock.slots.last; });
  const bool is_free =
      found != stocks_.end() && found->slots.Contains(slot) && !found->pinned && !found->used_up;
  return is_free ? &*found : nullptr;
}

const Nodes& Plan::MembersAt(Slot slot) const {
  const auto found = target_ending_at_.lower_bound(slot);
  if (found != target_ending_at_.end() && targets_[found->second].slots.Contains(slot)) {
    return targets_[found->second].members;
  }
  return FinalMembers(*context_.map().FindTablet(slot));
}

const Burden& Plan::BurdenOf(Slot slot) {
  if (burdens_.empty()) {
    for (const Slot each : kAllSlots.Each()) burdens_.push_back(census().BurdenOf({each, each}));
  }
  return burdens_[slot];
}

// Neighbours with the same members are taken to be merged already.
void Plan::CountBorder(const Nodes& one, const Nodes& other, int sign) {
  if (!AreInOneRange(one, other)) ranges_.excess += sign;
  if (!IsSameTeam(one, other)) tablets_.excess += sign;
}

// Operators keep some room for their own splits.
bool Plan::HasRoomForATablet() const {
  return context_.map().tablets().size() + steps_.size() < tablets_max_ * 7 / 8;
}

bool Plan::MayTakeMore(ServerId server) const {
  return !kept_free_.contains(server) &&
         std::ranges::binary_search(willing_, server, {}, &ServerInfo::id);
}

void Plan::RenewSomeEffort() { effort_ = std::min(effort_, kEffortPerRoundMax * 3 / 4); }

bool Plan::MayStep(bool for_a_drain) const {
  if (pace_ == Pace::kUnlimited) {
    return steps_counted_ < kStepsShownMax && effort_ < 2 * kEffortPerRoundMax;
  }
  const size_t least = for_a_drain ? kStepsPerRoundMax : kStepsPerRoundMin;
  return steps_counted_ < std::clamp(shards_ / 4, least, kStepsPerRoundMax) &&
         effort_ < kEffortPerRoundMax;
}

bool Plan::MayCopy(const Stock& stock, SlotRange slots, const Nodes& members, Errand errand) {
  return HasMemoryFor(stock, slots, members) && MayBeginACopy(stock, members, errand);
}

bool Plan::HasMemoryFor(const Stock& stock, SlotRange slots, const Nodes& members) const {
  const auto lacks_room = [&](NodeId node) {
    return census().memory().RoomAfter(node.server, slots) < 0;
  };
  return std::ranges::none_of(NotIn(stock.tablet->members, members), lacks_room);
}

bool Plan::MayBeginACopy(const Stock& stock, const Nodes& members, Errand errand) {
  const Nodes& old = stock.tablet->members;
  const Nodes newcomers = NotIn(old, members);
  if (newcomers.empty() || pace_ == Pace::kUnlimited) return true;

  const auto repairs = [&](NodeId node) { return repairing_.contains(node.server); };
  if (std::ranges::any_of(newcomers, repairs) || std::ranges::any_of(old, repairs)) {
    has_put_off_a_copy_ = true;
    return false;
  }
  if (errand <= Errand::kRelief && census().HasRequests()) {
    // A copy adds to a full link at either end. But a server that has been added must be filled.
    const auto is_full = [&](NodeId node) { return context_.IsFull(node.server); };
    const auto is_filled = [&](NodeId node) {
      return census().Fullness(node.server) > kFilledFrom * census().mean_fullness();
    };
    if (std::ranges::any_of(newcomers, is_filled) &&
        (std::ranges::any_of(newcomers, is_full) || std::ranges::any_of(old, is_full))) {
      return false;
    }
    // Relief has room of its own, or it would wait for a whole zone to be filled.
    const size_t extra = errand == Errand::kRelief ? gentle_copies_max_ / 2 : 0;
    if (copying_to_balance_ >= gentle_copies_max_ + extra) return false;
  }
  const auto fills_enough = [&](NodeId node) {
    const Share& share = census().Of(node.server);
    return share.tablets_filling >= kFillingPerShardMax * std::ssize(share.shards);
  };
  const auto gives_enough = [&](NodeId node) {
    return census().Of(node.server).shards[node.shard].copying >= kCopyingPerShardMax;
  };
  return copying_ < std::max(shards_, context_.map().servers().size()) &&
         std::ranges::none_of(newcomers, fills_enough) &&
         (errand != Errand::kEvenness || std::ranges::none_of(old, gives_enough));
}

void Plan::Step(std::vector<Target> targets, const std::string& reason) {
  // Each must be at an end of what is left of its stock.
  const Slot first = targets.front().slots.first;
  if (FreeStockAt(first)->slots.first != first) std::ranges::reverse(targets);
  for (const Target& target : targets) {
    Step(*FreeStockAt(target.slots.first), target.slots, target.members, reason);
  }
  steps_counted_ -= targets.size() - 1;
}

void Plan::Step(Stock& stock, SlotRange slots, const Nodes& members, std::string reason) {
  const Tablet& old = *stock.tablet;
  for (const int beside : {slots.first - 1, slots.last + 1}) {
    if (beside < 0 || beside > kAllSlots.last) continue;
    CountBorder(MembersAt(beside), old.members, -1);
    CountBorder(MembersAt(beside), members, 1);
  }
  target_ending_at_[slots.last] = targets_.size();
  targets_.push_back({slots, members, reason});
  ++steps_counted_;

  const size_t newcomers = NotIn(old.members, members).size();
  if (newcomers > 0) {
    ++copying_;
    ++copying_to_balance_;
  }

  Tablet rest{.slots = stock.slots, .members = old.members};
  placement_.census().Remove(rest);
  Tablet piece = Propose(old, slots, members);
  piece.cause = Cause::kBalancer;
  placement_.census().Add(piece);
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
  for (const PlannedMove& step : steps_) {
    context_.events.Add("balancer", "{} go from {} to {}: {}", Describe(step.slots),
                        fmt::join(step.from, ", "), fmt::join(step.to, ", "), step.reason);
  }
  moves.Begin(targets_);
}

}  // namespace gimbal::coordination
