#include "coordinator/balance/step_search.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "base/marks.h"
#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

// Costs are in shares: a unit that is far over its share of the data costs 1 for each share more.

// Unevenness costs by its square up to these deviations, and in proportion beyond them. So nothing
// is gained by making a second unit far too busy in order to relieve a first.
constexpr double kFarOver = 0.1;
constexpr double kFarUnder = 0.2;
constexpr std::array<double, kQuantities> kWeightsAmongServers = {1.25, 1, 0.75};
// Shards have one pool of memory, so their data matters only for the time that a repair takes.
constexpr std::array<double, kQuantities> kWeightsAmongShards = {2, 0.25, 0};

// The price of a step: for each share of work that is redirected, for each share of data that is
// copied, for its pause, and for a pause of the rest of a tablet.
constexpr std::array<double, kQuantities> kPriceOfMoving = {0.3, 0.4, 0};
constexpr double kPriceOfAStep = 0.002;
constexpr double kPriceOfASplit = 0.001;
// Times the square of a unit's peers.
constexpr double kCostOfPeers = 0.0002;
// Of its share. Only to relieve a server as full as this may anyone get too many peers.
constexpr double kOutranksPeersFrom = 1.25;

// A run is cut only at intervals of this much of a unit's share.
constexpr double kCutsApart = 0.015;
// Standard deviations of a second's count, by random arrivals or by a server's wavering.
constexpr double kNoiseDeviations = 3;
// Of a shard's mean work. Finer dealing cuts tablets up, and gives each shard more peers.
constexpr double kShardsMayDifferBy = 0.08;
// Checking a run's new units takes about as long as judging so many cuts.
constexpr size_t kEffortOfATarget = 20;

double Unevenness(double ratio) {
  const double far = ratio > 1 ? kFarOver : kFarUnder;
  const double off = std::abs(ratio - 1);
  return off < far ? off * off / (2 * far) : off - far / 2;
}

template <typename Counted>
Levels::Level LevelOf(const Plan& plan, Quantity quantity, NodeId id, const Counted& counted,
                      double capacity) {
  const Census& census = plan.census();
  // No step can move less than a slot.
  if (quantity == kData) return {id, counted.weight, capacity, census.total().weight / kSlotCount};
  const double work = quantity == kWork ? counted.work : counted.owners_work;
  const double chance = kNoiseDeviations * census.DeviationOf(work);
  return {id, work, capacity, std::max(chance, census.total().as_owner / kSlotCount),
          kNoiseDeviations * plan.context().load.WaveringOf(id.server)};
}

}  // namespace

Levels LevelsOfServers(const Plan& plan, Quantity quantity) {
  std::vector<Levels::Level> levels;
  for (const ServerInfo* server : plan.willing()) {
    const double capacity =
        quantity != kData ? server->shards : plan.census().Of(server->id).budget;
    levels.push_back(LevelOf(plan, quantity, {server->id}, plan.census().Of(server->id), capacity));
  }
  return Levels(std::move(levels));
}

Levels LevelsOfShards(const Plan& plan, const Servers& servers, Quantity quantity) {
  std::vector<Levels::Level> levels;
  for (const ServerInfo* server : servers) {
    const Share& share = plan.census().Of(server->id);
    // So that a shard's share of the work is that of its own server's.
    const double capacity = quantity == kWork ? std::max(0.0, share.work) / server->shards : 1;
    for (uint16_t i = 0; i < server->shards; ++i) {
      Levels::Level& level =
          levels.emplace_back(LevelOf(plan, quantity, {server->id, i}, share.shards[i], capacity));
      if (quantity != kWork) continue;
      level.noise = std::max(level.noise, kShardsMayDifferBy * plan.census().work_of_a_shard());
    }
  }
  return Levels(std::move(levels));
}

StepSearch::StepSearch(Plan& plan, const ServerInfo* within)
    : plan_(plan),
      context_(plan.context()),
      within_(within),
      levels_(within == nullptr
                  ? std::array{LevelsOfServers(plan, kWork), LevelsOfServers(plan, kData),
                               LevelsOfServers(plan, kOwnersWork)}
                  : std::array{LevelsOfShards(plan, {within}, kWork),
                               LevelsOfShards(plan, {within}, kData),
                               LevelsOfShards(plan, {within}, kOwnersWork)}) {}

