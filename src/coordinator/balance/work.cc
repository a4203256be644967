// The goal that concerns how busy the shards are. It goes by shards, since one thread can be
// saturated in a server that is not.
//
// A step must lower the imbalance, which is the sum of the squares of the shards' distances from
// their shares. So under steady load the steps end, and none is worth undoing. Of the steps that
// would help a shard, the one that lowers it most for its price is taken. The one exception is in
// ConsiderPassingOnAHotSlot().

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "coordinator/balance/goals.h"
#include "coordinator/balance/shard_work.h"
#include "coordinator/placement/proposal.h"

namespace gimbal::coordination {
namespace {

// If one slot makes up this fraction of a shard's work, no move can help that shard.
constexpr double kOneHotSlot = 0.85;

// A step that changes no owner, splits nothing and copies nothing would cost 1. A new owner means a
// redirection for every client, and a split means a larger map and a pause for the remainder too.
constexpr double kPriceOfANewOwner = 0.5;
constexpr double kPriceOfASplit = 0.5;
constexpr double kPriceOfACopy = 3;
// Each copy also costs this much, times the fraction of the giver's server's data that it holds.
constexpr double kPriceOfAServersData = 50;
// A step that leaves another shard over its share will need more steps, so its price is this many
// times as high. That pays only for a shard that is far over its own.
constexpr double kPriceOfOvershooting = 3;
// If the best step must wait for copies to end, another is taken only if it is worth at least this
// fraction of the best.
constexpr double kNearlyAsGood = 0.4;

// A step must take at least this fraction of the giver's share off the giver.
constexpr double kReliefMin = 0.02;
// A step may take at most this much of the difference between two shards; all of it would only swap
// them.
constexpr double kDifferenceTakenMax = 0.75;

// A shard passes on a hot slot for which no other has room only if it has at least this multiple of
// its share.
constexpr double kPassesOnAHotSlotFrom = 1.15;

// A step may make memory uneven only if the giver has over this multiple of its share of the work.
constexpr double kOutranksMemoryFrom = 1.1;

// These bound the time that a round takes.
constexpr size_t kStocksTriedMax = 12;
constexpr size_t kTakersTriedMax = 8;
constexpr size_t kGiversWithoutAStepMax = 48;

double Square(double x) { return x * x; }

// Returns the shards that are under their share, idlest first. Those that can begin a copy come
// before all that cannot.
std::vector<NodeId> FindTakers(const Plan& plan, const Levels& levels) {
  std::vector<std::tuple<bool, double, NodeId>> found;
  for (const auto& [id, amount, share] : levels.all()) {
    if (amount >= share || plan.context().detector.IsShaky(id.server)) continue;
    found.emplace_back(!plan.MayFill(id.server), amount / share, id);
  }
  std::ranges::sort(found);
  std::vector<NodeId> takers(found.size());
  std::ranges::transform(found, takers.begin(), [](const auto& one) { return std::get<2>(one); });
  return takers;
}

// Returns the first few takers, each on a different server. Half of the places are kept for the
// giver's zone, since with as many zones as copies only a server of that zone can replace the
// giver.
Nodes ShortList(const Context& context, const std::vector<NodeId>& takers, NodeId giver) {
  Nodes listed;
  size_t far = 0;
  for (const NodeId taker : takers) {
    if (listed.size() == kTakersTriedMax) break;
    if (taker.server == giver.server || NodeOn(listed, taker.server)) continue;
    const bool is_near = context.Server(taker.server).zone == context.Server(giver.server).zone;
    if (is_near || ++far <= kTakersTriedMax / 2) listed.push_back(taker);
  }
  return listed;
}

// Returns the shards that should give up work, busiest first. Under load, a shard that is within
// the narrow band has nothing to give.
std::vector<NodeId> FindGivers(const ShardWork& work, Givers which) {
  const Levels& levels = work.levels();
  std::vector<std::pair<double, NodeId>> found;
  for (const auto& [id, amount, share] : levels.all()) {
    const bool gives = which == Givers::kOverloaded
                           ? work.IsOverloaded(id)
                           : amount > share && (work.is_idle() || levels.IsOff(id));
    if (gives) found.emplace_back(-amount / share, id);
  }
  std::ranges::sort(found);
  std::vector<NodeId> givers(found.size());
  std::ranges::transform(found, givers.begin(), [](const auto& one) { return one.second; });
  return givers;
}

// Looks for one step that takes work off one shard.
class Relief {
 public:
  Relief(Plan& plan, const ShardWork& work, const Levels& memory, Levels::Concern concern,
         const std::vector<NodeId>& takers, NodeId giver)
      : plan_(plan),
        context_(plan.context()),
        work_(work),
        levels_(work.levels()),
        memory_(memory),
        concern_(concern),
        takers_(ShortList(context_, takers, giver)),
        giver_(giver),
        is_pulled_(levels_.IsOff(giver) && concern(giver)) {}

