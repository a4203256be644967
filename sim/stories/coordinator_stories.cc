// What can go wrong with the coordinators, and with what they keep in etcd.

#include <algorithm>
#include <set>

#include "sim/stories/stories.h"
#include "sim/world/describe.h"

namespace gimbal::sim {
namespace {

void HandoverNeedsNoCoordinator(Story& s) {
  const ServerNumber target = s.Outsider();
  auto seals = s.Lose<Seal>();
  s.Move({.slots = Story::kSlots, .to = NameOf(target)});
  s.RunFor(10ms);
  // The old epoch serves until the seals arrive.
  s.See(s.BeginAt(s.tablet().history.front().members.front(), "SET k old"), "+OK");
  s.faults.CrashEveryCoordinator();
  s.cluster.etcd().Stall(3s);
  seals.Lift();
  s.See("GET k", "old");
  ExpectServiceBy(s, s.world.now() + 2500ms);
  ExpectNoErrorsYet(s);
}

void APausedCoordinatorEjectsNobody(Story& s) {
  const auto before = s.cluster.SharedMap();
  s.faults.Pause(*s.cluster.ActiveCoordinator());
  s.RunFor(3s);
  Expect(s.cluster.ActiveCoordinator() != nullptr, "no standby took over");
  s.faults.EndAll();
  s.RunFor(2s);
  for (const Tablet& tablet : s.cluster.map().tablets()) {
    Expect(tablet.epoch == before->FindTablet(tablet.slots.first)->epoch, "a membership changed");
  }
  ExpectNoErrorsYet(s);
}

void OnlyWhatIsRecordedIsPublished(Story& s) {
  CoordinatorProcess& deposed = *s.cluster.ActiveCoordinator();
  s.OrderMove({.slots = Story::kSlots, .to = NameOf(s.Outsider())});
  s.faults.Cut(deposed.host(), s.cluster.etcd().host());
  s.RunFor(kRecoveryBound);
  s.faults.Crash(deposed);
  s.Crash(s.tablet().Owner());
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
}

void ADeafCoordinatorIsReplaced(Story& s) {
  const Host deaf = s.cluster.ActiveCoordinator()->host();
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server) {
    s.faults.Cut(deaf, server);
  }
  s.Crash(s.tablet().Owner());
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
  s.Saw("coordinator.took_over_from_a_deaf_one");
}

// The slowest recovery known: the broken links are blamed, the coordinator learns that its maps go
// unheard, a standby takes over, the old owner is found silent, and its promises run out.
void ADeafOwnerAndAnUnheardCoordinator(Story& s) {
  const Host unheard = s.cluster.ActiveCoordinator()->host();
  const Host owner = NumberOf(s.tablet().Owner());
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server) {
    s.faults.Cut(unheard, server, Direction::kOutgoing);
  }
  s.faults.Isolate(owner, Direction::kIncoming);
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
}

// Only those two know of the broken link, so the third member must pass their complaints on.
void TwoUnheardMembersAreApart(Story& s) {
  const Tablet before = s.tablet();
  const Host owner = NumberOf(before.Owner());
  const Host backup = NumberOf(before.members[1]);
  for (uint16_t i = 0; i < s.cluster.shape().coordinators; ++i) {
    s.faults.Cut(s.cluster.coordinator(i).host(), owner);
    s.faults.Cut(s.cluster.coordinator(i).host(), backup);
  }
  s.RunFor(2s);
  Expect(s.tablet().epoch == before.epoch, "members that reach each other were replaced");
  s.faults.Cut(owner, backup);
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
  Expect(s.cluster.map().IsLive(before.Owner().server) ||
             s.cluster.map().IsLive(before.members[1].server),
         "both were declared down");
}

