// When what is left after a loss, of servers or of etcd, may be used, and when it may not.

#include <map>
#include <utility>

#include "sim/stories/disk_steps.h"

namespace gimbal::sim {
namespace {

constexpr Shape kDisks{.disks = true};

// The workload's history must stay whole, so these stories lose a slot that it does not use.
Nodes SetSlotApart(Story& s) {
  s.losses = Losses::kBeyondPromise;
  s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider()), .new_backups = true});
  s.RunFor(10ms);
  s.AwaitSettled();
  return s.tablet().members;
}

void MoveSlotAlone(Story& s) {
  const Epoch before = s.tablet().epoch;
  s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider()), .new_backups = true});
  s.AwaitEpochAfter(before);
}

bool ShowsALoss(Story& s) {
  return std::ranges::count(s.cluster.ActiveCoordinator()->admin()->Status().tablets,
                            TabletState::kUnavailable, &TabletStatus::state) > 0;
}

// The server stays down, and its disk has only the key's old value.
ServerNumber ReplaceAMember(Story& s) {
  const NodeId replaced = SetSlotApart(s).back();
  s.See("SET k old", "+OK");
  s.RunFor(2s);
  s.Crash(replaced);
  s.RunFor(kRecoveryBound);
  s.AwaitSettled();
  s.See("SET k new", "+OK");
  s.RunFor(2s);
  return NumberOf(replaced);
}

void RecoverAwaitsTheDonors(Story& s) {
  const ServerNumber replaced = ReplaceAMember(s);
  const Nodes donors = s.tablet().members;
  auto bulk = s.Lose<SlotPull>();
  MoveSlotAlone(s);
  for (const NodeId donor : donors) s.Pause(donor);
  bulk.Lift();
  s.RunFor(kRecoveryBound);
  s.cluster.StartServer(replaced);
  s.RunFor(kRecoveryBound);
  const absl::Status status = TryToRecover(s);
  Expect(status.message().find("is not back") != std::string::npos, "recover said {}",
         status.ToString());
  s.faults.EndAll();
  s.AwaitSettled();
  s.See("GET k", "new");
}

// No pull gets through, so the new members do not find out that the slot is lost.
void AShutdownAwaitsTheDonors(Story& s) {
  // No other tablet may be on the same three servers, or the shutdown would be refused for that.
  const auto has_a_twin = [&] {
    return std::ranges::count_if(s.cluster.map().tablets(), [&](const Tablet& other) {
             return std::ranges::is_permutation(other.members, s.tablet().members);
           }) > 1;
  };
  for (SetSlotApart(s); has_a_twin(); s.AwaitSettled()) {
    s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider())});
    s.RunFor(10ms);
  }
  const Nodes donors = s.tablet().members;
  s.See("SET k kept", "+OK");
  auto bulk = s.Lose<SlotPull>();
  MoveSlotAlone(s);
  for (const NodeId donor : donors) s.Pause(donor);
  s.RunFor(kRecoveryBound);
  Expect(!ShowsALoss(s), "the loss shows already");
  const absl::Status told = s.Insist([](Admin& admin, auto done) { admin.ShutDown(false, done); });
  Expect(told.message().find("out of reach") != std::string::npos, "the shutdown said {}",
         told.ToString());
  bulk.Lift();
  s.faults.EndAll();
  s.AwaitSettled();
  s.See("GET k", "kept");
}

