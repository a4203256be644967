// The goal that concerns who answers requests. It goes by shards, since one thread can be saturated
// in a server that is not.

#include <algorithm>
#include <cmath>

#include "coordinator/balance/goals.h"
#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

// Requests a second. Below this on every shard, rates are mostly chance, and hurt nobody.
constexpr double kBusyFrom = 200;
// Evening out slots stops short of making a shard busy, or the two goals would undo each other.
constexpr double kNearlyBusyFrom = 0.75 * kBusyFrom;
// Standard deviations of a second's count of random arrivals.
constexpr double kNoiseDeviations = 3;
// A shard whose requests are this much for one slot cannot be helped by any move.
constexpr double kOneHotSlot = 0.85;
// Of a handover that passes on as many requests. If any handover were better than any copy, a hot
// shard would give its backups slivers, and all its cold tablets, before it parted with a hot slot.
constexpr double kWorthOfACopy = 0.25;
// Of its share. A shard that is less busy copies only what would not make memory uneven.
constexpr double kOutranksMemoryFrom = 1.2;
// Likewise. In a cluster at half of its capacity such a shard is saturated, and cannot wait for
// its other copies to end.
constexpr double kUrgentFrom = 2;

bool IsBusy(const Plan& plan) {
  return std::ranges::any_of(plan.willing(), [&](const ServerInfo* server) {
    return std::ranges::any_of(plan.census().Of(server->id).shards, [](const Share::Shard& shard) {
      return shard.requests >= kBusyFrom;
    });
  });
}

double AmountOf(const Context& context, bool busy, SlotRange slots) {
  return busy ? context.load.Of(slots).recurring_requests : static_cast<double>(slots.Size());
}

Levels LevelsOf(const Plan& plan, double Share::Shard::*amount) {
  std::vector<Levels::Level> levels;
  double total = 0;
  for (const ServerInfo* server : plan.willing()) {
    NodeId id{server->id};
    for (const Share::Shard& shard : plan.census().Of(server->id).shards) {
      levels.push_back({id, shard.*amount, 1});
      total += shard.*amount;
      ++id.shard;
    }
  }
  const bool is_exact = amount == &Share::Shard::slots_owned;
  const double noise = is_exact ? 0 : kNoiseDeviations * std::sqrt(total / levels.size());
  return Levels(std::move(levels), noise);
}

Levels LevelsOf(const Plan& plan, bool busy) {
  return LevelsOf(plan, busy ? &Share::Shard::requests : &Share::Shard::slots_owned);
}

// Looks for one step that takes work off one shard.
class Relief {
 public:
  Relief(Plan& plan, const Levels& levels, const Levels& memory, Levels::Concern concern, bool busy,
         NodeId giver)
      : plan_(plan),
        context_(plan.context()),
        levels_(levels),
        memory_(memory),
        concern_(concern),
        busy_(busy),
        giver_(giver) {
    stocks_ = plan.StocksOn(giver.server);
    std::erase_if(stocks_, [&](auto* stock) { return stock->tablet->Owner() != giver; });
  }

  bool TakeStep() {
    if (busy_ && HasOneHotSlot()) return false;
    ConsiderBackups();
    if (busy_) ConsiderCopying();
    if (stock_ == nullptr) return false;
    const NodeId taker = members_.front();
    plan_.Step(*stock_, cut_.slots, members_,
               fmt::format("{} has {:.2f} of its share of the {}, and {} has {:.2f}",
                           NameOf(giver_), levels_.Ratio(giver_), busy_ ? "requests" : "slots",
                           NameOf(taker), levels_.Ratio(taker)));
    return true;
  }

 private:
  double Amount(SlotRange slots) const { return AmountOf(context_, busy_, slots); }

  bool IsUrgent() const { return levels_.Ratio(giver_) >= kUrgentFrom; }

  bool HasOneHotSlot() const {
    const double limit =
        kOneHotSlot * plan_.census().Of(giver_.server).shards[giver_.shard].requests;
    return std::ranges::any_of(stocks_, [&](const Plan::Stock* stock) {
      return std::ranges::any_of(stock->slots.Each(), [&](Slot slot) {
        return Amount({slot, slot}) >= limit;
      });
    });
  }

  // Handing over to a backup copies nothing.
  void ConsiderBackups() {
    for (Plan::Stock* stock : stocks_) {
      for (const NodeId backup : stock->tablet->members) Consider(*stock, backup);
    }
  }

