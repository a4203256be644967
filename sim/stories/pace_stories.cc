// What moves take from the requests beside them, and their pace on servers that wait for a CPU.

#include <algorithm>
#include <numeric>
#include <set>

#include "sim/stories/disk_steps.h"

namespace gimbal::sim {
namespace {

MoveRequest CopyFirst(Story& s, ServerNumber target) {
  return {.slots = s.tablet().slots, .to = NameOf(target), .way = Way::kCopyFirst};
}

void AMoveCopiesFromTheBackups(Story& s) {
  s.See("SET k v", "+OK");
  s.world.network.weather.straggle = 0;
  std::set<NodeId> asked;
  const auto watch =
      s.Watch<SlotPull>([&](const Envelope& e, const SlotPull&) { asked.insert(e.to); });
  const NodeId source = s.tablet().Owner();
  const ServerNumber target = s.Outsider();
  s.Move(CopyFirst(s, target));
  s.Await("the move",
          [&] { return s.tablet().IsSettled() && NumberOf(s.tablet().Owner()) == target; });
  Expect(asked.size() == 2 && !asked.contains(source), "the pulls did not go to the two backups");
}

void AnOwnerReadsWhileItSealsItsBackups(Story& s) {
  s.See("SET k v", "+OK");
  s.world.network.weather.straggle = 0;
  s.RunFor(1s);
  const NodeId owner = s.tablet().Owner();
  const Epoch epoch = s.tablet().epoch;
  const auto slow = s.Hold<Sealed>(200ms, [&](const Envelope& e) { return e.from != owner; });
  s.OrderMove(CopyFirst(s, s.Outsider()));
  s.Await("the seals", [&] { return slow.hits() >= 2; });
  const Instant sealed_at = s.world.now();
  s.See(s.BeginAt(owner, "GET k"), "v");
  Expect(s.world.now() < sealed_at + 100ms, "the read waited for the backups' answers");
  // The backups refuse its entry, so only the owner's own answer can bring it to the new epoch.
  s.See(s.BeginAt(owner, "SET k w"), "+OK");
  s.AwaitEpochAfter(epoch);
  s.See("GET k", "w");
}

// It would wait for them to be sent, and a move could then queue as long on the link.
void AProbeAtRestDoesNotGoWithThePings(Story& s) {
  s.RunFor(1s);
  const NodeId owner = s.tablet().Owner();
  std::set<Instant> pinged_at;
  std::vector<Instant> probed_at;
  const auto pings = s.Watch<Ping>([&](const Envelope& e, const Ping& ping) {
    if (e.from == owner) pinged_at.insert(ping.sent_at);
  });
  const auto probes = s.Watch<Probe>([&](const Envelope& e, const Probe& probe) {
    if (e.from == owner) probed_at.push_back(probe.sent_at);
  });
  s.RunFor(2s);
  const auto apart =
      std::ranges::count_if(probed_at, [&](Instant at) { return !pinged_at.contains(at); });
  Expect(apart >= 20, "few probes went by themselves");
}

// Each server runs for 25 ms at a time, and not all at the same time.
void MoveBetweenThrottledServers(Story& s, Duration stopped) {
  std::vector<Slot> slots;
  for (int slot = Story::kSlots.last + 1; slots.size() < 200; ++slot) slots.push_back(slot);
  Ballast ballast(s, slots, 32'000);
  ballast.FillTo(0.002);
  s.world.network.weather.straggle = 0;
  for (ServerProcess& server : s.cluster.servers()) {
    s.faults.Starve(server, stopped, 25ms);
    s.RunFor(25ms);
  }
  s.RunFor(1s);
  const ServerNumber target = s.Outsider();
  s.Move({.slots = s.tablet().slots, .to = NameOf(target)});
  s.Await(
      "the move", [&] { return s.tablet().IsSettled() && NumberOf(s.tablet().Owner()) == target; },
      15s);
}

void ThrottledServersMoveAtAUsefulRate(Story& s) { MoveBetweenThrottledServers(s, 75ms); }
void ServersThatStopForLongMoveAtAUsefulRate(Story& s) { MoveBetweenThrottledServers(s, 135ms); }

// Pulls wait as they do at donors that lack CPU time, and most of a recovery's pulls are refused.
// Requests meanwhile bring their slots forward, which mixes up the slots that each donor refused.
void ARecoveryUnderLoadNeedsFewRoundTrips(Story& s) {
  LetTheDisksCatchUp(s);
  CrashEveryServer(s);
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  const auto slow = s.Hold<SlotPull>(300ms);
  s.Recover();
  s.Await("a map", [&] { return s.cluster.IsRunning(s.tablet().Owner()); });
  const auto is_whole = [&] {
    for (size_t slot = 0; slot < kSlotCount; slot += 64) {
      if (!s.cluster.TabletOf(slot).IsSettled()) return false;
    }
    return true;
  };
  const Instant deadline = s.world.now() + 24s;
  for (int i = 0; !is_whole(); ++i) {
    Expect(s.world.now() < deadline, "the recovery has not ended");
    s.console.Send({"GET", fmt::format("key-{}", i)});
    s.RunFor(20ms);
  }
}

// One disk is empty, and each server runs for a quarter of the time.
void ThrottledServersRecoverAtAUsefulRate(Story& s) {
  std::vector<Slot> slots(kSlotCount);
  std::iota(slots.begin(), slots.end(), 0);
  Ballast(s, slots, 4000).FillTo(0.002);
  LetTheDisksCatchUp(s);
  CrashEveryServer(s);
  s.cluster.disk(0) = Disk(1);
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  for (ServerProcess& server : s.cluster.servers()) {
    s.faults.Starve(server, 75ms, 25ms);
    s.RunFor(25ms);
  }
  s.Recover();
  s.Await("a map", [&] { return s.cluster.IsRunning(s.tablet().Owner()); });
  const Instant deadline = s.world.now() + 24s;
  for (int i = 0; !std::ranges::all_of(s.cluster.map().tablets(), &Tablet::IsSettled); ++i) {
    Expect(s.world.now() < deadline, "the recovery has not ended");
    s.console.Send({"SET", fmt::format("key-{}", i), "v"});
    s.RunFor(20ms);
  }
}

}  // namespace

std::vector<Script> PaceStories() {
  return {{"a-move-copies-from-the-backups", AMoveCopiesFromTheBackups},
          {"an-owner-reads-while-it-seals-its-backups", AnOwnerReadsWhileItSealsItsBackups},
          {"a-probe-at-rest-does-not-go-with-the-pings", AProbeAtRestDoesNotGoWithThePings},
          {"a-recovery-under-load-needs-few-round-trips",
           ARecoveryUnderLoadNeedsFewRoundTrips,
           {.tablets_per_shard = 4, .chunk_bytes = 1024 * 1024, .disks = true}},
          {"throttled-servers-recover-at-a-useful-rate",
           ThrottledServersRecoverAtAUsefulRate,
           {.tablets_per_shard = 4, .chunk_bytes = 256 * 1024, .disks = true}},
          {"servers-that-stop-for-long-move-at-a-useful-rate",
           ServersThatStopForLongMoveAtAUsefulRate,
           {.chunk_bytes = 1024 * 1024}},
          {"throttled-servers-move-at-a-useful-rate",
           ThrottledServersMoveAtAUsefulRate,
           {.chunk_bytes = 1024 * 1024}}};
}

}  // namespace gimbal::sim