// The members that do come back have disks that had hung, unless only one is away.
template <size_t kAway>
void DonorsDisksDoNotPassForThoseOfMembersWhoAreAway(Story& s) {
  SetSlotApart(s);
  auto bulk = s.Lose<SlotPull>();
  // From before the move, so that such a disk cannot have been told of the new epoch.
  SetHealthOfEveryDisk(s, FakeFolder::Health::kHung);
  MoveSlotAlone(s);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
  Nodes away = s.tablet().members;
  for (; away.size() > kAway; away.pop_back()) {
    if (kAway > 1) SetHealth(s.cluster.disk(NumberOf(away.back())), FakeFolder::Health::kHung);
  }
  s.See("SET k new", "+OK");
  LetTheDisksCatchUp(s);
  CrashEveryServer(s);
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server) {
    if (!std::ranges::count(away, server, NumberOf)) s.cluster.StartServer(server);
  }
  const auto status = [&] {
    const auto tablets = s.cluster.ActiveCoordinator()->admin()->Status().tablets;
    return *std::ranges::find(tablets, s.tablet().slots, &TabletStatus::slots);
  };
  s.Await("the donors' disks to be listed", [&] { return status().disks.size() >= kCopies; });
  s.RunFor(1s);
  Expect(status().all_on_disks == (kAway == 1), "the status is wrong about what the disks have");
  bulk.Lift();
  Recover(s);
  s.See("GET k", "new");
}

void RecoverTakesNoReplacedServersDisk(Story& s) {
  ReplaceAMember(s);
  for (const NodeId member : Nodes(s.tablet().members)) {
    s.Crash(member);
    s.cluster.disk(NumberOf(member)) = Disk(1);
  }
  s.RunFor(kRecoveryBound);
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  Expect(!TryToRecover(s).ok(), "recover took a disk that is known to be old");
  s.AcceptLoss();
  s.AwaitSettled();
  s.See("GET k", "old");
}

// The new members of a move come back before their disks are mounted.
void RecoverTakesNoDonorsDiskAlone(Story& s) {
  SetSlotApart(s);
  s.See("SET k old", "+OK");
  auto bulk = s.Lose<SlotPull>([](const Envelope& envelope) {
    return std::ranges::count(envelope.As<SlotPull>()->asks, Story::kSlot, &SlotAsk::slot) > 0;
  });
  MoveSlotAlone(s);
  s.See("SET k new", "+OK");
  const Nodes members = s.tablet().members;
  // No other tablet may be on only those three, or the recovery would be refused for that.
  const auto map = s.cluster.SharedMap();
  for (const Tablet& other : map->tablets()) {
    if (other.slots == s.tablet().slots || !std::ranges::is_permutation(other.members, members))
      continue;
    s.Move({.slots = other.slots, .to = NameOf(s.Outsider())});
  }
  LetTheDisksCatchUp(s);
  CrashEveryServer(s);
  bulk.Lift();
  std::map<ServerNumber, Disk> unmounted;
  for (const NodeId member : members) {
    unmounted[NumberOf(member)] = std::exchange(s.cluster.disk(NumberOf(member)), Disk(1));
  }
  s.RunFor(kRecoveryBound);
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  const absl::Status status = TryToRecover(s);
  Expect(status.message().find("copies of slots 100-100") != std::string::npos, "recover said {}",
         status.ToString());
  for (const auto& [server, disk] : unmounted) {
    s.faults.Crash(s.cluster.server(server));
    s.cluster.disk(server) = disk;
  }
  Recover(s);
  s.See("GET k", "new");
}

// Only one disk is left. Its server restarts before anybody has copied the first slot from it.
void AnInterruptedRecoveryIsRunAgain(Story& s) {
  s.losses = Losses::kBeyondPromise;
  s.See("SET k kept", "+OK");
  s.traffic.Hush();
  s.Move({.slots = {0, Story::kSlots.last + 500}, .to = NameOf(s.Outsider()), .new_backups = true});
  s.RunFor(10ms);
  s.AwaitSettled();
  s.RunFor(2s);
  const Nodes members = s.tablet().members;
  for (const NodeId member : members) {
    s.Crash(member);
    if (member != members.front()) s.cluster.disk(NumberOf(member)) = Disk(1);
  }
  s.RunFor(kRecoveryBound);
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  auto bulk = s.Lose<SlotChunk>([&](const Envelope& envelope) {
    return std::ranges::count(envelope.As<SlotChunk>()->parts, Story::kSlot, &SlotPart::slot) > 0;
  });
  s.Recover();
  s.RunFor(1s);
  Expect(s.tablet().IsRecovering(), "the recovery is over");
  s.faults.Crash(s.cluster.server(NumberOf(members.front())));
  s.RunFor(kRecoveryBound);
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  // No pull of the slot is answered, so its members cannot find out that it is lost again.
  s.Recover();
  bulk.Lift();
  s.AwaitSettled();
  s.See("GET k", "kept");
}

