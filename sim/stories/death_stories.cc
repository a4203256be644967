// A server's process dies, and its witness says so.

#include "sim/stories/stories.h"
#include "sim/stories/story.h"

namespace gimbal::sim {
namespace {

void SeeAPromptFailover(Story& s, NodeId dying) {
  s.See("SET k old", "+OK");
  const Epoch before = s.tablet().epoch;
  const Instant died_at = s.world.now();
  s.faults.CrashBeforeAWitness(s.ServerOf(dying));
  const NodeId owner = s.AwaitEpochAfter(before);
  s.See(s.BeginAt(owner, "GETSET k new"), "old");
  const Duration outage = s.world.now() - died_at;
  Expect(outage < kSuspicion / 2, "the failover took {} ms", outage / 1ms);
}

void NobodyWaitsForADeadOwner(Story& s) { SeeAPromptFailover(s, s.tablet().Owner()); }
void NobodyWaitsForADeadBackup(Story& s) { SeeAPromptFailover(s, s.tablet().members.back()); }

// The next coordinator has had no notice, and gets the dead server's last reports late.
void LateReportsDoNotReviveTheDead(Story& s) {
  const NodeId dying = s.tablet().Owner();
  const NodeId active = s.cluster.ActiveCoordinator()->node();
  auto reports = s.Hold<Report>(
      2s, [&](const Envelope& e) { return e.from.server == dying.server && e.to != active; });
  s.RunFor(2 * kReportInterval);
  auto notices = s.Lose<DeathNotice>([&](const Envelope& e) { return e.to != active; });
  const Epoch before = s.tablet().epoch;
  s.faults.CrashBeforeAWitness(s.ServerOf(dying));
  s.AwaitEpochAfter(before);
  s.faults.Crash(*s.cluster.ActiveCoordinator());
  s.RunUntil([&] { return s.cluster.map().IsLive(dying.server); }, 3s);
  Expect(!s.cluster.map().IsLive(dying.server), "a dead server is up again");
}

}  // namespace

std::vector<Script> DeathStories() {
  return {{"nobody-waits-for-a-dead-owner", NobodyWaitsForADeadOwner},
          {"nobody-waits-for-a-dead-backup", NobodyWaitsForADeadBackup},
          {"late-reports-do-not-revive-the-dead", LateReportsDoNotReviveTheDead}};
}

}  // namespace gimbal::sim
