// The goals that concern where copies are.

#include <algorithm>
#include <iterator>
#include <map>
#include <span>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/marks.h"
#include "coordinator/balance/goals.h"
#include "coordinator/balance/shard_work.h"
#include "coordinator/placement/proposal.h"
#include "coordinator/placement/refusal.h"
#include "coordinator/reconcile/succession.h"

namespace gimbal::coordination {
namespace {

// A step that evens out memory may take a shard past the bound on peers only if the giver holds at
// least this multiple of its share of the data.
constexpr double kOutranksPeersFrom = 1.25;
// A server that holds over this multiple of its share of the data may give away a backup's copy
// even if that makes the work uneven, provided that handovers could mend that.
constexpr double kOutranksWorkFrom = 1.1;
// A tablet that a repair has just changed is not moved again at once to make room for another.
constexpr Duration kRestBeforeShedding = 5s;

// How many peers a step may give to the members: no new one, up to the bound, or any number.
enum class Peers { kSame, kBounded, kAny };

// Returns how many more tablets the server can take within the bound on peers, and at least 1. Each
// may bring a shard the tablet's other members as new peers.
size_t PiecesLeftFor(const Share& taker) {
  size_t pieces = 0;
  for (const Share::Shard& shard : taker.shards) {
    pieces += (kPeersMax - std::min(kPeersMax, shard.peers.size())) / (kCopies - 1);
  }
  return std::max<size_t>(1, pieces);
}

// The newcomer takes the leaver's place, as owner or as backup.
Nodes Substitute(const Plan& plan, const Tablet& tablet, Nodes members, ServerId leaver,
                 ServerId newcomer) {
  NodeId& place = *std::ranges::find(members, leaver, &NodeId::server);
  place = place == members.front()
              ? plan.placement().OwnerShard(newcomer, tablet)
              : plan.placement().BackupShard(newcomer, tablet, Without(members, place));
  return members;
}

// Returns the tablet's members with the best other servers in place of `leavers`, or nothing if no
// servers fit.
std::optional<Nodes> Replace(const Plan& plan, const Plan::Stock& stock, const Nodes& leavers) {
  const Tablet& tablet = *stock.tablet;
  const Nodes stayers = NotIn(leavers, tablet.members);
  const std::optional<Nodes> completed = plan.placement().Complete(
      tablet, stock.slots, stayers, Placement::Need::kOptional, tablet.members);
  if (!completed) return std::nullopt;

  Nodes members = tablet.members;
  for (size_t i = 0; i < leavers.size(); ++i) {
    const ServerId newcomer = (*completed)[stayers.size() + i].server;
    members = Substitute(plan, tablet, members, leavers[i].server, newcomer);
  }
  return members;
}

// A tablet whose owner leaves may as well go to whichever member has least to do.
Nodes WithIdlestAsOwner(const Plan& plan, const Nodes& members) {
  return OwnedBy(*std::ranges::min_element(members, {},
                                           [&](NodeId node) {
                                             const Share::Shard& shard =
                                                 plan.census().Of(node.server).shards[node.shard];
                                             return std::pair(shard.work, shard.slots_owned);
                                           }),
                 members);
}

bool StepTowardsEvenMemory(Plan& plan, const Levels& levels, const ShardWork& work,
                           Levels::Concern concern, Peers peers, ServerId giver, ServerId taker) {
  const Context& context = plan.context();
  if (context.detector.IsShaky(taker)) return false;
  if (peers == Peers::kAny && levels.Ratio({giver}) < kOutranksPeersFrom) return false;
  // If the taker owns fewer slots for its data than the giver does, tablets that the giver owns are
  // preferred. That saves a separate handover later.
  const Share& from = plan.census().Of(giver);
  const Share& to = plan.census().Of(taker);
  const bool wants_owner = to.slots_owned * from.weight < from.slots_owned * to.weight;

  struct Choice {
    std::tuple<bool, size_t, bool, double> rank;
    Plan::Stock* stock;
    SlotRange slots;
    Nodes members;
  };
  std::optional<Choice> best;
  for (Plan::Stock* stock : plan.StocksOn(giver)) {
    const Tablet& tablet = *stock->tablet;
    if (NodeOn(tablet.members, taker)) continue;
    const Nodes members = Substitute(plan, tablet, tablet.members, giver, taker);
    if (Crowding(context, members) > Crowding(context, tablet.members)) continue;
    const size_t new_peers = plan.placement().CountNewPeers(members);
    if (peers == Peers::kSame && new_peers > 0) continue;
    if (peers == Peers::kBounded && plan.placement().StrainsPeers(members)) continue;
    const auto cut = levels.FindCut(
        concern, {giver}, {taker}, stock->slots,
        [&](SlotRange slots) { return plan.census().Weight(slots); }, PiecesLeftFor(to));
    if (!cut || !plan.MayCopy(*stock, cut->slots, members, /*urgent=*/false)) continue;
    const bool may_step = plan.IsShortOfMemory(giver) ||
                          work.Tolerates(cut->slots, tablet.members, members) ||
                          (levels.Ratio({giver}) > kOutranksWorkFrom &&
                           work.HandoversCouldMend(cut->slots, tablet.members, members));
    if (!may_step) continue;
    const std::tuple rank((tablet.Owner().server == giver) != wants_owner, new_peers,
                          cut->slots != stock->slots, -cut->amount);
    if (!best || rank < best->rank) best = {rank, stock, cut->slots, members};
  }
  if (!best) return false;
  plan.Step(*best->stock, best->slots, best->members,
            fmt::format("{} holds {:.2f} of its share of the data, and {} holds {:.2f}",
                        context.Server(giver).name, levels.Ratio({giver}),
                        context.Server(taker).name, levels.Ratio({taker})));
  return true;
}

// Returns the servers that could give the taker a copy, fullest first. Those in the taker's zone
// are searched for separately, because with as many zones as copies only they can.
std::vector<NodeId> GiversFor(const Plan& plan, const Levels& levels, ServerId taker) {
  const auto is_near = [&](NodeId id) {
    return plan.context().Server(id.server).zone == plan.context().Server(taker).zone;
  };
  std::vector<NodeId> givers = levels.Givers(is_near);
  std::ranges::copy(levels.Givers([&](NodeId id) { return !is_near(id); }),
                    std::back_inserter(givers));
  std::ranges::stable_sort(givers, {}, [&](NodeId id) { return -levels.Ratio(id); });
  return givers;
}

bool StepTowardsEvenMemory(Plan& plan, Levels::Concern concern) {
  const Levels levels = MemoryLevels(plan);
  const ShardWork work(plan);
  const std::vector<NodeId> takers = levels.Takers();
  for (const Peers peers : {Peers::kSame, Peers::kBounded, Peers::kAny}) {
    for (const NodeId taker : takers) {
      if (std::ranges::any_of(GiversFor(plan, levels, taker.server), [&](NodeId giver) {
            return StepTowardsEvenMemory(plan, levels, work, concern, peers, giver.server,
                                         taker.server);
          })) {
        return true;
      }
    }
  }
  return false;
}

// Plans at most one step, which moves one of the giver's copies, or the first part of one, to a
// server that is not among `avoid`.
void ShedACopy(Plan& plan, ServerId giver, const Nodes& avoid) {
  for (Plan::Stock& stock : plan.stocks()) {
    const Tablet& tablet = *stock.tablet;
    const std::optional<NodeId> leaver = NodeOn(tablet.members, giver);
    if (!leaver || stock.used_up || plan.census().memory().SizeOf(stock.slots) == 0) continue;
    if (plan.context().draft.Age(tablet) < kRestBeforeShedding) continue;
    // If the giver is the owner, a backup takes over. The newcomer may be unable to reach the
    // giver, and would then serve nothing until the giver's lease has run out.
    const Nodes kept = KeptWithout(plan.context(), plan.census(), tablet, *leaver);
    std::optional<SlotRange> slots = stock.slots;
    for (; slots; slots = plan.census().memory().FirstHalf(*slots, giver)) {
      const std::optional<Nodes> members =
          plan.placement().Complete(tablet, *slots, kept, Placement::Need::kOptional, avoid);
      if (!members) continue;
      // The step is urgent, because the fills that wait for memory could otherwise use up the
      // giver's limit on copies at once.
      if (!plan.MayCopy(stock, *slots, *members, /*urgent=*/true)) break;
      Mark("coordinator.made_room_for_a_repair");
      return plan.Step(stock, *slots, *members,
                       plan.context().Server(giver).name + " needs the memory for a repair");
    }
  }
}

// Operators' moves count towards the limits on copies at once, and could use them up for good. So
// while there are any, each draining shard may have one step whatever the limits. Returns the
// draining shards that have no step under way.
Nodes ShardsOwedAStep(const Context& context) {
  const std::span<const Tablet> tablets = context.map().tablets();
  const auto is_an_operators = [](const Tablet& tablet) { return tablet.move > kBalancerMove; };
  Nodes owed;
  if (std::ranges::none_of(tablets, is_an_operators)) return owed;
  for (const auto& [id, server] : context.map().servers()) {
    if (server.state != ServerState::kDraining) continue;
    for (NodeId shard{id}; shard.shard < server.shards; ++shard.shard) owed.push_back(shard);
  }
  for (const Tablet& tablet : tablets) {
    if (tablet.move == kBalancerMove) owed = NotIn(tablet.donors, NotIn(tablet.members, owed));
  }
  return owed;
}

}  // namespace

void PlanRoomForRepairs(Plan& plan) {
  const MemoryAccount& memory = plan.census().memory();
  if (!memory.HasMemoryForAllCopies()) return;
  Nodes waiting;
  for (const ServerInfo* server : plan.willing()) {
    if (memory.HasAFillThatWaits(server->id)) waiting.push_back({server->id});
  }
  for (const NodeId giver : waiting) {
    if (memory.IsOverfilled(giver.server) && plan.MaySplit())
      ShedACopy(plan, giver.server, waiting);
  }
}

absl::Status PlanDrains(Plan& plan) {
  const Context& context = plan.context();
  absl::Status status;
  Nodes owed = ShardsOwedAStep(context);
  for (Plan::Stock& stock : plan.stocks()) {
    Nodes leavers;
    for (const NodeId member : stock.tablet->members) {
      if (context.Server(member.server).state == ServerState::kDraining) leavers.push_back(member);
    }
    if (leavers.empty() || !plan.MayStep()) continue;
    const std::optional<Nodes> members = Replace(plan, stock, leavers);
    if (!members) {
      status =
          Refusal("no other server has the memory to take {} ({:.1f} MB)", Describe(stock.slots),
                  static_cast<double>(context.load.Of(stock.slots).memory_bytes) / 1e6);
    } else if (Includes(owed, leavers.front()) ||
               plan.MayCopy(stock, stock.slots, *members, /*urgent=*/false)) {
      owed = NotIn(leavers, owed);
      const bool owner_leaves = Includes(leavers, stock.tablet->Owner());
      plan.Step(stock, stock.slots, owner_leaves ? WithIdlestAsOwner(plan, *members) : *members,
                context.List(leavers) + " is draining");
    }
  }
  return status;
}

void PlanSeparation(Plan& plan) {
  const Context& context = plan.context();
  const int least = LeastCrowding(context);
  for (Plan::Stock& stock : plan.stocks()) {
    const Nodes& old = stock.tablet->members;
    const int crowding = Crowding(context, old);
    if (crowding <= least || stock.used_up || !plan.MayStep()) continue;
    // Backups are tried before the owner, since a new owner means redirecting clients.
    for (const NodeId leaver : old | std::views::reverse) {
      const std::optional<Nodes> members = Replace(plan, stock, {leaver});
      if (!members || Crowding(context, *members) >= crowding) continue;
      if (plan.MayCopy(stock, stock.slots, *members, /*urgent=*/false)) {
        plan.Step(stock, stock.slots, *members, "copies share a zone or a host");
      }
      break;
    }
  }
}

// With as many zones as copies, each zone holds one copy of everything, however large it is.
Levels MemoryLevels(const Plan& plan) {
  const auto budget_of = [](const ServerInfo* server) {
    return std::max<double>(1, server->memory_budget);
  };
  std::map<std::string_view, double> zones;
  for (const ServerInfo* server : plan.willing()) zones[server->zone] += budget_of(server);
  const bool goes_by_zone = zones.size() == kCopies && !zones.contains("");

  std::vector<Levels::Level> levels;
  for (const ServerInfo* server : plan.willing()) {
    levels.push_back({{server->id},
                      plan.census().Of(server->id).weight,
                      budget_of(server) / (goes_by_zone ? zones[server->zone] : 1)});
  }
  return Levels(std::move(levels));
}

void PlanMemory(Plan& plan, Levels::Concern concern) {
  while (plan.MaySplit() && StepTowardsEvenMemory(plan, concern)) {
  }
}

}  // namespace gimbal::coordination
