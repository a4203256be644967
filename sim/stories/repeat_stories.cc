// A request that is sent again must never run as a new write.

#include "base/once.h"
#include "sim/stories/stories.h"
#include "store/outcome_floor.h"

namespace gimbal::sim {
namespace {

// Every shard's expirer goes round all the slots in this time.
constexpr Duration kRoundOfExpiry = 6s;

// A wrong wall clock may end users' keys early, so the workload's must have expired first.
void LetKeysExpire(Story& s) {
  s.traffic.Hush();
  s.RunFor(kRoundOfExpiry);
}

// A round to log the floor, and one to erase what it covers.
constexpr Duration kUntilForgotten = once::kLifetime + 1s + 2 * kRoundOfExpiry;

void StepEveryWallClock(Story& s, Duration by) {
  for (ServerProcess& server : s.cluster.servers()) server.StepWallClock(by);
  s.RunFor(200ms);
}

std::string DatedWrite(Story& s, int sequence, std::string_view key, Duration ahead = {}) {
  return fmt::format("ONCE 7 {}@{} 0 INCR {}", sequence, TrueWallTime(s.world) + ahead / 1ms, key);
}

void ExpectNoOutcomes(Story& s) {
  for (const NodeId member : s.tablet().members) {
    const SlotStore& records =
        *s.cluster.ShardOf(member).tablets().slots()[Story::kSlot].copy->records;
    Expect(records.Find(OutcomeFloor::kKey) && records.IndexSize() == records.RecordCount() + 1,
           "{} has other ONCE records than the floor", NumberOf(member));
  }
}

void ABackupsWallClockEndsNoOutcome(Story& s) {
  LetKeysExpire(s);
  const NodeId backup = s.tablet().members[1];
  s.See("ONCE 7 1 0 INCR k", ":1");
  s.ServerOf(backup).StepWallClock(2min);
  s.RunFor(kRoundOfExpiry);
  s.ServerOf(backup).StepWallClock(-2min);
  s.MoveTo(NumberOf(backup));
  s.See("ONCE 7 1 0 INCR k", ":1");
}

void AnOwnersWallClockEndsNoOutcome(Story& s) {
  LetKeysExpire(s);
  ServerProcess& owner = s.ServerOf(s.tablet().Owner());
  owner.StepWallClock(-2min);
  s.See("ONCE 7 1 0 INCR k", ":1");
  owner.StepWallClock(2min);
  s.See("ONCE 7 1 0 INCR k", ":1");
}

// No write follows the handover, so nothing tells the backups that their epoch has started.
void IdleBackupsForgetOutcomes(Story& s) {
  LetKeysExpire(s);
  s.See("ONCE 7 1 0 SET k 1", "+OK");
  s.RunFor(1s);
  s.MoveTo(NumberOf(s.tablet().members[1]));
  s.RunFor(kUntilForgotten);
  ExpectNoOutcomes(s);
}

// No owner was a member 72 s before any moment at which the outcome is due at it.
void OutcomesGoThoughTheirSlotKeepsMoving(Story& s) {
  LetKeysExpire(s);
  const ServerNumber home = NumberOf(s.tablet().Owner());
  s.See("ONCE 7 1 0 SET k 1", "+OK");
  s.RunFor(6s);
  std::vector<ServerNumber> others;
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server) {
    if (std::ranges::count(s.tablet().members, server, NumberOf) == 0) others.push_back(server);
  }
  for (const ServerNumber away : {others[0], others[1]}) {
    s.MoveTo(away);
    s.RunFor(40s);
  }
  s.MoveTo(home);
  s.RunFor(2 * kRoundOfExpiry);
  ExpectNoOutcomes(s);
}

void EveryWallClockTogetherEndsNoOutcome(Story& s) {
  LetKeysExpire(s);
  s.See("ONCE 7 1 0 INCR k", ":1");
  StepEveryWallClock(s, 2min);
  s.RunFor(2 * kRoundOfExpiry);
  s.See("ONCE 7 1 0 INCR k", ":1");
}

void ALateRepeatIsRefused(Story& s) {
  LetKeysExpire(s);
  const std::string write = DatedWrite(s, 1, "k");
  const std::string early_write = DatedWrite(s, 2, "early", 50s);
  s.See(DatedWrite(s, 3, "k", 2min), "-ERR the time");
  s.See(write, ":1");
  s.See(early_write, ":1");
  s.RunFor(once::kRepeatWindow);
  s.See(write, ":1");
  s.RunFor(kUntilForgotten - once::kRepeatWindow);
  s.See(write, "-UNCERTAIN");
  s.Saw("once.refused_below_the_floor");
  s.See(early_write, ":1");

  // The new owner has to pull the floor.
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  s.See(write, "-UNCERTAIN");
  s.See(DatedWrite(s, 4, "k"), ":2");
}

void ALateRepeatIsRefusedAfterARestart(Story& s) {
  LetKeysExpire(s);
  const std::string forgotten = DatedWrite(s, 1, "k");
  s.See(forgotten, ":1");
  s.RunFor(kUntilForgotten);
  const std::string recent = DatedWrite(s, 2, "k");
  s.See(recent, ":2");
  s.StopEveryServer();
  s.faults.EndAll();
  StepEveryWallClock(s, 1h);
  s.AwaitSettled();
  s.See(forgotten, "-UNCERTAIN");
  s.See(recent, ":2");
}

// The next outcome expires before the floor, at an owner that does not have the floor yet.
void AFloorStaysWhenEveryClockIsSetBack(Story& s) {
  LetKeysExpire(s);
  const std::string write = DatedWrite(s, 1, "k");
  s.See(write, ":1");
  s.RunFor(kUntilForgotten);
  StepEveryWallClock(s, -kUntilForgotten - 30s);
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  s.See("ONCE 7 2 0 SET other 1", "+OK");
  s.RunFor(kUntilForgotten);
  s.See(write, "-UNCERTAIN");
}

void OutcomesGoThoughTheFloorIsFarAhead(Story& s) {
  LetKeysExpire(s);
  s.See("ONCE 7 1 0 INCR k", ":1");
  s.RunFor(kUntilForgotten);
  StepEveryWallClock(s, -24h);
  const std::string refusal = s.Do(DatedWrite(s, 2, "k", -24h));
  Expect(refusal.starts_with("-UNCERTAIN"), "a name from below the floor got {}", refusal);
  const std::string date = refusal.substr(refusal.find('@'));
  s.See(fmt::format("ONCE 7 2{} 0 INCR k", date.substr(0, date.find('\r'))), ":2");
  s.RunFor(kUntilForgotten);
  ExpectNoOutcomes(s);
}

// The write comes in time, but is then held for a key that has not arrived.
void AWriteDoesNotRunPastItsDeadline(Story& s) {
  s.See("SET k 1", "+OK");
  const auto bulk = s.Lose<SlotPull>();
  auto pulls = s.Lose<KeyPull>();
  const NodeId owner = s.MoveTo(s.Outsider());
  Client client(s.world, s.cluster);
  const auto send = [&](const Command& command) { return Story::SendOn(client, owner, command); };
  const int64_t now_ms = IntegerIn(s.Await(send({"GIMBAL", "DEADLINE"})));
  s.See(send({"GIMBAL", "DEADLINE", std::to_string(now_ms + 100)}), ":");
  const Awaited write = send(Story::Parse("INCR k"));
  s.RunFor(110ms);
  pulls.Lift();
  s.See(write, "-UNCERTAIN");
  s.See(send(Story::Parse("GET k")), "1");
}

// The owner stands still with its clock, while a deadline and its write wait in a socket.
template <bool kFlushes>
void ADeadlinePassesInAStandstill(Story& s) {
  s.traffic.Hush();
  s.See("SET k kept", "+OK");
  s.RunFor(1s);
  const NodeId owner = s.tablet().Owner();
  Client client(s.world, s.cluster);
  const auto send = [&](const Command& command) { return Story::SendOn(client, owner, command); };
  const auto set_deadline = [&](int64_t ms) { send({"GIMBAL", "DEADLINE", std::to_string(ms)}); };
  const auto read_clock = [&] { return IntegerIn(s.Await(send({"GIMBAL", "DEADLINE"}))); };
  const int64_t before = read_clock();
  s.faults.Freeze(s.ServerOf(owner), Process::Counter::kRunsOn);
  set_deadline(before + 100);
  const Awaited write = send(kFlushes ? Command{"FLUSHALL"} : Story::Parse("SET k late"));
  s.RunFor(150ms);
  s.ServerOf(owner).Resume();
  s.See(write, "-UNCERTAIN");
  s.See("GET k", "kept");
  set_deadline(read_clock() + 100);
  s.See(send(Story::Parse("SET k timely")), "+OK");
}

}  // namespace

