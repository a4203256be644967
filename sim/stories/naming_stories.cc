// Which slots a recovery names as torn after an earlier one, and when a name ends.

#include <algorithm>

#include "sim/stories/gap_steps.h"

namespace gimbal::sim {
namespace {

void StartAllBut(Story& s, ServerNumber away) {
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server) {
    if (server != away && !s.cluster.server(server).alive()) s.cluster.StartServer(server);
  }
  s.RunFor(10s);
}

// Sets a and b to 1, and then to 2. Returns the only server whose disk has that.
ServerNumber WriteToOneDisk(Story& s) {
  s.losses = Losses::kBeyondPromise;
  SetBoth(s, "a", "b", "1");
  LetTheDisksCatchUp(s);
  const ServerNumber best = NumberOf(s.tablet().members[2]);
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  SetHealth(s.cluster.disk(best), FakeFolder::Health::kSound);
  SetBoth(s, "a", "b", "2");
  s.RunFor(1s);
  return best;
}

struct Disks {
  ServerNumber best;
  ServerNumber second;
};

// a and b are 0 on the owner's disk, 1 on the second's and 2 on the best's. Then the power fails.
Disks LeaveEachDiskWithAnotherState(Story& s) {
  const Nodes members = s.tablet().members;
  for (size_t i = 0; i < kCopies; ++i) {
    SetBoth(s, "a", "b", std::to_string(i).c_str());
    LetTheDisksCatchUp(s);
    SetHealth(s.cluster.disk(NumberOf(members[i])), FakeFolder::Health::kHung);
  }
  // The next coordinator meets all the servers at once, and leaves the owner as it is.
  s.faults.CrashEveryCoordinator();
  CutPower(s);
  s.cluster.StartCoordinator(0);
  return {.best = NumberOf(members[2]), .second = NumberOf(members[1])};
}

void AcceptTheLossAndWrite(Story& s) {
  s.AcceptLoss();
  s.RunFor(2 * kRecoveryBound);
  s.See("GET b", "1");
  SetBoth(s, "a", "c", "3");
  s.RunFor(3s);
}

void ExpectTheAcceptedStateOrAName(Story& s) {
  s.See("GET c", "3");
  const std::string b = s.Do("GET b");
  Expect(b == "$1\r\n1\r\n" || IsNamedAsTorn(s, Story::kSlot),
         "the slot is neither whole nor named: b is {}", b);
}

void WriteUntilEveryCopyHasANewImage(Story& s) {
  for (int i = 0; i < 600; ++i) {
    s.See(s.console.Send({"SET", KeyIn(Story::kSlot + 1, "x"), std::string(10'000, '.')}), "+OK");
    s.RunFor(10ms);
  }
  s.RunFor(2s);
}

template <bool kIsSwept, bool kComesBack>
void ADiskThatWasGivenUpReturnsAfterAPowerCut(Story& s) {
  const Disks disks = LeaveEachDiskWithAnotherState(s);
  auto records = LoseTheSlotsRecords(s);
  StartAllBut(s, disks.best);
  AcceptTheLossAndWrite(s);
  if (kIsSwept) WriteUntilEveryCopyHasANewImage(s);
  CutPower(s);
  if (kIsSwept && kComesBack) s.cluster.disk(disks.second) = Disk(1);
  if (!kComesBack) s.cluster.disk(disks.best) = Disk(1);
  records.Lift();
  Recover(s);
  ExpectTheAcceptedStateOrAName(s);
  Expect(kComesBack || !IsNamedAsTorn(s, Story::kSlot), "a whole slot is named as torn");
}

// The decider keeps running, and the disk that it chose is replaced by a better one.
void ADiskThatWasGivenUpReturnsToARunningDecider(Story& s) {
  const Disks disks = LeaveEachDiskWithAnotherState(s);
  auto records = LoseTheSlotsRecords(s);
  StartAllBut(s, disks.best);
  AcceptTheLossAndWrite(s);
  s.faults.Crash(s.cluster.server(disks.second));
  s.RunFor(2 * kRecoveryBound);
  s.cluster.disk(disks.second) = Disk(1);
  records.Lift();
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  s.AcceptLoss();
  s.AwaitSettled();
  ExpectTheAcceptedStateOrAName(s);
  Expect(s.Do("GET b") != Story::kNil, "a key that every disk had has vanished");
}

// The new members of a move keep running, and have no write when the loss is accepted.
template <bool kIsFinished, bool kLosesTheDecider = false>
void ADiskThatWasGivenUpReturnsUnderAMove(Story& s) {
  const ServerNumber best = WriteToOneDisk(s);
  const Nodes donors = s.tablet().members;
  auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.RunFor(2s);
  for (const NodeId donor : donors) s.Crash(donor);
  auto records = LoseTheSlotsRecords(s);
  bulk.Lift();
  StartAllBut(s, best);
  AcceptTheLossAndWrite(s);
  Expect(!IsNamedAsTorn(s, Story::kSlot), "a whole slot is named as torn");
  if (kIsFinished) {
    records.Lift();
    s.AwaitSettled();
    LetTheDisksCatchUp(s);
  }
  const ServerNumber decider = NumberOf(s.tablet().Owner());
  CutPower(s);
  if (kLosesTheDecider) s.cluster.disk(decider) = Disk(1);
  records.Lift();
  Recover(s);
  ExpectTheAcceptedStateOrAName(s);
  Expect(!kIsFinished || !IsNamedAsTorn(s, Story::kSlot), "a whole slot is named as torn");
}

// The other two members cannot save, and the power fails while they try.
void ADiskThatWasGivenUpReturnsAfterACleanStop(Story& s) {
  const Nodes members = s.tablet().members;
  for (size_t i = 0; i < kCopies; ++i) {
    SetBoth(s, "a", "b", std::to_string(i).c_str());
    LetTheDisksCatchUp(s);
    if (i < 2) SetHealth(s.cluster.disk(NumberOf(members[i])), FakeFolder::Health::kHung);
  }
  s.losses = Losses::kBeyondPromise;
  s.Await("a shutdown", [&] {
    return s.Insist([](Admin& admin, Admin::Done done) { admin.ShutDown(true, done); }).ok();
  });
  s.RunFor(2s);
  s.faults.CrashEveryCoordinator();
  CutPower(s);
  s.cluster.StartCoordinator(0);
  auto records = LoseTheSlotsRecords(s);
  StartAllBut(s, NumberOf(members[2]));
  s.RunFor(30s);
  AcceptTheLossAndWrite(s);
  s.faults.CrashEveryCoordinator();
  CutPower(s);
  records.Lift();
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  Recover(s);
  ExpectTheAcceptedStateOrAName(s);
}

// The first recovery is cut short before it has chosen, so the second chooses for it.
void ADiskThatWasGivenUpReturnsAfterTwoRecoveries(Story& s) {
  const Disks disks = LeaveEachDiskWithAnotherState(s);
  auto bulk = s.Lose<SlotPull>();
  StartAllBut(s, disks.best);
  s.AcceptLoss();
  s.RunFor(2 * kRecoveryBound);
  s.See("SET d 4", "+OK");
  s.RunFor(2s);
  CutPower(s);
  auto records = s.Lose<SlotChunk>([](const Envelope& e) {
    return std::ranges::any_of(e.As<SlotChunk>()->parts, [](const SlotPart& part) {
      return part.slot == Story::kSlot && part.status == SlotPart::Status::kEnd &&
             part.version == Version{};
    });
  });
  bulk.Lift();
  StartAllBut(s, disks.best);
  AcceptTheLossAndWrite(s);
  Expect(!IsNamedAsTorn(s, Story::kSlot), "a whole slot is named as torn");
  CutPower(s);
  records.Lift();
  Recover(s);
  ExpectTheAcceptedStateOrAName(s);
}

// The decider's disk says that it has not chosen, and then hangs.
void ASlotIsNamedIfItsDecidersDiskLacksTheChoice(Story& s) {
  const Disks disks = LeaveEachDiskWithAnotherState(s);
  auto bulk = s.Lose<SlotPull>();
  s.faults.EndAll();
  s.RunFor(10s);
  s.Recover();
  s.RunFor(2 * kRecoveryBound);
  const ServerNumber decider = NumberOf(s.tablet().Owner());
  Expect(decider != disks.best, "the best disk is the decider's");
  SetHealth(s.cluster.disk(decider), FakeFolder::Health::kHung);
  auto records = LoseTheSlotsRecords(s);
  bulk.Lift();
  s.RunFor(2 * kRecoveryBound);
  s.See("GET b", "2");
  SetBoth(s, "a", "c", "3");
  s.RunFor(1s);
  CutPower(s);
  s.cluster.disk(disks.best) = Disk(1);
  records.Lift();
  Recover(s);
  s.See("GET c", "3");
  Expect(s.Do("INCR b") == ":3\r\n" || IsNamedAsTorn(s, Story::kSlot),
         "the slot is neither whole nor named");
}

void NameTheSlot(Story& s) {
  WriteAcrossAGap(s, {.move_lasts = 3s});
  Recover(s);
  Expect(IsNamedAsTorn(s, Story::kSlot), "a torn slot is not named");
  LetTheDisksCatchUp(s);
}

// It cannot know whether the ten minutes of the name have passed, and the others do.
void AServerThatReturnsRevivesNoName(Story& s) {
  NameTheSlot(s);
  const NodeId away = s.tablet().Owner();
  s.Crash(away);
  s.RunFor(2 * kRecoveryBound);
  s.AwaitSettled();
  size_t reports = 0;
  size_t names = 0;
  const auto watch = s.Watch<Report>([&](const Envelope& e, const Report& report) {
    if (NumberOf(e.from) != NumberOf(away)) return;
    ++reports;
    names += report.torn.size();
  });
  s.faults.EndAll();
  s.RunFor(5s);
  Expect(reports > 0 && names == 0, "the server tells {} names in {} reports", names, reports);
}

void ANameOutlastsAShutdown(Story& s) {
  NameTheSlot(s);
  ShutDown(s);
  s.faults.CrashEveryCoordinator();
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  s.AwaitSettled();
  s.RunFor(2s);
  Expect(IsNamedAsTorn(s, Story::kSlot), "a torn slot is not named");
}

void ANameOutlastsARestartOfEachMember(Story& s) {
  NameTheSlot(s);
  for (const NodeId member : Nodes(s.tablet().members)) {
    s.Crash(member);
    s.RunFor(2 * kRecoveryBound);
    s.faults.EndAll();
    s.RunFor(2 * kRecoveryBound);
    s.AwaitSettled();
  }
  Expect(IsNamedAsTorn(s, Story::kSlot), "a torn slot is not named");
}

}  // namespace

std::vector<Script> NamingStories() {
  constexpr Shape kDisks{.disks = true};
  return {
      {"naming-a-disk-that-was-given-up-returns",
       ADiskThatWasGivenUpReturnsAfterAPowerCut<false, true>, kDisks},
      {"naming-a-disk-that-was-given-up-returns-after-a-sweep",
       ADiskThatWasGivenUpReturnsAfterAPowerCut<true, true>, kDisks},
      {"naming-a-disk-that-was-given-up-stays-away",
       ADiskThatWasGivenUpReturnsAfterAPowerCut<true, false>, kDisks},
      {"naming-a-disk-that-was-given-up-returns-to-a-running-decider",
       ADiskThatWasGivenUpReturnsToARunningDecider, kDisks},
      {"naming-a-disk-that-was-given-up-returns-under-a-move",
       ADiskThatWasGivenUpReturnsUnderAMove<false>, kDisks},
      {"naming-needs-no-suspect-on-the-deciders-disk",
       ADiskThatWasGivenUpReturnsUnderAMove<false, true>, kDisks},
      {"naming-a-disk-that-was-given-up-returns-too-late",
       ADiskThatWasGivenUpReturnsUnderAMove<true>, kDisks},
      {"naming-a-disk-that-was-given-up-returns-after-two-recoveries",
       ADiskThatWasGivenUpReturnsAfterTwoRecoveries, kDisks},
      {"naming-a-disk-that-was-given-up-returns-after-a-clean-stop",
       ADiskThatWasGivenUpReturnsAfterACleanStop, kDisks},
      {"naming-needs-no-choice-on-the-deciders-disk", ASlotIsNamedIfItsDecidersDiskLacksTheChoice,
       kDisks},
      {"naming-is-not-revived-by-a-server-that-returns", AServerThatReturnsRevivesNoName, kDisks},
      {"naming-outlasts-a-shutdown", ANameOutlastsAShutdown, kDisks},
      {"naming-outlasts-a-restart-of-each-member", ANameOutlastsARestartOfEachMember, kDisks}};
}

}  // namespace gimbal::sim
