// No single clock may end a key early, or have a server give a stale read.

#include <ranges>

#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

constexpr Duration kMonth = 31 * 24h;
// Every shard's expirer goes round all the slots in this time.
constexpr Duration kSweepOfExpiry = 6s;

WallMs ClockAheadInStatus(Story& s, NodeId node) {
  for (const ServerStatus& server : s.cluster.ActiveCoordinator()->admin()->Status().servers) {
    if (server.info.id == node.server) return server.clock_ahead;
  }
  return 0;
}

// The workload's keys must keep their times too, which the judge checks.
void AClockThatIsAheadEndsNoKey(Story& s) {
  const NodeId owner = s.tablet().Owner();
  s.See("SET k alive EX 2592000", "+OK");
  s.See("HSETEX h EX 2592000 FIELDS 1 f alive", ":1");
  s.ServerOf(owner).StepWallClock(kMonth);
  s.See("GET k", "alive");
  s.See("HGET h f", "alive");
  s.See("SET brief alive PX 1000", "+OK");
  s.RunFor(kSweepOfExpiry);
  s.See("GET brief", Story::kNil);
  const WallMs ahead = ClockAheadInStatus(s, owner);
  Expect(std::abs(ahead - kMonth / 1ms) < 100, "the status has it {} ms ahead", ahead);
  s.ServerOf(owner).StepWallClock(-kMonth);
  s.RunFor(200ms);
  Expect(std::abs(ClockAheadInStatus(s, owner)) < 100, "the alarm goes on");
  s.See("GET k", "alive");
  s.See("HGET h f", "alive");
}

void AMachineWhoseClocksLeapEndsNoKey(Story& s) {
  s.traffic.Hush();
  s.RunFor(kSweepOfExpiry);
  const NodeId owner = s.tablet().Owner();
  s.See("SET k alive EX 3600", "+OK");
  auto lost = s.Lose<Pong>();
  s.ServerOf(owner).LeapClocks(2h);
  const Awaited read = s.BeginAt(owner, "GET k");
  s.RunFor(kPingInterval);
  lost.Lift();
  s.See(read, "alive");
  s.RunFor(kSweepOfExpiry);
  s.See("GET k", "alive");
}

void ASmallLeapEndsNoKey(Story& s) {
  s.traffic.Hush();
  s.RunFor(1s);
  const NodeId owner = s.tablet().Owner();
  s.See("SET k alive PX 2000", "+OK");
  auto lost = s.Lose<Pong>();
  s.ServerOf(owner).LeapClocks(3s);
  const Awaited read = s.BeginAt(owner, "GET k");
  s.RunFor(kPingInterval);
  lost.Lift();
  s.See(read, "alive");
}

// The bounds of the clocks that it no longer hears grow by 80 ms each way.
template <int kSign>
void AWrongClockGainsNothingFromABrokenLink(Story& s) {
  s.traffic.Hush();
  const Nodes members = s.tablet().members;
  s.ServerOf(members[0]).StepWallClock(kSign * 1h);
  s.RunFor(200ms);
  auto lost = s.Lose<Pong>([&](const Envelope& pong) {
    return pong.to == members[0] &&
           std::ranges::count(members, pong.from.server, &NodeId::server) == 0;
  });
  if (kSign > 0) s.See("SET k alive PX 10000", "+OK");
  Instant set_at = s.world.now();
  s.RunFor(4s);
  Expect(lost.hits() > 0, "the owner has no peer outside the tablet");
  if (kSign < 0) {
    s.See("SET k alive PX 10000", "+OK");
    set_at = s.world.now();
    lost.Lift();
    s.RunFor(200ms);
  }
  const int64_t left = IntegerIn(s.Do("PTTL k"));
  const int64_t early = (set_at + 10s - s.world.now()) / 1ms - left;
  Expect(early < 20, "the key will end {} ms early", early);
  s.ServerOf(members[0]).StepWallClock(-kSign * 1h);
}

void AClockThatIsBehindShortensNoLife(Story& s) {
  const NodeId owner = s.tablet().Owner();
  s.See("SET brief alive PX 500", "+OK");
  s.ServerOf(owner).StepWallClock(-kMonth);
  s.See("SET k alive EX 60", "+OK");
  s.See("HSETEX h EX 60 FIELDS 1 f alive", ":1");
  s.RunFor(600ms);
  s.See("GET brief", Story::kNil);
  Expect(ClockAheadInStatus(s, owner) < -1000, "the status raises no alarm");
  s.ServerOf(owner).StepWallClock(kMonth);
  s.See("GET k", "alive");
  s.See("HGET h f", "alive");
}

