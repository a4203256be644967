#include "coordinator/balance/hot_key_relief.h"

#include <algorithm>
#include <ranges>

#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

constexpr Duration kLookInterval = 50ms;
// By then the reports show what the last handovers did.
constexpr Duration kReliefShowsWithin = 750ms;
// A shard that is denied its CPU looks saturated too, and under uneven traffic it always has some
// keys that are hotter than the rest. So only a key that is new, and no chance of the sampling, is
// acted on at once: with this much work, and this many times what its slot has had.
constexpr Duration kSaturatedFor = 3s;
constexpr double kSuddenWorkMin = 1000;
constexpr double kSuddenFactor = 3;
// A costly key looks like little work to the other goals, which would soon give the slots back.
constexpr Duration kKeptFreeFor = 1min;

// Of the saturated shards' work. With less, the hot keys are not the cause.
constexpr double kHotShareMin = 0.25;
// Of the work of a server's hottest slot.
constexpr double kNearlyAsHot = 0.25;
// So that relieving one server does not saturate the next.
constexpr double kLoadOfAnHeirMax = 0.75;
// Nothing says how much more an heir's link would carry. So in one relief it gets only this share
// of the slow server's work.
constexpr double kShareOfAnHeirMax = 0.08;

}  // namespace

// Takes as much work off one server as its hot keys have brought, or all else that it owns.
class HotKeyRelief::Shedding {
 public:
  // `taken` is the load that this round's handovers add to each thread of an heir.
  Shedding(Plan& plan, ServerId id, const Heat& heat, std::map<ServerId, double>& taken)
      : plan_(plan), context_(plan.context()), id_(id), heat_(heat), taken_(taken) {}

  // Returns false if the keys are not what saturates the server.
  bool Run() {
    for (const double work : heat_.work | std::views::values) to_shed_ += work;
    double all = 0;
    double of_saturated = 0;
    for (const Tablet& tablet : context_.map().tablets()) {
      if (tablet.Owner().server != id_) continue;
      all += WorkOf(tablet.slots);
      if (IsSaturated(tablet)) of_saturated += WorkOf(tablet.slots);
    }
    if (heat_.excess > 0) to_shed_ = heat_.excess * all;
    piece_ = kShareOfAnHeirMax * all;
    if (all == 0 || (heat_.excess == 0 && to_shed_ < kHotShareMin * of_saturated)) return false;
    load_of_work_ = MeanLoadOf(id_) * context_.Server(id_).shards / all;
    const std::string& name = context_.Server(id_).name;
    reason_ = heat_.hottest ? fmt::format("a hot key in slot {} saturates {}", *heat_.hottest, name)
                            : name + " is slow, and has more to do than the others";

    std::vector<Plan::Stock*> stocks = plan_.StocksOn(id_);
    std::erase_if(stocks, [&](const auto* stock) { return stock->tablet->Owner().server != id_; });
    std::ranges::stable_partition(stocks,
                                  [&](const auto* stock) { return IsSaturated(*stock->tablet); });
    for (Plan::Stock* stock : stocks) {
      while (!stock->used_up && HandOver(*stock, HeadOf(stock->slots))) {
      }
      while (!stock->used_up && HandOver(*stock, TailOf(stock->slots))) {
      }
    }
    return true;
  }

 private:
  bool IsSaturated(const Tablet& tablet) const {
    return heat_.saturated_shards.contains(tablet.Owner().shard);
  }

  // Each is one hot slot, or all the slots up to one.
  SlotRange HeadOf(SlotRange slots) const {
    if (heat_.excess > 0) return PieceOf(slots);
    const auto hot = heat_.work.lower_bound(slots.first);
    if (hot == heat_.work.end() || hot->first > slots.last) return slots;
    return {slots.first, static_cast<Slot>(std::max<int>(slots.first, hot->first - 1))};
  }
  SlotRange TailOf(SlotRange slots) const {
    if (heat_.excess > 0 || HeadOf(slots) == slots) return HeadOf(slots);
    const Slot hot = std::prev(heat_.work.upper_bound(slots.last))->first;
    return {static_cast<Slot>(std::min<int>(slots.last, hot + 1)), slots.last};
  }

  SlotRange PieceOf(SlotRange slots) const {
    double work = 0;
    for (const Slot slot : slots.Each()) {
      if ((work += WorkOf({slot, slot})) >= piece_) return {slots.first, slot};
    }
    return slots;
  }

  double WorkOf(SlotRange slots) const {
    double work = WorkAtOwner(context_.load.Of(slots).traffic);
    for (const auto& [slot, of_keys] : heat_.work) {
      if (!slots.Contains(slot)) continue;
      work += std::max(0.0, of_keys - WorkAtOwner(context_.load.Of({slot, slot}).traffic));
    }
    return work;
  }

  // Connections are spread over a server's threads, and most of a request's cost with them.
  double MeanLoadOf(ServerId id) const {
    const uint16_t shards = context_.Server(id).shards;
    double sum = 0;
    for (uint16_t i = 0; i < shards; ++i) sum += context_.latencies.LoadOf({id, i});
    return sum / shards;
  }