bool StepSearch::Level(NodeId unit, Quantity quantity) {
  const Levels& levels = levels_[quantity];
  if (!levels.IsOff(unit)) return false;
  const bool gives = levels.Ratio(unit) > 1;
  purpose_ = {unit, quantity, gives ? -1 : 1};
  const std::vector<NodeId> takers = gives ? levels.Takers() : std::vector{unit};
  const std::vector<Nodes> teams = TeamsOwnedBy(takers);
  for (const Run& run : gives ? RunsOf({unit}, std::nullopt) : RunsOf(levels.Givers(), unit)) {
    for (const Nodes& to : TargetsFor(run, takers)) Consider(run, to);
    for (const Nodes& to : teams) Consider(run, to);
  }
  return TakeTheBest();
}

bool StepSearch::Gather(Slot slot) {
  if (plan_.FreeStockAt(slot) == nullptr) return false;
  purpose_.reset();
  const Run run = RunAt(slot);
  for (const Nodes& to : TargetsFor(run, {})) Consider(run, to);
  return TakeTheBest();
}

NodeId StepSearch::UnitOf(NodeId member) const {
  return within_ != nullptr && member.server == within_->id ? member : NodeId{member.server};
}

Nodes StepSearch::UnitsAt(Slot slot) const {
  Nodes units = plan_.MembersAt(slot);
  for (NodeId& unit : units) unit = UnitOf(unit);
  return units;
}

StepSearch::Run StepSearch::RunAt(Slot slot) const {
  Run run{.slots = plan_.FreeStockAt(slot)->slots, .units = UnitsAt(slot), .tablets = 1};
  const auto extend = [&](Slot next, Nodes& neighbours) {
    neighbours = UnitsAt(next);
    const Plan::Stock* stock = plan_.FreeStockAt(next);
    if (stock == nullptr || !IsSameTeam(neighbours, run.units)) return false;
    neighbours.clear();
    run.slots = {std::min(run.slots.first, stock->slots.first),
                 std::max(run.slots.last, stock->slots.last)};
    ++run.tablets;
    return true;
  };
  while (run.slots.first > 0 && extend(run.slots.first - 1, run.before)) {
  }
  while (run.slots.last < kAllSlots.last && extend(run.slots.last + 1, run.after)) {
  }

  const double units = within_ == nullptr ? plan_.willing().size() : plan_.shards();
  const Burden& total = plan_.census().total();
  Prefix prefix{.end = run.slots.first};
  run.prefixes.push_back(prefix);
  while (prefix.end <= run.slots.last) {
    const SlotRange tablet = plan_.FreeStockAt(prefix.end)->slots;
    for (const Slot each : tablet.Each()) {
      prefix = {each + 1U, prefix.burden + plan_.BurdenOf(each), each != tablet.last};
      const Burden since = prefix.burden - run.prefixes.back().burden;
      const double part =
          std::max(since.as_owner / total.as_owner, since.weight / total.weight / kCopies);
      if (!prefix.splits_a_tablet || part * units >= kCutsApart) run.prefixes.push_back(prefix);
    }
  }
  plan_.Spend(kEffortOfATarget * run.tablets + run.slots.Size() / 4);
  return run;
}

// With `beside`, also that unit's own runs and their neighbours.
std::vector<StepSearch::Run> StepSearch::RunsOf(const std::vector<NodeId>& units,
                                                std::optional<NodeId> beside) const {
  std::set<Slot> slots;
  const auto add = [&](NodeId unit, bool with_neighbours) {
    for (const Plan::Stock* stock : plan_.StocksOn(unit.server)) {
      if (UnitOf(*NodeOn(stock->tablet->members, unit.server)) != unit) continue;
      slots.insert(stock->slots.first);
      if (!with_neighbours) continue;
      if (stock->slots.first > 0) slots.insert(stock->slots.first - 1);
      if (stock->slots.last < kAllSlots.last) slots.insert(stock->slots.last + 1);
    }
  };
  for (const NodeId unit : units) add(unit, false);
  if (beside) add(*beside, true);
  std::vector<Run> runs;
  for (const Slot slot : slots) {
    const bool is_known = !runs.empty() && runs.back().slots.Contains(slot);
    if (!is_known && plan_.FreeStockAt(slot) != nullptr) runs.push_back(RunAt(slot));
  }
  return runs;
}