  bool TakeStep() {
    const std::vector<Plan::Stock*> stocks = HeaviestStocks();
    if (std::ranges::any_of(stocks, [&](auto* stock) { return HasOneHotSlot(*stock); }))
      return false;
    for (Plan::Stock* stock : stocks) {
      ConsiderHandovers(*stock);
      if (!work_.is_idle()) ConsiderCopies(*stock);
    }
    if (best_.stock == nullptr && worth_waiting_ == 0) ConsiderPassingOnAHotSlot(stocks);
    if (best_.stock == nullptr || best_.worth < kNearlyAsGood * worth_waiting_) return false;
    plan_.Step(*best_.stock, best_.slots, best_.members, Reason());
    return true;
  }

 private:
  using Changes = std::vector<ShardWork::Change>;

  struct Choice {
    Plan::Stock* stock = nullptr;
    SlotRange slots;
    Nodes members;
    double worth = 0;
  };

  // The part of the slots' work that falls on the giver.
  double WorkOnGiver(const Tablet& tablet, SlotRange slots) const {
    const NodeId member = *NodeOn(tablet.members, giver_.server);
    const bool as_owner = member == tablet.Owner();
    const Work work = work_.Of(slots);
    return (member == giver_ ? work.OnShard(as_owner) : 0) +
           work.Shared(as_owner) / context_.Server(giver_.server).shards;
  }

  std::vector<Plan::Stock*> HeaviestStocks() const {
    std::vector<std::pair<double, Plan::Stock*>> found;
    for (Plan::Stock* stock : plan_.StocksOn(giver_.server)) {
      const double amount = WorkOnGiver(*stock->tablet, stock->slots);
      if (amount > 0) found.emplace_back(-amount, stock);
    }
    std::ranges::stable_sort(found, {}, [](const auto& one) { return one.first; });
    std::vector<Plan::Stock*> stocks;
    for (const auto& [amount, stock] : found | std::views::take(kStocksTriedMax)) {
      stocks.push_back(stock);
    }
    return stocks;
  }

  bool HasOneHotSlot(const Plan::Stock& stock) const {
    const double limit = kOneHotSlot * levels_.Find(giver_)->amount;
    return WorkOnGiver(*stock.tablet, stock.slots) >= limit &&
           std::ranges::any_of(stock.slots.Each(), [&](Slot slot) {
             return WorkOnGiver(*stock.tablet, {slot, slot}) >= limit;
           });
  }

  // Considers making one of the backups the owner, which copies nothing.
  void ConsiderHandovers(Plan::Stock& stock) {
    const Nodes& members = stock.tablet->members;
    if (members.front().server != giver_.server) return;
    for (const NodeId backup : members | std::views::drop(1)) {
      Consider(stock, OwnedBy(backup, members));
    }
  }

  // A taker replaces the giver's server in its role, as the owner or as a backup.
  void ConsiderCopies(Plan::Stock& stock) {
    const Tablet& tablet = *stock.tablet;
    const Placement& placement = plan_.placement();
    const NodeId leaver = *NodeOn(tablet.members, giver_.server);
    bool may_bring_backups = leaver == tablet.Owner();
    for (const NodeId taker : takers_) {
      if (NodeOn(tablet.members, taker.server)) continue;
      Nodes members = tablet.members;
      *std::ranges::find(members, leaver) = taker;
      if (leaver == tablet.Owner()) members = placement.HandOver(tablet, taker);
      if (!placement.StrainsPeers(members)) {
        Consider(stock, members);
      } else if (std::exchange(may_bring_backups, false)) {
        // With the present backups some member would have too many peers, so the taker is tried
        // with backups chosen for it.
        const auto own =
            placement.Complete(tablet, stock.slots, {taker}, Placement::Need::kOptional);
        if (own && !placement.StrainsPeers(*own)) Consider(stock, *own);
      }
    }
    ConsiderReplacingAllThatAreBusy(stock);
  }

