// Operations reach their goals through faults, and wait only for their own tablets.

#include "sim/stories/order_steps.h"
#include "sim/stories/return_steps.h"
#include "sim/world/describe.h"

namespace gimbal::sim {
namespace {

constexpr size_t kRecordsPerSlot = 8;

void FillTheSlots(Story& s) {
  for (const Slot slot : Story::kSlots.Each()) {
    for (size_t i = 0; i < kRecordsPerSlot; ++i) {
      s.Ask({"SET", KeyIn(slot, fmt::format("resting-{}", i)), std::string(100, 'x')});
    }
  }
}

// Notes the slots of which the server is sent any record of FillTheSlots().
Obstacle NoteSentTo(Story& s, ServerNumber server, std::set<Slot>& slots) {
  return s.Watch<SlotChunk>([server, &slots](const Envelope& envelope, const SlotChunk& chunk) {
    if (NumberOf(envelope.to) != server) return;
    for (const SlotPart& part : chunk.parts) {
      if (part.records.find("resting-") != std::string::npos) slots.insert(part.slot);
    }
  });
}

std::set<Slot> CompleteAt(Story& s, ServerNumber server) {
  const SlotTable& table = s.cluster.server(server).loop(0).shard().tablets().slots();
  std::set<Slot> complete;
  for (const Slot slot : Story::kSlots.Each()) {
    if (table[slot].copy != nullptr && table[slot].copy->IsComplete()) complete.insert(slot);
  }
  return complete;
}

void ExpectDone(Story& s, ServerNumber target, Duration within = 30s) {
  s.Await(
      "the move to end", [&] { return s.LastMove().state != OperationState::kRunning; }, within);
  Expect(s.LastMove().state == OperationState::kDone, "it is not done: {}", s.LastMove().why);
  for (const Tablet& tablet : s.cluster.map().Overlapping(Story::kSlots)) {
    Expect(NumberOf(tablet.Owner()) == target && tablet.filling.empty(), "{}", Describe(tablet));
  }
}

enum class Victim { kSource, kBackup, kTarget };

// A server stands still for over a second, when the target has over half of the slots.
template <Victim kVictim, Way kWay, uint32_t kWaves>
void ABlipEndsNoMove(Story& s) {
  FillTheSlots(s);
  const Nodes before = s.tablet().members;
  const ServerNumber target = s.Outsider();
  auto stall = s.Lose<SlotPull>([&](const Envelope& pull) {
    return NumberOf(pull.from) == target && CompleteAt(s, target).size() > Story::kSlots.Size() / 2;
  });
  s.Move({.slots = Story::kSlots,
          .to = NameOf(target),
          .way = kWay,
          .rate_max = 20'000,
          .waves = kWaves});
  s.Await("the copy to stall", [&] { return stall.hits() > 0; });
  const std::set<Slot> copied = CompleteAt(s, target);
  std::set<Slot> sent;
  auto meter = NoteSentTo(s, target, sent);
  ServerProcess& victim = kVictim == Victim::kTarget
                              ? s.cluster.server(target)
                              : s.ServerOf(before[kVictim == Victim::kSource ? 0 : 1]);
  s.faults.Pause(victim);
  s.AwaitMark("coordinator.move_set_back");
  stall.Lift();
  s.RunFor(1s);
  victim.Resume();

  ExpectDone(s, target);
  for (const Slot slot : copied) Expect(!sent.contains(slot), "slot {} was copied again", slot);
}

void AMoveGoesOnWhileItsSourceLimps(Story& s) {
  FillTheSlots(s);
  const NodeId source = s.tablet().Owner();
  const ServerNumber target = s.Outsider();
  s.Move({.slots = Story::kSlots, .to = NameOf(target), .waves = 4, .paused = true});
  s.faults.Slow(NumberOf(source), 20ms);
  AwaitRemoval(s, source);
  s.RunFor(1s);
  Expect(s.LastMove().waves_done == 0, "the fault has ended the pause");
  s.OrderWaves(std::nullopt);
  ExpectDone(s, target, 5s);
}

void AMoveWaitsForItsTargetAndOutlivesItsCoordinator(Story& s) {
  FillTheSlots(s);
  const ServerNumber target = s.Outsider();
  auto bulk = s.Lose<SlotPull>([&](const Envelope& pull) { return NumberOf(pull.from) == target; });
  s.Move({.slots = Story::kSlots, .to = NameOf(target), .waves = 4});
  s.faults.Crash(s.cluster.server(target));
  s.RunFor(5s);
  s.faults.Crash(*s.cluster.ActiveCoordinator());
  s.RunFor(5s);
  Expect(s.LastMove().waits_for == NameOf(target) + " is down", "it says: {}",
         s.LastMove().waits_for);
  bulk.Lift();
  s.cluster.StartServer(target);
  ExpectDone(s, target);
}

// A stand-in waits for one server, and the repair of another never ends.
void ANewServerIsFilledBesideALimpAndARepair(Story& s) {
  const RestingData data(s);
  const NodeId slow = s.tablet().Owner();
  s.faults.Slow(NumberOf(slow), 20ms);
  AwaitRemoval(s, slow);
  auto repairs = s.Lose<SlotPull>([&](const Envelope& pull) {
    return s.cluster.TabletOf(pull.As<SlotPull>()->asks.front().slot).IsUnderRepair();
  });
  s.Crash(s.cluster.TabletOf(kSlotCount / 2).Owner());
  s.RunFor(kRecoveryBound);

  const ServerNumber spare = s.cluster.shape().servers - 1;
  s.cluster.StartServer(spare);
  s.Order([](Admin& admin) { admin.SetBalancer(true, [](const auto&) {}); });
  const auto is_on_it = [&](const Tablet& tablet) {
    return tablet.IsSettled() && std::ranges::count(tablet.members, spare, NumberOf) > 0;
  };
  s.Await(
      "a copy on the new server",
      [&] { return std::ranges::any_of(s.cluster.map().tablets(), is_on_it); }, 6s);
  Expect(!s.tablet().stand_ins.empty() && repairs.hits() > 0, "the troubles are over");
  s.Order([](Admin& admin) { admin.SetBalancer(false, [](const auto&) {}); });
}

void TheBalancerDoesNotMakeUpForAnAbsence(Story& s) {
  RestingData data(s);
  s.Order([](Admin& admin) { admin.SetBalancer(true, [](const auto&) {}); });
  const NodeId slow = s.tablet().Owner();
  s.traffic.Hush();
  s.faults.Slow(NumberOf(slow), 20ms);
  AwaitRemoval(s, slow);
  s.faults.EndAll();
  const auto balances = [&] {
    return std::ranges::any_of(s.cluster.map().tablets(), &Tablet::IsBalancing);
  };
  Expect(!s.RunUntil(balances, 20s), "the balancer has taken a step");
  data.AwaitTheFirstLayout();
}

}  // namespace

std::vector<Script> GoalStories() {
  using enum Victim;
  constexpr Way kOwning = Way::kOwnershipFirst;
  constexpr Way kCopying = Way::kCopyFirst;
  return {{"a-blip-of-the-source-ends-no-move", ABlipEndsNoMove<kSource, kOwning, 4>},
          {"a-blip-of-a-backup-ends-no-move", ABlipEndsNoMove<kBackup, kOwning, 4>},
          {"a-blip-of-the-target-ends-no-move", ABlipEndsNoMove<kTarget, kOwning, 1>},
          {"a-blip-of-the-source-wastes-no-copy", ABlipEndsNoMove<kSource, kCopying, 1>},
          {"a-blip-of-a-backup-wastes-no-copy", ABlipEndsNoMove<kBackup, kCopying, 1>},
          {"a-blip-of-the-target-wastes-no-copy", ABlipEndsNoMove<kTarget, kCopying, 1>},
          {"a-move-goes-on-while-its-source-limps", AMoveGoesOnWhileItsSourceLimps},
          {"a-move-waits-for-its-target-and-outlives-its-coordinator",
           AMoveWaitsForItsTargetAndOutlivesItsCoordinator},
          {"a-new-server-is-filled-beside-a-limp-and-a-repair",
           ANewServerIsFilledBesideALimpAndARepair,
           {.servers = 25, .spare_servers = 1}},
          {"the-balancer-does-not-make-up-for-an-absence",
           TheBalancerDoesNotMakeUpForAnAbsence,
           {.tablets_per_shard = 3}}};
}

}  // namespace gimbal::sim