// Slots that go to a team which exists already are copied up to three times, but add no peers.
std::vector<Nodes> StepSearch::TeamsOwnedBy(const std::vector<NodeId>& takers) const {
  std::vector<Nodes> teams;
  if (within_ != nullptr) return teams;
  for (const NodeId taker : takers) {
    for (const Plan::Stock* stock : plan_.StocksOn(taker.server)) {
      if (stock->tablet->Owner().server != taker.server) continue;
      Nodes team = UnitsAt(stock->slots.first);
      std::sort(team.begin() + 1, team.end());
      if (std::ranges::count(teams, team) == 0) teams.push_back(std::move(team));
    }
  }
  return teams;
}

std::vector<Nodes> StepSearch::TargetsFor(const Run& run, const std::vector<NodeId>& takers) const {
  std::vector<Nodes> targets;
  const auto substitute = [&](NodeId leaver, NodeId taker) {
    std::ranges::replace(targets.emplace_back(run.units), leaver, taker);
  };
  if (within_ != nullptr) {
    const std::optional<NodeId> leaver = NodeOn(run.units, within_->id);
    if (!leaver) return targets;
    for (const NodeId taker : takers) substitute(*leaver, taker);
    for (const Nodes* neighbours : {&run.before, &run.after}) {
      if (const auto taker = NodeOn(*neighbours, within_->id)) substitute(*leaver, *taker);
    }
    return targets;
  }
  targets = {run.before, run.after};
  for (const NodeId backup : run.units) targets.push_back(OwnedBy(backup, run.units));
  for (const NodeId taker : takers) {
    if (Includes(run.units, taker)) continue;
    for (const NodeId leaver : run.units) {
      substitute(leaver, taker);
      if (leaver != run.units.front()) targets.push_back(OwnedBy(taker, targets.back()));
    }
  }
  return targets;
}

bool StepSearch::IsAllowed(const Run& run, const Nodes& to) const {
  const Nodes newcomers = NotIn(run.units, to);
  const auto is_unfit = [&](NodeId unit) {
    return (within_ == nullptr && !plan_.MayTakeMore(unit.server)) ||
           context_.FitnessOf(unit.server).contact > Contact::kSteady;
  };
  const ServerId owner = to.front().server;
  if (owner != run.units.front().server && !plan_.MayTakeMore(owner)) return false;
  if (std::ranges::any_of(newcomers, is_unfit)) return false;
  if (within_ != nullptr || newcomers.empty()) return true;

  const Placement& placement = plan_.placement();
  const bool outranks_peers = purpose_ && purpose_->quantity == kData &&
                              levels_[kData].Ratio(purpose_->unit) >= kOutranksPeersFrom;
  return Crowding(context_, to) <= Crowding(context_, run.units) &&
         (!placement.AreNeighbours(to) || placement.AreNeighbours(run.units)) &&
         (outranks_peers || !placement.StrainsPeers(to)) && !context_.detector.AnyBroken(to);
}

StepSearch::Changes StepSearch::ChangesOf(const Nodes& from, const Nodes& to) const {
  Nodes all = NotIn(from, to);
  all.insert(all.end(), from.begin(), from.end());
  Changes changes;
  for (const NodeId unit : all) {
    const int owns = int{unit == to.front()} - int{unit == from.front()};
    const int backs = int{Includes(to, unit)} - int{Includes(from, unit)} - owns;
    const Change change{
        unit,
        owns,
        backs,
        {levels_[kWork].Find(unit), levels_[kData].Find(unit), levels_[kOwnersWork].Find(unit)},
        within_ != nullptr};
    if ((owns != 0 || backs != 0) && change.levels[kWork] != nullptr) changes.push_back(change);
  }
  return changes;
}