  // Reads that are spread over the copies make every member hot. One step can relieve them all.
  void ConsiderReplacingAllThatAreBusy(Plan::Stock& stock) {
    const Nodes& old = stock.tablet->members;
    Nodes members = old;
    const auto* taker = takers_.begin();
    for (NodeId& member : members) {
      if (levels_.Surplus(member) <= 0 || !levels_.IsOff(member)) continue;
      taker =
          std::find_if(taker, takers_.end(), [&](NodeId one) { return !NodeOn(old, one.server); });
      if (taker != takers_.end()) member = *taker++;
    }
    if (NotIn(old, members).size() > 1 && !plan_.placement().StrainsPeers(members)) {
      Consider(stock, members);
    }
  }

  // A shard may own a few hot slots and little else, while no other has the room for one of them.
  // One such slot then goes to a shard that has clearly less work in hot slots, and later steps
  // move cooler slots off that shard.
  void ConsiderPassingOnAHotSlot(const std::vector<Plan::Stock*>& stocks) {
    if (!is_pulled_ || levels_.Ratio(giver_) < kPassesOnAHotSlotFrom) return;
    for (Plan::Stock* stock : stocks) {
      const Tablet& tablet = *stock->tablet;
      const SlotRange slot{stock->slots.first, stock->slots.first};
      const double amount = work_.Of(slot).owner;
      if (tablet.Owner() != giver_ || amount < levels_.Surplus(giver_) / 2) continue;
      const double own = ShareInSlotsOf(amount / 2, giver_);
      Nodes takers = Without(tablet.members, giver_);
      for (const NodeId taker : takers_) {
        if (!NodeOn(tablet.members, taker.server)) takers.push_back(taker);
      }
      for (const NodeId taker : takers) {
        if (levels_.Find(taker) == nullptr) continue;
        const double added = amount / levels_.Find(taker)->share;
        // With a smaller difference, an ordinary step would bring the slot straight back.
        const double difference = levels_.Ratio(giver_) - levels_.Ratio(taker);
        if (difference <= (2 - 1 / kDifferenceTakenMax) * added) continue;
        if (ShareInSlotsOf(amount / 2, taker) + added / kDifferenceTakenMax > own) continue;
        const Nodes members = plan_.placement().HandOver(tablet, taker);
        if (plan_.placement().StrainsPeers(members) ||
            Crowding(context_, members) > Crowding(context_, tablet.members) ||
            !MemoryAllows(*stock, slot, members) ||
            !plan_.MayCopy(*stock, slot, members, /*urgent=*/false)) {
          continue;
        }
        best_ = {stock, slot, members};
        return;
      }
    }
  }

  // Returns the work of the shard's owned slots that each have at least `least`, as a fraction of
  // its share.
  double ShareInSlotsOf(double least, NodeId shard) const {
    double sum = 0;
    for (const Tablet& tablet : context_.map().tablets()) {
      if (FinalMembers(tablet).front() != shard) continue;
      for (const Slot slot : tablet.slots.Each()) {
        const double amount = work_.Of({slot, slot}).owner;
        if (amount >= least) sum += amount;
      }
    }
    return sum / levels_.Find(shard)->share;
  }

  // Finds the part of the stock, at one end or all of it, that had best go to these members.
  void Consider(Plan::Stock& stock, const Nodes& members) {
    const Nodes& old = stock.tablet->members;
    const std::optional<Changes> changes = work_.ChangesOf(old, members);
    if (!changes) return;
    const auto copies = static_cast<double>(NotIn(old, members).size());
    if (copies > 0 && Crowding(context_, members) > Crowding(context_, old)) return;
    const double weight_of_a_slot = plan_.census().Weight(stock.slots) / stock.slots.Size() /
                                    plan_.census().Of(giver_.server).weight;

    const auto consider = [&](SlotRange slots, const Work& work) {
      const double price =
          1 + (members.front() != old.front() ? kPriceOfANewOwner : 0) +
          (slots != stock.slots ? kPriceOfASplit : 0) +
          copies * (kPriceOfACopy + kPriceOfAServersData * weight_of_a_slot * slots.Size());
      const double worth = GainOf(*changes, work) / price;
      if (worth <= best_.worth || (copies > 0 && !MemoryAllows(stock, slots, members))) return;
      if (plan_.MayCopy(stock, slots, members, work_.IsOverloaded(giver_))) {
        best_ = {&stock, slots, members, worth};
      } else {
        worth_waiting_ = std::max(worth_waiting_, worth);
      }
    };
    Work back = work_.Of(stock.slots);
    consider(stock.slots, back);
    Work front;
    for (Slot last = stock.slots.first; last < stock.slots.last; ++last) {
      const Work one = work_.Of({last, last});
      front.Add(one);
      back.Add(one, -1);
      consider({stock.slots.first, last}, front);
      consider({static_cast<Slot>(last + 1), stock.slots.last}, back);
    }
  }

