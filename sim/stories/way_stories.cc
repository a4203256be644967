// A move's three ways, its changes of way, and cancelling.

#include <algorithm>
#include <utility>

#include "sim/stories/stories.h"
#include "sim/world/describe.h"
#include "wire/timing.h"

namespace gimbal::sim {
namespace {

constexpr Way kWays[] = {Way::kOwnershipFirst, Way::kThroughBackups, Way::kCopyFirst};

std::vector<Tablet> MovingTablets(Story& s) {
  const auto tablets = s.cluster.map().Overlapping(Story::kSlots);
  return {tablets.begin(), tablets.end()};
}

// Waits until the members that the way names, of those in `before`, own all the moving slots.
void AwaitWay(Story& s, Way way, const Tablet& before, ServerNumber target) {
  const auto is_on_the_way = [&](const Tablet& tablet) {
    const NodeId owner = tablet.Owner();
    if (tablet.epoch == before.epoch || !tablet.started) return false;
    if (way == Way::kOwnershipFirst) return NumberOf(owner) == target;
    return Includes(before.members, owner) && (owner == before.Owner()) == (way == Way::kCopyFirst);
  };
  s.Await(NameOf(way), [&] { return std::ranges::all_of(MovingTablets(s), is_on_the_way); });
}

// Keeps the target from completing any slot, and lets others catch up.
Obstacle StallFilling(Story& s, ServerNumber target) {
  return s.Lose<SlotPull>([target](const Envelope& pull) { return NumberOf(pull.from) == target; });
}

OperationStatus AwaitEnd(Story& s) {
  s.Await("the move to end", [&] { return s.LastMove().state != OperationState::kRunning; });
  return s.LastMove();
}

void ExpectArrival(Story& s, ServerNumber target, Way way, SlotRange slots = Story::kSlots) {
  const OperationStatus move = AwaitEnd(s);
  Expect(move.state == OperationState::kDone && move.way == way, "the move is {}, by {}",
         NameOf(move.state), NameOf(move.way));
  for (const Tablet& tablet : s.cluster.map().Overlapping(slots)) {
    Expect(NumberOf(tablet.Owner()) == target && tablet.IsSettled(), "{}", Describe(tablet));
  }
}

// Keeps clients reading and writing the moving slots for that long.
void KeepBusy(Story& s, Duration length) {
  s.traffic.Burst(length / 2ms, length);
  s.RunFor(length);
}

void OnlyOwnershipFirstWaitsForPulls(Story& s) {
  s.See("SET k old", "+OK");
  for (const Way way : kWays) {
    const Tablet before = s.tablet();
    const ServerNumber target = s.Outsider();
    auto bulk = StallFilling(s, target);
    auto pulls = s.Lose<KeyPull>();
    s.Move({.slots = Story::kSlots, .to = NameOf(target), .way = way});
    AwaitWay(s, way, before, target);
    const Awaited read = s.Begin("GET k");
    if (way == Way::kOwnershipFirst) {
      s.SeeWaiting(read);
      pulls.Lift();
    }
    s.See(read, "old");
    pulls.Lift();
    bulk.Lift();
    ExpectArrival(s, target, way);
  }
}

// The source leaves the log with two of the ways, and must catch up before it owns again.
void EveryChangeOfWayKeepsEveryWrite(Story& s) {
  using enum Way;
  const Tablet before = s.tablet();
  const ServerNumber target = s.Outsider();
  auto bulk = StallFilling(s, target);
  s.See("SET gone old", "+OK");
  s.Move({.slots = Story::kSlots,
          .to = NameOf(target),
          .new_backups = s.world.random.Chance(0.5),
          .way = kCopyFirst});
  int64_t count = 0;
  for (const Way way : {kOwnershipFirst, kThroughBackups, kOwnershipFirst, kCopyFirst,
                        kThroughBackups, kCopyFirst}) {
    s.OrderWay(way);
    AwaitWay(s, way, before, target);
    s.See("DEL gone", count == 0 ? ":1" : ":0");
    s.See("INCR count", fmt::format(":{}", ++count));
  }
  bulk.Lift();
  ExpectArrival(s, target, kCopyFirst);
  s.See("GET gone", Story::kNil);
  s.See("INCR count", fmt::format(":{}", ++count));
}

void AChangeOfWayCopiesNothingAgain(Story& s) {
  s.See("SET k old", "+OK");
  const Tablet before = s.tablet();
  const ServerNumber target = s.Outsider();
  // The first slot is copied, and the last never ends.
  auto last = s.Lose<SlotPull>([&](const Envelope& pull) {
    return NumberOf(pull.from) == target &&
           std::ranges::count(pull.As<SlotPull>()->asks, Story::kSlots.last, &SlotAsk::slot) > 0;
  });
  s.Move({.slots = Story::kSlots, .to = NameOf(target)});
  s.Await("the first slot", [&] { return s.LastMove().filled.records > 0; });
  auto again = s.Watch<SlotPull>([&](const Envelope& envelope, const SlotPull& pull) {
    const bool asks = std::ranges::count(pull.asks, Story::kSlot, &SlotAsk::slot) > 0;
    Expect(!asks || NumberOf(envelope.from) != target, "a complete slot is pulled again");
  });
  for (const Way way : {Way::kThroughBackups, Way::kCopyFirst, Way::kOwnershipFirst}) {
    s.OrderWay(way);
    AwaitWay(s, way, before, target);
  }
  last.Lift();
  ExpectArrival(s, target, Way::kOwnershipFirst);
  s.See("GET k", "old");
}

// Virtual time makes no shard busy, so the source's reports are made to say that it is.
void ABusySourceSharesItsRangeAmongItsBackups(Story& s) {
  const Tablet before = s.tablet();
  auto truth = s.Lose<LatencyReport>([&](const Envelope& envelope) {
    LatencyReport report = *envelope.As<LatencyReport>();
    if (envelope.from != before.Owner() || std::exchange(report.load, 1) == 1) return false;
    s.Forge(envelope, report);
    return true;
  });
  KeepBusy(s, 2 * kLoadInterval + 200ms);
  const ServerNumber target = s.Outsider();
  auto bulk = StallFilling(s, target);
  s.Move({.slots = Story::kSlots, .to = NameOf(target), .way = Way::kThroughBackups});
  AwaitWay(s, Way::kThroughBackups, before, target);
  const std::vector<Tablet> shares = MovingTablets(s);
  Expect(shares.front().Owner() != shares.back().Owner(), "one backup has it all");
  KeepBusy(s, 50ms);
  bulk.Lift();
  ExpectArrival(s, target, Way::kThroughBackups);
}

void ExpectCancelled(Story& s) {
  const OperationState state = AwaitEnd(s).state;
  Expect(state == OperationState::kCancelled, "the move is {}", NameOf(state));
  Expect(s.tablet().IsSettled(), "it ended too soon: {}", Describe(s.tablet()));
}

// The target never completes a slot, so the way back must not need it to.
void ACancelledMoveTakesItsWritesBack(Story& s) {
  for (const bool new_backups : {false, true}) {
    for (const Way way : kWays) {
      s.See("SET gone old", "+OK");
      s.See("SET k old", "+OK");
      const Tablet before = s.tablet();
      const ServerNumber target = s.Outsider();
      auto bulk = StallFilling(s, target);
      s.Move(
          {.slots = Story::kSlots, .to = NameOf(target), .new_backups = new_backups, .way = way});
      AwaitWay(s, way, before, target);
      s.See("DEL gone", ":1");
      s.See("SET k new", "+OK");
      s.OrderCancel();
      ExpectCancelled(s);
      Expect(s.tablet().members == before.members, "not back: {}", Describe(s.tablet()));
      s.See("GET gone", Story::kNil);
      s.See("GET k", "new");
    }
  }
}

void AwaitPause(Story& s) {
  s.Await("the pause", [&] { return s.LastMove().phase == Phase::kPaused; });
}

void OnlyTheSlotsOfOneWaveWaitForPulls(Story& s) {
  s.See("SET k old", "+OK");
  s.Ask({"SET", KeyIn(Story::kSlot - 1, "k"), "old"});
  const NodeId source = s.tablet().Owner();
  const ServerNumber target = s.Outsider();
  auto bulk = StallFilling(s, target);
  auto pulls = s.Lose<KeyPull>();
  s.Move({.slots = {Story::kSlot - 1, Story::kSlot}, .to = NameOf(target), .waves = kWavesMax});
  s.RunFor(500ms);
  Expect(NumberOf(s.cluster.TabletOf(Story::kSlot - 1).Owner()) == target, "no wave has begun");
  Expect(s.tablet().Owner() == source, "the second wave has not waited for the first");
  s.See("GET k", "old");
  pulls.Lift();
  bulk.Lift();
  ExpectArrival(s, target, Way::kOwnershipFirst, {Story::kSlot - 1, Story::kSlot});
  s.See("GET k", "old");
}

void ACancelSendsArrivedWavesBack(Story& s) {
  s.See("SET gone old", "+OK");
  const Tablet before = s.tablet();
  const ServerNumber target = s.Outsider();
  s.Move({.slots = Story::kSlots, .to = NameOf(target), .waves = kWavesMax, .paused = true});
  s.OrderWaves(1);
  s.Await("the first wave", [&] { return NumberOf(s.tablet().Owner()) == target; });
  AwaitPause(s);
  s.See("DEL gone", ":1");
  s.See("SET k new", "+OK");
  s.faults.Crash(*s.cluster.ActiveCoordinator());
  s.RunFor(kRecoveryBound);
  Expect(s.LastMove().waves_done == 1, "the next coordinator has not kept the pause");

  s.OrderCancel();
  ExpectCancelled(s);
  for (const Tablet& tablet : MovingTablets(s)) {
    Expect(tablet.members == before.members, "not back: {}", Describe(tablet));
  }
  s.See("GET gone", Story::kNil);
  s.See("GET k", "new");
}

void QueuedWavesStayWhenTheirTargetDies(Story& s) {
  s.See("SET k old", "+OK");
  const Tablet before = s.tablet();
  const ServerNumber target = s.Outsider();
  s.Move({.slots = Story::kSlots, .to = NameOf(target), .waves = 4, .paused = true});
  s.faults.Crash(s.cluster.server(target));
  s.Await("the move to wait",
          [&] { return s.LastMove().waits_for == NameOf(target) + " is down"; });
  s.AwaitSettled();
  for (const Tablet& tablet : MovingTablets(s)) {
    Expect(tablet.members == before.members && !tablet.IsMoving(), "{}", Describe(tablet));
  }
  s.See("GET k", "old");
  s.cluster.StartServer(target);
  s.OrderWaves(std::nullopt);
  ExpectArrival(s, target, Way::kOwnershipFirst);
}

void ADrainDoesNotWaitForAPausedMove(Story& s) {
  s.See(fmt::format("SET k {}", std::string(100'000, 'x')), "+OK");
  const NodeId backup = s.tablet().members.back();
  s.Move({.slots = Story::kSlots,
          .to = NameOf(s.Outsider()),
          .rate_max = 100,
          .waves = kWavesMax,
          .paused = true});
  s.Order(
      [&](Admin& admin) { admin.Drain(NameOf(NumberOf(backup)), /*force=*/false, [](auto) {}); });
  s.Await("the drain", [&] {
    return std::ranges::none_of(s.cluster.map().tablets(), [&](const Tablet& tablet) {
      return Includes(tablet.members, backup) || Includes(tablet.donors, backup);
    });
  });
}

void AMoveIsCancelledBeforeItsHandover(Story& s) {
  const Tablet before = s.tablet();
  auto seals = s.Lose<Seal>();
  s.Move({.slots = Story::kSlots, .to = NameOf(s.Outsider())});
  s.OrderCancel();
  s.AwaitMark("move.cancelled");
  seals.Lift();
  ExpectCancelled(s);
  Expect(s.tablet().members == before.members, "not back: {}", Describe(s.tablet()));
}

void AMoveIsCancelledThoughItsSourceIsGone(Story& s) {
  s.See("SET k old", "+OK");
  const NodeId source = s.tablet().Owner();
  const ServerNumber target = s.Outsider();
  s.Move({.slots = Story::kSlots, .to = NameOf(target), .rate_max = 1});
  auto bulk = s.Lose<SlotPull>([](const Envelope& pull) {
    return Story::kSlots.Contains(pull.As<SlotPull>()->asks.front().slot);
  });
  s.Await("the handover", [&] { return s.LastMove().handed_over; });
  s.Crash(source);
  s.RunFor(kRecoveryBound);
  s.OrderCancel();
  s.AwaitMark("move.cancelled");
  bulk.Lift();
  ExpectCancelled(s);
  s.See("GET k", "old");
}

}  // namespace

std::vector<Script> WayStories() {
  return {{"only-ownership-first-waits-for-pulls", OnlyOwnershipFirstWaitsForPulls},
          {"every-change-of-way-keeps-every-write", EveryChangeOfWayKeepsEveryWrite},
          {"a-change-of-way-copies-nothing-again", AChangeOfWayCopiesNothingAgain},
          {"only-the-slots-of-one-wave-wait-for-pulls", OnlyTheSlotsOfOneWaveWaitForPulls},
          {"a-cancel-sends-arrived-waves-back", ACancelSendsArrivedWavesBack},
          {"queued-waves-stay-when-their-target-dies", QueuedWavesStayWhenTheirTargetDies},
          {"a-drain-does-not-wait-for-a-paused-move", ADrainDoesNotWaitForAPausedMove},
          {"a-busy-source-shares-its-range-among-its-backups",
           ABusySourceSharesItsRangeAmongItsBackups},
          {"a-cancelled-move-takes-its-writes-back", ACancelledMoveTakesItsWritesBack},
          {"a-move-is-cancelled-before-its-handover", AMoveIsCancelledBeforeItsHandover},
          {"a-move-is-cancelled-though-its-source-is-gone", AMoveIsCancelledThoughItsSourceIsGone}};
}

}  // namespace gimbal::sim
