// WAITAOF, and SLOTSYNC, of which the client library makes it.

#include "client/resp_reader.h"
#include "sim/stories/gap_steps.h"

namespace gimbal::sim {
namespace {

using Health = FakeFolder::Health;

// One connection, by default to the slot's owner.
class Caller {
 public:
  explicit Caller(Story& s) : Caller(s, s.tablet().Owner()) {}
  Caller(Story& s, NodeId node)
      : story_(s),
        connection_(Connection::Open(s.world.network.AddHost(), s.ServerOf(node).loop(0))) {}

  Awaited Send(const Command& command) {
    auto reply = std::make_shared<std::optional<std::string>>();
    connection_->Call(command,
                      [reply](std::optional<std::string_view> got) { *reply = got.value_or(""); });
    return reply;
  }
  void Write(std::string_view line) { story_.See(Send(Story::Parse(line)), "+OK"); }
  Awaited WaitAof(int local, int replicas, Duration timeout) {
    return Send({"WAITAOF", std::to_string(local), std::to_string(replicas),
                 std::to_string(timeout / 1ms)});
  }

 private:
  Story& story_;
  std::shared_ptr<Connection> connection_;
};

std::string Counts(int local, int replicas) {
  return fmt::format("*2\r\n:{}\r\n:{}\r\n", local, replicas);
}

void SetHealthOf(Story& s, NodeId node, Health health) {
  SetHealth(s.cluster.disk(NumberOf(node)), health);
}

// The count that SLOTSYNC comes to, for all that the slot has had.
int64_t CountBySlotSync(Story& s, uint64_t first_version = 0) {
  std::string version = std::to_string(first_version);
  RespValue value;
  std::string reply;
  for (int round = 0; round < 10; ++round) {
    s.RunFor(30ms);
    reply = s.Do(fmt::format("SLOTSYNC k 0 0 {}", version));
    ReadResp(reply, value);
    Expect(value.elements.size() == 6, "SLOTSYNC answered {}", reply);
    version = std::to_string(value.elements[0].integer);
  }
  return value.elements[2].integer;
}

// Only the one disk that it counted is left.
void AWriteThatWasWaitedForOutlivesAPowerCut(Story& s) {
  LetTheDisksCatchUp(s);
  const Nodes members = s.tablet().members;
  SetHealthOf(s, members[0], Health::kHung);
  SetHealthOf(s, members[1], Health::kHung);
  Caller caller(s);
  const Instant began = s.world.now();
  caller.Send(Story::Parse("SET k kept"));
  s.See(caller.WaitAof(1, 0, 0s), Counts(1, 0));
  Expect(s.world.now() - began < 50ms, "the sync was not hurried");
  CutPower(s);
  Recover(s);
  s.See("GET k", "kept");
}

template <Health kTrouble>
void WaitAofCountsOnlyDisksThatHaveSynced(Story& s) {
  LetTheDisksCatchUp(s);
  Caller caller(s);
  SetHealthOfMembersDisks(s, kTrouble);
  caller.Write("SET k v");
  s.See(caller.WaitAof(1, 0, 500ms), Counts(0, 0));
  const Nodes members = s.tablet().members;
  for (int mended = 0; mended < 3; ++mended) {
    SetHealthOf(s, members[mended], Health::kSound);
    s.RunFor(3s);
    s.See(caller.WaitAof(1, 2, 500ms), Counts(1, mended));
  }
}

void WaitAofFollowsAWriteThatHasMovedAway(Story& s) {
  Caller caller(s);
  caller.Write("SET k v");
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.AwaitSettled();
  const NodeId hung = s.tablet().members[2];
  s.RunFor(1s);
  s.Crash(hung);
  s.See(caller.WaitAof(1, 2, 100ms), Counts(1, 1));
  s.AwaitSettled();
  s.See(caller.WaitAof(1, 2, 1500ms), Counts(1, 2));
}

// A power cut would now leave the new members' writes above a gap.
void WaitAofNeedsTheEarlierWritesOnADiskToo(Story& s) {
  LetTheDisksCatchUp(s);
  const Nodes donors = s.tablet().members;
  SetHealthOfMembersDisks(s, Health::kHung);
  s.See("SET earlier 1", "+OK");
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  Caller caller(s);
  caller.Write("SET later 2");
  s.See(caller.WaitAof(1, 0, 1800ms), Counts(0, 0));
  SetHealthOf(s, donors[1], Health::kSound);
  s.See(caller.WaitAof(1, 2, 2000ms), Counts(1, 2));
  SetHealthOfEveryDisk(s, Health::kSound);
}

// The new members' disks have the write, but not yet the word that their copies count.
void WaitAofCountsNoProvisionalCopy(Story& s) {
  LetTheDisksCatchUp(s);
  const Nodes donors = s.tablet().members;
  SetHealthOfMembersDisks(s, Health::kHung);
  s.See("SET earlier 1", "+OK");
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  Caller caller(s);
  caller.Write("SET later 2");
  s.RunFor(400ms);
  SetHealthOfMembersDisks(s, Health::kHung);
  for (const NodeId donor : donors) SetHealthOf(s, donor, Health::kSound);
  s.See(caller.WaitAof(1, 0, 600ms), Counts(0, 0));
  SetHealthOfEveryDisk(s, Health::kSound);
  s.See(caller.WaitAof(1, 2, 2000ms), Counts(1, 2));
}

// Three disks have the later write, but only one has the earlier.
void NewMembersDoNotCountForWritesThatTheyLack(Story& s) {
  LetTheDisksCatchUp(s);
  const Tablet before = s.tablet();
  SetHealthOf(s, before.members[0], Health::kHung);
  SetHealthOf(s, before.members[1], Health::kHung);
  s.See("SET earlier 1", "+OK");
  auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.See("SET later 2", "+OK");
  Expect(CountBySlotSync(s) == 1, "the count is not that of the earlier write");
  bulk.Lift();
  s.AwaitSettled();
  Expect(CountBySlotSync(s) == 3, "complete members do not count");
  SetHealthOfEveryDisk(s, Health::kSound);
}

void WaitAofCoversTheFirstAttemptOfARepeat(Story& s) {
  LetTheDisksCatchUp(s);
  SetHealthOfMembersDisks(s, Health::kHung);
  s.See("SETV k v ONCE 7 1", ":");
  Caller caller(s);
  s.See(caller.Send(Story::Parse("SETV k v ONCE 7 1")), ":");
  s.See(caller.WaitAof(1, 0, 300ms), Counts(0, 0));
  SetHealthOfEveryDisk(s, Health::kSound);
  s.See(caller.WaitAof(1, 2, 0s), Counts(1, 2));
}

// The write commits after its reply: in its own epoch if no coordinator runs, or else in the next.
template <bool kInItsOwnEpoch>
void WaitAofCoversAnUncertainWrite(Story& s) {
  LetTheDisksCatchUp(s);
  const Tablet before = s.tablet();
  SetHealthOfEveryDisk(s, Health::kHung);
  Caller caller(s);
  auto entries = s.Lose<Append>(To(before.members[2]));
  s.faults.CrashEveryCoordinator();
  s.See(caller.Send(Story::Parse("SET k v")), "-UNCERTAIN");
  s.See(caller.WaitAof(1, 2, 100ms), Counts(0, 0));
  if (!kInItsOwnEpoch) {
    s.faults.EndAll();
    s.Crash(before.members[2]);
    s.AwaitEpochAfter(before.epoch);
  }
  entries.Lift();
  s.RunFor(200ms);
  s.See("GET k", "v");
  s.See(caller.WaitAof(1, 2, 100ms), Counts(0, 0));
  SetHealthOfEveryDisk(s, Health::kSound);
  s.See(caller.WaitAof(1, 2, 2s), Counts(1, 2));
}

void SlotSyncAwaitsAWriteInDoubt(Story& s) {
  s.See("SET k old", "+OK");
  s.traffic.Hush();
  // Until no entry is guarded.
  s.RunFor(7s);
  auto entries = s.Lose<Append>(To(s.tablet().members[2]));
  s.Begin("SET k new");
  Expect(CountBySlotSync(s) == 3, "a write that is in no doubt had to wait");
  Expect(CountBySlotSync(s, kAfterPendingEntries) == 0, "a pending write is said to be saved");
  entries.Lift();
  Expect(CountBySlotSync(s, kAfterPendingEntries) == 3, "its commit was not noticed");
}

void WaitAofCoversTheFirstOfTwoFlushes(Story& s) {
  LetTheDisksCatchUp(s);
  // The workload's keys must stay.
  const ServerNumber other = s.Outsider();
  const auto& tablets = s.cluster.map().tablets();
  const Tablet tablet =
      *std::ranges::find(tablets, other, [](const Tablet& one) { return NumberOf(one.Owner()); });
  s.See(s.console.Send({"SET", KeyIn(tablet.slots.first, "k"), "v"}), "+OK");
  s.RunFor(1s);
  SetHealthOfEveryDisk(s, Health::kHung);
  s.See(Caller(s, tablet.Owner()).Send({"FLUSHALL"}), "+OK");
  Caller caller(s, tablet.Owner());
  s.See(caller.Send({"FLUSHALL"}), "+OK");
  s.See(caller.WaitAof(1, 2, 300ms), Counts(0, 0));
  SetHealthOfEveryDisk(s, Health::kSound);
  s.See(caller.WaitAof(1, 2, 1s), Counts(1, 2));
}

// The connection's server has left the tablet, and so outlives its members.
void AWriteThatARecoveryLostIsNotCalledSaved(Story& s) {
  s.losses = Losses::kBeyondPromise;
  Caller caller(s);
  s.traffic.Hush();
  caller.Write("SET k lost");
  // The workload's history must stay whole, and it does not use this slot.
  s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider()), .new_backups = true});
  s.RunFor(10ms);
  s.AwaitSettled();
  s.RunFor(2s);
  for (const NodeId member : Nodes(s.tablet().members)) {
    s.Crash(member);
    for (FakeFolder& folder : s.cluster.disk(NumberOf(member))) folder.files.clear();
  }
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  s.AcceptLoss();
  s.AwaitSettled();
  s.See("GET k", Story::kNil);
  s.See(caller.WaitAof(1, 0, 1s), "-UNCERTAIN");
  s.See(caller.WaitAof(1, 0, 1s), Counts(1, 2));
}

}  // namespace