// A member fails before the recovery's epoch has started.
void ARecoveryThatLosesAMemberBeforeItStartsGoesOn(Story& s) {
  s.See("SET k kept", "+OK");
  LetTheDisksCatchUp(s);
  CrashEveryServer(s);
  s.RunFor(kRecoveryBound);
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  auto installs = s.Lose<Install>();
  s.Recover();
  s.RunFor(100ms);
  s.Crash(s.tablet().members.back());
  s.RunFor(500ms);
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  Expect(s.tablet().recovery == RecoveryStage::kAtCut, "the recovery has started");
  installs.Lift();
  s.RunFor(kRecoveryBound);
  s.See("GET k", "kept");
  // Its disk may have been the only one that reached the cut of another tablet.
  if (ShowsALoss(s)) s.Recover();
  s.AwaitSettled();
  s.See("GET k", "kept");
}

// No pull gets through until a member has failed.
void ARecoveryThatLosesAMemberGoesOn(Story& s) {
  s.losses = Losses::kBeyondPromise;
  s.See("SET k kept", "+OK");
  s.traffic.Hush();
  s.RunFor(2s);
  s.faults.CrashEveryServer();
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  auto bulk = s.Lose<SlotPull>();
  s.Recover();
  s.RunFor(500ms);
  s.Crash(s.tablet().members.back());
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  Expect(!ShowsALoss(s), "the status shows a loss");
  bulk.Lift();
  s.AwaitSettled();
  s.See("GET k", "kept");
}

// Were the dead process admitted under another name, a recovery would wait for that name for ever.
template <int kMillisecondsOfReports>
void LateReportsBringNobodyBack(Story& s) {
  const Nodes members = SetSlotApart(s);
  s.See("SET k kept", "+OK");
  s.RunFor(1s);
  auto reports = s.Hold<Report>(2s, From(members.front()));
  s.Await("a report", [&] { return reports.hits() > 0; });
  s.RunFor(kMillisecondsOfReports * 1ms);
  reports.Lift();
  // A crash might take the reports with it, so until they have arrived the process only pauses.
  ServerProcess& old = s.ServerOf(members.front());
  for (const NodeId member : members) s.Pause(member);
  s.cluster.StartNamesake(NumberOf(members.front()));
  s.RunFor(3s);
  old.Crash();
  Expect(ShowsALoss(s), "the status shows no loss");
  Expect(!s.HasReached("coordinator.admitted_under_another_name"), "a dead server was admitted");
  s.faults.EndAll();
  s.AwaitSettled();
  s.See("GET k", "kept");
}

// Empty servers have taken the names of the three that are paused.
void HoldersReturnToFindTheirNamesTaken(Story& s) {
  const Nodes members = SetSlotApart(s);
  s.See("SET k kept", "+OK");
  std::vector<ServerProcess*> namesakes;
  for (const NodeId member : members) s.Pause(member);
  s.RunFor(kRecoveryBound);
  for (const NodeId member : members) {
    namesakes.push_back(&s.cluster.StartNamesake(NumberOf(member)));
  }
  // Until then the loss could not be accepted in any case.
  s.RunFor(kRecoveryBound + kMembershipLease);
  for (const NodeId member : members) s.ServerOf(member).Resume();
  s.RunFor(100ms);
  const auto accepted = s.TryRecovery({.accept_loss = true});
  Expect(!accepted.ok(), "a loss was accepted while the copies were coming back");
  s.Saw("coordinator.admitted_under_another_name");
  s.Await("the three to be drained", [&] {
    return s.tablet().IsSettled() && std::ranges::none_of(members, [&](NodeId member) {
             return Includes(s.tablet().members, member);
           });
  });
  for (ServerProcess* namesake : namesakes) {
    namesake->Crash();
    s.RunFor(3 * kRecoveryBound);
  }
  s.AwaitSettled();
  s.See("GET k", "kept");
}

