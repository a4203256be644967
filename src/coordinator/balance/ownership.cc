// The goal that concerns who answers requests.

#include <algorithm>
#include <cmath>

#include "coordinator/balance/goals.h"

namespace gimbal::coordination {
namespace {

// Requests a second. Below this on every server, rates are mostly chance, and hurt nobody.
constexpr double kBusyFrom = 200;
// Standard deviations of a second's count of random arrivals.
constexpr double kNoiseDeviations = 4;
// A server whose requests are this much for one slot cannot be helped by any move.
constexpr double kOneHotSlot = 0.85;

double BusiestServer(const Plan& plan) {
  double busiest = 0;
  for (const ServerInfo* server : plan.willing()) {
    busiest = std::max(busiest, plan.census().Of(server->id).requests);
  }
  return busiest;
}

Levels LevelsOf(const Plan& plan, bool busy) {
  return {plan, [&](const Share& share) { return busy ? share.requests : share.slots_owned; },
          [](const ServerInfo& server) { return static_cast<double>(server.shards); },
          busy ? kNoiseDeviations * std::sqrt(BusiestServer(plan)) : 0};
}

// Looks for one step that takes work off one server.
class Relief {
 public:
  Relief(Plan& plan, const Levels& levels, bool busy, ServerId giver)
      : plan_(plan), context_(plan.context()), levels_(levels), busy_(busy), giver_(giver) {
    stocks_ = plan.StocksOn(giver);
    std::erase_if(stocks_, [&](auto* stock) { return stock->tablet->Owner().server != giver; });
  }

  bool TakeStep() {
    if (busy_ && HasOneHotSlot()) return false;
    ConsiderBackups();
    if (stock_ == nullptr && busy_) ConsiderCopying();
    if (stock_ == nullptr) return false;
    const ServerId taker = members_.front().server;
    plan_.Step(*stock_, cut_.slots, members_, /*urgent=*/true,
               fmt::format("{} has {:.2f} of its share of the {}, and {} has {:.2f}",
                           context_.Server(giver_).name, levels_.Ratio(giver_),
                           busy_ ? "requests" : "slots", context_.Server(taker).name,
                           levels_.Ratio(taker)));
    return true;
  }

 private:
  double Amount(SlotRange slots) const {
    return busy_ ? context_.load.Of(slots).Requests() : static_cast<double>(slots.Size());
  }

  bool HasOneHotSlot() const {
    const double limit = kOneHotSlot * plan_.census().Of(giver_).requests;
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
    for (const ServerId taker : levels_.Takers()) {
      if (context_.links.IsShaky(taker)) continue;
      for (Plan::Stock* stock : stocks_) {
        Consider(*stock, plan_.placement().OwnerShard(taker, *stock->tablet));
      }
      if (stock_ != nullptr) return;
    }
  }

  void Consider(Plan::Stock& stock, NodeId owner) {
    const Tablet& tablet = *stock.tablet;
    const auto cut = levels_.FindCut(giver_, owner.server, stock.slots,
                                     [&](SlotRange slots) { return Amount(slots); });
    if (!cut) return;
    // A split has its price: a larger map, and a pause for the remainder too.
    const double worth = cut->amount * (cut->slots == stock.slots ? 2 : 1);
    if (worth <= worth_) return;
    if (!Includes(tablet.members, owner) && !plan_.MayCopyTo(owner.server, cut->slots)) return;
    const Nodes members = plan_.placement().HandOver(tablet, owner);
    if (Crowding(context_, members) > Crowding(context_, tablet.members)) return;
    stock_ = &stock;
    cut_ = *cut;
    members_ = members;
    worth_ = worth;
  }

  Plan& plan_;
  const Context& context_;
  const Levels& levels_;
  const bool busy_;
  const ServerId giver_;
  std::vector<Plan::Stock*> stocks_;

  // The best step so far.
  Plan::Stock* stock_ = nullptr;
  Levels::Cut cut_;
  Nodes members_;
  double worth_ = 0;
};

}  // namespace

Levels OwnershipLevels(const Plan& plan) {
  return LevelsOf(plan, BusiestServer(plan) >= kBusyFrom);
}

void PlanOwnership(Plan& plan) {
  const bool busy = BusiestServer(plan) >= kBusyFrom;
  while (plan.MayStep()) {
    const Levels levels = LevelsOf(plan, busy);
    const auto relieved = [&](ServerId id) { return Relief(plan, levels, busy, id).TakeStep(); };
    if (std::ranges::none_of(levels.Givers(), relieved)) return;
  }
}

}  // namespace gimbal::coordination
