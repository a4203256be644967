// More is lost than the promises cover: the answer is CLUSTERDOWN, there only, and never a guess.

#include "sim/stories/disk_steps.h"

namespace gimbal::sim {
namespace {

void BeginToMoveSlotAlone(Story& s) {
  s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider()), .new_backups = true});
}

// The workload's history must stay whole, so these stories lose a slot that it does not use.
Nodes SetSlotApart(Story& s) {
  s.losses = Losses::kBeyondPromise;
  BeginToMoveSlotAlone(s);
  s.RunFor(10ms);
  s.AwaitSettled();
  return s.tablet().members;
}

void MoveSlotAlone(Story& s) {
  const Epoch before = s.tablet().epoch;
  BeginToMoveSlotAlone(s);
  s.AwaitEpochAfter(before);
}

void SeeClusterDownOnlyThere(Story& s) {
  s.RunFor(kRecoveryBound);
  const NodeId owner = s.tablet().Owner();
  const NodeId asked =
      s.cluster.IsRunning(owner) ? owner : s.cluster.TabletOf(Story::kSlot + 1).Owner();
  s.See(s.BeginAt(asked, "GET k"), "-CLUSTERDOWN");
  Expect(s.Ask({"SET", KeyIn(Story::kSlot + 1, "k"), "x"}) == "+OK\r\n", "the next slot is down");
}

void AcceptLoss(Story& s) {
  s.AcceptLoss();
  s.AwaitSettled();
}

void ThreeMembersReturn(Story& s) {
  const Nodes members = SetSlotApart(s);
  s.See("SET k kept", "+OK");
  for (const NodeId member : members) s.Pause(member);
  SeeClusterDownOnlyThere(s);
  s.ServerOf(members.back()).Resume();
  s.RunFor(kRecoveryBound);
  s.See("GET k", "kept");
}

void ThreeMembersAreGivenUp(Story& s) {
  const Nodes members = SetSlotApart(s);
  const int64_t version = IntegerIn(s.Do("SETV k lost"));
  for (const NodeId member : members) s.Crash(member);
  // Coming back empty is not coming back.
  s.faults.EndAll();
  SeeClusterDownOnlyThere(s);
  AcceptLoss(s);
  s.Saw("handover.went_on_from_the_cut");
  s.See("GET k", Story::kNil);
  Expect(IntegerIn(s.Do("SETV k new")) > version, "a version fell");
}

// Returns them.
Nodes PauseThreeDonors(Story& s) {
  const Nodes donors = SetSlotApart(s);
  s.See("SET k kept", "+OK");
  auto bulk = s.Lose<SlotPull>();
  MoveSlotAlone(s);
  for (const NodeId donor : donors) s.Pause(donor);
  bulk.Lift();
  SeeClusterDownOnlyThere(s);
  s.Saw("fill.found_no_donor");
  return donors;
}

void ThreeDonorsReturn(Story& s) {
  s.ServerOf(PauseThreeDonors(s).back()).Resume();
  s.RunFor(kRecoveryBound);
  s.See("GET k", "kept");
}

// In a large or capped move, the sweep may not come to the slot for a long time.
void ALossEndsBeforeTheSweepComes(Story& s) {
  const Nodes donors = PauseThreeDonors(s);
  const auto bulk = s.Lose<SlotPull>();
  s.ServerOf(donors.back()).Resume();
  s.RunFor(kRecoveryBound);
  s.See("GET k", "kept");
}

void ThreeDonorsAreGivenUp(Story& s) {
  const Nodes donors = SetSlotApart(s);
  s.See("SET k lost", "+OK");
  auto bulk = s.Lose<SlotPull>();
  MoveSlotAlone(s);
  s.See("SET later salvaged", "+OK");
  for (const NodeId donor : donors) s.Crash(donor);
  bulk.Lift();
  SeeClusterDownOnlyThere(s);
  Expect(HasFragments(s.AcceptLoss(), Story::kSlot), "a write was given up and not salvaged");
  s.AwaitSettled();
  s.See("GET k", Story::kNil);
  s.See("GET later", Story::kNil);
}

