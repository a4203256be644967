// Open bugs that make a request wait beside a fault. Each story is expected to fail.

#include <algorithm>

#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

bool IsAnsweredWithin(Story& s, const Awaited& reply, Duration limit) {
  return s.RunUntil([&] { return reply->has_value(); }, limit) && !(*reply)->starts_with("-");
}

void AReadOfAnExpiredKeyOutlastsASilentMember(Story& s) {
  s.See("SET k v PX 100", "+OK");
  s.RunFor(90ms);
  s.Pause(s.tablet().members[2]);
  s.RunFor(20ms);
  Expect(IsAnsweredWithin(s, s.Begin("GET k"), 100ms), "the read waits for the silent member");
}

// With its default timeouts, etcd takes one to two seconds to elect another leader.
void ACrashWithEtcdsLeaderCostsUnder2s(Story& s) {
  const Epoch epoch = s.tablet().epoch;
  s.cluster.etcd().Stall(2s);
  s.Crash(s.tablet().Owner());
  Expect(s.RunUntil([&] { return s.tablet().epoch > epoch && s.tablet().started; }, 2s),
         "the failover waits for etcd");
}

// The restarted server's disk takes over 2 s to load.
void TwoCrashesInARestartCostUnder2s(Story& s) {
  s.See("SET k v", "+OK");
  const Nodes members = s.tablet().members;
  ServerProcess& restarted = s.ServerOf(members[1]);
  s.faults.Terminate(restarted, /*to_restart=*/true);
  s.Await(
      "the server to exit", [&] { return !restarted.alive(); }, 45s);
  s.losses = Losses::kBeyondPromise;
  for (const size_t i : {0, 2}) s.Crash(members[i]);
  s.RunFor(1500ms);
  Expect(IsAnsweredWithin(s, s.BeginAt(s.tablet().Owner(), "GET k"), 500ms),
         "the slot waits for a disk");
}

void ALimpingOwnersHeirServesWhileItTriesARecruit(Story& s) {
  const Tablet before = s.tablet();
  // Only the links that a proposal needs anew are broken.
  const auto is_member = [&](NodeId node) { return Includes(before.members, node); };
  const auto to_recruit = s.Lose<Ping>([&](const Envelope& e) {
    return is_member(e.from) && !is_member(e.to) && Includes(s.tablet().members, e.to);
  });
  s.faults.Slow(NumberOf(before.Owner()), 50ms);
  s.Await(
      "a proposal", [&] { return s.tablet().epoch > before.epoch; }, 30s);
  s.RunFor(10ms);
  Expect(IsAnsweredWithin(s, s.BeginAt(s.tablet().Owner(), "SET k v"), 150ms),
         "the heir holds the request");
}

}  // namespace

std::vector<Script> KnownSilenceStories() {
  return {
      {"a-read-of-an-expired-key-outlasts-a-silent-member",
       AReadOfAnExpiredKeyOutlastsASilentMember},
      {"a-crash-with-etcds-leader-costs-under-2-s", ACrashWithEtcdsLeaderCostsUnder2s},
      {"two-crashes-in-a-restart-cost-under-2-s", TwoCrashesInARestartCostUnder2s, {.disks = true}},
      {"a-limping-owners-heir-serves-while-it-tries-a-recruit",
       ALimpingOwnersHeirServesWhileItTriesARecruit}};
}

}  // namespace gimbal::sim