  bool HandOver(Plan::Stock& stock, SlotRange slots) {
    if (to_shed_ <= 0 || (heat_.hottest && slots.Contains(*heat_.hottest))) return false;
    if (slots != stock.slots && !plan_.HasRoomForATablet()) return false;
    const Tablet& tablet = *stock.tablet;
    const double work = WorkOf(slots);
    Nodes heirs = Without(tablet.members, tablet.Owner());
    std::ranges::stable_sort(
        heirs, {}, [&](NodeId heir) { return plan_.census().RankAsHeir(heir.server, tablet); });
    for (const NodeId heir : heirs) {
      const double taken =
          taken_[heir.server] + work * load_of_work_ / context_.Server(heir.server).shards;
      const double load = std::max(MeanLoadOf(heir.server), context_.latencies.LoadOf(heir));
      if (load + taken > kLoadOfAnHeirMax || !plan_.MayTakeMore(heir.server)) continue;
      if (context_.IsFull(heir.server) || (heat_.excess > 0 && given_[heir.server] > piece_ / 2))
        continue;
      given_[heir.server] += work;
      taken_[heir.server] = taken;
      to_shed_ -= work;
      plan_.Step(stock, slots, OwnedBy(heir, tablet.members), reason_);
      return true;
    }
    return false;
  }

  Plan& plan_;
  const Context& context_;
  const ServerId id_;
  const Heat& heat_;
  std::map<ServerId, double>& taken_;
  double to_shed_ = 0;
  double piece_ = 0;
  std::map<ServerId, double> given_;
  // The share of one thread's time that a unit of work takes.
  double load_of_work_ = 0;
  std::string reason_;
};

std::map<ServerId, HotKeyRelief::Heat> HotKeyRelief::FindHeat() const {
  std::map<ServerId, Heat> found;
  for (const ShardsHotKey& key : context_.latencies.HotKeys(Latencies::kLoadWindow)) {
    const Tablet* tablet = context_.map().FindTablet(key.slot);
    if (tablet == nullptr || tablet->Owner() != key.shard || !context_.map().balancer_on())
      continue;
    found[key.shard.server].work[key.slot] += WorkAtOwner(key.traffic);
  }
  for (auto& [id, heat] : found) {
    const auto hottest = std::ranges::max(heat.work | std::views::values);
    std::erase_if(heat.work,
                  [&](const auto& slot) { return slot.second < kNearlyAsHot * hottest; });
    for (const auto& [slot, work] : heat.work) {
      if (work == hottest) heat.hottest = slot;
    }
    const double usual = WorkAtOwner(context_.load.Of({*heat.hottest, *heat.hottest}).traffic);
    heat.is_sudden = hottest >= std::max(kSuddenWorkMin, kSuddenFactor * usual);
    for (uint16_t i = 0; i < context_.Server(id).shards; ++i) {
      if (context_.latencies.IsSaturated({id, i})) heat.saturated_shards.insert(i);
    }
  }
  for (const auto& [id, excess] : context_.detector.paces().excesses())
    found[id] = {.excess = excess};
  return found;
}

bool HotKeyRelief::Observe() {
  const Instant now = context_.clock.Now();
  if (now < next_look_) return false;
  next_look_ = now + kLookInterval;
  heat_ = FindHeat();
  const auto earlier = std::exchange(due_at_, {});
  for (const auto& [id, heat] : heat_) {
    if ((heat.excess == 0 && heat.saturated_shards.empty()) || !context_.map().IsLive(id)) continue;
    const Instant due = earlier.contains(id) ? earlier.at(id) : now + kSaturatedFor;
    const bool is_plain = heat.excess > 0 || heat.is_sudden;
    due_at_[id] = is_plain && due > now + kReliefShowsWithin ? now : due;
  }
  std::erase_if(relieved_at_, [&](const auto& entry) {
    return !heat_.contains(entry.first) || now >= entry.second + kKeptFreeFor;
  });
  std::erase_if(slow_at_, [&](const auto& entry) { return now >= entry.second + kKeptFreeFor; });
  return std::ranges::any_of(due_at_, [&](const auto& entry) { return entry.second <= now; });
}

void HotKeyRelief::KeepFreeIn(Plan& plan) const {
  for (const ServerId id : relieved_at_ | std::views::keys) plan.KeepFree(id);
  for (const ServerId id : slow_at_ | std::views::keys) plan.KeepFree(id);
}

void HotKeyRelief::AddTo(Plan& plan) {
  KeepFreeIn(plan);
  std::map<ServerId, double> taken;
  for (auto& [id, due] : due_at_) {
    if (due > context_.clock.Now()) continue;
    due = context_.clock.Now() + kReliefShowsWithin;
    const Heat& heat = heat_.at(id);
    if (!Shedding(plan, id, heat, taken).Run()) continue;
    (heat.excess > 0 ? slow_at_ : relieved_at_)[id] = context_.clock.Now();
    plan.KeepFree(id);
  }
}

}  // namespace gimbal::coordination
