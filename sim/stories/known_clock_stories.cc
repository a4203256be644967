// Open bugs of clocks and leases. Each of these stories is expected to fail.

#include "sim/stories/stories.h"
#include "wire/timing.h"

namespace gimbal::sim {
namespace {

void ALeapOfTheCounterEndsNoKey(Story& s) {
  s.traffic.Hush();
  s.RunFor(6s);
  const NodeId owner = s.tablet().Owner();
  s.See("SET k alive PX 140", "+OK");
  const auto late = s.Hold<Pong>(5ms, To(owner));
  s.ServerOf(owner).LeapClocks(150ms);
  Expect(s.Await(s.BeginAt(owner, "GET k")) != Story::kNil, "the key has ended early");
}

// Of three machines, one is an hour ahead, and another's time does not reach the owner.
void AnUnheardThirdMachineLengthensNoLife(Story& s) {
  constexpr ServerNumber kOnTheSmallestMachine = 8;
  if (NumberOf(s.tablet().Owner()) != kOnTheSmallestMachine) s.MoveTo(kOnTheSmallestMachine);
  s.traffic.Hush();
  s.RunFor(6s);
  s.faults.CrashEveryCoordinator();
  const auto host_of = [&](NodeId node) { return s.ServerOf(node).info().host; };
  const Nodes members = s.tablet().members;
  for (ServerProcess& server : s.cluster.servers()) {
    if (server.info().host == host_of(members[1])) server.StepWallClock(1h);
  }
  auto lost = s.Lose<Pong>([&](const Envelope& pong) {
    return pong.to == members[0] && host_of(pong.from) == host_of(members[2]);
  });
  s.RunFor(6s);
  const Awaited write = s.BeginAt(members[0], "SET k alive EX 10");
  s.RunFor(100ms);
  lost.Lift();
  s.See(write, "+OK");
  s.RunFor(1s);
  Expect(IntegerIn(s.Do("TTL k")) <= 10, "the key will live too long");
}

// A client that was frozen too, or is new, can only say that the clock is where it stopped.
template <bool kTellsTheTime>
void AnOwnerWhoseCounterStoodStillGivesNoStaleRead(Story& s) {
  s.traffic.Hush();
  s.See("SET k old", "+OK");
  s.RunFor(1s);
  const Tablet before = s.tablet();
  ServerProcess& owner = s.ServerOf(before.Owner());
  const std::string shown = std::to_string(owner.Now().time_since_epoch() / 1ms);
  s.faults.Freeze(owner, Process::Counter::kStandsStill);
  s.faults.Isolate(owner.host());
  s.AwaitEpochAfter(before.epoch);
  s.See("SET k new", "+OK");
  owner.Resume();
  Client client(s.world, s.cluster);
  if (kTellsTheTime) Story::SendOn(client, before.Owner(), {"GIMBAL", "CLOCK", shown});
  const std::string reply = s.Await(Story::SendOn(client, before.Owner(), Story::Parse("GET k")));
  Expect(reply != "$3\r\nold\r\n", "the read is stale");
}

void ASoundMinorityServesWithoutACoordinator(Story& s) {
  s.traffic.Hush();
  s.losses = Losses::kBeyondPromise;
  const Nodes members = s.tablet().members;
  s.faults.CrashEveryCoordinator();
  for (ServerNumber other = 0; other < s.cluster.shape().servers; ++other) {
    if (std::ranges::count(members, other, NumberOf) == 0) s.faults.Crash(s.cluster.server(other));
  }
  s.RunFor(2 * kMembershipLease);
  Expect(s.Await(s.BeginAt(members[0], "SET k v")) == "+OK\r\n", "a sound tablet has stopped");
}

}  // namespace

std::vector<Script> KnownClockStories() {
  return {
      {"a-leap-of-the-counter-ends-no-key", ALeapOfTheCounterEndsNoKey},
      {"an-unheard-third-machine-lengthens-no-life",
       AnUnheardThirdMachineLengthensNoLife,
       {.servers_per_machine = 4, .tablets_per_shard = 4}},
      {"a-frozen-counter-gives-no-stale-read",
       AnOwnerWhoseCounterStoodStillGivesNoStaleRead<false>},
      {"a-frozen-client-gets-no-stale-read", AnOwnerWhoseCounterStoodStillGivesNoStaleRead<true>},
      {"a-sound-minority-serves-without-a-coordinator", ASoundMinorityServesWithoutACoordinator}};
}

}  // namespace gimbal::sim
