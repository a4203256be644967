// How a recovery's cut is chosen, and what its members do to reach it.

#include <algorithm>
#include <set>

#include "sim/stories/gap_steps.h"

namespace gimbal::sim {
namespace {

const Copy* NewestCopyAt(Story& s, ServerNumber server) {
  return s.cluster.server(server).loop(0).shard().tablets().slots()[Story::kSlot].copy.get();
}

void AwaitTheDisks(Story& s) {
  s.Await("the disks to catch up", [&] {
    return std::ranges::all_of(s.tablet().members, [&](NodeId member) {
      return s.ServerOf(member).loop(0).shard().disk()->Status().trouble.empty();
    });
  });
  LetTheDisksCatchUp(s);
}

// No server has room for the slot twice. The backups' disks lack so many deletions that the owner's
// cannot tell them just the changes; one of them may be empty instead. Returns the backups.
std::vector<ServerNumber> CutPowerWithBackupsFarBehind(Story& s, bool one_is_empty) {
  const std::string value(20'000, 'v');
  for (size_t i = 0; i < kTight.memory_budget * 6 / 10 / value.size(); ++i) {
    s.See(s.console.Send({"SET", KeyIn(Story::kSlot, std::to_string(i)), value}), "+OK");
  }
  s.See("SET k deleted-later", "+OK");
  s.traffic.Hush();
  AwaitTheDisks(s);
  const std::vector backups{NumberOf(s.tablet().members[1]), NumberOf(s.tablet().members[2])};
  const std::vector old{s.cluster.disk(backups[0]),
                        one_is_empty ? Disk(1) : s.cluster.disk(backups[1])};
  s.See("DEL k", ":1");
  // The owner's next images leave the tombstone out.
  s.RunFor(25s);
  for (int i = 0; i < 1500; ++i) {
    s.See(s.console.Send({"SET", KeyIn(Story::kSlot, "0"), value}), "+OK");
    s.RunFor(20ms);
  }
  AwaitTheDisks(s);
  s.faults.CrashEveryCoordinator();
  CutPower(s);
  for (size_t i = 0; i < backups.size(); ++i) s.cluster.disk(backups[i]) = old[i];
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  return backups;
}

size_t CountDisksWithTheSlot(Story& s) {
  return std::ranges::count_if(s.cluster.servers(), [&](ServerProcess& server) {
    if (!server.running()) return false;
    const Copy* copy = NewestCopyAt(s, server.host());
    while (copy != nullptr && !copy->IsComplete()) copy = copy->older.get();
    return copy != nullptr && (copy->loaded || copy->saved.since == Version{});
  });
}

template <bool kOneIsEmpty>
void ARecoveryLeavesEachSlotOnTwoDisks(Story& s) {
  CutPowerWithBackupsFarBehind(s, kOneIsEmpty);
  s.Recover();
  const auto has_ended = [&] {
    return s.cluster.IsRunning(s.tablet().Owner()) && s.tablet().IsSettled();
  };
  s.RunUntil([&] { return CountDisksWithTheSlot(s) < 2 || has_ended(); }, 60s);
  Expect(has_ended(), "the slot is whole on {} disks", CountDisksWithTheSlot(s));
  s.Saw("fill.kept_a_loaded_copy");
  if (!kOneIsEmpty) s.Saw("disk.made_way_for_a_better_copy");
  s.See("GET k", Story::kNil);
  s.See("STRLEN 1", ":20000");
}

// Every disk raises its alarm.
template <FakeFolder::Health kHealth>
void TroubledDisksKeepWhatARecoveryHasNotSaved(Story& s) {
  const std::vector<ServerNumber> backups = CutPowerWithBackupsFarBehind(s, /*one_is_empty=*/false);
  SetHealthOfEveryDisk(s, kHealth);
  s.Recover();
  s.RunFor(6s);
  for (const ServerNumber backup : backups) {
    const Copy* copy = NewestCopyAt(s, backup);
    while (copy != nullptr && !copy->loaded) copy = copy->older.get();
    Expect(copy != nullptr, "a member has dropped its loaded copy, and none has saved a new one");
  }
  Expect(!s.tablet().filling.empty(), "a member has found room for the slot twice");
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
  s.AwaitSettled();
  s.See("STRLEN 1", ":20000");
}

// Only the owner's disk has the last write, and it is lost before any other has pulled that.
void ARepeatedRecoveryMissesADiskThatWasLostInTheFirst(Story& s) {
  const Nodes members = s.tablet().members;
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  SetHealth(s.cluster.disk(NumberOf(members.front())), FakeFolder::Health::kSound);
  s.See("SET k new", "+OK");
  s.RunFor(7s);
  CutPower(s);
  {
    const auto chunks = s.Lose<SlotChunk>();
    s.faults.EndAll();
    s.RunFor(2 * kRecoveryBound);
    s.Recover();
    s.RunFor(2s);
    Expect(chunks.hits() > 0, "nobody has tried to pull");
    CutPower(s);
  }
  s.cluster.disk(NumberOf(members.front())) = Disk(1);
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  const absl::Status second = TryToRecover(s);
  Expect(second.message().find("only old") != std::string::npos, "it said {}", second.ToString());
  s.AcceptLoss();
  s.AwaitSettled();
  s.See("GET k", "old");
}

void ARecoveryDoesNotWaitForACappedMove(Story& s) {
  const std::string value(20'000, 'v');
  for (size_t i = 0; i < 100; ++i) {
    s.See(s.console.Send({"SET", KeyIn(Story::kSlot, std::to_string(i)), value}), "+OK");
  }
  LetTheDisksCatchUp(s);
  s.OrderMove({.slots = Story::kSlots, .to = NameOf(s.Outsider()), .rate_max = 10'000});
  s.RunFor(3s);
  Expect(!s.tablet().filling.empty(), "the move is not under way");
  CutPower(s);
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  s.Recover();
  const auto has_three_copies = [&] {
    return s.cluster.IsRunning(s.tablet().Owner()) && s.tablet().started &&
           s.cluster.map().CountCompleteCopies(s.tablet()) >= kCopies;
  };
  Expect(s.RunUntil(has_three_copies, 5s), "the recovery keeps to the move's cap");
  s.See("STRLEN 99", ":20000");
}

// The disks stop within a second of each other, under writes.
void ARecoveryFromSoundDisksSendsLittle(Story& s) {
  constexpr size_t kKeys = 1000;
  constexpr size_t kBytes = 1000;
  const auto write = [&](size_t i) {
    const std::string key = KeyIn(Story::kSlot + i % Story::kSlots.Size(), std::to_string(i));
    s.See(s.console.Send({"SET", key, std::string(kBytes, 'v')}), "+OK");
  };
  s.traffic.Hush();
  for (size_t i = 0; i < kKeys; ++i) write(i);
  AwaitTheDisks(s);
  for (const NodeId member : s.tablet().members) {
    for (size_t i = 0; i < 5; ++i) write(s.world.random.Below(kKeys));
    s.RunFor(300ms);
    SetHealth(s.cluster.disk(NumberOf(member)), FakeFolder::Health::kHung);
  }
  CutPower(s);
  // The simulated links reorder, so some parts are sent several times.
  std::set<std::pair<NodeId, std::string>> parts;
  const auto chunks = s.Watch<SlotChunk>([&](const Envelope& envelope, const SlotChunk& chunk) {
    for (const SlotPart& part : chunk.parts) parts.emplace(envelope.to, part.records);
  });
  Recover(s);
  size_t sent = 0;
  for (const auto& [to, records] : parts) sent += records.size();
  Expect(sent > 0 && sent < kKeys * kBytes / 20, "{} bytes were sent", sent);
}

// The only whole copies are from before the settled epoch, which is what a shard otherwise frees,
// and their servers are no members.
void OldDisksOfDonorsLastUntilTheyArePulled(Story& s) {
  s.See("SET k kept", "+OK");
  LetTheDisksCatchUp(s);
  SetHealthOfMembersDisks(s, FakeFolder::Health::kHung);
  s.MoveTo(NumberOf(s.tablet().members[1]));
  s.AwaitSettled();
  auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.RunFor(2s);
  CutPower(s);
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  s.AcceptLoss();
  s.RunFor(3s);
  bulk.Lift();
  s.AwaitSettled();
  s.See("GET k", "kept");
}

// No member needs more room, and only the owner's disk works.
template <FakeFolder::Health kHealth>
void OneDiskThatWorksEndsARecovery(Story& s) {
  s.See("SET k kept", "+OK");
  LetTheDisksCatchUp(s);
  CutPower(s);
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  SetHealthOfEveryDisk(s, kHealth);
  s.Recover();
  s.RunFor(6s);
  SetHealth(s.cluster.disk(NumberOf(s.tablet().Owner())), FakeFolder::Health::kSound);
  s.Await("the recovery to settle", [&] { return s.tablet().IsSettled(); });
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
  s.AwaitSettled();
  s.See("GET k", "kept");
}

// The one disk that has the write misses an epoch that settles at once, and its server restarts.
void ARestartedServerKeepsWhatHungDisksLack(Story& s) {
  LetTheDisksCatchUp(s);
  const NodeId saver = s.tablet().members[2];
  SetHealthOfEveryDisk(s, FakeFolder::Health::kHung);
  SetHealth(s.cluster.disk(NumberOf(saver)), FakeFolder::Health::kSound);
  s.See("SET k saved", "+OK");
  s.RunFor(1s);
  SetHealth(s.cluster.disk(NumberOf(saver)), FakeFolder::Health::kHung);
  s.MoveTo(NumberOf(s.tablet().members[1]));
  s.AwaitSettled();
  s.Crash(saver);
  s.RunFor(2 * kRecoveryBound);
  SetHealth(s.cluster.disk(NumberOf(saver)), FakeFolder::Health::kSound);
  s.faults.EndAll();
  s.RunFor(2s);
  CutPower(s);
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  s.AcceptLoss();
  s.RunFor(kRecoveryBound);
  s.See("GET k", "saved");
}

constexpr Slot kWholeSlot = Story::kSlot - 20;

std::string KeyOfTheWholeSlot() { return KeyIn(kWholeSlot, "k"); }

// The donors of a move are lost when its members have some of the slots, and not the story's.
void LoseSomeSlotsOfATablet(Story& s) {
  s.losses = Losses::kBeyondPromise;
  const auto move = [&] {
    const Epoch before = s.tablet().epoch;
    s.Move({.slots = {kWholeSlot, Story::kSlot}, .to = NameOf(s.Outsider()), .new_backups = true});
    s.AwaitEpochAfter(before);
  };
  move();
  s.AwaitSettled();
  s.See(s.console.Send({"SET", KeyOfTheWholeSlot(), "0"}), "+OK");
  const Nodes donors = s.tablet().members;
  auto bulk = s.Lose<SlotPull>([](const Envelope& envelope) {
    return std::ranges::count(envelope.As<SlotPull>()->asks, Story::kSlot, &SlotAsk::slot) > 0;
  });
  move();
  s.RunFor(1s);
  for (const NodeId donor : donors) s.Crash(donor);
  bulk.Lift();
  s.RunFor(2 * kRecoveryBound);
  s.See("GET k", "-CLUSTERDOWN");
  // It may take this long until the donors can be given up.
  s.RunFor(6s);
}

void OrderToAcceptTheLoss(Story& s) {
  s.Order([](Admin& admin) { admin.Recover({.accept_loss = true}, [](const auto&) {}); });
}

// The members hear late of the freeze, and take writes until then.
void ACutKeepsEveryWriteOfASlotThatIsWhole(Story& s) {
  LoseSomeSlotsOfATablet(s);
  auto late = s.Hold<MapUpdate>(100ms);
  OrderToAcceptTheLoss(s);
  int64_t acknowledged = 0;
  for (int i = 0; i < 30; ++i) {
    const std::string reply = s.Ask({"INCR", KeyOfTheWholeSlot()});
    if (reply.starts_with(':')) ++acknowledged;
    s.RunFor(5ms);
  }
  late.Lift();
  s.AwaitSettled();
  Expect(IntegerIn(s.Ask({"INCRBY", KeyOfTheWholeSlot(), "0"})) >= acknowledged,
         "a write was lost in a slot that had three complete copies");
  s.See("GET k", Story::kNil);
}

// A late pull names a commit point that the members have not heard of, after they have reported.
void FrozenCopiesStayAsTheyWereReported(Story& s) {
  LoseSomeSlotsOfATablet(s);
  const Tablet before = s.tablet();
  const auto late = s.Watch<SpanReply>([&](Envelope envelope, const SpanReply& reply) {
    if (!s.tablet().frozen || reply.query.map_version < s.cluster.map().version()) return;
    std::swap(envelope.from, envelope.to);
    s.Forge(envelope, KeyPull{.asks = {{.slot = kWholeSlot, .since = EndOf(before.epoch)}}});
  });
  s.AcceptLoss();
  s.AwaitSettled();
  s.See(s.console.Send({"GET", KeyOfTheWholeSlot()}), "0");
}

void ATabletThawsWhenItsOrderIsLost(Story& s) {
  LoseSomeSlotsOfATablet(s);
  auto spans = s.Lose<SpanReply>([&](const Envelope&) { return s.tablet().frozen; });
  OrderToAcceptTheLoss(s);
  s.Await("the freeze", [&] { return s.tablet().frozen; });
  s.faults.Crash(*s.cluster.ActiveCoordinator());
  s.RunFor(2 * kRecoveryBound);
  s.See(s.console.Send({"GET", KeyOfTheWholeSlot()}), "0");
  s.See("GET k", "-CLUSTERDOWN");
  spans.Lift();
  s.AcceptLoss();
  s.AwaitSettled();
}

// Only one disk has the write, as a pending entry. The member that never got it is given up, and
// comes back with a whole log.
void AWholeLogDoesNotPassForAPendingCut(Story& s) {
  s.losses = Losses::kBeyondPromise;
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  const Nodes members = s.tablet().members;
  s.faults.CrashEveryCoordinator();
  auto appends = s.Lose<Append>(To(members[2]));
  s.SeeWaiting(s.BeginAt(members[0], "SET k pending"));
  s.RunFor(1s);
  s.Pause(members[2]);
  for (const NodeId member : {members[0], members[1]}) {
    s.Crash(member);
    s.cluster.StartServer(NumberOf(member));
  }
  s.cluster.StartCoordinator(0);
  s.RunFor(3 * kRecoveryBound);
  auto bulk = s.Lose<SlotPull>();
  s.AcceptLoss();
  s.RunFor(kRecoveryBound);
  s.ServerOf(members[2]).Resume();
  s.RunFor(kRecoveryBound);
  appends.Lift();
  s.MoveTo(NumberOf(members[2]));
  bulk.Lift();
  s.See("GET k", "pending");
}

// The answer to a priority pull is of a write that the filler has, and does not know to have
// committed.
void ACopyHasNoWriteAfterItsEnd(Story& s) {
  const auto queries = s.Lose<CommitQuery>();
  const std::string set = "SET k " + std::string(3000, 'v');
  s.See(set, "+OK");
  s.traffic.Hush();
  const auto bulk = s.Lose<SlotPull>();
  s.Move({.slots = Story::kSlots, .to = NameOf(s.Outsider()), .way = Way::kThroughBackups});
  s.RunFor(100ms);
  const NodeId filler = s.tablet().filling.front();
  const auto commits = s.Lose<Append>([&](const Envelope& envelope) {
    return envelope.to == filler && envelope.As<Append>()->entries.empty();
  });
  // The donors do not answer, so the filler turns to the owner.
  const auto donors =
      s.Lose<KeyPull>([&](const Envelope& e) { return e.to != s.tablet().Owner(); });
  const auto slow = s.Hold<KeyPull>(20ms);
  s.BeginAt(filler, "GET k");
  Expect(s.RunUntil([&] { return slow.hits() > donors.hits(); }, 2s), "the owner was not asked");
  s.See(set, "+OK");
  s.RunFor(50ms);
  const SlotState& state = s.cluster.ShardOf(filler).tablets().slots()[Story::kSlot];
  const std::optional<Record> record = state.copy->Find({KeyIn(Story::kSlot, "k")});
  Expect(!record || record->version <= state.CommitOf(*state.copy), "the copy is ahead of itself");
}

}  // namespace

std::vector<Script> CutStories() {
  constexpr Shape kDisks{.disks = true};
  constexpr Shape kTightWithDisks{.memory_budget = kTight.memory_budget, .disks = true};
  return {
      {"a-cut-keeps-every-write-of-a-slot-that-is-whole", ACutKeepsEveryWriteOfASlotThatIsWhole},
      {"frozen-copies-stay-as-they-were-reported", FrozenCopiesStayAsTheyWereReported},
      {"a-tablet-thaws-when-its-order-is-lost", ATabletThawsWhenItsOrderIsLost},
      {"a-whole-log-does-not-pass-for-a-pending-cut", AWholeLogDoesNotPassForAPendingCut, kDisks},
      {"old-disks-of-donors-last-until-they-are-pulled", OldDisksOfDonorsLastUntilTheyArePulled,
       kDisks},
      {"one-disk-ends-a-recovery-beside-hung-ones",
       OneDiskThatWorksEndsARecovery<FakeFolder::Health::kHung>, kDisks},
      {"one-disk-ends-a-recovery-beside-full-ones",
       OneDiskThatWorksEndsARecovery<FakeFolder::Health::kFailing>, kDisks},
      {"a-restarted-server-keeps-what-hung-disks-lack", ARestartedServerKeepsWhatHungDisksLack,
       kDisks},
      {"a-copy-has-no-write-after-its-end", ACopyHasNoWriteAfterItsEnd},
      {"a-recovery-leaves-each-slot-on-two-disks", ARecoveryLeavesEachSlotOnTwoDisks<false>,
       kTightWithDisks},
      {"a-recovery-beside-an-empty-disk-leaves-each-slot-on-two",
       ARecoveryLeavesEachSlotOnTwoDisks<true>, kTightWithDisks},
      {"slow-disks-keep-what-a-recovery-has-not-saved",
       TroubledDisksKeepWhatARecoveryHasNotSaved<FakeFolder::Health::kHung>, kTightWithDisks},
      {"full-disks-keep-what-a-recovery-has-not-saved",
       TroubledDisksKeepWhatARecoveryHasNotSaved<FakeFolder::Health::kFailing>, kTightWithDisks},
      {"a-repeated-recovery-misses-a-disk-that-was-lost-in-the-first",
       ARepeatedRecoveryMissesADiskThatWasLostInTheFirst, kDisks},
      {"a-recovery-does-not-wait-for-a-capped-move", ARecoveryDoesNotWaitForACappedMove, kDisks},
      {"a-recovery-from-sound-disks-sends-little", ARecoveryFromSoundDisksSendsLittle, kDisks}};
}

}  // namespace gimbal::sim
