#include "coordinator/balance/balancer.h"

#include <algorithm>
#include <utility>

#include "coordinator/balance/goals.h"
#include "coordinator/decide/holders.h"
#include "coordinator/decide/planned_absences.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/refusal.h"

namespace gimbal::coordination {
namespace {

constexpr Duration kRoundInterval = 500ms;
// When its tablets have set out or arrived the next round comes sooner, so that all the copies that
// may run do so.
constexpr Duration kRestMin = 20ms;
constexpr Duration kRestPerTablet = 50us;
// A shorter burst would be over before a move could help.
constexpr Duration kUnevenFor = 3s;
// What a server manages to serve may be less than it is asked: for seconds if it is denied its CPU,
// and by a share that swings widely if all links are full.
constexpr Duration kDoubtfulFor = 15s;
constexpr Duration kNever = Duration::max();
// Of a share. In a turmoil, which will change all shares, only these are worth a step.
constexpr double kStarkOver = 1.6;
constexpr double kStarkUnder = 0.2;
// Faults come in groups, and a copy across a cut that nobody has noticed yet stalls its slots. So
// the servers of a repair are left alone for this long after it.
constexpr Duration kCalmFor = 3s;

// Clients that never stop scanning must not keep the cluster uneven for good.
constexpr Duration kScanWaitMax = 10min;

// An empty server would be given slots at once, and two dials take at most 3 s.
bool AwaitsADial(const Context& context) {
  const Addresses& addresses = context.detector.addresses();
  return std::ranges::any_of(context.Willing(), [&](const ServerInfo* server) {
    return addresses.IsUnproven(server->id) && !addresses.IsAccepted(server->id);
  });
}

}  // namespace

void Balancer::Trigger::Observe(const Levels& levels, Instant now,
                                absl::FunctionRef<Duration(NodeId, double)> wait) {
  std::erase_if(
      pulled, [&](NodeId id) { return !levels.IsOff(id) || wait(id, levels.Ratio(id)) == kNever; });
  const std::map<NodeId, Instant> earlier = std::exchange(uneven_since, {});
  for (const NodeId id : levels.Outliers()) {
    const Duration needed = wait(id, levels.Ratio(id));
    if (needed == kNever) continue;
    uneven_since[id] = earlier.contains(id) ? earlier.at(id) : now;
    if (now - uneven_since[id] >= needed) pulled.insert(id);
  }
}

// It copies nothing, and so need not yield to a repair.
void Balancer::RelieveOfHotKeys() {
  if (!hot_key_relief_.Observe() || context_.detector.network() >= NetworkState::kDisrupted) {
    return;
  }
  // Otherwise a limping server could hide behind the slots that an operator has just given it.
  const bool spares_pins = context_.detector.paces().excesses().empty();
  Plan plan(context_, spares_pins ? context_.operations->Pinned() : std::vector<SlotRange>(),
            Plan::Pace::kLimited);
  hot_key_relief_.AddTo(plan);
  plan.CarryOut(moves_);
}

void Balancer::Review() {
  RelieveOfHotKeys();
  const Instant now = context_.clock.Now();
  NoteRepairs();
  const size_t moving = CountMoving();
  if (moving != std::exchange(moving_, moving)) {
    const Duration rest = kRestMin + kRestPerTablet * std::ssize(context_.map().tablets());
    next_round_ = std::min(next_round_, last_round_ + rest);
  }
  if (now < next_round_ || context_.map().tablets().empty() || AwaitsADial(context_)) return;
  last_round_ = now;
  drain_obstacle_.clear();
  next_round_ = now + kRoundInterval;
  const bool on = context_.map().balancer_on() || asked_;
  // A copy that is on its way out is not yet off its server's account, so one step waits for the
  // last.
  const bool makes_room = HasARepairThatWaitsForMemory() && !IsMoving();
  const bool gives_room_back = HasRoomToGiveBack(context_);
  const bool has_goals =
      on || HasCopiesToDrain() || makes_room || gives_room_back || HasCopiesToPart(context_);
  // In a disruption the verdicts on servers and links are put off, so none is known to be sound.
  if (!has_goals || context_.detector.network() >= NetworkState::kDisrupted) {
    memory_ = work_ = owners_work_ = shards_ = {};
    overloaded_since_.clear();
    return;
  }

  Plan plan(context_, context_.operations->Pinned(), Plan::Pace::kLimited);
  for (const auto& [server, until] : repairing_until_) plan.LeaveToRepairs(server);
  hot_key_relief_.KeepFreeIn(plan);
  if (makes_room) PlanRoomForRepairs(plan);
  PlanParting(plan);
  if (gives_room_back && !HasARepairThatWaitsForMemory()) PlanRoomToServe(plan);
  if (WaitsForAScan()) {
    if (on) PlanOnlyRelief(plan);
    return plan.CarryOut(moves_);
  }
  overloaded_since_.clear();
  PlanUnpausedDrains(plan);
  if (on) {
    PlanSeparation(plan);
    PlanLevels(plan);
  }
  if (on && plan.steps().empty() && !plan.has_put_off_a_copy() && !IsMoving()) {
    memory_.pulled = work_.pulled = owners_work_.pulled = shards_.pulled = {};
    asked_ = false;
    plan.RenewSomeEffort();
    if (context_.map().balancer_on() && now >= turmoil_until_) PlanGathering(plan);
  }
  plan.CarryOut(moves_);
}

// At every review, since a small repair can begin and end between two rounds. One that waits for
// lost copies does not count, as that may take days; nor does one that waits for memory, since
// moving other tablets may make the room.
void Balancer::NoteRepairs() {
  const Instant now = context_.clock.Now();
  std::erase_if(repairing_until_, [&](const auto& entry) { return now >= entry.second; });
  for (const Tablet& tablet : context_.Troubled()) {
    const bool refilling = context_.IsCopying(tablet) && context_.map().IsRestoring(tablet);
    const bool broken =
        !context_.AllLive(tablet.members) || context_.detector.AnyBroken(tablet.members);
    if ((!refilling && !broken) || context_.IsUnavailable(tablet)) continue;
    for (const NodeId member : tablet.members) repairing_until_[member.server] = now + kCalmFor;
  }
}

// No later goal gets the tablets of the paused ones.
void Balancer::PlanUnpausedDrains(Plan& plan) {
  std::set<ServerId> paused;
  for (const Operation* drain : context_.operations->Unended()) {
    if (drain->cause != Cause::kDrain || drain->waves_allowed != 0U || !drain->server) continue;
    paused.insert(*drain->server);
  }
  // Room may yet be made; the server stays draining meanwhile.
  drain_obstacle_ = std::string(PlanDrains(plan, roster_.forced(), paused).message());
  for (const ServerId server : paused) {
    for (Plan::Stock& stock : plan.stocks()) {
      if (NodeOn(stock.tablet->members, server)) stock.used_up = true;
    }
  }
}

void Balancer::PlanLevels(Plan& plan) {
  // A drain is changing everyone's share, so memory waits for it.
  const bool draining = std::ranges::any_of(context_.map().servers(), [&](const auto& entry) {
    return entry.second.state == ServerState::kDraining &&
           !plan.census().Of(entry.first).peers.empty();
  });
  const Instant now = context_.clock.Now();
  const bool links_are_full = context_.detector.paces().lacks_capacity();
  if (links_are_full || context_.latencies.AreSwamped() || plan.awaits_a_zone() ||
      context_.detector.paces().IsAnyZoneLossy()) {
    turmoil_until_ = now + kCalmFor;
  }
  const auto for_work = [&](NodeId id, double ratio) {
    const bool is_stark = ratio >= kStarkOver || ratio < kStarkUnder;
    // What a server does for an absent neighbour is no reason to move its other slots.
    if (plan.IsBesideAnAbsence(id.server) && !plan.census().IsOverloaded(id)) return kNever;
    if (now < turmoil_until_ && !is_stark) return kNever;
    const bool may_lag = ratio < 1 && !is_stark && plan.census().HasRequests();
    return links_are_full || may_lag ? kDoubtfulFor : kUnevenFor;
  };
  const auto for_data = [&](NodeId id, double ratio) {
    // A server that has been added is filled to the end.
    const bool fills = ratio < kStarkUnder || (ratio < 1 && memory_.pulled.contains(id));
    if (now < turmoil_until_ && ratio < kStarkOver && !fills) return kNever;
    return links_are_full ? kDoubtfulFor : kUnevenFor;
  };
  work_.Observe(LevelsOfServers(plan, kWork), now, for_work);
  owners_work_.Observe(LevelsOfServers(plan, kOwnersWork), now, for_work);
  memory_.Observe(LevelsOfServers(plan, kData), now, for_data);
  shards_.Observe(LevelsOfShards(plan, plan.willing(), kWork), now, for_work);
  const auto pulled_by = [&](const Trigger& trigger) {
    return [&](NodeId id) { return asked_ || trigger.pulled.contains(id); };
  };
  // A full link comes first, and waits for no trigger, unless all of them are full.
  if (!links_are_full && !context_.latencies.AreSwamped()) {
    PlanServers(plan, kWork, [&](NodeId id) { return context_.IsFull(id.server); });
  }
  if (!draining) PlanServers(plan, kData, pulled_by(memory_));
  PlanServers(plan, kWork, pulled_by(work_));
  PlanServers(plan, kOwnersWork, pulled_by(owners_work_));
  // Slots that are still passing between servers would be dealt twice.
  const bool servers_rest = plan.steps().empty();
  if (servers_rest) plan.RenewSomeEffort();
  PlanShards(plan, [&](NodeId shard) {
    return pulled_by(shards_)(shard) && (servers_rest || plan.census().IsOverloaded(shard));
  });
}

// Late requests are worse than a scan that misses keys.
void Balancer::PlanOnlyRelief(Plan& plan) {
  memory_ = work_ = owners_work_ = shards_ = {};
  const Census& census = plan.census();
  const std::map<NodeId, Instant> earlier = std::exchange(overloaded_since_, {});
  for (const ServerInfo* server : plan.willing()) {
    for (NodeId id{server->id}; id.shard < server->shards; ++id.shard) {
      if (!census.IsOverload(census.Of(id.server).shards[id.shard].work_now)) continue;
      overloaded_since_[id] = earlier.contains(id) ? earlier.at(id) : context_.clock.Now();
    }
  }
  const auto needs_relief = [&](NodeId id) {
    return StaysOverloaded(id) && census.IsOverloaded(id);
  };
  PlanServers(plan, kWork, [&](NodeId id) {
    const uint16_t shards = context_.Server(id.server).shards;
    while (id.shard < shards && !needs_relief(id)) ++id.shard;
    return id.shard < shards;
  });
  PlanShards(plan, needs_relief);
}

bool Balancer::StaysOverloaded(NodeId shard) const {
  const auto since = overloaded_since_.find(shard);
  return since != overloaded_since_.end() && context_.clock.Now() - since->second >= kUnevenFor;
}

absl::StatusOr<std::vector<PlannedMove>> Balancer::Rebalance(bool dry_run) {
  if (context_.map().tablets().empty()) {
    return Refusal("there are no tablets before `gimbal init`");
  }
  Plan plan(context_, context_.operations->Pinned(), Plan::Pace::kUnlimited);
  PlanParting(plan);
  PlanDrains(plan, roster_.forced()).IgnoreError();
  PlanSeparation(plan);
  const auto anyone = [](NodeId) { return true; };
  PlanServers(plan, kData, anyone);
  PlanServers(plan, kWork, anyone);
  PlanServers(plan, kOwnersWork, anyone);
  PlanShards(plan, anyone);
  std::vector<PlannedMove> steps = plan.steps();
  if (!dry_run && !steps.empty()) {
    context_.events.Add("balancer", "rebalancing: an operator asked");
    asked_ = true;
    next_round_ = context_.clock.Now();
    Review();
  }
  return steps;
}

void Balancer::Switch(bool on) {
  asked_ = asked_ && on;
  if (on == context_.map().balancer_on()) return;
  context_.draft.SetBalancer(on);
  context_.events.Add("balancer", "the balancer is {}: an operator asked", on ? "on" : "off");
}

absl::Status Balancer::Drain(const std::string& name, bool force) {
  const ServerInfo* server = context_.FindByName(name);
  if (server == nullptr) return Refusal("unknown server {}", name);
  const ServerId id = server->id;
  // With no map it would seem to hold nothing.
  if (context_.map().tablets().empty() && HolderOn(context_, id, kAllSlots)) {
    return Refusal("{} has loaded data, and etcd has no map. Run `gimbal recover` first", name);
  }
  // Its next run would not inherit the drain.
  if (server->absence == PlannedAbsence::kRestart) {
    return Refusal("{} is being restarted; drain it when it is back, or overdue", name);
  }
  if (server->state == ServerState::kDraining || (server->state == ServerState::kDown && force)) {
    if (!force) return absl::OkStatus();
    roster_.ForceDrain(id);
    // Stand-ins would go on waiting for it, and copy nothing.
    return PlanAbsence(context_, {.name = name, .kind = PlannedAbsence::kNone}).status();
  }
  if (server->state != ServerState::kUp) {
    return Refusal("{} is {}", name, NameOf(server->state));
  }
  const size_t others = context_.Willing().size() - (context_.IsWilling(id) ? 1 : 0);
  if (others < kCopies && !context_.map().tablets().empty()) {
    return Refusal("three copies need three servers, and only {} would be left", others);
  }

  Draft trial = context_.draft;
  ServerInfo draining = *server;
  draining.state = ServerState::kDraining;
  trial.PutServer(draining);
  const Context supposed{context_.clock, context_.reports,   context_.detector,
                         context_.load,  context_.latencies, trial,
                         context_.events};
  Plan plan(supposed, {}, Plan::Pace::kUnlimited);
  std::set<ServerId> forced = roster_.forced();
  for (const NodeId leaver : plan.placement().leavers()) forced.insert(leaver.server);
  if (force) forced.insert(id);
  if (absl::Status status = PlanDrains(plan, forced); !status.ok()) return status;

  force ? roster_.ForceDrain(id) : roster_.SetDraining(id, true);
  context_.operations->Standing(Cause::kDrain, id, name + " is draining");
  context_.events.Add("drain", "{} is draining: an operator asked", name);
  // A script's next command may drain a server that this one's copies would all have set out for.
  next_round_ = context_.clock.Now() + 2 * kRestMin;
  return absl::OkStatus();
}

absl::Status Balancer::CancelDrain(const std::string& name) {
  const ServerInfo* server = context_.FindByName(name);
  if (server == nullptr) return Refusal("unknown server {}", name);
  roster_.SetDraining(server->id, false);
  context_.events.Add("drain", "{} is not draining: an operator asked", name);
  return absl::OkStatus();
}

std::set<Slot> Balancer::HandoversThatWait() const {
  std::set<Slot> waiting;
  if (!WaitsForAScan()) return waiting;
  for (const Tablet& tablet : context_.map().tablets()) {
    if (tablet.IsBalancing() && !tablet.next_members.empty() &&
        tablet.next_members.front() != tablet.Owner() && !StaysOverloaded(tablet.Owner())) {
      waiting.insert(tablet.slots.first);
    }
  }
  return waiting;
}

// An operator's orders do not wait.
bool Balancer::WaitsForAScan() const {
  const std::optional<Duration> scanned_for = context_.reports.ScannedFor();
  return scanned_for && *scanned_for < kScanWaitMax && !asked_ && !HasCopiesToDrain();
}

bool Balancer::HasARepairThatWaitsForMemory() const {
  return std::ranges::any_of(context_.draft.Unsettled(), [&](const Tablet& tablet) {
    const auto waits = [&](NodeId filler) { return context_.reports.LacksMemory(filler, tablet); };
    // A move with several donors cannot simply go back to one of them.
    return std::ranges::any_of(tablet.filling, waits) &&
           (context_.map().IsRestoring(tablet) || tablet.donors.size() > 1);
  });
}

size_t Balancer::CountMoving() const {
  size_t tablets = 0;
  for (const Operation* one : context_.operations->Unended()) {
    if (one->cause != Cause::kBalancer && one->cause != Cause::kDrain) continue;
    tablets += context_.operations->TabletsOf(*one).size();
  }
  return tablets;
}

// A server stays draining until it is stopped, which may be long after it is empty.
bool Balancer::HasCopiesToDrain() const {
  return std::ranges::any_of(context_.map().tablets(), [&](const Tablet& tablet) {
    return std::ranges::any_of(tablet.members, [&](NodeId member) {
      return context_.Server(member.server).state == ServerState::kDraining;
    });
  });
}

}  // namespace gimbal::coordination
