// Bugs that are open. Each of these stories is expected to fail, so none is among those of story/.

#include <algorithm>
#include <array>
#include <vector>

#include "disk/horizons.h"
#include "sim/stories/disk_steps.h"
#include "sim/stories/order_steps.h"
#include "sim/stories/room_steps.h"

namespace gimbal::sim {
namespace {

// The owner is cut off, and so is a server that has no part in its tablet. Clients reach both.
void AServerThatIsCutOffNamesNoReplacedOwner(Story& s) {
  const Tablet before = s.tablet();
  const ServerNumber outsider = s.Outsider();
  const NodeId deaf = std::ranges::find(s.cluster.map().tablets(), outsider, [](const Tablet& one) {
                        return NumberOf(one.Owner());
                      })->Owner();
  s.faults.Isolate(NumberOf(before.Owner()));
  s.faults.Isolate(outsider);
  s.AwaitEpochAfter(before.epoch);
  const ServerInfo& old = *s.cluster.map().FindServer(before.Owner().server);
  const std::string stale = fmt::format("{}:{}", old.host, old.ClientPort(before.Owner().shard));
  Expect(s.Await(s.BeginAt(deaf, "SET k v")).find(stale) == std::string::npos,
         "a client is sent to the owner that was replaced");
}

std::string NumberedKey(size_t number) { return KeyIn(Story::kSlot, std::to_string(number)); }

void WriteNumberedKeys(Story& s, size_t count, size_t bytes) {
  for (size_t i = 0; i < count; ++i) {
    s.See(s.console.Send({"SET", NumberedKey(i), std::string(bytes, 'v')}), "+OK");
  }
}

// The backups' disks end before a deletion whose tombstone the owner has since erased.
void OldDisksGetBackALargeSlot(Story& s) {
  WriteNumberedKeys(s, kTight.memory_budget * 6 / 10 / 20'000, 20'000);
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  const Nodes members = s.tablet().members;
  const std::array old{s.cluster.disk(NumberOf(members[1])), s.cluster.disk(NumberOf(members[2]))};
  s.See("DEL k", ":1");
  for (int i = 0; i < 5 * kHorizonAge / 2s; ++i) {
    s.See("SET later v", "+OK");
    s.RunFor(1s);
  }
  CrashEveryServer(s);
  for (const size_t i : {0, 1}) s.cluster.disk(NumberOf(members[i + 1])) = old[i];
  Recover(s);
  s.See("GET k", Story::kNil);
  // A cluster of three would have nobody to replace them with.
  Expect(!s.HasReached("coordinator.replaced_a_full_member"), "a backup needs the slot twice");
}

// The old members have the slot as it was, and the new ones have the writes since the handover. The
// cancel gives up the room that the new ones had reserved for the rest.
void TheHalvesOfASlotMeetInAFullCluster(Story& s) {
  constexpr size_t kBytes = room::kBudget / 512;
  constexpr size_t kRecords = 215;
  WriteNumberedKeys(s, kRecords, kBytes);
  s.RunFor(2s);
  const Tablet before = s.tablet();
  auto stalled = s.Lose<SlotChunk>();
  s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider()), .new_backups = true});
  s.AwaitEpochAfter(before.epoch);
  // The new keys among them take no old record's room.
  WriteNumberedKeys(s, kRecords + kRecords / 4, kBytes);
  for (const NodeId member : before.members) room::FillUp(s, member);
  const Epoch moved = s.tablet().epoch;
  s.OrderCancel();
  s.AwaitEpochAfter(moved);
  std::vector<Ballast> ballasts;
  for (const auto held = s.cluster.SharedMap(); const Tablet& tablet : held->tablets()) {
    if (!tablet.IsSettled()) continue;
    ballasts.emplace_back(s, std::vector{tablet.slots.last}, kBytes, "later").FillTo(1);
  }
  stalled.Lift();
  // As much as the swarms' clusters must heal with.
  Expect(ballasts.front().Fullness() < 0.9, "the data does not fit");
  const bool has_settled = s.RunUntil([&] { return s.tablet().IsSettled(); }, 40s);
  for (Ballast& ballast : ballasts) ballast.Delete(1);
  s.AwaitSettled();
  Expect(has_settled, "the slot waited for memory until data was deleted");
}

