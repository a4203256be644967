// Some servers do not come back from a power cut: whom a recovery waits for, and what the status
// says that the disks have.

#include <algorithm>
#include <set>

#include "sim/stories/disk_steps.h"

namespace gimbal::sim {
namespace {

using Servers = std::set<ServerNumber>;

Servers ServersOf(const Nodes& nodes) {
  Servers servers;
  for (const NodeId node : nodes) servers.insert(NumberOf(node));
  return servers;
}

void OrderTheSlotToMoveAlone(Story& s) {
  s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider()), .new_backups = true});
}

void MoveSlotAlone(Story& s) {
  const Epoch before = s.tablet().epoch;
  OrderTheSlotToMoveAlone(s);
  s.AwaitEpochAfter(before);
}

// The workload's history must stay whole, so these stories lose a slot that it does not use.
void SetSlotApart(Story& s) {
  s.losses = Losses::kBeyondPromise;
  MoveSlotAlone(s);
  s.AwaitSettled();
  s.See("SET k old", "+OK");
}

Obstacle StallTheSlot(Story& s) {
  return s.Lose<SlotPull>([](const Envelope& envelope) {
    return std::ranges::count(envelope.As<SlotPull>()->asks, Story::kSlot, &SlotAsk::slot) > 0;
  });
}

void CutThePower(Story& s) {
  LetTheDisksCatchUp(s);
  CrashEveryServer(s);
  s.faults.CrashEveryCoordinator();
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
}

void StartAllBut(Story& s, const Servers& away) {
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server) {
    if (!away.contains(server)) s.cluster.StartServer(server);
  }
  s.cluster.StartCoordinator(0);
  s.RunFor(10s);
}

TabletStatus StatusOfTheSlot(Story& s) {
  const auto tablets = s.cluster.ActiveCoordinator()->admin()->Status().tablets;
  return *std::ranges::find(tablets, s.tablet().slots, &TabletStatus::slots);
}

// The key is written while the slot is on its way to new members, whom this returns. Then the move
// is cancelled, and the old members begin new copies beside their old ones.
Nodes WriteInAMoveThatIsCancelled(Story& s, bool last_disk_hangs = false) {
  const Servers old = ServersOf(s.tablet().members);
  // The new members are not known yet, and the disk must hang before their epoch reaches it.
  if (last_disk_hangs) SetHealthOfEveryDisk(s, FakeFolder::Health::kHung);
  MoveSlotAlone(s);
  const Tablet moving = s.tablet();
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server) {
    if (server == NumberOf(moving.members.back())) continue;
    SetHealth(s.cluster.disk(server), FakeFolder::Health::kSound);
  }
  s.See("SET k new", "+OK");
  s.RunFor(2s);
  s.OrderCancel();
  s.AwaitEpochAfter(moving.epoch);
  Expect(ServersOf(s.tablet().members) == old, "the slot has not gone back");
  return moving.members;
}

// Each member's disk has a complete copy, and a copy of the last epoch, but not in one.
void RecoverAwaitsTheDonorsOfACancelledMove(Story& s) {
  SetSlotApart(s);
  auto bulk = StallTheSlot(s);
  const Nodes away = WriteInAMoveThatIsCancelled(s);
  // They are replaced in their other tablets, for which the recovery would wait in any case.
  for (const NodeId donor : away) {
    s.Crash(donor);
    s.RunFor(2 * kRecoveryBound);
  }
  CutThePower(s);
  StartAllBut(s, ServersOf(away));
  bulk.Lift();
  const absl::Status status = TryToRecover(s);
  Expect(status.message().find("newest state of slots 100-100") != std::string::npos,
         "recover said {}", status.ToString());
  Recover(s);
  s.See("GET k", "new");
}

// The last of the new members has a disk that hung, if it comes back.
template <size_t kAway>
void TheDisksLackAMiddleEpochWhoseMembersAreAway(Story& s) {
  SetSlotApart(s);
  auto bulk = StallTheSlot(s);
  Nodes away = WriteInAMoveThatIsCancelled(s, /*last_disk_hangs=*/kAway < kCopies);
  away.resize(kAway);
  CutThePower(s);
  StartAllBut(s, ServersOf(away));
  Expect(StatusOfTheSlot(s).all_on_disks == (kAway == 1),
         "the status is wrong about what the disks have");
  bulk.Lift();
  Recover(s);
  s.See("GET k", "new");
}

// The coordinators are gone before they hear that the move's epoch has started.
void TheDisksLackAnEpochWhoseStartWasNotRecorded(Story& s) {
  SetSlotApart(s);
  auto bulk = StallTheSlot(s);
  auto news = s.Lose<Report>();
  OrderTheSlotToMoveAlone(s);
  s.RunFor(10ms);
  s.faults.CrashEveryCoordinator();
  news.Lift();
  const Tablet moving = s.tablet();
  Expect(!moving.started, "the start was recorded");
  s.See(s.BeginAt(moving.Owner(), "SET k new"), "+OK");
  CutThePower(s);
  StartAllBut(s, ServersOf(moving.members));
  Expect(!StatusOfTheSlot(s).all_on_disks, "the status is wrong about what the disks have");
  bulk.Lift();
  Recover(s);
  s.See("GET k", "new");
}