// An expiry would be one more write above the cut, and would put each salvage out of date.
void NothingExpiresInALostSlot(Story& s) {
  const Nodes donors = SetSlotApart(s);
  s.See("SET k lost", "+OK");
  auto bulk = s.Lose<SlotPull>();
  MoveSlotAlone(s);
  for (int i = 1; i <= 60; ++i) s.See(fmt::format("SET session{} x EX {}", i, i), "+OK");
  for (const NodeId donor : donors) s.Crash(donor);
  bulk.Lift();
  const auto later_fragments = [&] {
    s.RunFor(10s);
    const absl::StatusOr<RecoveryPlan> plan = s.TryRecovery({.accept_loss = true, .dry_run = true});
    Expect(plan.ok() && plan->fragments != 0, "the dry run said {}", plan.status().ToString());
    return plan->fragments;
  };
  const uint64_t salvaged = later_fragments();
  Expect(later_fragments() == salvaged, "the lost slot was written to");
  s.AcceptLoss();
  s.AwaitSettled();
}

// The new members have only the later write when the three donors are lost.
void AnAcceptedLossKeepsATransactionWhole(Story& s) {
  const Nodes donors = SetSlotApart(s);
  s.See(s.console.Send({"MSET", KeyIn(Story::kSlot, "a"), "1", KeyIn(Story::kSlot, "b"), "1"}),
        "+OK");
  auto bulk = s.Lose<SlotPull>();
  MoveSlotAlone(s);
  s.See("INCR a", ":2");
  for (const NodeId donor : donors) s.Crash(donor);
  bulk.Lift();
  s.RunFor(2 * kRecoveryBound);
  s.AcceptLoss();
  s.AwaitSettled();
  Expect(s.Do("EXISTS a") == s.Do("EXISTS b"), "half of an MSET is left");
}

void AcceptLossAndAwaitItsEpoch(Story& s) {
  const Epoch before = s.tablet().epoch;
  s.AcceptLoss();
  s.AwaitEpochAfter(before);
}

void SeeAtEveryMember(Story& s, std::string_view line, std::string_view expected) {
  for (const NodeId member : Nodes(s.tablet().members)) s.See(s.BeginAt(member, line), expected);
}

// The recovery has not settled when its members are cut off from the target of a move.
void AnAcceptedLossCoversNoLaterEpoch(Story& s) {
  for (const NodeId member : SetSlotApart(s)) s.Crash(member);
  s.faults.EndAll();
  SeeClusterDownOnlyThere(s);
  const auto unsettled = s.Lose<Report>([&](const Envelope& e) {
    return s.tablet().IsRecovering() && e.from == s.tablet().members.back();
  });
  AcceptLossAndAwaitItsEpoch(s);
  s.RunFor(300ms);
  s.See("SET k first", "+OK");
  const Tablet before = s.tablet();
  const auto is_old = [&](const Envelope& e) { return Includes(before.members, e.to); };
  const auto seals = s.Lose<Seal>(is_old);
  const auto maps = s.Lose<MapUpdate>(is_old);
  BeginToMoveSlotAlone(s);
  for (const NodeId member : before.members) {
    for (const NodeId next : s.tablet().members) s.faults.Cut(NumberOf(member), NumberOf(next));
  }
  s.RunFor(1s);
  const std::string at_target = s.Await(s.BeginAt(s.tablet().Owner(), "SET k second"));
  const std::string at_old_owner = s.Await(s.BeginAt(before.Owner(), "GET k"));
  Expect(!at_target.starts_with("+OK") || at_old_owner.find("first") == std::string::npos,
         "the slot has two owners");
}