void AServerThatStartsWithAWrongClockEndsNoKey(Story& s) {
  s.See("SET k alive EX 2592000", "+OK");
  const ServerNumber number = NumberOf(s.tablet().Owner());
  s.faults.Stop(s.cluster.server(number));
  s.Await("the server to exit", [&] { return !s.cluster.server(number).alive(); });
  s.cluster.StartServer(number);
  s.cluster.server(number).StepWallClock(kMonth);
  s.AwaitSettled();
  if (NumberOf(s.tablet().Owner()) != number) s.MoveTo(number);
  s.RunFor(kSweepOfExpiry);
  s.See("GET k", "alive");
}

// The cluster has two machines, so one of them has two of the three members, and nothing tells
// which clock is wrong. Keys then outlive their times, so the workload must have none.
template <int kSign>
void AMachineWithTwoMembersEndsNoKey(Story& s) {
  s.traffic.Hush();
  s.RunFor(kSweepOfExpiry);
  const auto host_of = [&](NodeId node) { return s.ServerOf(node).info().host; };
  const Nodes members = s.tablet().members;
  const std::string host = host_of(members[host_of(members[1]) == host_of(members[2]) ? 1 : 0]);
  const auto step = [&](Duration by) {
    for (ServerProcess& server : s.cluster.servers()) {
      if (server.info().host == host) server.StepWallClock(by);
    }
    s.RunFor(200ms);
  };
  s.See("SET before alive EX 60", "+OK");
  step(kSign * kMonth);
  s.See("SET during alive EX 60", "+OK");
  s.RunFor(kSweepOfExpiry);
  s.See("GET before", "alive");
  step(-kSign * kMonth);
  s.See("GET before", "alive");
  s.See("GET during", "alive");
}

// The owner hears nothing of its peers after it wakes, and has been replaced.
void FreezeAndReplaceTheOwner(Story& s, Process::Counter counter) {
  const Tablet before = s.tablet();
  s.faults.Freeze(s.ServerOf(before.Owner()), counter);
  s.faults.Isolate(s.ServerOf(before.Owner()).host());
  s.AwaitEpochAfter(before.epoch);
  s.See("SET k new", "+OK");
}

void TheCounterShowsAFrozenOwnerThatItsLeasesAreOver(Story& s) {
  s.See("SET k old", "+OK");
  s.RunFor(1s);
  const NodeId owner = s.tablet().Owner();
  FreezeAndReplaceTheOwner(s, Process::Counter::kRunsOn);
  const Awaited read = s.BeginAt(owner, "GET k");
  s.RunFor(5ms);
  s.ServerOf(owner).Resume();
  s.See(read, "-TRYAGAIN");
  s.Saw("standstill.seen_by_the_counter");
}

void AClientShowsAFrozenOwnerThatItsLeasesAreOver(Story& s) {
  // The workload's clients tell nothing, and would get stale reads.
  s.traffic.Hush();
  s.See("SET k old", "+OK");
  s.RunFor(1s);
  const NodeId owner = s.tablet().Owner();
  Client client(s.world, s.cluster);
  const auto send = [&](const Command& command) { return Story::SendOn(client, owner, command); };
  const Instant read_at = s.world.now();
  const Duration shown = s.ServerOf(owner).Now().time_since_epoch();
  const auto expect_clock = [&](Duration early) {
    const Duration expected = shown + (s.world.now() - read_at) - early;
    return send({"GIMBAL", "CLOCK", std::to_string(expected / 1ms)});
  };
  // A false alarm only makes the read wait for a round trip.
  expect_clock(-1h);
  s.See(send(Story::Parse("GET k")), "old");
  Expect(s.world.now() < read_at + 10ms, "the read waited for the next regular ping");
  s.RunFor(100ms);

  FreezeAndReplaceTheOwner(s, Process::Counter::kStandsStill);
  s.ServerOf(owner).Resume();
  expect_clock(50ms);
  s.See(send(Story::Parse("GET k")), "-TRYAGAIN");
  s.Saw("standstill.seen_by_a_client");
}

// No coordinator runs, so the owner keeps its place. Its wall clock has stood still too.
void AFrozenOwnerShortensNoLife(Story& s) {
  s.traffic.Hush();
  s.RunFor(kSweepOfExpiry);
  const NodeId owner = s.tablet().Owner();
  s.faults.CrashEveryCoordinator();
  const auto slow = s.Hold<Pong>(100ms, To(owner));
  s.faults.Freeze(s.ServerOf(owner), Process::Counter::kRunsOn);
  s.RunFor(10s);
  s.ServerOf(owner).StepWallClock(-10s);
  s.ServerOf(owner).Resume();
  s.See("SET k alive EX 5", "+OK");
  s.RunFor(1s);
  s.See("GET k", "alive");
  s.Saw("clock.request_awaited_the_time");
}