  void ConsiderCopying() {
    for (const NodeId taker : levels_.Takers()) {
      if (context_.detector.IsShaky(taker.server)) continue;
      for (Plan::Stock* stock : stocks_) {
        if (!NodeOn(stock->tablet->members, taker.server)) Consider(*stock, taker);
      }
    }
  }

  std::string NameOf(NodeId shard) const {
    const ServerInfo& server = context_.Server(shard.server);
    return server.shards == 1 ? server.name
                              : fmt::format("{}'s shard {}", server.name, shard.shard);
  }

  // The backups stay, unless the new owner would be one peer too many. It then brings its own.
  std::optional<Nodes> MembersUnder(NodeId owner, const Tablet& tablet, SlotRange slots) const {
    const Placement& placement = plan_.placement();
    std::optional<Nodes> members = placement.HandOver(tablet, owner);
    if (placement.StrainsPeers(*members)) {
      members = placement.Complete(tablet, slots, {owner}, Placement::Need::kOptional);
    }
    if (!members || Crowding(context_, *members) > Crowding(context_, tablet.members)) return {};
    return members;
  }

  bool MayCopy(const Plan::Stock& stock, SlotRange slots, const Nodes& members) const {
    if (!plan_.MayCopy(stock, slots, members, IsUrgent())) return false;
    const Nodes& old = stock.tablet->members;
    const double weight = plan_.census().Weight(slots);
    return levels_.Ratio(giver_) > kOutranksMemoryFrom ||
           memory_.Tolerates(NotIn(members, old), NotIn(old, members), weight);
  }

  bool WouldBeNearlyBusy(NodeId taker, SlotRange slots) const {
    const double more = context_.load.Of(slots).recurring_requests;
    const double own = plan_.census().Of(taker.server).shards[taker.shard].requests;
    return more > 0 && own + more >= kNearlyBusyFrom;
  }

  void Consider(Plan::Stock& stock, NodeId owner) {
    const Tablet& tablet = *stock.tablet;
    const auto cut = levels_.FindCut(concern_, giver_, owner, stock.slots,
                                     [&](SlotRange slots) { return Amount(slots); });
    if (!cut || (!busy_ && WouldBeNearlyBusy(owner, cut->slots))) return;
    const auto worth_of = [&](size_t copies) {
      // A split has its price: a larger map, and a pause for the remainder too.
      return cut->amount * (cut->slots == stock.slots ? 2 : 1) *
             (copies == 0 ? 1 : kWorthOfACopy / static_cast<double>(copies));
    };
    if (worth_of(Includes(tablet.members, owner) ? 0 : 1) <= worth_) return;
    const std::optional<Nodes> members = MembersUnder(owner, tablet, cut->slots);
    if (!members) return;
    const double worth = worth_of(NotIn(tablet.members, *members).size());
    if (worth <= worth_ || !MayCopy(stock, cut->slots, *members)) return;
    stock_ = &stock;
    cut_ = *cut;
    members_ = *members;
    worth_ = worth;
  }

  Plan& plan_;
  const Context& context_;
  const Levels& levels_;
  const Levels& memory_;
  const Levels::Concern concern_;
  const bool busy_;
  const NodeId giver_;
  std::vector<Plan::Stock*> stocks_;

  // The best step so far.
  Plan::Stock* stock_ = nullptr;
  Levels::Cut cut_;
  Nodes members_;
  double worth_ = 0;
};

}  // namespace

Levels OwnershipLevels(const Plan& plan) { return LevelsOf(plan, IsBusy(plan)); }

double OwnershipOf(const Plan& plan, SlotRange slots) {
  return AmountOf(plan.context(), IsBusy(plan), slots);
}

Levels PresentRequestLevels(const Plan& plan) {
  return LevelsOf(plan, &Share::Shard::requests_now);
}

bool IsOverloaded(const Plan& plan, const Levels& requests, NodeId shard) {
  return requests.Ratio(shard) >= kUrgentFrom && IsBusy(plan);
}

void PlanOwnership(Plan& plan, Levels::Concern concern, Givers givers) {
  const bool busy = IsBusy(plan);
  while (plan.MaySplit()) {
    const Levels levels = LevelsOf(plan, busy);
    const Levels memory = MemoryLevels(plan);
    const auto relieved = [&](NodeId id) {
      const bool may_give = givers == Givers::kAny || (busy && IsOverloaded(plan, levels, id));
      return may_give && Relief(plan, levels, memory, concern, busy, id).TakeStep();
    };
    if (std::ranges::none_of(levels.Givers(), relieved)) return;
  }
}

}  // namespace gimbal::coordination