// Only a backup had pulled the key when its donors were lost.
void BackupsKeepNothingFromAboveTheCut(Story& s) {
  const Nodes donors = SetSlotApart(s);
  s.See("SET k lost", "+OK");
  auto bulk = s.Lose<SlotPull>();
  MoveSlotAlone(s);
  // A key that is missed again is stored.
  for (int i = 0; i < 3; ++i) s.See(s.BeginAt(s.tablet().members[1], "GET k"), "lost");
  for (const NodeId donor : donors) s.Crash(donor);
  bulk.Lift();
  SeeClusterDownOnlyThere(s);
  AcceptLoss(s);
  SeeAtEveryMember(s, "GET k", Story::kNil);
}

// The key has been given up, and the backups have copied nothing yet.
void ADonorThatReturnsAfterALossFillsNoBackup(Story& s) {
  const Nodes donors = PauseThreeDonors(s);
  auto slow = s.Lose<SlotPull>([&](const Envelope& e) { return e.from != s.tablet().Owner(); });
  AcceptLossAndAwaitItsEpoch(s);
  s.RunFor(300ms);
  s.See("GET k", Story::kNil);
  const auto owners = s.Lose<SlotPull>(To(s.tablet().Owner()));
  s.ServerOf(donors.back()).Resume();
  s.RunFor(300ms);
  slow.Lift();
  s.RunFor(3s);
  SeeAtEveryMember(s, "GET k", Story::kNil);
}

// Otherwise what a member shows of a slot could depend on whom it happens to ask.
void ADonorThatReturnsAfterALossStaysGivenUp(Story& s) {
  const Nodes donors = PauseThreeDonors(s);
  auto bulk = s.Lose<SlotPull>();
  AcceptLossAndAwaitItsEpoch(s);
  s.ServerOf(donors.back()).Resume();
  s.RunFor(kRecoveryBound);
  s.See("GET k", Story::kNil);
  bulk.Lift();
  s.AwaitSettled();
  SeeAtEveryMember(s, "GET k", Story::kNil);
}

// The cut is in the map, so what follows is a repair like any other.
void ARecoveryOutlivesItsOwnerAndAMove(Story& s) {
  const Nodes donors = PauseThreeDonors(s);
  auto installs = s.Lose<Install>();
  s.AcceptLoss();
  s.RunFor(100ms);
  s.Crash(s.tablet().Owner());
  s.ServerOf(donors.back()).Resume();
  s.RunFor(kRecoveryBound);
  installs.Lift();
  s.RunFor(kRecoveryBound);
  s.See("SET later kept", "+OK");
  s.MoveTo(NumberOf(s.tablet().members[1]));
  s.AwaitSettled();
  SeeAtEveryMember(s, "GET k", Story::kNil);
  SeeAtEveryMember(s, "GET later", "kept");
}

// It served, though the coordinator never heard so. The epoch before it has an older value.
void AnEpochThatMayHaveServedIsNotSkipped(Story& s) {
  s.losses = Losses::kBeyondPromise;
  s.See("SET k old", "+OK");
  const ServerNumber target = s.Outsider();
  const auto news = s.Lose<Report>([=](const Envelope& e) { return NumberOf(e.from) == target; });
  s.Move({.slots = Story::kSlots, .to = NameOf(target), .new_backups = true});
  s.RunFor(10ms);
  s.See("SET k new", "+OK");
  const Tablet served = s.tablet();
  auto installs = s.Lose<Install>();
  s.Pause(served.Owner());
  s.Await("a proposal", [&] { return s.tablet().epoch > served.epoch; });
  s.Pause(served.members[1]);
  s.Pause(served.members[2]);
  s.RunFor(10ms);
  installs.Lift();
  s.RunFor(kRecoveryBound);
  s.See("GET k", "-CLUSTERDOWN");
  s.ServerOf(served.members[1]).Resume();
  s.RunFor(kRecoveryBound);
  s.See("GET k", "new");
}

