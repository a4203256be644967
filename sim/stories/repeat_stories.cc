// A request that is sent again must never run as a new write.

#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

// Every shard's expirer goes round all the slots in this time.
constexpr Duration kRoundOfExpiry = 6s;

// A wrong wall clock may end users' keys early, so the workload's must have expired first.
void LetKeysExpire(Story& s) {
  s.traffic.Hush();
  s.RunFor(kRoundOfExpiry);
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
  s.RunFor(76s + 2 * kRoundOfExpiry);
  for (const NodeId member : s.tablet().members) {
    const SlotStore& records =
        *s.cluster.ShardOf(member).tablets().slots()[Story::kSlot].copy->records;
    Expect(records.IndexSize() == records.RecordCount(), "{} still has outcomes", NumberOf(member));
  }
}

// The write comes in time, but is then held for a key that has not arrived.
void AWriteDoesNotRunPastItsDeadline(Story& s) {
  s.See("SET k 1", "+OK");
  const auto bulk = s.Lose<SlotPull>();
  auto pulls = s.Lose<KeyPull>();
  const NodeId owner = s.MoveTo(s.Outsider());
  Client client(s.world, s.cluster);
  const auto send = [&](const Command& command) {
    auto awaited = std::make_shared<std::optional<std::string>>();
    client.Call(Address::Of(owner), /*read_only=*/false, command,
                [awaited](auto reply) { awaited->emplace(reply.value_or("")); });
    return awaited;
  };
  const int64_t now_ms = IntegerIn(s.Await(send({"GIMBAL", "DEADLINE"})));
  s.See(send({"GIMBAL", "DEADLINE", std::to_string(now_ms + 100)}), ":");
  const Awaited write = send(Story::Parse("INCR k"));
  s.RunFor(110ms);
  pulls.Lift();
  s.See(write, "-UNCERTAIN");
  s.See(send(Story::Parse("GET k")), "1");
}

}  // namespace

std::vector<Script> RepeatStories() {
  return {{"a-backups-wall-clock-ends-no-outcome", ABackupsWallClockEndsNoOutcome},
          {"an-owners-wall-clock-ends-no-outcome", AnOwnersWallClockEndsNoOutcome},
          {"idle-backups-forget-outcomes", IdleBackupsForgetOutcomes},
          {"a-write-does-not-run-past-its-deadline", AWriteDoesNotRunPastItsDeadline}};
}

}  // namespace gimbal::sim