double StepSearch::CostOfPeers(const Run& run, const Nodes& to, bool is_whole) const {
  if (within_ != nullptr) return 0;
  Nodes all = NotIn(run.units, to);
  all.insert(all.end(), run.units.begin(), run.units.end());
  double cost = 0;
  for (const NodeId unit : all) {
    const std::map<ServerId, int>& peers = plan_.census().Of(unit.server).peers;
    double count = peers.size();
    for (const NodeId other : Without(all, unit)) {
      const auto pairs = [&](const Nodes& in) { return Includes(in, unit) && Includes(in, other); };
      const auto shared = peers.find(other.server);
      if (shared == peers.end()) {
        if (pairs(to)) ++count;
      } else if (is_whole && pairs(run.units) && !pairs(to) && shared->second == run.tablets) {
        --count;
      }
    }
    cost += kCostOfPeers * (count * count - static_cast<double>(peers.size() * peers.size()));
  }
  return cost;
}

double StepSearch::CostOfRuns(const Run& run, SlotRange slots, const Nodes& to) const {
  int added = 0;
  for (const Nodes* beside : {slots.first == run.slots.first ? &run.before : &run.units,
                              slots.last == run.slots.last ? &run.after : &run.units}) {
    added += int{IsSameTeam(*beside, run.units)} - int{IsSameTeam(*beside, to)};
  }
  return within_ == nullptr ? plan_.ranges().CostOf(added) : plan_.tablets().CostOf(added);
}

// Less the price of what is moved.
double StepSearch::GainInEvenness(const Changes& changes, const Burden& burden) const {
  const auto& weights = within_ == nullptr ? kWeightsAmongServers : kWeightsAmongShards;
  double gain = 0;
  for (const Change& change : changes) {
    for (const Quantity quantity : {kWork, kData, kOwnersWork}) {
      const Levels::Level& level = *change.levels[quantity];
      const double ratio = level.amount / level.share;
      const double more = change.Amount(quantity, burden) / level.share;
      gain += weights[quantity] * (Unevenness(ratio) - Unevenness(ratio + more)) -
              kPriceOfMoving[quantity] * std::max(0.0, more);
    }
  }
  return gain;
}

// Notes the best of the run's beginnings and ends that could go to those units.
void StepSearch::Consider(const Run& run, const Nodes& to) {
  if (to.empty() || IsSameTeam(run.units, to)) return;
  plan_.Spend(kEffortOfATarget);
  const Changes changes = ChangesOf(run.units, to);
  const Burden& whole = run.prefixes.back().burden;
  const auto serves = [&](SlotRange slots, const Burden& burden) {
    if (!purpose_) return CostOfRuns(run, slots, to) < 0;
    const auto* own = std::ranges::find(changes, purpose_->unit, &Change::unit);
    return own != changes.end() && purpose_->sign * own->Amount(purpose_->quantity, burden) > 0;
  };
  if (!serves(run.slots, whole) || !IsAllowed(run, to)) return;

  // Or the other goals would undo it, and the map would have grown again.
  for (const Change& change : purpose_ || within_ != nullptr ? Changes() : changes) {
    for (const Quantity quantity : {kWork, kData, kOwnersWork}) {
      Levels::Level after = *change.levels[quantity];
      after.amount += change.Amount(quantity, whole);
      if (Levels::IsFar(after) && !Levels::IsFar(*change.levels[quantity])) return;
    }
  }

  double room = whole.bytes;
  for (const NodeId newcomer : NotIn(run.units, to)) {
    room = std::min(room, plan_.census().memory().Room(newcomer.server));
  }
  Candidate best{.from = run.units, .to = to};
  const auto judge = [&](SlotRange slots, const Burden& burden, double price) {
    const double evenness = GainInEvenness(changes, burden);
    // Beside a hot key all other servers are far under their share, whatever they own. A smaller
    // map would then pay for piling their slots on one.
    if (purpose_ && evenness <= 0) return;
    const double gain = evenness - price - kPriceOfAStep;
    if (gain <= best.gain || burden.bytes > room || !serves(slots, burden)) return;
    best.gain = gain;
    best.slots = slots;
  };
  judge(run.slots, whole, CostOfPeers(run, to, true) + CostOfRuns(run, run.slots, to));
  if (purpose_ && run.prefixes.size() > 2) {
    const auto [first, last] = run.slots;
    const double peers = CostOfPeers(run, to, false);
    const double of_a_head = peers + CostOfRuns(run, {first, first}, to);
    const double of_a_tail = peers + CostOfRuns(run, {last, last}, to);
    const bool may_split = plan_.MaySplit();
    for (const Prefix& head : std::span(run.prefixes).subspan(1, run.prefixes.size() - 2)) {
      if (head.splits_a_tablet && !may_split) continue;
      const double split = head.splits_a_tablet ? kPriceOfASplit : 0;
      judge({first, static_cast<Slot>(head.end - 1)}, head.burden, of_a_head + split);
      judge({static_cast<Slot>(head.end), last}, whole - head.burden, of_a_tail + split);
    }
    plan_.Spend(2 * run.prefixes.size());
  }
  if (best.gain > 0) candidates_.push_back(std::move(best));
}