// While a filler is cut off, the slot leaves every server that it knows of.
void AReplacedFillerClaimsNoLoss(Story& s) {
  s.See("SET k kept", "+OK");
  const Nodes donors = s.tablet().members;
  auto bulk = s.Lose<SlotPull>();
  const NodeId filler = s.MoveTo(s.Outsider());
  const auto maps = s.Lose<MapUpdate>(To(filler));
  const auto seals = s.Lose<Seal>(To(filler));
  s.faults.Isolate(NumberOf(filler));
  bulk.Lift();
  const auto settle = [&] {
    const auto settled = [&] { return s.tablet().IsSettled() && s.tablet().Owner() != filler; };
    Expect(s.RunUntil(settled, 10s), "the slot did not settle");
  };
  settle();
  const auto is_among = [](const Nodes& nodes, ServerNumber server) {
    return std::ranges::any_of(nodes, [&](NodeId node) { return NumberOf(node) == server; });
  };
  for (const NodeId donor : donors) {
    if (!is_among(s.tablet().members, NumberOf(donor))) continue;
    if (NumberOf(s.tablet().Owner()) != NumberOf(donor)) s.MoveTo(NumberOf(donor));
    settle();
    ServerNumber stranger = 0;
    while (stranger == NumberOf(filler) || is_among(donors, stranger) ||
           is_among(s.tablet().members, stranger)) {
      ++stranger;
    }
    s.MoveTo(stranger);
    settle();
  }
  s.faults.EndAll();
  s.RunFor(2s);
  s.See(s.BeginAt(filler, "GET k"), "-TRYAGAIN");
  s.Saw("fill.found_no_donor");
}

// A bystander hears of a loss, and is cut off before the loss ends.
void AnOldMapShowsNoLoss(Story& s) {
  const Nodes members = SetSlotApart(s);
  s.See("SET k kept", "+OK");
  for (const NodeId member : members) s.Pause(member);
  SeeClusterDownOnlyThere(s);
  const NodeId bystander = s.cluster.TabletOf(Story::kSlot + 1).Owner();
  s.See(s.BeginAt(bystander, "GET k"), "-CLUSTERDOWN");
  s.faults.Isolate(NumberOf(bystander));
  for (const NodeId member : members) s.ServerOf(member).Resume();
  s.RunFor(kRecoveryBound);
  s.See("GET k", "kept");
  s.See(s.BeginAt(bystander, "GET k"), "-TRYAGAIN");
}

// The bystander's map replies call it the primary of the lost slot.
void SweepsDoNotPassOverALostSlot(Story& s) {
  const Nodes members = SetSlotApart(s);
  for (const NodeId member : members) s.Pause(member);
  SeeClusterDownOnlyThere(s);
  const NodeId bystander = s.cluster.TabletOf(Story::kSlot + 1).Owner();
  s.See(s.BeginAt(bystander, "DBSIZE"), "-CLUSTERDOWN");
  const Command scan{"SCAN", std::to_string((uint64_t{Story::kSlot} << 32) + 1)};
  s.See(s.console.Send(Address::Of(bystander), scan), "-CLUSTERDOWN");
  for (const NodeId member : members) s.ServerOf(member).Resume();
  s.AwaitSettled();
}

void AReplacedOwnerCountsNoKeys(Story& s) {
  s.See("SET k old", "+OK");
  const Tablet before = s.tablet();
  Expect(IntegerIn(s.Await(s.BeginAt(before.Owner(), "DBSIZE"))) > 0, "the key was not counted");
  s.faults.Isolate(NumberOf(before.Owner()));
  s.AwaitEpochAfter(before.epoch);
  s.See("DEL k", ":1");
  s.See(s.BeginAt(before.Owner(), "DBSIZE"), "-TRYAGAIN");
}

void ADeepPipelineIsAnsweredInTime(Story& s) {
  const NodeId owner = s.tablet().Owner();
  s.faults.Isolate(NumberOf(owner));
  const Command write{"SET", KeyIn(Story::kSlot, "k"), "x"};
  const auto refused = std::make_shared<size_t>();
  constexpr size_t kDepth = 2000;
  for (size_t i = 0; i < kDepth; ++i) {
    s.traffic.client(0).Call(Address::Of(owner), false, write,
                             [refused](auto reply) { *refused += reply.has_value(); });
  }
  s.RunFor(2s);
  Expect(*refused == kDepth, "only {} requests were answered", *refused);
  s.Saw("request.refused_behind_a_time_out");
}