// Pings are periodic, so the same peer's comes first each time that the shard's patience ends.
void TheMapIsAskedOfAnotherPeer(Story& s) {
  const NodeId owner = s.tablet().Owner();
  const NodeId target = s.tablet().members.back();
  std::optional<NodeId> asked_first;
  const auto wishes = s.Lose<MapWanted>([&](const Envelope& envelope) {
    if (envelope.from == target && !asked_first) asked_first = envelope.to;
    return envelope.to == asked_first;
  });
  const auto maps = s.Lose<MapUpdate>([&](const Envelope& envelope) {
    return envelope.to == target && envelope.from.IsCoordinator();
  });
  s.OrderMove({.slots = Story::kSlots, .to = NameOf(NumberOf(target))});
  s.Await(
      "the handover", [&] { return s.tablet().Owner() != owner && s.tablet().started; }, 1s);
}

void ANameStaysWithItsHolder(Story& s) {
  const Tablet before = s.tablet();
  Process& namesake = s.cluster.StartNamesake(NumberOf(before.Owner()));
  s.AwaitMark("coordinator.name_taken");
  s.RunFor(1s);
  Expect(s.tablet().epoch == before.epoch, "the holder lost its tablet");
  namesake.Crash();
}

void AServerWithNoPeersIsMissed(Story& s) {
  const ServerNumber idle = s.Outsider();
  s.Drain(idle);
  const auto has_a_copy = [&](const Tablet& tablet) {
    return std::ranges::count(tablet.members, idle, NumberOf) > 0;
  };
  s.Await("the drain", [&] { return std::ranges::none_of(s.cluster.map().tablets(), has_a_copy); });
  s.AwaitSettled();
  ExpectNoErrorsYet(s);
  s.faults.Crash(s.cluster.server(idle));
  s.AwaitMark("coordinator.ejected_without_witness");
}

// Epochs, and so versions, would be given out a second time.
void ExpectNothingChangesWith(Story& s, FakeEtcd::Values wrong, std::string_view mark) {
  s.MoveTo(s.Outsider());
  s.AwaitSettled();
  s.faults.CrashEveryCoordinator();
  s.RunFor(20ms);
  std::swap(s.cluster.etcd().values, wrong);
  s.faults.EndAll();
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
  Expect(s.cluster.ActiveCoordinator() == nullptr, "a coordinator takes orders with an old map");
  s.Saw(mark);
  std::swap(s.cluster.etcd().values, wrong);
}

void EtcdIsRolledBack(Story& s) {
  ExpectNothingChangesWith(s, s.cluster.etcd().values, "coordinator.store_behind");
}

void EtcdIsEmptied(Story& s) { ExpectNothingChangesWith(s, {}, "coordinator.store_emptied"); }

void AStandbyStartsFromASnapshot(Story& s) {
  const Nodes members = s.tablet().members;
  for (size_t i = 1; !s.HasReached("coordinator.wrote_snapshot"); ++i) {
    s.MoveTo(NumberOf(members[i % members.size()]));
  }
  s.faults.Crash(*s.cluster.ActiveCoordinator());
  s.MoveTo(s.Outsider());
  ExpectNoErrorsYet(s);
}

// Four billion writes are too many to simulate, so the owner's reports are doctored.
void AWornEpochIsRenewed(Story& s) {
  const Tablet before = s.tablet();
  const auto doctor = s.Lose<Report>([&](const Envelope& envelope) {
    Report report = *envelope.As<Report>();
    if (envelope.from != before.Owner() || !report.replicas.empty()) return false;
    report.replicas.push_back(
        {.tablet = {before.slots, before.epoch}, .started = true, .worn = true});
    s.Forge(envelope, report);
    return true;
  });
  s.AwaitEpochAfter(before.epoch);
  s.Saw("coordinator.renewed_epoch");
  ExpectNoErrorsYet(s);
}

