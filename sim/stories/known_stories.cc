// Bugs that are open. Each of these stories is expected to fail, so none is among those of story/.

#include <algorithm>

#include "sim/stories/disk_steps.h"

namespace gimbal::sim {
namespace {

constexpr uint64_t kBudget = 4 << 20;

Ballast BallastIn(Story& s, SlotRange range) {
  std::vector<Slot> slots;
  for (size_t slot = range.first; slot <= range.last; slot += 40) slots.push_back(slot);
  return {s, slots, kBudget / 512};
}

// Clients fill the cluster before a move to new backups has reserved its room. The donors then have
// the older half of the slot and the members the newer, and none has the room for both.
void DonorsGiveUpTheMemoryThatAMoveNeeds(Story& s) {
  Ballast ballast = BallastIn(s, kAllSlots);
  Ballast large(s, {Story::kSlot}, kBudget / 512);
  large.FillTo(0.06);
  ballast.FillTo(0.5);
  s.RunFor(2s);
  auto stalled = s.Lose<SlotChunk>();
  auto unmeasured = s.Lose<SizeReply>();
  s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider()), .new_backups = true});
  s.RunFor(100ms);
  auto undecided = s.Lose<MapUpdate>();
  for (int i = 0; i < 100; ++i) {
    s.See(fmt::format("SET newer-{} {}", i, std::string(kBudget / 512, 'x')), "+OK");
  }
  ballast.FillTo(1);
  for (const Tablet& tablet : s.cluster.SharedMap()->tablets()) {
    BallastIn(s, tablet.slots).FillTo(1);
  }
  undecided.Lift();
  unmeasured.Lift();
  stalled.Lift();
  s.Await(
      "the move to end", [&] { return s.cluster.IsSettled(); }, 60s);
}

// Its one large slot does not fit twice. It is restarted while it catches up, so its disk has an
// unfinished copy above the old one.
void AMemberThatIsRestartedWhileItCatchesUpEnds(Story& s) {
  const auto write = [&](int first, int end, size_t bytes) {
    for (int i = first; i < end; ++i) {
      s.See(fmt::format("SET record-{} {}", i, std::string(bytes, 'x')), "+OK");
    }
  };
  write(0, 92, 100'000);
  s.RunFor(2s);
  const NodeId away = s.tablet().members[1];
  const ServerNumber number = NumberOf(away);
  const auto others_stalled =
      s.Lose<SlotChunk>([&](const Envelope& chunk) { return NumberOf(chunk.to) != number; });
  auto stalled = s.Lose<SlotChunk>();
  s.Pause(away);
  s.AwaitEpochAfter(s.tablet().epoch);
  write(10, 40, 99'999);
  s.faults.EndAll();
  const auto is_member = [&] {
    return s.tablet().started && std::ranges::any_of(s.tablet().members, [&](NodeId member) {
             return NumberOf(member) == number && s.cluster.IsRunning(member);
           });
  };
  s.Await("the member to return", is_member, 10s);
  s.See("DEL record-1", ":1");
  s.RunFor(1s);
  ServerProcess& server = s.cluster.server(number);
  s.faults.Stop(server);
  s.Await("the member to exit", [&] { return !server.alive(); });
  s.RunFor(kRecoveryBound);
  s.See("SET record-2 missed", "+OK");
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  if (!is_member()) s.MoveTo(number);
  // It first gets what it missed from its replacement, which takes it back to its old copy.
  auto only_changes = s.Lose<SlotChunk>([&](const Envelope& chunk) {
    return std::ranges::any_of(chunk.As<SlotChunk>()->parts, [](const SlotPart& part) {
      return part.slot == Story::kSlot && part.version == Version{};
    });
  });
  stalled.Lift();
  s.RunFor(5s);
  only_changes.Lift();
  s.Await(
      "the member to be complete",
      [&] {
        return is_member() && std::ranges::none_of(s.tablet().filling, [&](NodeId filler) {
                 return NumberOf(filler) == number;
               });
      },
      20s);
  s.See("EXISTS record-1", ":0");
  s.See("GET record-2", "missed");
  s.See("STRLEN record-10", ":99999");
  s.See("STRLEN record-90", ":100000");
}

// The new members have only the later write when the three donors are lost.
void AnAcceptedLossKeepsATransactionWhole(Story& s) {
  s.losses = Losses::kBeyondPromise;
  const auto move_alone = [&] {
    const Epoch before = s.tablet().epoch;
    s.Move(
        {.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider()), .new_backups = true});
    s.AwaitEpochAfter(before);
  };
  move_alone();
  s.AwaitSettled();
  const Nodes donors = s.tablet().members;
  s.See(s.console.Send({"MSET", KeyIn(Story::kSlot, "a"), "1", KeyIn(Story::kSlot, "b"), "1"}),
        "+OK");
  auto bulk = s.Lose<SlotPull>();
  move_alone();
  s.See("INCR a", ":2");
  for (const NodeId donor : donors) s.Crash(donor);
  bulk.Lift();
  s.RunFor(2 * kRecoveryBound);
  s.AcceptLoss();
  s.AwaitSettled();
  Expect(s.Do("EXISTS a") == s.Do("EXISTS b"), "half of an MSET is left");
}

// The old members' disks lack the second write, and the new member's has had the third for long.
void ALongGapLeavesAStateThatWas(Story& s) {
  WriteAcrossAGap(s, {.move_lasts = 3s});
  Recover(s);
  Expect(s.Do("EXISTS c") == ":0\r\n" || s.Do("INCR b") == ":3\r\n",
         "a write is kept without the one before");
}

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

}  // namespace

void AHungDiskDoesNotVouchForAnUnrecordedEpoch(Story& s);
void AProposalThatNeverStartedStopsNoRecovery(Story& s);
void ServersThatStopForLongMoveAtAUsefulRate(Story& s);
void AGrantedCopyIsNotStoppedByMuchGarbage(Story& s);

std::vector<Script> KnownStories() {
  const Shape small{.chunk_bytes = 32 * 1024, .memory_budget = kBudget};
  return {
      {"a-second-recovery-ends-after-many-writes",
       ASecondRecoveryEndsAfterManyWrites,
       {.memory_budget = kTight.memory_budget, .disks = true}},
      {"servers-that-stop-for-long-move-at-a-useful-rate",
       ServersThatStopForLongMoveAtAUsefulRate,
       {.chunk_bytes = 1024 * 1024}},
      {"a-member-that-is-restarted-while-it-catches-up-ends",
       AMemberThatIsRestartedWhileItCatchesUpEnds,
       {.chunk_bytes = 32 * 1024, .memory_budget = 4 * kBudget, .disks = true}},
      {"a-hung-disk-does-not-vouch-for-an-unrecorded-epoch",
       AHungDiskDoesNotVouchForAnUnrecordedEpoch,
       {.disks = true}},
      {"a-proposal-that-never-started-stops-no-recovery",
       AProposalThatNeverStartedStopsNoRecovery,
       {.disks = true}},
      {"a-granted-copy-is-not-stopped-by-much-garbage", AGrantedCopyIsNotStoppedByMuchGarbage,
       small},
      {"an-accepted-loss-keeps-a-transaction-whole", AnAcceptedLossKeepsATransactionWhole},
      {"a-server-that-is-cut-off-names-no-replaced-owner", AServerThatIsCutOffNamesNoReplacedOwner},
      {"a-long-gap-leaves-a-state-that-was", ALongGapLeavesAStateThatWas, {.disks = true}},
      {"donors-give-up-the-memory-that-a-move-needs", DonorsGiveUpTheMemoryThatAMoveNeeds, small}};
}

}  // namespace gimbal::sim