void SaveEverything(Story& s) {
  LetTheDisksCatchUp(s);
  const auto is_behind = [&](NodeId member) {
    return !s.ServerOf(member).loop(0).shard().disk()->Status().trouble.empty();
  };
  const bool has_saved =
      s.RunUntil([&] { return std::ranges::none_of(s.tablet().members, is_behind); }, 60s);
  Expect(has_saved, "the disks did not catch up");
  s.RunFor(1s);
}

void CutThePowerAfterOneMoreWrite(Story& s, bool backups_miss_it) {
  SaveEverything(s);
  const Nodes members = s.tablet().members;
  const Disk backups[] = {s.cluster.disk(NumberOf(members[1])),
                          s.cluster.disk(NumberOf(members[2]))};
  s.See("SET missed x", "+OK");
  SaveEverything(s);
  CrashEveryServer(s);
  s.faults.CrashEveryCoordinator();
  for (size_t i = 1; i < kCopies && backups_miss_it; ++i) {
    s.cluster.disk(NumberOf(members[i])) = backups[i - 1];
  }
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
}

// The power goes again when only the owner of a recovery is complete, and no server has room for
// the slot twice. The backups' disks lack a write, so each has an unfinished copy above its
// complete one. The owner's disk may lack the last writes too, or be gone, and then the backups'
// lack none. If many keys were added, a backup's loaded copies leave it no room for what it lacks.
enum class OwnersDisk : uint8_t { kSound, kBehind, kGone };
template <OwnersDisk kOwners, size_t kKeysRewritten = 0, size_t kKeysAdded = 0>
void ASecondRecoveryNeedsNoSlotTwice(Story& s) {
  const std::string value(20'000, 'v');
  const size_t count = kTight.memory_budget * 6 / 10 / value.size();
  const auto key = [](size_t i) { return KeyIn(Story::kSlot, std::to_string(i)); };
  for (size_t i = 0; i < count; ++i) s.See(s.console.Send({"SET", key(i), value}), "+OK");
  for (const char* line : {"SET k old", "SET early old", "SET late old"}) s.See(line, "+OK");
  CutThePowerAfterOneMoreWrite(s, /*backups_miss_it=*/kOwners != OwnersDisk::kGone);
  auto bulk = s.Lose<SlotPull>([&](const Envelope& envelope) {
    return envelope.from != s.tablet().Owner() && Includes(s.tablet().members, envelope.from) &&
           std::ranges::count(envelope.As<SlotPull>()->asks, Story::kSlot, &SlotAsk::slot) > 0;
  });
  s.Recover();
  s.Await("the owner to be complete", [&] {
    return s.cluster.IsRunning(s.tablet().Owner()) &&
           !Includes(s.tablet().filling, s.tablet().Owner());
  });
  const ServerNumber owner = NumberOf(s.tablet().Owner());
  for (size_t i = 0; i != kKeysRewritten; ++i) s.See(s.console.Send({"SET", key(i), value}), "+OK");
  // The backups hear no size but that of the second recovery's owner, which has these keys.
  auto unmeasured = s.Lose<SizeReply>([](const Envelope&) { return kKeysAdded > 0; });
  for (size_t i = count; i != count + kKeysAdded; ++i) {
    s.See(s.console.Send({"SET", key(i), value}), "+OK");
  }
  s.See("SET k first", "+OK");
  s.See("DEL early", ":1");
  SaveEverything(s);
  const Disk behind = s.cluster.disk(owner);
  s.See("SET k second", "+OK");
  s.See("DEL late", ":1");
  SaveEverything(s);
  CrashEveryServer(s);
  // So the next coordinator meets all the servers at once, and leaves the owner as it is.
  s.faults.CrashEveryCoordinator();
  if (kOwners != OwnersDisk::kSound)
    s.cluster.disk(owner) = kOwners == OwnersDisk::kGone ? Disk(1) : behind;
  bulk.Lift();
  const auto see_it_all = [&] {
    s.See("GET k", "second");
    s.See("GET early", Story::kNil);
    s.See("GET late", Story::kNil);
    s.See("GET missed", "x");
    for (size_t i = 0; i < count + kKeysAdded; ++i) s.See(s.console.Send({"GET", key(i)}), value);
  };
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  s.Recover();
  s.Await("a complete copy", [&] {
    return s.cluster.IsRunning(s.tablet().Owner()) && s.tablet().filling.size() < kCopies;
  });
  unmeasured.Lift();
  const NodeId first_backup = s.tablet().members[1];
  s.AwaitSettled();
  // A cluster of three would have nobody to replace it with. Here a full backup that waits for its
  // turn may be replaced meanwhile.
  Expect(Includes(s.tablet().members, first_backup), "the first backup ran out of memory");
  Expect(kKeysAdded > 0 || !s.HasReached("coordinator.replaced_a_full_member"),
         "a member ran out of memory");
  see_it_all();
  SaveEverything(s);
  CrashEveryServer(s);
  Recover(s);
  see_it_all();
}

}  // namespace