// Its peers' first answers are a second old, and would leave its own clock room to be that far
// ahead.
void AWrongClockGainsNothingFromLateAnswers(Story& s) {
  s.traffic.Hush();
  s.RunFor(kSweepOfExpiry);
  const NodeId owner = s.tablet().Owner();
  s.faults.CrashEveryCoordinator();
  s.See("SET k alive PX 2000", "+OK");
  s.faults.Freeze(s.ServerOf(owner), Process::Counter::kRunsOn);
  s.RunFor(300ms);
  s.ServerOf(owner).StepWallClock(kMonth);
  auto late = s.Hold<Ping>(1s, From(owner));
  s.ServerOf(owner).Resume();
  s.RunFor(990ms);
  const Awaited read = s.Begin("GET k");
  late.Lift();
  s.See(read, "alive");
}

// The servers of the owner's machine answer first, and their wall clock has stood still too.
void AFrozenMachineShortensNoLife(Story& s) {
  s.traffic.Hush();
  s.RunFor(kSweepOfExpiry);
  const NodeId owner = s.tablet().Owner();
  const std::string host = s.ServerOf(owner).info().host;
  s.faults.CrashEveryCoordinator();
  const auto slow = s.Hold<Pong>(100ms, [&](const Envelope& envelope) {
    return envelope.to == owner && s.ServerOf(envelope.from).info().host != host;
  });
  auto machine = s.cluster.servers() |
                 std::views::filter([&](const auto& server) { return server.info().host == host; });
  for (ServerProcess& server : machine) s.faults.Freeze(server, Process::Counter::kRunsOn);
  s.RunFor(10s);
  for (ServerProcess& server : machine) {
    server.StepWallClock(-10s);
    server.Resume();
  }
  s.See("SET k alive EX 5", "+OK");
  for (ServerProcess& server : machine) server.StepWallClock(10s);
  s.RunFor(1s);
  s.See("GET k", "alive");
}

// Of three machines, the one with the wrong clock is the first to answer after the stall.
template <int kStallMs>
void AStallLetsNoWrongClockSetADeadline(Story& s) {
  // Its machine is the smallest, so it has several peers on each of the others.
  constexpr ServerNumber kStalled = 8;
  if (NumberOf(s.tablet().Owner()) != kStalled) s.MoveTo(kStalled);
  s.traffic.Hush();
  s.RunFor(kSweepOfExpiry);
  const auto host_of = [&](NodeId node) { return s.ServerOf(node).info().host; };
  const Nodes members = s.tablet().members;
  const NodeId owner = members[0];
  const auto step = [&](Duration by) {
    for (ServerProcess& server : s.cluster.servers()) {
      if (server.info().host == host_of(members[1])) server.StepWallClock(by);
    }
    s.RunFor(200ms);
  };
  s.faults.CrashEveryCoordinator();
  step(1h);
  const auto slow = s.Hold<Pong>(50ms, [&](const Envelope& pong) {
    return pong.to == owner && host_of(pong.from) == host_of(members[2]);
  });
  s.faults.Pause(s.ServerOf(owner));
  s.RunFor(kStallMs * 1ms);
  s.ServerOf(owner).Resume();
  s.See("SET k alive EX 10", "+OK");
  s.RunFor(1s);
  const int64_t left = IntegerIn(s.Do("TTL k"));
  Expect(left > 0 && left < 10, "the key has {} s to live", left);
  step(-1h);
}

// The third machine runs, but shares no tablet with the owner, which never asks for its time.
void AStallAwaitsNoDrainedMachine(Story& s) {
  s.traffic.Hush();
  for (const ServerNumber server : {8, 9}) {
    const auto drain = [=](Admin& admin, Admin::Done done) {
      admin.Drain(NameOf(server), /*force=*/true, done);
    };
    Expect(s.Insist(drain).ok(), "the drain was refused");
  }
  s.RunFor(kSweepOfExpiry);
  s.AwaitSettled();
  ServerProcess& owner = s.ServerOf(s.tablet().Owner());
  const auto step = [&](Duration by) {
    for (ServerProcess& server : s.cluster.servers()) {
      if (server.info().host != owner.info().host) server.StepWallClock(by);
    }
    s.RunFor(200ms);
  };
  s.faults.CrashEveryCoordinator();
  step(1s);
  s.See("SET k alive EX 1000", "+OK");
  s.faults.Pause(owner);
  s.RunFor(250ms);
  owner.Resume();
  s.See(s.BeginAt(s.tablet().Owner(), "GET k"), "alive");
  step(-1s);
}

