// Moves and recoveries on servers that wait for a CPU.

#include "sim/stories/disk_steps.h"

namespace gimbal::sim {
namespace {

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

// Both backups die. The owner's link is what the repair waits for, and its two fillers would each
// need all of it. One of them may have other tablets to fill, and so get far less of the link.
template <bool kOneIsSlower>
void TheLastCopyIsSentOnce(Story& s) {
  constexpr int kKeys = 320;
  const std::string value(4000, 'v');
  const SlotRange slots = s.tablet().slots;
  const auto key = [&](int i) { return KeyIn(slots.first + slots.Size() * i / kKeys, "k"); };
  for (int i = 0; i < kKeys; ++i) s.See(s.console.Send({"SET", key(i), value}), "+OK");
  const Nodes members = s.tablet().members;
  size_t sent = 0;
  const auto count = s.Watch<SlotChunk>([&](const Envelope& envelope, const SlotChunk& chunk) {
    if (envelope.from != members[0]) return;
    for (const SlotPart& part : chunk.parts) sent += part.records.size();
  });
  s.world.network.weather.bulk_delay = 5ms;
  const auto slower = s.Hold<SlotChunk>(20ms, [&](const Envelope& envelope) {
    const Nodes& filling = s.tablet().filling;
    return kOneIsSlower && envelope.from == members[0] && filling.size() == 2 &&
           envelope.to == filling[1];
  });
  s.Crash(members[1]);
  s.Crash(members[2]);
  s.Await("the repair", [&] {
    return s.tablet().IsSettled() && !Includes(s.tablet().members, members[1]) &&
           !Includes(s.tablet().members, members[2]);
  });
  Expect(sent < kKeys * value.size() * 5 / 4, "it sent {} bytes", sent);
  for (int i = 0; i < kKeys; ++i) s.See(s.console.Send({"GET", key(i)}), value);
}

}  // namespace

std::vector<Script> PaceStories() {
  return {
      {"the-last-copy-is-sent-once", TheLastCopyIsSentOnce<false>, {.chunk_bytes = 1024 * 1024}},
      {"the-last-copy-is-sent-once-to-unequal-fillers",
       TheLastCopyIsSentOnce<true>,
       {.chunk_bytes = 1024 * 1024}},
      {"a-recovery-under-load-needs-few-round-trips",
       ARecoveryUnderLoadNeedsFewRoundTrips,
       {.tablets_per_shard = 4, .chunk_bytes = 1024 * 1024, .disks = true}},
      {"servers-that-stop-for-long-move-at-a-useful-rate",
       ServersThatStopForLongMoveAtAUsefulRate,
       {.chunk_bytes = 1024 * 1024}},
      {"throttled-servers-move-at-a-useful-rate",
       ThrottledServersMoveAtAUsefulRate,
       {.chunk_bytes = 1024 * 1024}}};
}

}  // namespace gimbal::sim