std::vector<Script> RepeatStories() {
  return {{"a-backups-wall-clock-ends-no-outcome", ABackupsWallClockEndsNoOutcome},
          {"an-owners-wall-clock-ends-no-outcome", AnOwnersWallClockEndsNoOutcome},
          {"a-writes-deadline-passes-in-a-standstill", ADeadlinePassesInAStandstill<false>},
          {"a-flushs-deadline-passes-in-a-standstill", ADeadlinePassesInAStandstill<true>},
          {"idle-backups-forget-outcomes", IdleBackupsForgetOutcomes},
          {"outcomes-go-though-their-slot-keeps-moving", OutcomesGoThoughTheirSlotKeepsMoving},
          {"every-wall-clock-together-ends-no-outcome", EveryWallClockTogetherEndsNoOutcome},
          {"a-late-repeat-is-refused", ALateRepeatIsRefused},
          {"a-late-repeat-is-refused-after-a-restart",
           ALateRepeatIsRefusedAfterARestart,
           {.disks = true}},
          {"a-floor-stays-when-every-clock-is-set-back", AFloorStaysWhenEveryClockIsSetBack},
          {"outcomes-go-though-the-floor-is-far-ahead", OutcomesGoThoughTheFloorIsFarAhead},
          {"a-write-does-not-run-past-its-deadline", AWriteDoesNotRunPastItsDeadline}};
}

}  // namespace gimbal::sim