  // By how much the changes would lower the imbalance; 0 if they are no use to the giver.
  double GainOf(const Changes& changes, const Work& work) const {
    const double ratio = levels_.Ratio(giver_);
    double gain = 0;
    double relief = 0;
    bool overshoots = false;
    bool is_wanted = is_pulled_;
    for (const ShardWork::Change& change : changes) {
      const double after = change.RatioAfter(work);
      gain += change.share * (Square(change.ratio - 1) - Square(after - 1));
      if (change.shard == giver_) relief = change.ratio - after;
      if (after <= change.ratio) continue;
      if (after - change.ratio > kDifferenceTakenMax * (ratio - change.ratio)) return 0;
      overshoots |= after > 1 + Levels::kStopWithin;
      is_wanted =
          is_wanted || (change.ratio < 1 && concern_(change.shard) && levels_.IsOff(change.shard));
    }
    overshoots |= ratio - relief < 1 - Levels::kSacrificeMax;
    if (relief < kReliefMin || !is_wanted) return 0;
    return overshoots ? gain / kPriceOfOvershooting : gain;
  }

  // Relieving a busy shard matters more than keeping memory even. But uneven memory may leave a new
  // member short of it only if the giver is overloaded.
  bool MemoryAllows(const Plan::Stock& stock, SlotRange slots, const Nodes& members) const {
    if (!plan_.Fits(stock, slots, members)) return false;
    const Nodes& old = stock.tablet->members;
    const Nodes joiners = NotIn(old, members);
    const double size = plan_.census().memory().SizeOf(slots);
    const auto is_short = [&](NodeId node) { return plan_.IsShortOfMemory(node.server, size); };
    return work_.IsOverloaded(giver_) ||
           (levels_.Ratio(giver_) > kOutranksMemoryFrom &&
            std::ranges::none_of(joiners, is_short)) ||
           memory_.Tolerates(NotIn(members, old), joiners, plan_.census().Weight(slots));
  }

  std::string Reason() const {
    const Nodes joiners = NotIn(best_.stock->tablet->members, best_.members);
    const NodeId taker = joiners.empty() ? best_.members.front() : joiners.front();
    return fmt::format("{} has {:.2f} of its share of the {}, and {} has {:.2f}", NameOf(giver_),
                       levels_.Ratio(giver_), work_.is_idle() ? "slots" : "work", NameOf(taker),
                       levels_.Ratio(taker));
  }

  std::string NameOf(NodeId shard) const {
    const ServerInfo& server = context_.Server(shard.server);
    return server.shards == 1 ? server.name
                              : fmt::format("{}'s shard {}", server.name, shard.shard);
  }

  Plan& plan_;
  const Context& context_;
  const ShardWork& work_;
  const Levels& levels_;
  const Levels& memory_;
  const Levels::Concern concern_;
  const Nodes takers_;
  const NodeId giver_;
  // Whether the step is for the giver's own sake. If not, the giver gives only to a shard that has
  // been far under its share.
  const bool is_pulled_;

  Choice best_;
  // The worth of the best step that may not begin yet.
  double worth_waiting_ = 0;
};

}  // namespace

void PlanWork(Plan& plan, Levels::Concern concern, Givers givers) {
  std::set<NodeId> without_a_step;
  for (bool stepped = true; stepped && plan.MaySplit();) {
    const ShardWork work(plan);
    const Levels memory = MemoryLevels(plan);
    const std::vector<NodeId> takers = FindTakers(plan, work.levels());
    stepped = false;
    for (const NodeId giver : FindGivers(work, givers)) {
      if (without_a_step.contains(giver)) continue;
      stepped = Relief(plan, work, memory, concern, takers, giver).TakeStep();
      if (stepped) break;
      without_a_step.insert(giver);
      if (without_a_step.size() == kGiversWithoutAStepMax) return;
    }
  }
}

}  // namespace gimbal::coordination