std::vector<Script> LossStories() {
  constexpr Shape kTightWithDisks{.memory_budget = kTight.memory_budget, .disks = true};
  return {
      {"an-epoch-that-may-have-served-is-not-skipped", AnEpochThatMayHaveServedIsNotSkipped},
      {"a-replaced-filler-claims-no-loss", AReplacedFillerClaimsNoLoss},
      {"an-old-map-shows-no-loss", AnOldMapShowsNoLoss},
      {"sweeps-do-not-pass-over-a-lost-slot", SweepsDoNotPassOverALostSlot},
      {"a-replaced-owner-counts-no-keys", AReplacedOwnerCountsNoKeys},
      {"a-deep-pipeline-is-answered-in-time", ADeepPipelineIsAnsweredInTime},
      {"a-second-recovery-needs-no-slot-twice",
       ASecondRecoveryNeedsNoSlotTwice<OwnersDisk::kBehind>, kTightWithDisks},
      {"a-second-recovery-ends-after-many-writes",
       ASecondRecoveryNeedsNoSlotTwice<OwnersDisk::kBehind, 220>, kTightWithDisks},
      {"a-second-recovery-ends-after-many-new-keys",
       ASecondRecoveryNeedsNoSlotTwice<OwnersDisk::kSound, 0, 180>, kTightWithDisks},
      {"a-second-recovery-without-the-owners-disk-ends",
       ASecondRecoveryNeedsNoSlotTwice<OwnersDisk::kGone>, kTightWithDisks},
      {"a-second-recovery-without-the-owners-disk-ends-after-many-writes",
       ASecondRecoveryNeedsNoSlotTwice<OwnersDisk::kGone, 220>, kTightWithDisks},
      {"three-members-return", ThreeMembersReturn},
      {"three-members-are-given-up", ThreeMembersAreGivenUp},
      {"three-donors-return", ThreeDonorsReturn},
      {"a-loss-ends-before-the-sweep-comes", ALossEndsBeforeTheSweepComes},
      {"nothing-expires-in-a-lost-slot", NothingExpiresInALostSlot},
      {"three-donors-are-given-up", ThreeDonorsAreGivenUp},
      {"an-accepted-loss-covers-no-later-epoch", AnAcceptedLossCoversNoLaterEpoch},
      {"backups-keep-nothing-from-above-the-cut", BackupsKeepNothingFromAboveTheCut},
      {"a-donor-that-returns-after-a-loss-fills-no-backup",
       ADonorThatReturnsAfterALossFillsNoBackup},
      {"a-donor-that-returns-after-a-loss-stays-given-up", ADonorThatReturnsAfterALossStaysGivenUp},
      {"a-recovery-outlives-its-owner-and-a-move", ARecoveryOutlivesItsOwnerAndAMove},
      {"an-accepted-loss-keeps-a-transaction-whole", AnAcceptedLossKeepsATransactionWhole}};
}

}  // namespace gimbal::sim