// Just before, the owner has told it the time, which it carries forward on its monotonic clock.
void AFrozenBackupShowsNoKeyThatHasExpired(Story& s) {
  s.traffic.Hush();
  s.RunFor(kSweepOfExpiry);
  const NodeId backup = s.tablet().members[1];
  s.faults.CrashEveryCoordinator();
  auto wrong = s.MisleadAboutTime(backup, 1min);
  s.RunFor(100ms);
  s.See("SET k alive PX 1000", "+OK");
  s.See(s.BeginAt(backup, "GET k"), "alive");
  wrong.Lift();
  const auto silent = s.Lose<Append>(To(backup));
  s.faults.Freeze(s.ServerOf(backup), Process::Counter::kRunsOn);
  s.RunFor(2s);
  s.ServerOf(backup).Resume();
  const std::string reply = s.Await(s.BeginAt(backup, "GET k"));
  Expect(reply.find("alive") == std::string::npos, "the key has outlived its time by a second");
}

// The backup's question is waiting when the owner wakes.
void AFrozenOwnerKeepsNoKeyAliveAtABackup(Story& s) {
  s.traffic.Hush();
  s.RunFor(kSweepOfExpiry);
  const Nodes members = s.tablet().members;
  s.faults.CrashEveryCoordinator();
  s.See("SET k alive PX 400", "+OK");
  s.RunFor(200ms);
  s.faults.Freeze(s.ServerOf(members[0]), Process::Counter::kRunsOn);
  s.RunFor(500ms);
  const Awaited read = s.BeginAt(members[1], "GET k");
  s.SeeWaiting(read);
  s.ServerOf(members[0]).Resume();
  s.See(read, Story::kNil);
}

void AnExpiredKeyIsAbsentOnlyOnceThatIsLogged(Story& s) {
  s.See("SET k v PX 200", "+OK");
  s.RunFor(150ms);
  auto acks = s.Lose<Ack>(To(s.tablet().Owner()));
  s.RunFor(50ms + 2 * kWallSkewMax);
  const Awaited read = s.Begin("GET k");
  s.SeeWaiting(read);
  acks.Lift();
  s.See(read, Story::kNil);
}

}  // namespace

std::vector<Script> ClockStories() {
  constexpr Shape kTwoMachines{.servers_per_machine = 5};
  constexpr Shape kThreeMachines{.servers_per_machine = 4, .tablets_per_shard = 4};
  return {
      {"an-expired-key-is-absent-only-once-that-is-logged",
       AnExpiredKeyIsAbsentOnlyOnceThatIsLogged},

      {"a-clock-that-is-ahead-ends-no-key", AClockThatIsAheadEndsNoKey},
      {"a-machine-whose-clocks-leap-ends-no-key", AMachineWhoseClocksLeapEndsNoKey},
      {"a-small-leap-ends-no-key", ASmallLeapEndsNoKey},
      {"a-clock-that-is-ahead-gains-nothing-from-a-broken-link",
       AWrongClockGainsNothingFromABrokenLink<1>},
      {"a-clock-that-is-behind-gains-nothing-from-a-broken-link",
       AWrongClockGainsNothingFromABrokenLink<-1>},
      {"a-clock-that-is-behind-shortens-no-life", AClockThatIsBehindShortensNoLife},
      {"a-server-that-starts-with-a-wrong-clock-ends-no-key",
       AServerThatStartsWithAWrongClockEndsNoKey,
       {.disks = true}},
      {"a-machine-with-two-members-that-is-ahead-ends-no-key", AMachineWithTwoMembersEndsNoKey<1>,
       kTwoMachines},
      {"a-machine-with-two-members-that-is-behind-shortens-no-life",
       AMachineWithTwoMembersEndsNoKey<-1>, kTwoMachines},
      {"the-counter-shows-a-frozen-owner-that-its-leases-are-over",
       TheCounterShowsAFrozenOwnerThatItsLeasesAreOver},
      {"a-client-shows-a-frozen-owner-that-its-leases-are-over",
       AClientShowsAFrozenOwnerThatItsLeasesAreOver},
      {"a-frozen-owner-shortens-no-life", AFrozenOwnerShortensNoLife},
      {"a-frozen-owner-keeps-no-key-alive-at-a-backup", AFrozenOwnerKeepsNoKeyAliveAtABackup},
      {"a-frozen-backup-shows-no-key-that-has-expired", AFrozenBackupShowsNoKeyThatHasExpired},
      {"a-frozen-machine-shortens-no-life",
       AFrozenMachineShortensNoLife,
       {.servers_per_machine = 5, .tablets_per_shard = 4}},
      {"a-short-stall-lets-no-wrong-clock-set-a-deadline", AStallLetsNoWrongClockSetADeadline<250>,
       kThreeMachines},
      {"a-long-stall-lets-no-wrong-clock-set-a-deadline", AStallLetsNoWrongClockSetADeadline<6000>,
       kThreeMachines},
      {"a-stall-awaits-no-drained-machine", AStallAwaitsNoDrainedMachine, kThreeMachines},
      {"a-wrong-clock-gains-nothing-from-late-answers", AWrongClockGainsNothingFromLateAnswers}};
}

}  // namespace gimbal::sim