// The holder that comes back was replaced before it had pulled anything, and the sweep is far away.
void AUselessHolderEndsNoLoss(Story& s) {
  const Nodes donors = SetSlotApart(s);
  s.See("SET k kept", "+OK");
  {
    const auto bulk = s.Lose<SlotPull>();
    MoveSlotAlone(s);
    const Tablet before = s.tablet();
    s.Pause(before.members.back());
    s.AwaitEpochAfter(before.epoch);
    for (const NodeId donor : donors) s.Pause(donor);
    s.RunFor(kRecoveryBound);
  }
  s.Await("the loss", [&] { return s.Do("GET k").starts_with("-CLUSTERDOWN"); });
  const auto bulk = s.Lose<SlotPull>();
  for (const NodeId useless : s.tablet().donors) {
    if (!Includes(donors, useless)) s.ServerOf(useless).Resume();
  }
  s.RunFor(kRecoveryBound);
  s.Saw("fill.doubted_a_loss");
  Expect(ShowsALoss(s), "the status shows no loss");
  s.See("GET k", "-CLUSTERDOWN");
  s.ServerOf(donors.back()).Resume();
  s.RunFor(kRecoveryBound);
  s.See("GET k", "kept");
}

void AnEmptiedEtcdGetsTheMapBack(Story& s) {
  s.MoveTo(s.Outsider());
  s.cluster.etcd().values.clear();
  s.RunFor(3s);
  s.Saw("coordinator.wrote_the_map_back");
  s.See("SET k kept", "+OK");
  s.Crash(s.tablet().Owner());
  s.RunFor(kRecoveryBound);
  s.See("GET k", "kept");
}

void ARolledBackEtcdGetsTheMapBack(Story& s) {
  const FakeEtcd::Values snapshot = s.cluster.etcd().values;
  s.MoveTo(s.Outsider());
  s.AwaitSettled();
  s.cluster.etcd().values = snapshot;
  s.RunFor(3s);
  s.Saw("coordinator.wrote_the_map_back");
  s.See("SET k kept", "+OK");
  s.faults.Crash(*s.cluster.ActiveCoordinator());
  s.Crash(s.tablet().Owner());
  s.RunFor(kRecoveryBound);
  s.See("GET k", "kept");
}

// The loss has been accepted, and its epoch has not begun, when a member that had stopped cleanly
// comes back for a moment.
void AnHeirOfTheGivenUpIsGivenUpToo(Story& s) {
  const Nodes members = SetSlotApart(s);
  s.See("SET k lost", "+OK");
  s.RunFor(1s);
  s.Crash(members[0]);
  s.Crash(members[1]);
  s.faults.Stop(s.ServerOf(members[2]));
  s.RunFor(2 * kRecoveryBound);
  auto installs = s.Lose<Install>();
  s.AcceptLoss();
  s.cluster.StartServer(NumberOf(members[2]));
  s.RunFor(kRecoveryBound);
  s.faults.Crash(s.cluster.server(NumberOf(members[2])));
  s.RunFor(kRecoveryBound);
  installs.Lift();
  s.RunFor(kRecoveryBound);
  Expect(s.tablet().started, "the epoch that was given up is waited for again");
  s.AwaitSettled();
  s.See("GET k", Story::kNil);
}