// If too many copies are under way for the best, a much worse step is not taken in its place.
bool StepSearch::TakeTheBest() {
  std::vector<Candidate> candidates = std::exchange(candidates_, {});
  std::ranges::stable_sort(candidates, std::greater(), &Candidate::gain);
  return std::ranges::any_of(candidates, [&](const Candidate& candidate) {
    return 2 * candidate.gain >= candidates.front().gain && Take(candidate);
  });
}

bool StepSearch::Take(const Candidate& candidate) {
  std::vector<Target> targets;
  for (const Tablet& tablet : context_.map().Overlapping(candidate.slots)) {
    targets.push_back({tablet.slots.Intersect(candidate.slots), tablet.members});
  }
  plan_.Spend(2 * kEffortOfATarget * targets.size());
  const bool is_urgent = purpose_ && purpose_->quantity != kData &&
                         std::ranges::any_of(targets, [&](const Target& target) {
                           return plan_.census().IsOverloaded(target.members.front());
                         });
  if (within_ == nullptr) {
    targets = plan_.Deal(candidate.slots, candidate.to);
  } else {
    for (Target& target : targets) {
      std::ranges::replace(target.members, *NodeOn(candidate.from, within_->id),
                           *NodeOn(candidate.to, within_->id));
    }
  }
  const auto may_copy = [&](const Target& target) {
    return plan_.MayCopy(*plan_.FreeStockAt(target.slots.first), target.slots, target.members,
                         is_urgent ? Plan::Errand::kRelief : Plan::Errand::kEvenness);
  };
  if (!std::ranges::all_of(targets, may_copy)) return false;
  if (within_ != nullptr) Mark("coordinator.dealt_within_a_server");
  plan_.Step(std::move(targets), ReasonFor(candidate));
  return true;
}

std::string StepSearch::ReasonFor(const Candidate& candidate) const {
  if (!purpose_) return "the map has grown, and these slots can join their neighbours";
  const Quantity quantity = purpose_->quantity;
  const Burden burden = plan_.census().BurdenOf(candidate.slots);
  const Changes changes = ChangesOf(candidate.from, candidate.to);
  NodeId giver = purpose_->unit;
  NodeId taker = std::ranges::min(changes, {}, [&](const Change& change) {
                   return purpose_->sign * change.Amount(quantity, burden);
                 }).unit;
  if (purpose_->sign > 0) std::swap(giver, taker);
  const auto name = [&](NodeId unit) {
    const std::string& server = context_.Server(unit.server).name;
    return within_ == nullptr ? server : fmt::format("{}'s shard {}", server, unit.shard);
  };
  const std::string_view verb = quantity == kData ? "holds" : "has";
  constexpr std::array kNames{"work", "data", "owners' work"};
  return fmt::format("{} {} {:.2f} of its share of the {}, and {} {} {:.2f}", name(giver), verb,
                     levels_[quantity].Ratio(giver), kNames[quantity], name(taker), verb,
                     std::abs(levels_[quantity].Ratio(taker)));
}

}  // namespace gimbal::coordination