// Each key names the next. The slot takes longer to come than a request may wait, as a large one
// does, and so do the round trips for the keys.
void AChainOfKeysIsFollowedInASlowMove(Story& s) {
  constexpr size_t kLinks = 3000;
  Command chain{"MSET"};
  for (size_t i = 0; i < kLinks; ++i)
    chain.insert(chain.end(), {NumberedKey(i), NumberedKey(i + 1)});
  s.See(s.console.Send(chain), "+OK");
  s.world.network.weather.latency = 1ms;
  s.world.network.weather.bulk_delay = 20ms;
  s.MoveTo(s.Outsider());
  const Awaited reply = s.console.Send(
      {"EVAL",
       "local k, n = KEYS[1], -1 while k do k, n = redis.call('get', k), n + 1 end return n", "1",
       NumberedKey(0)});
  Expect(!s.Await(reply).starts_with("-TRYAGAIN"), "the script is told to try again");
  s.See(reply, ":3000");
}

// Each script of the stream sees a later time, so the waiting one cannot keep its own.
void AKeyNamedByTheTimeIsMadeBesideOtherReadersOfIt(Story& s) {
  s.traffic.Hush();
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  s.See("SET t 0", "+OK");
  const auto slow = s.Hold<KeyPull>(20ms);
  const Awaited reply = s.console.Send(
      {"EVAL", "return redis.call('incr', KEYS[1] .. table.concat(redis.call('time')))", "1",
       KeyIn(Story::kSlot, "t")});
  for (int i = 0; i < 400; ++i) {
    s.console.Send({"EVAL", "return redis.call('set', KEYS[1], redis.call('time')[2])", "1",
                    KeyIn(Story::kSlot, "t")});
    s.RunFor(5ms);
  }
  Expect(!s.Await(reply).starts_with("-TRYAGAIN"), "the script is told to try again");
}

// Crowding takes the typical round trip from 1 ms to 6 ms now and then, and with it the limit.
void ALimpIsFoundOnACrowdedMachine(Story& s) {
  const NodeId slow = s.tablet().members[1];
  s.faults.Slow(NumberOf(slow), 17ms);
  for (int spell = 0; spell < 6; ++spell) {
    s.world.network.weather.latency = 500us;
    s.RunFor(1500ms);
    s.world.network.weather.latency = 3ms;
    s.RunFor(1500ms);
  }
  Expect(!Includes(s.tablet().members, slow), "the slow server has kept its tablets");
}

void ARepairThatCannotFitMakesTheCopiesThatDo(Story& s) {
  SpreadBallast(s, 20).FillTo(0.83);
  s.RunFor(2s);
  for (const ServerNumber number : {0, 5}) s.faults.Crash(s.cluster.server(number));
  s.RunFor(kRecoveryBound);
  const auto count_short = [&] {
    return std::ranges::count(s.cluster.map().tablets(), false, &Tablet::IsSettled);
  };
  const auto before = count_short();
  s.RunFor(20s);
  Expect(count_short() < before, "all {} tablets still lack a copy", before);
}

}  // namespace

std::vector<Script> KnownStories() {
  return {
      {"a-server-that-is-cut-off-names-no-replaced-owner", AServerThatIsCutOffNamesNoReplacedOwner},
      {"old-disks-get-back-a-large-slot",
       OldDisksGetBackALargeSlot,
       {.chunk_bytes = 64 * 1024,
        .memory_budget = kTight.memory_budget,
        .disks = true,
        .backlog_bytes = 64 << 20}},
      {"the-halves-of-a-slot-meet-in-a-full-cluster",
       TheHalvesOfASlotMeetInAFullCluster,
       {.tablets_per_shard = 8, .chunk_bytes = 16 * 1024, .memory_budget = room::kBudget}},
      {"a-chain-of-keys-is-followed-in-a-slow-move", AChainOfKeysIsFollowedInASlowMove},
      {"a-key-is-named-by-a-time-that-others-read", AKeyNamedByTheTimeIsMadeBesideOtherReadersOfIt},
      {"a-repair-that-cannot-fit-makes-the-copies-that-do",
       ARepairThatCannotFitMakesTheCopiesThatDo,
       {.tablets_per_shard = 8, .chunk_bytes = 32 * kKiB, .memory_budget = 16 * kMiB}},
      {"a-limp-is-found-on-a-crowded-machine", ALimpIsFoundOnACrowdedMachine},
  };
}

}  // namespace gimbal::sim