// Those that are back hold nothing, so they accuse nobody, and the coordinator does not hear most.
void HalfOfTheServersAreGivenUp(Story& s) {
  s.See("SET k kept", "+OK");
  const Servers members = ServersOf(s.tablet().members);
  Servers away{NumberOf(s.tablet().Owner())};
  for (ServerNumber server = 0; 2 * away.size() < s.cluster.shape().servers; ++server) {
    if (!members.contains(server)) away.insert(server);
  }
  CutThePower(s);
  StartAllBut(s, away);
  const absl::Status status = TryToRecover(s);
  Expect(status.message().find("accept-loss") != std::string::npos, "recover said {}",
         status.ToString());
  Expect(StatusOfTheSlot(s).all_on_disks, "the status does not say that the disks have the slot");
  s.AcceptLoss();
  s.AwaitSettled();
  s.See("GET k", "kept");
}

// The coordinator will soon declare that server down by itself.
void OneServerThatIsSlowToBootIsNotCalledHalfOfThem(Story& s) {
  const ServerNumber slow = NumberOf(s.tablet().Owner());
  CutThePower(s);
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server) {
    if (server != slow) s.cluster.StartServer(server);
  }
  s.cluster.StartCoordinator(0);
  for (int look = 0; look < 30; ++look) {
    const absl::Status status = TryToRecover(s);
    Expect(!status.ok() && status.message().find("half of the servers") == std::string::npos,
           "recover said {}", status.ToString());
    s.RunFor(200ms);
  }
  Recover(s);
}

// As when the start was not recorded, but one of the new members comes back, with a disk that had
// hung.
void AHungDiskDoesNotVouchForAnUnrecordedEpoch(Story& s) {
  SetSlotApart(s);
  auto bulk = StallTheSlot(s);
  auto news = s.Lose<Report>();
  SetHealthOfEveryDisk(s, FakeFolder::Health::kHung);
  OrderTheSlotToMoveAlone(s);
  s.RunFor(10ms);
  s.faults.CrashEveryCoordinator();
  news.Lift();
  const Tablet moving = s.tablet();
  Expect(!moving.started, "the start was recorded");
  Nodes away = moving.members;
  away.pop_back();
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server) {
    if (server == NumberOf(moving.members.back())) continue;
    SetHealth(s.cluster.disk(server), FakeFolder::Health::kSound);
  }
  s.See(s.BeginAt(moving.Owner(), "SET k new"), "+OK");
  const WallMs written_at = s.ServerOf(moving.Owner()).WallNow();
  s.RunFor(5s);
  CutThePower(s);
  StartAllBut(s, ServersOf(away));
  const TabletStatus status = StatusOfTheSlot(s);
  const auto is_later = [&](const auto& copy) { return copy.saved_at > written_at + 1000; };
  Expect(!status.all_on_disks || std::ranges::none_of(status.disks, is_later),
         "a write that no disk here has is called saved");
  bulk.Lift();
  Recover(s);
  s.See("GET k", "new");
}

// Two new members crash before a move has started, and are replaced. After the power
// cut a third is back empty, but the other two and the donors have every write.
void AProposalThatNeverStartedStopsNoRecovery(Story& s) {
  SetSlotApart(s);
  auto bulk = StallTheSlot(s);
  auto unstarted = s.Lose<Seal>();
  OrderTheSlotToMoveAlone(s);
  s.RunFor(10ms);
  const Tablet proposal = s.tablet();
  Expect(!proposal.started, "the move has started");
  for (const NodeId member : {proposal.members[1], proposal.members[2]}) s.Crash(member);
  s.Await("their successors", [&] {
    return std::ranges::all_of(s.tablet().members,
                               [&](NodeId one) { return s.cluster.IsRunning(one); });
  });
  unstarted.Lift();
  s.AwaitEpochAfter(proposal.epoch);
  s.See("SET k new", "+OK");
  s.RunFor(2 * kRecoveryBound);
  const ServerNumber emptied = NumberOf(s.tablet().members.back());
  CutThePower(s);
  for (FakeFolder& folder : s.cluster.disk(emptied)) folder = {};
  StartAllBut(s, {});
  bulk.Lift();
  const absl::Status status = TryToRecover(s);
  Expect(status.message().find("partial copies of slots 100-100") == std::string::npos,
         "a slot that is whole on the disks is refused");
  Expect(status.ok(), "recover said {}", status.ToString());
  s.Await("a map", [&] { return s.cluster.IsRunning(s.tablet().Owner()); });
  s.AwaitSettled();
  s.See("GET k", "new");
}

}  // namespace

std::vector<Script> AbsenceStories() {
  constexpr Shape kDisks{.disks = true};
  return {
      {"recover-awaits-the-donors-of-a-cancelled-move", RecoverAwaitsTheDonorsOfACancelledMove,
       kDisks},
      {"the-disks-lack-a-middle-epoch-whose-members-are-away",
       TheDisksLackAMiddleEpochWhoseMembersAreAway<3>, kDisks},
      {"the-disks-lack-a-middle-epoch-beside-one-that-had-hung",
       TheDisksLackAMiddleEpochWhoseMembersAreAway<2>, kDisks},
      {"one-sound-disk-has-a-middle-epoch", TheDisksLackAMiddleEpochWhoseMembersAreAway<1>, kDisks},
      {"the-disks-lack-an-epoch-whose-start-was-not-recorded",
       TheDisksLackAnEpochWhoseStartWasNotRecorded, kDisks},
      {"one-server-that-is-slow-to-boot-is-not-called-half-of-them",
       OneServerThatIsSlowToBootIsNotCalledHalfOfThem, kDisks},
      {"a-hung-disk-does-not-vouch-for-an-unrecorded-epoch",
       AHungDiskDoesNotVouchForAnUnrecordedEpoch, kDisks},
      {"a-proposal-that-never-started-stops-no-recovery", AProposalThatNeverStartedStopsNoRecovery,
       kDisks},
      {"half-of-the-servers-are-given-up", HalfOfTheServersAreGivenUp, kDisks}};
}

}  // namespace gimbal::sim