// Of the story's tablet.
Slot FillLastSlot(Story& s) {
  const Slot last = s.tablet().slots.last;
  s.Ask({"SET", KeyIn(last, "k"), std::string(20'000, 'x')});
  s.Ask({"SET", KeyIn(last, "l"), std::string(20'000, 'x')});
  return last;
}

// The data is too new for its size to have been reported, and a chunk is lost on the way.
void ACappedMoveUsesItsWholeCap(Story& s) {
  const Slot last = FillLastSlot(s);
  auto chunks = s.Lose<SlotChunk>();
  s.Move({.slots = {last, s.cluster.TabletOf(last + 1).slots.last},
          .to = NameOf(s.Outsider()),
          .rate_max = 100'000});
  s.RunFor(50ms);
  chunks.Lift();
  s.Await(
      "the move to end", [&] { return s.cluster.IsSettled(); }, 3s);
}

void ACappedMoveThatIsSetBackStillEnds(Story& s) {
  const Slot last = FillLastSlot(s);
  auto bulk = s.Lose<SlotPull>();
  const Tablet next = s.cluster.TabletOf(last + 1);
  ServerNumber target = s.Outsider();
  while (std::ranges::count(next.members, target, NumberOf) > 0) target = s.Outsider();
  s.Move({.slots = {last, next.slots.last}, .to = NameOf(target), .rate_max = 100'000});
  s.Crash(next.members.back());
  s.AwaitMark("coordinator.move_set_back");
  bulk.Lift();
  s.Await(
      "the other piece", [&] { return s.cluster.TabletOf(last).IsSettled(); }, 3s);
}

// Faults come in groups, and a move across a cut that nobody has noticed stalls its slots.
void ARebalanceWaitsForCalmAfterARepair(Story& s) {
  const Tablet whole = s.tablet();
  s.Move({.slots = whole.slots, .to = NameOf(s.Outsider())});
  s.AwaitSettled();
  // Keeps the rebalance from finishing before the fault.
  auto bulk = s.Lose<SlotPull>();
  const auto rebalance = [](Admin& admin, Admin::Done done) {
    admin.Rebalance(false, [done](const auto& moves) { done(moves.status()); });
  };
  Expect(s.Insist(rebalance).ok(), "the rebalance was refused");
  s.Crash(s.cluster.TabletOf(kSlotCount / 2).Owner());
  s.RunFor(kRecoveryBound);
  // The repair ends last.
  auto repairs = s.Lose<SlotPull>([&](const Envelope& envelope) {
    return s.cluster.TabletOf(envelope.As<SlotPull>()->asks.front().slot).IsUnderRepair();
  });
  bulk.Lift();
  s.Await("the moves to end",
          [&] { return std::ranges::none_of(s.cluster.map().tablets(), &Tablet::IsMoving); });
  // Only their copying waits; other servers, and mere changes of owner, need not.
  std::set<ServerId> repairing;
  for (const Tablet& tablet : s.cluster.map().tablets()) {
    if (!tablet.IsUnderRepair()) continue;
    for (const NodeId member : tablet.members) repairing.insert(member.server);
  }
  repairs.Lift();
  s.AwaitSettled();
  const auto was_repairing = [&](NodeId node) { return repairing.contains(node.server); };
  const auto is_moving = [&] {
    return std::ranges::any_of(s.cluster.map().tablets(), [&](const Tablet& tablet) {
      return !tablet.filling.empty() && (std::ranges::any_of(tablet.members, was_repairing) ||
                                         std::ranges::any_of(tablet.donors, was_repairing));
    });
  };
  s.faults.EndAll();
  Expect(!s.RunUntil(is_moving, 2s), "the balancer did not wait");
  Expect(s.RunUntil(is_moving, 3s), "the rebalance was forgotten");
}

void ExpectCopiesOnThreeMachines(Story& s) {
  s.AwaitSettled();
  const ClusterMap& map = s.cluster.map();
  for (const Tablet& tablet : map.tablets()) {
    std::set<std::string> machines;
    for (const NodeId member : tablet.members) machines.insert(map.FindServer(member.server)->host);
    Expect(machines.size() == kCopies, "copies share a machine: {}", Describe(tablet));
  }
}

// Three servers on one machine are one copy.
void ALostMachineTakesOneCopy(Story& s) {
  s.See("SET k kept", "+OK");
  ExpectCopiesOnThreeMachines(s);
  for (const bool new_backups : {false, false, false, true}) {
    s.MoveTo(s.Outsider(), new_backups);
    ExpectCopiesOnThreeMachines(s);
  }
  const std::string machine = s.ServerOf(s.tablet().Owner()).info().host;
  for (ServerProcess& server : s.cluster.servers()) {
    if (server.info().host == machine) s.faults.Crash(server);
  }
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
  s.See("GET k", "kept");
  ExpectCopiesOnThreeMachines(s);
}

// A link whose queue is full delivers a few old answers, and drops the rest. Each gap between them
// is too short by itself to count as a broken link.
void ATrickleOfLateAnswersHidesNoBrokenLink(Story& s) {
  const NodeId owner = s.tablet().Owner();
  const Instant began = s.world.now();
  const auto dropped = s.Lose<Pong>([&](const Envelope& envelope) {
    return envelope.to == owner && (s.world.now() - began) % 300ms < 225ms;
  });
  const auto queued = s.Hold<Pong>(kPromise + 20ms, To(owner));
  ExpectServiceBy(s, began + kRecoveryBound);
  s.Saw("peer.answered_too_late");
}

void ARebootedMachineIsReadyOnlyWithItsCopies(Story& s) {
  s.See("SET k kept", "+OK");
  const std::string machine = s.cluster.server(0).info().host;
  std::vector<ServerNumber> rebooted;
  for (ServerProcess& server : s.cluster.servers()) {
    if (server.info().host != machine) continue;
    rebooted.push_back(server.host());
    s.faults.Crash(server);
  }
  s.AwaitSettled();
  s.RunFor(100ms);
  for (ServerProcess& server : s.cluster.servers()) {
    Expect(!server.running() || !server.IsReady(), "a server is ready on two machines");
  }
  for (const ServerNumber number : rebooted) s.cluster.StartServer(number);
  s.Await("the probe to pass", [&] { return s.cluster.server(0).IsReady(); });
  const ClusterMap& map = s.cluster.map();
  for (const Tablet& tablet : map.tablets()) {
    Expect(std::ranges::any_of(tablet.members,
                               [&](NodeId member) {
                                 return map.FindServer(member.server)->host == machine &&
                                        !Includes(tablet.filling, member);
                               }),
           "it is ready, but has no copy of {}", Describe(tablet));
  }
  s.See("GET k", "kept");
}

}  // namespace

std::vector<Script> CoordinatorStories() {
  return {
      {"a-trickle-of-late-answers-hides-no-broken-link", ATrickleOfLateAnswersHidesNoBrokenLink},
      {"handover-needs-no-coordinator", HandoverNeedsNoCoordinator},
      {"a-paused-coordinator-ejects-nobody", APausedCoordinatorEjectsNobody},
      {"only-what-is-recorded-is-published", OnlyWhatIsRecordedIsPublished},
      {"a-deaf-coordinator-is-replaced", ADeafCoordinatorIsReplaced},
      {"a-deaf-owner-and-an-unheard-coordinator", ADeafOwnerAndAnUnheardCoordinator},
      {"two-unheard-members-are-apart", TwoUnheardMembersAreApart},
      {"the-map-is-asked-of-another-peer", TheMapIsAskedOfAnotherPeer},
      {"a-name-stays-with-its-holder", ANameStaysWithItsHolder},
      {"a-server-with-no-peers-is-missed", AServerWithNoPeersIsMissed},
      {"a-capped-move-that-is-set-back-still-ends", ACappedMoveThatIsSetBackStillEnds},
      {"a-rebalance-waits-for-calm-after-a-repair", ARebalanceWaitsForCalmAfterARepair},
      {"a-lost-machine-takes-one-copy", ALostMachineTakesOneCopy, {.servers_per_machine = 3}},
      {"a-rebooted-machine-is-ready-only-with-its-copies",
       ARebootedMachineIsReadyOnlyWithItsCopies,
       {.servers_per_machine = 4}},
      {"etcd-is-rolled-back", EtcdIsRolledBack},
      {"etcd-is-emptied", EtcdIsEmptied},
      {"a-standby-starts-from-a-snapshot", AStandbyStartsFromASnapshot},
      {"a-worn-epoch-is-renewed", AWornEpochIsRenewed},
      {"a-capped-move-uses-its-whole-cap", ACappedMoveUsesItsWholeCap}};
}

}  // namespace gimbal::sim