std::vector<Script> WaitAofStories() {
  std::vector<Script> scripts{
      {"a-write-that-was-waited-for-outlives-a-power-cut", AWriteThatWasWaitedForOutlivesAPowerCut},
      {"waitaof-counts-no-hung-disk", WaitAofCountsOnlyDisksThatHaveSynced<Health::kHung>},
      {"waitaof-counts-no-failing-disk", WaitAofCountsOnlyDisksThatHaveSynced<Health::kFailing>},
      {"waitaof-follows-a-write-that-has-moved-away", WaitAofFollowsAWriteThatHasMovedAway},
      {"waitaof-needs-the-earlier-writes-on-a-disk-too", WaitAofNeedsTheEarlierWritesOnADiskToo},
      {"waitaof-counts-no-provisional-copy", WaitAofCountsNoProvisionalCopy},
      {"new-members-do-not-count-for-writes-that-they-lack",
       NewMembersDoNotCountForWritesThatTheyLack},
      {"waitaof-covers-the-first-attempt-of-a-repeat", WaitAofCoversTheFirstAttemptOfARepeat},
      {"waitaof-covers-an-uncertain-write", WaitAofCoversAnUncertainWrite<true>},
      {"waitaof-covers-an-uncertain-write-that-is-inherited", WaitAofCoversAnUncertainWrite<false>},
      {"slotsync-awaits-a-write-in-doubt", SlotSyncAwaitsAWriteInDoubt},
      {"waitaof-covers-the-first-of-two-flushes", WaitAofCoversTheFirstOfTwoFlushes},
      {"a-write-that-a-recovery-lost-is-not-called-saved",
       AWriteThatARecoveryLostIsNotCalledSaved}};
  for (Script& script : scripts) script.shape.disks = true;
  return scripts;
}

}  // namespace gimbal::sim