// Leaves only that coordinator, with an empty etcd.
void ExpectNoMapFrom(Story& s, CoordinatorProcess& survivor) {
  for (uint16_t index = 0; index < s.cluster.shape().coordinators; ++index) {
    if (&s.cluster.coordinator(index) != &survivor) s.faults.Crash(s.cluster.coordinator(index));
  }
  s.RunFor(20ms);
  const FakeEtcd::Values right = std::exchange(s.cluster.etcd().values, {});
  survivor.Resume();
  s.RunFor(4s);
  Expect(!s.HasReached("coordinator.wrote_the_map_back"), "an old map was written back");
  s.cluster.etcd().values = right;
}

void AnOldMapIsNotWrittenBack(Story& s) {
  CoordinatorProcess& deposed = *s.cluster.ActiveCoordinator();
  s.faults.Pause(deposed);
  s.RunFor(kRecoveryBound);
  s.MoveTo(s.Outsider());
  ExpectNoMapFrom(s, deposed);
}

// No server has a later map, but one has been sealed as if by a server that had.
void NoMapIsWrittenBackPastASeal(Story& s) {
  const Nodes members = SetSlotApart(s);
  s.RunFor(1s);
  const TabletRef later{s.tablet().slots, Next(s.tablet().epoch)};
  auto seal = s.Watch<Ping>([&](const Envelope& envelope, const Ping&) {
    if (envelope.to == members.back()) s.Forge(envelope, Seal{later});
  });
  s.RunFor(200ms);
  seal.Lift();
  ExpectNoMapFrom(s, *s.cluster.ActiveCoordinator());
  s.Crash(members.back());
  s.faults.EndAll();
}

}  // namespace

std::vector<Script> RecoveryStories() {
  return {{"recover-awaits-the-donors", RecoverAwaitsTheDonors, kDisks},
          {"a-shutdown-awaits-the-donors", AShutdownAwaitsTheDonors, kDisks},
          {"donors-disks-do-not-pass-for-those-of-members-who-are-away",
           DonorsDisksDoNotPassForThoseOfMembersWhoAreAway<3>, kDisks},
          {"a-moving-slot-is-saved-though-one-new-member-is-away",
           DonorsDisksDoNotPassForThoseOfMembersWhoAreAway<1>, kDisks},
          {"donors-disks-do-not-pass-beside-one-that-had-hung",
           DonorsDisksDoNotPassForThoseOfMembersWhoAreAway<2>, kDisks},
          {"recover-takes-no-replaced-servers-disk", RecoverTakesNoReplacedServersDisk, kDisks},
          {"recover-takes-no-donors-disk-alone", RecoverTakesNoDonorsDiskAlone, kDisks},
          {"an-interrupted-recovery-is-run-again", AnInterruptedRecoveryIsRunAgain, kDisks},
          {"a-recovery-that-loses-a-member-before-it-starts-goes-on",
           ARecoveryThatLosesAMemberBeforeItStartsGoesOn, kDisks},
          {"a-recovery-that-loses-a-member-goes-on", ARecoveryThatLosesAMemberGoesOn, kDisks},
          {"late-reports-bring-nobody-back", LateReportsBringNobodyBack<250>},
          {"a-trickle-of-late-reports-brings-nobody-back", LateReportsBringNobodyBack<900>},
          {"holders-return-to-find-their-names-taken", HoldersReturnToFindTheirNamesTaken},
          {"a-useless-holder-ends-no-loss", AUselessHolderEndsNoLoss},
          {"an-emptied-etcd-gets-the-map-back", AnEmptiedEtcdGetsTheMapBack},
          {"a-rolled-back-etcd-gets-the-map-back", ARolledBackEtcdGetsTheMapBack},
          {"an-heir-of-the-given-up-is-given-up-too", AnHeirOfTheGivenUpIsGivenUpToo, kDisks},
          {"an-old-map-is-not-written-back", AnOldMapIsNotWrittenBack},
          {"no-map-is-written-back-past-a-seal", NoMapIsWrittenBackPastASeal}};
}

}  // namespace gimbal::sim
