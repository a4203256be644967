// What can go wrong with the log and with promises while the members change.

#include "sim/stories/stories.h"
#include "wire/timing.h"

namespace gimbal::sim {
namespace {

// Whatever a stranded member says from now on, it must not be the old value.
void ExpectNoStaleRead(Story& s, NodeId stranded) {
  const std::string reply = s.Await(s.BeginAt(stranded, "GET k"));
  Expect(reply.find("old") == std::string::npos, "a stale read");
}

void WriteAsSoonAsPossible(Story& s, Epoch after) {
  s.Await("a proposal", [&] { return s.tablet().epoch > after; });
  while (s.Await(s.BeginAt(s.tablet().Owner(), "SET k new")) != "+OK\r\n") s.RunFor(1ms);
}

void WriteCaughtByAHandoverIsAnswered(Story& s) {
  const NodeId source = s.tablet().Owner();
  const auto appends = s.Lose<Append>(From(source));
  const Awaited write = s.Begin("INCR k");
  s.SeeWaiting(write);
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.See(write, ":1");
  s.See("GET k", "1");
  s.Saw("request.answered_after_handover");
}

void HandoverSendsOnlyWhatAMemberLacks(Story& s) {
  s.See("SET k old", "+OK");
  s.RunFor(200ms);
  const Tablet before = s.tablet();
  const auto acks = s.Lose<Ack>(From(before.members[2]));
  const std::string value(2000, 'v');
  const Awaited shared = s.Begin("SET k " + value);
  s.SeeWaiting(shared);
  auto appends = s.Lose<Append>(To(before.members[1]));
  const Awaited unshared = s.Begin("SET l " + value);
  s.SeeWaiting(unshared);

  std::map<NodeId, size_t> copies_sent;
  const auto count = [&](const Envelope& envelope, const auto& message) {
    if (envelope.to == envelope.from) return;
    size_t copies = 0;
    for (const LogTail& tail : message.tails) {
      for (const Entry& entry : tail.pending) copies += entry.records.size() / value.size();
    }
    copies_sent[envelope.to] = std::max(copies_sent[envelope.to], copies);
  };
  const auto answers = s.Watch<Sealed>(count);
  const auto installs = s.Watch<Install>(count);
  s.Crash(before.members[2]);
  s.AwaitEpochAfter(before.epoch);
  appends.Lift();
  s.See(shared, "+OK");
  s.See(unshared, "+OK");
  Expect(copies_sent[before.Owner()] == 0, "the owner was sent its own entries");
  Expect(copies_sent[before.members[1]] == 1, "the backup was not sent just what it lacked");
  s.RunFor(200ms);
  s.See(s.BeginAt(before.members[1], "GET k"), value);
  s.See(s.BeginAt(before.members[1], "GET l"), value);
}

// The backup's messages claim an entry that it lacks, so its peers leave that out.
template <typename Claim>
void MoveWhileABackupOverstatesItsLog(Story& s, size_t new_owner, std::string_view mark) {
  s.See("SET k old", "+OK");
  const Nodes members = s.tablet().members;
  auto appends = s.Lose<Append>(To(members[1]));
  const Awaited write = s.Begin("SET k new");
  s.SeeWaiting(write);
  const auto overstated = s.Lose<Claim>([&](const Envelope& envelope) {
    Claim claim = *envelope.As<Claim>();
    if (envelope.from != members[1] || claim.has.empty()) return false;
    const Version end = EndOf(EpochOf(claim.has.front().through));
    if (claim.has.front().through == end) return false;
    for (HeldEntries& held : claim.has) held.through = end;
    s.Forge(envelope, std::move(claim));
    return true;
  });
  s.MoveTo(NumberOf(members[new_owner]));
  appends.Lift();
  s.See(write, "+OK");
  s.RunFor(200ms);
  s.See(s.BeginAt(members[1], "GET k"), "new");
  s.Saw(mark);
}

void ABackupAsksForEntriesThatWereLeftOut(Story& s) {
  MoveWhileABackupOverstatesItsLog<Sealed>(s, 2, "backup.lacked_omitted_entries");
}

void AnOwnerAsksForEntriesThatWereLeftOut(Story& s) {
  MoveWhileABackupOverstatesItsLog<Seal>(s, 1, "handover.asked_for_whole_logs");
}

void UnreplicatedWriteIsNeverShown(Story& s) {
  s.See("SET k old", "+OK");
  const Tablet before = s.tablet();
  const auto appends = s.Lose<Append>(From(before.Owner()));
  const Awaited write = s.Begin("SETV k lost ONCE 7 1");
  s.SeeWaiting(write);
  s.See("GET k", "old");
  const Awaited condition = s.Begin("SETV k never NX");
  const Awaited repeat = s.Begin("SETV k lost ONCE 7 1");
  s.SeeWaiting(condition);
  s.SeeWaiting(repeat);

  const auto bulk = s.Lose<SlotPull>();
  s.Pause(before.Owner());
  s.AwaitEpochAfter(before.epoch);
  s.faults.EndAll();
  s.See(write, "-UNCERTAIN");
  s.Await("the old owner's return", [&] { return s.cluster.HasEveryServer(); });
  // It holds the abandoned entry, and is now a donor and a member.
  s.MoveTo(NumberOf(before.Owner()));
  s.See("GET k", "old");
}

void BackupWaitsForAPendingEntry(Story& s) {
  const auto queries = s.Lose<CommitQuery>();
  s.See("SET k old", "+OK");
  s.RunFor(200ms);
  const Nodes members = s.tablet().members;
  auto appends = s.Lose<Append>(To(members[2]));
  const Awaited write = s.Begin("SET k new");
  s.SeeWaiting(write);
  const Awaited read = s.BeginAt(members[1], "GET k");
  s.SeeWaiting(read);
  appends.Lift();
  s.See(write, "+OK");
  s.See(read, "new");
  s.Saw("read.waited_for_a_pending_entry");
}

// The entry is from two epochs back by the time that the backup hears of any commit.
void AReadOfAnInheritedEntryOutlivesTheNextMove(Story& s) {
  const auto queries = s.Lose<CommitQuery>();
  const Nodes members = s.tablet().members;
  auto acks = s.Lose<Ack>(To(members[0]));
  s.SeeWaiting(s.Begin("SET k new"));
  const auto appends = s.Lose<Append>(To(members[1]));
  s.MoveTo(s.Outsider());
  acks.Lift();
  const Awaited read = s.BeginAt(members[1], "GET k");
  s.SeeWaiting(read);
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.See(read, "new");
}

void PausedOwnerWakesToNothing(Story& s) {
  s.See("SET k old", "+OK");
  const Tablet before = s.tablet();
  s.Pause(before.Owner());
  // So that no news is waiting when it wakes.
  s.faults.Isolate(NumberOf(before.Owner()));
  WriteAsSoonAsPossible(s, before.epoch);
  s.ServerOf(before.Owner()).Resume();
  ExpectNoStaleRead(s, before.Owner());
  s.Saw("read.lacked_a_promise");
}

// The owner hears of no change, and its pings are still answered.
void DeafOwnerIsWaitedOut(Story& s) {
  s.LengthenPromises(s.tablet().Owner());
  s.See("SET k old", "+OK");
  const Tablet before = s.tablet();
  const auto seals = s.Lose<Seal>(To(before.Owner()));
  const auto maps = s.Lose<MapUpdate>(To(before.Owner()));
  const ServerNumber target = s.Outsider();
  s.faults.Cut(target, NumberOf(before.Owner()));
  s.Move({.slots = Story::kSlots, .to = NameOf(target)});
  WriteAsSoonAsPossible(s, before.epoch);
  ExpectNoStaleRead(s, before.Owner());
  s.Saw("owner.waited_for_old_promises");
}

void PromisesCountFromTheAsking(Story& s) {
  s.LengthenPromises(s.tablet().Owner());
  s.See("SET k old", "+OK");
  const Tablet before = s.tablet();
  const auto pongs = s.Hold<Pong>(600ms, To(before.Owner()));
  s.RunFor(60ms);
  s.faults.Isolate(NumberOf(before.Owner()));
  WriteAsSoonAsPossible(s, before.epoch);
  s.RunFor(200ms);
  ExpectNoStaleRead(s, before.Owner());
}

// The source is cut off before its seal, and a backup crashes after its own: two changes then
// follow each other within one promise.
void TheWaitPassesToTheNextEpoch(Story& s) {
  s.LengthenPromises(s.tablet().Owner());
  s.See("SET k old", "+OK");
  const Tablet before = s.tablet();
  const auto seals = s.Lose<Seal>(To(before.Owner()));
  s.Move({.slots = Story::kSlots, .to = NameOf(s.Outsider())});
  const Epoch waiting = s.tablet().epoch;
  s.faults.Isolate(NumberOf(before.Owner()));
  s.RunFor(30ms);
  s.Crash(before.members.back());
  WriteAsSoonAsPossible(s, waiting);
  ExpectNoStaleRead(s, before.Owner());
}

// The target inherits an entry that only the source had, and both vanish before it commits.
void FallbackMayChooseAShorterLog(Story& s) {
  s.See("SET k old", "+OK");
  const Tablet before = s.tablet();
  const auto appends = s.Lose<Append>(From(before.Owner()));
  s.SeeWaiting(s.Begin("SET k lost"));
  const ServerNumber target = s.Outsider();
  const auto installs =
      s.Lose<Install>([=](const Envelope& e) { return NumberOf(e.from) == target; });
  s.Move({.slots = Story::kSlots, .to = NameOf(target)});
  s.RunFor(10ms);
  const Tablet proposal = s.tablet();
  s.Pause(before.Owner());
  s.Pause(proposal.Owner());
  s.AwaitEpochAfter(proposal.epoch);
  s.Saw("handover.fell_back");
  s.See("GET k", "old");
}

// The same, but the target is a former backup, which comes back as a donor.
void AnInheritedEntryIsNotPulled(Story& s) {
  s.See("SET k old", "+OK");
  // So that it is not inherited too, and has to be pulled.
  s.RunFor(200ms);
  const Nodes members = s.tablet().members;
  const auto appends = s.Lose<Append>(From(members[0]));
  s.SeeWaiting(s.Begin("SET k lost"));
  const auto installs = s.Lose<Install>(From(members[1]));
  const auto bulk = s.Lose<SlotPull>();
  s.Move({.slots = Story::kSlots, .to = NameOf(NumberOf(members[1]))});
  s.RunFor(10ms);
  s.Pause(members[0]);
  s.Pause(members[1]);
  s.AwaitEpochAfter(s.tablet().epoch);
  s.faults.EndAll();
  s.Await("their return", [&] { return s.cluster.HasEveryServer(); });
  const auto pulls = s.Lose<KeyPull>([&](const Envelope& e) { return e.to != members[1]; });
  s.See(s.BeginAt(s.tablet().filling.back(), "GET k"), "old");
}

// Its seals arrive, so the old epoch stops serving; but no answer comes back.
void ATargetThatHearsNoOldMemberIsReplaced(Story& s) {
  const ServerNumber target = s.Outsider();
  const Nodes members = s.tablet().members;
  s.Move({.slots = Story::kSlots, .to = NameOf(target), .new_backups = true});
  for (const NodeId member : members) s.faults.Cut(target, NumberOf(member), Direction::kIncoming);
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
  s.Saw("coordinator.owner_cut_off_from_the_past");
}

// A proposal is given up for dead, and its install arrives between its successor's seal and
// install.
void ALateInstallMeetsTheFence(Story& s) {
  s.See("SET k old", "+OK");
  auto installs = s.Lose<Install>();
  s.Move({.slots = s.tablet().slots, .to = NameOf(s.Outsider())});
  s.RunFor(10ms);
  const Tablet late = s.tablet();
  const Obstacle mute(
      s.world.network,
      [&](const Envelope& e) {
        const bool log =
            e.As<Install>() != nullptr || e.As<Append>() != nullptr || e.As<Ack>() != nullptr;
        // It repeats the install only to those that answer its pings.
        if (e.from == late.Owner()) return !log && e.As<Ping>() == nullptr;
        return !log && e.to == late.Owner() && e.As<Pong>() == nullptr;
      },
      Duration{});
  const auto answers = s.Hold<Sealed>(150ms);
  s.Await("its successor", [&] { return s.tablet().epoch > late.epoch; });
  s.RunFor(5ms);
  // A repeated seal would end the late epoch before its write.
  auto seals = s.Lose<Seal>();
  installs.Lift();
  const Awaited write = s.BeginAt(late.Owner(), "SET k new");
  s.RunFor(140ms);
  seals.Lift();
  s.AwaitEpochAfter(late.epoch);
  s.See("GET k", *write == "+OK\r\n" ? "new" : "old");
  s.Saw("handover.fell_back");
}

// A backup has an entry that the chosen log lacks, and stays a member.
void AnInstallReplacesPendingEntries(Story& s) {
  s.See("SET k old", "+OK");
  const Tablet before = s.tablet();
  const auto appends = s.Lose<Append>(
      [&](const Envelope& e) { return e.from == before.Owner() && e.to == before.members[1]; });
  s.SeeWaiting(s.Begin("SET k lost"));
  const ServerNumber target = s.Outsider();
  const auto answers =
      s.Lose<Sealed>([&](const Envelope& e) { return e.from != before.members[1]; });
  s.Move({.slots = before.slots, .to = NameOf(target)});
  s.RunFor(10ms);
  // Only for as long as the target takes to give up on their answers.
  auto pongs = s.Lose<Pong>(
      [&](const Envelope& e) { return NumberOf(e.to) == target && e.from != before.members[1]; });
  s.RunFor(300ms);
  pongs.Lift();
  s.AwaitEpochAfter(before.epoch);
  s.See("GET k", "old");
  s.See(s.BeginAt(before.members[2], "GET k"), "old");
}

// The old owner acknowledged it, and the backups do not know that yet.
void InheritedEntryIsNotReadPast(Story& s) {
  s.LengthenPromises(s.tablet().Owner());
  s.See("SET k old", "+OK");
  s.RunFor(200ms);
  const Tablet before = s.tablet();
  s.See("SET k new", "+OK");
  s.Crash(before.Owner());
  s.AwaitMark("owner.waited_for_old_promises");
  s.RunFor(5ms);
  s.See("GET k", "new");
  s.Saw("install.inherited_an_entry");
}

// The members' wall clocks disagree, so a key that one has called absent may look alive to another.
void ExpiryIsTheOwnersDecision(Story& s) {
  s.See("SET k alive PX 100", "+OK");
  const Instant end = s.world.now() + 200ms;
  bool gone = false;
  while (s.world.now() < end) {
    const std::string reply = s.Await(s.BeginAt(s.world.random.Pick(s.tablet().members), "GET k"));
    Expect(!gone || reply.find("alive") == std::string::npos, "an expired key came back");
    gone |= reply == Story::kNil;
  }
  Expect(gone, "the key did not expire");
}

// Stock clients take a MOVED to the owner that they know for a failover, or ask the backup again.
void ABackupAnswersForAKeyThatHasJustExpired(Story& s) {
  const NodeId backup = s.tablet().members[1];
  auto wrong = s.MisleadAboutTime(backup, 50ms);
  s.RunFor(2 * kPingInterval);
  for (const Duration after : {40ms, 80ms, 150ms}) {
    s.See("SET k alive PX 100", "+OK");
    s.RunFor(after);
    const std::string reply = s.Await(s.BeginAt(backup, "GET k"));
    Expect(reply.starts_with('$'), "the backup answered {}", reply);
  }
  s.Saw("read.waited_for_an_expiry");
}

void AnOwnerPullsAKeyThatABackupWantsExpired(Story& s) {
  s.See("SET k alive PX 2000", "+OK");
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  s.RunFor(2100ms);
  const Instant start = s.world.now();
  s.See(s.BeginAt(s.tablet().members[1], "GET k"), Story::kNil);
  Expect(s.world.now() < start + 20ms, "the read took {} ms", (s.world.now() - start) / 1ms);
}

// Stores 4,000 keys for two seconds, and returns the command that reads them all.
Command SetManyKeysThatExpire(Story& s) {
  Command read{"MGET"};
  std::vector<Awaited> writes;
  for (int i = 0; i < 4000; ++i) {
    read.push_back(KeyIn(Story::kSlot, std::to_string(i)));
    writes.push_back(s.Begin(fmt::format("SET {} alive PX 2000", i)));
    if (writes.size() % 200 == 0) s.See(writes.back(), "+OK");
  }
  return read;
}

void ManyKeysExpireAtOnceUnderABackupsReader(Story& s) {
  s.traffic.Hush();
  const Command read = SetManyKeysThatExpire(s);
  s.RunFor(2010ms);
  const Instant start = s.world.now();
  s.See(s.console.Send(Address::Of(s.tablet().members[1]), read, /*read_only=*/true), "*4000");
  // A backup gives up after 500 ms, and its owner has two of them.
  Expect(s.world.now() < start + 200ms, "the read took {} ms", (s.world.now() - start) / 1ms);
}

void ABackupRepeatsFewRequestsToASilentOwner(Story& s) {
  s.traffic.Hush();
  s.RunFor(6s);
  const NodeId backup = s.tablet().members[1];
  const Command read = SetManyKeysThatExpire(s);
  const auto lost = s.Lose<ExpiryWanted>();
  auto wrong = s.MisleadAboutTime(backup, 1min);
  s.RunFor(2 * kPingInterval);
  s.See(s.console.Send(Address::Of(backup), read, /*read_only=*/true), "-MOVED");
  Expect(lost.hits() < 30'000, "{} requests would have filled a slow link", lost.hits());
}

void AHeldReadGivesNoKeyMoreLifeThanItHas(Story& s) {
  s.traffic.Hush();
  s.RunFor(6s);
  const NodeId backup = s.tablet().members[1];
  auto wrong = s.MisleadAboutTime(backup, 1s);
  s.RunFor(2 * kPingInterval);
  s.See("SET k old PX 500", "+OK");
  auto lost = s.Lose<ExpiryWanted>();
  const Awaited life = s.BeginAt(backup, "PTTL k");
  s.RunFor(200ms);
  s.See("SET k new PX 5000", "+OK");
  const int64_t left = IntegerIn(s.Await(life));
  Expect(left < 4100, "the key has {} ms left by a clock that is a second ahead", left);
}

// A key expires in every round trip to the owner.
void AReadAtABackupDoesNotChaseKeysThatExpireInTurn(Story& s) {
  s.traffic.Hush();
  Command read{"MGET"};
  for (int i = 0; i < 400; ++i) {
    read.push_back(KeyIn(Story::kSlot, std::to_string(i)));
    s.Begin(fmt::format("SET {} alive PX {}", i, 1000 + i));
  }
  s.RunFor(1020ms);
  const auto slow = s.Hold<ExpiryWanted>(5ms);
  const Instant start = s.world.now();
  s.See(s.console.Send(Address::Of(s.tablet().members[1]), read, /*read_only=*/true), "*400");
  Expect(s.world.now() < start + 100ms, "the read took {} ms", (s.world.now() - start) / 1ms);
}

void ABackupWhoseClockIsAheadGoesByTheOwners(Story& s) {
  // The workload's keys must have expired before a clock is that wrong.
  s.traffic.Hush();
  s.RunFor(6s);
  const NodeId backup = s.tablet().members[1];
  auto wrong = s.MisleadAboutTime(backup, 1min);
  s.RunFor(2 * kPingInterval);
  s.See("SET k alive EX 10", "+OK");
  s.See(s.BeginAt(backup, "GET k"), "alive");
  s.RunFor(9700ms);
  s.See(s.BeginAt(backup, "GET k"), "alive");
  s.RunFor(400ms);
  s.See(s.BeginAt(backup, "GET k"), Story::kNil);
}

void ABackupThatGetsNoAnswerAboutAKeySendsTheReadToTheOwner(Story& s) {
  s.traffic.Hush();
  s.RunFor(6s);
  const NodeId backup = s.tablet().members[1];
  const auto lost = s.Lose<ExpiryWanted>();
  auto wrong = s.MisleadAboutTime(backup, 1min);
  s.RunFor(2 * kPingInterval);
  s.See("SET k alive EX 10", "+OK");
  s.See(s.BeginAt(backup, "GET k"), "-MOVED");
  s.Saw("read.sent_to_owner_to_expire");
  wrong.Lift();
  s.RunFor(2 * kPingInterval);
  s.See(s.BeginAt(backup, "GET k"), "alive");
}

// Between the install and the start, while the paused member's promises run out.
template <size_t kPaused>
void ReadsPassTheOwnersOwnWritesInAFailover(Story& s) {
  // With no reads at the backups, the owner does not guard its entries.
  s.traffic.Hush();
  s.RunFor(7s);
  s.LengthenPromises(s.tablet().members[kPaused]);
  s.See("SET k old", "+OK");
  s.RunFor(200ms);
  const Tablet before = s.tablet();
  s.Pause(before.members[kPaused]);
  Awaited write;
  if (kPaused != 0) write = s.BeginAt(before.Owner(), "SET k new");
  s.AwaitMark("owner.waited_for_old_promises");
  s.RunFor(10ms);
  if (kPaused == 0) write = s.BeginAt(s.tablet().Owner(), "SET k new");
  s.RunFor(5ms);
  s.See(s.BeginAt(s.tablet().Owner(), "GET k"), "old");
  Expect(!write->has_value(), "the read waited for the write");
  s.See(write, "+OK");
}

// The target finds the source silent, and waits out its promises, in one and the same time.
void AMoveAcrossAnUnnoticedCutWaitsOnlyForAPromise(Story& s) {
  s.LengthenPromises(s.tablet().Owner());
  const ServerNumber target = s.Outsider();
  s.faults.Cut(target, NumberOf(s.tablet().Owner()));
  s.Move({.slots = Story::kSlots, .to = NameOf(target)});
  const Duration outage = s.WatchFor(1s);
  Expect(outage <= kPromise + kPromiseMargin + 30ms, "writes stalled for {} ms", outage / 1ms);
  s.Saw("owner.waited_for_old_promises");
}

// Its seals would arrive, and their answers would not.
void ATargetThatHearsNoOldMemberSealsNone(Story& s) {
  const Nodes old = s.tablet().members;
  ServerNumber target = s.Outsider();
  while (s.SharesATablet(target, old)) target = s.Outsider();
  for (const NodeId member : old) s.faults.Cut(target, NumberOf(member), Direction::kIncoming);
  // The whole tablet: a remainder's handover would seal it all the same.
  s.Move({.slots = s.tablet().slots, .to = NameOf(target), .new_backups = true});
  const Duration outage = s.WatchFor(kRecoveryBound);
  Expect(outage <= 20ms, "writes stalled for {} ms", outage / 1ms);
  Expect(s.tablet().started && !Includes(old, s.tablet().Owner()), "the move was left undone");
}

// It still asks for promises, and blaming its links takes longer than finding it silent.
void ADeafMemberGetsNoPromise(Story& s) {
  s.faults.Isolate(NumberOf(s.tablet().Owner()), Direction::kIncoming);
  const Duration outage = s.WatchFor(kRecoveryBound);
  Expect(outage <= kSuspicion + 2 * kPingInterval + kPromise + kPromiseMargin,
         "writes stalled for {} ms", outage / 1ms);
}

// The first move finds the cut. The second goes through the backups, which reach both sides.
void AMoveAcrossAKnownCutCausesNoPause(Story& s) {
  const Nodes old = s.tablet().members;
  ServerNumber target = s.Outsider();
  while (s.SharesATablet(target, old)) target = s.Outsider();
  s.faults.Cut(target, NumberOf(old.front()));
  const Slot last = s.tablet().slots.last;
  s.Move({.slots = {last, last}, .to = NameOf(target)});
  s.RunFor(kRecoveryBound);
  s.Scenario::Move({.slots = Story::kSlots, .to = NameOf(target)});
  const Duration outage = s.WatchFor(kRecoveryBound);
  Expect(outage <= 20ms, "writes stalled for {} ms", outage / 1ms);
  Expect(NumberOf(s.tablet().Owner()) == target, "the move was left undone");
}

}  // namespace

std::vector<Script> HandoverStories() {
  return {
      {"a-move-across-a-known-cut-causes-no-pause", AMoveAcrossAKnownCutCausesNoPause},

      {"reads-pass-writes-while-an-owner-is-replaced", ReadsPassTheOwnersOwnWritesInAFailover<0>},
      {"reads-pass-writes-while-a-backup-is-replaced", ReadsPassTheOwnersOwnWritesInAFailover<1>},
      {"write-caught-by-a-handover-is-answered", WriteCaughtByAHandoverIsAnswered},
      {"unreplicated-write-is-never-shown", UnreplicatedWriteIsNeverShown},
      {"backup-waits-for-a-pending-entry", BackupWaitsForAPendingEntry},
      {"a-read-of-an-inherited-entry-outlives-the-next-move",
       AReadOfAnInheritedEntryOutlivesTheNextMove},
      {"a-handover-sends-only-what-a-member-lacks", HandoverSendsOnlyWhatAMemberLacks},
      {"a-backup-asks-for-entries-that-were-left-out", ABackupAsksForEntriesThatWereLeftOut},
      {"an-owner-asks-for-entries-that-were-left-out", AnOwnerAsksForEntriesThatWereLeftOut},
      {"paused-owner-wakes-to-nothing", PausedOwnerWakesToNothing},
      {"deaf-owner-is-waited-out", DeafOwnerIsWaitedOut},
      {"promises-count-from-the-asking", PromisesCountFromTheAsking},
      {"the-wait-passes-to-the-next-epoch", TheWaitPassesToTheNextEpoch},
      {"fallback-may-choose-a-shorter-log", FallbackMayChooseAShorterLog},
      {"inherited-entry-is-not-read-past", InheritedEntryIsNotReadPast},
      {"expiry-is-the-owners-decision", ExpiryIsTheOwnersDecision},
      {"a-backup-answers-for-a-key-that-has-just-expired", ABackupAnswersForAKeyThatHasJustExpired},
      {"an-owner-pulls-a-key-that-a-backup-wants-expired", AnOwnerPullsAKeyThatABackupWantsExpired},
      {"many-keys-expire-at-once-under-a-backups-reader", ManyKeysExpireAtOnceUnderABackupsReader},
      {"a-read-at-a-backup-does-not-chase-keys-that-expire-in-turn",
       AReadAtABackupDoesNotChaseKeysThatExpireInTurn},
      {"a-backup-repeats-few-requests-to-a-silent-owner", ABackupRepeatsFewRequestsToASilentOwner},
      {"a-held-read-gives-no-key-more-life-than-it-has", AHeldReadGivesNoKeyMoreLifeThanItHas},
      {"a-backup-whose-clock-is-ahead-goes-by-the-owners", ABackupWhoseClockIsAheadGoesByTheOwners},
      {"a-backup-that-gets-no-answer-about-a-key-sends-the-read-to-the-owner",
       ABackupThatGetsNoAnswerAboutAKeySendsTheReadToTheOwner},
      {"an-install-replaces-pending-entries", AnInstallReplacesPendingEntries},
      {"an-inherited-entry-is-not-pulled", AnInheritedEntryIsNotPulled},
      {"a-target-that-hears-no-old-member-is-replaced", ATargetThatHearsNoOldMemberIsReplaced},
      {"a-move-across-an-unnoticed-cut-waits-only-for-a-promise",
       AMoveAcrossAnUnnoticedCutWaitsOnlyForAPromise},
      {"a-target-that-hears-no-old-member-seals-none", ATargetThatHearsNoOldMemberSealsNone},
      {"a-deaf-member-gets-no-promise", ADeafMemberGetsNoPromise},
      {"a-late-install-meets-the-fence", ALateInstallMeetsTheFence}};
}

}  // namespace gimbal::sim
