// Moves and repairs that must end, although pulls wait long or memory is short.

#include <algorithm>

#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

void WriteRecords(Story& s, int first, int count, size_t bytes, char fill = 'x') {
  for (int i = first; i < first + count; ++i) {
    s.See(fmt::format("SET record-{} {}", i, std::string(bytes, fill)), "+OK");
  }
}

// Chunks come soon and late in turn, as from a queue that other shards use too.
void PullsThatWaitLongKeepTheirProgress(Story& s) {
  constexpr int kRecords = 100;
  constexpr size_t kBytes = 2000;
  WriteRecords(s, 0, kRecords, kBytes);
  size_t sent = 0;
  bool is_late = false;
  const auto queue = s.Hold<SlotChunk>(500ms, [&](const Envelope& envelope) {
    const SlotChunk& chunk = *envelope.As<SlotChunk>();
    if (chunk.parts.front().slot != Story::kSlot) return false;
    sent += chunk.parts.front().records.size();
    return is_late = !is_late;
  });
  s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider())});
  s.Await(
      "the move to end", [&] { return s.tablet().IsSettled(); }, 60s);
  Expect(sent < 2 * kRecords * kBytes, "{} bytes were sent", sent);
}

void ALostChunkCostsOnlyItself(Story& s) {
  WriteRecords(s, 0, 100, 2000);
  int beginnings = 0;
  int later_pulls = 0;
  const auto lossy = s.Lose<SlotPull>([&](const Envelope& envelope) {
    const bool begins = envelope.As<SlotPull>()->asks.front().cursor == PullCursor{};
    beginnings += begins ? 1 : 0;
    return !begins && ++later_pulls == 2;
  });
  s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider())});
  s.AwaitSettled();
  Expect(lossy.hits() == 1 && beginnings == 1, "the slot was begun {} times", beginnings);
}

// Each server runs for a quarter of every 100 ms, and not all in the same quarter.
void ThrottledServersRepairAtAUsefulRate(Story& s) {
  std::vector<Slot> slots;
  for (int slot = Story::kSlots.last + 1; slots.size() < 200; ++slot) slots.push_back(slot);
  Ballast ballast(s, slots, 32'000);
  ballast.FillTo(0.002);
  s.world.network.weather.straggle = 0;
  const NodeId victim = s.tablet().members[1];
  for (ServerProcess& server : s.cluster.servers()) {
    if (server.host() != NumberOf(victim)) s.faults.Starve(server, 75ms, 25ms);
    s.RunFor(25ms);
  }
  s.RunFor(1s);
  const Epoch epoch = s.tablet().epoch;
  s.Crash(victim);
  s.AwaitEpochAfter(epoch);
  s.Await(
      "the repair", [&] { return s.tablet().IsSettled(); }, 15s);
}

// The link is so slow that the answer comes after the pull has been given up, however long that is.
void ALateAnswerToAPriorityPullCounts(Story& s) {
  s.See("SET k stored", "+OK");
  const auto stalled = s.Lose<SlotChunk>();
  s.MoveTo(s.Outsider());
  const auto slow = s.Hold<KeyReply>(900ms);
  s.See("GET k", "stored");
}

constexpr uint64_t kBudget = 16 << 20;
// In one slot they take 55% of that.
constexpr int kLargeRecords = 92;
constexpr size_t kLargeBytes = 100'000;

// Runs until the tablet has settled with `member` in it, which must keep room to serve throughout.
void AwaitSettledWithRoom(Story& s, NodeId member) {
  const MemoryPool& pool = s.ServerOf(member).pool();
  const auto is_full = [&] { return pool.Room() < kBudget / 10; };
  const auto has_ended = [&] {
    return s.tablet().IsSettled() && Includes(s.tablet().members, member);
  };
  Expect(s.RunUntil([&] { return is_full() || has_ended(); }, 20s), "the tablet did not settle");
  Expect(!is_full(), "the server has filled up with a second copy of the slot");
}

// It misses more than can be folded into its old copy in one turn. Absorbing that copy takes it off
// the disk, so it must not be done while the other members' disks are behind.
template <bool kOthersAreBehind = false>
void AMemberCatchesUpALargeSlotInPlace(Story& s) {
  WriteRecords(s, 0, kLargeRecords, kLargeBytes);
  const NodeId away = s.tablet().members[1];
  const Epoch epoch = s.tablet().epoch;
  const auto stalled = s.Lose<SlotChunk>([&](const Envelope& to) { return to.to != away; });
  s.Pause(away);
  s.AwaitEpochAfter(epoch);
  WriteRecords(s, 1, 30, kLargeBytes - 1, 'y');
  s.See("DEL record-0", ":1");
  s.faults.EndAll();
  AwaitSettledWithRoom(s, away);
  Expect(s.HasReached("copy.absorbed_an_older_one") != kOthersAreBehind,
         "the old copy went the wrong way");
  s.See(s.BeginAt(away, "STRLEN record-0"), ":0");
  s.See(s.BeginAt(away, "STRLEN record-1"), ":99999");
  s.See(s.BeginAt(away, "STRLEN record-90"), ":100000");
}

// It is taken out again while it catches up, which leaves an unfinished copy above its old one.
void CatchUpTwice(Story& s, int missed) {
  WriteRecords(s, 0, kLargeRecords, kLargeBytes);
  const NodeId away = s.tablet().members[1];
  const auto others_stalled = s.Lose<SlotChunk>([&](const Envelope& to) { return to.to != away; });
  auto stalled = s.Lose<SlotChunk>();
  s.Pause(away);
  s.AwaitEpochAfter(s.tablet().epoch);
  WriteRecords(s, 10, missed, kLargeBytes - 1, 'y');
  s.See("DEL record-0", ":1");
  s.faults.EndAll();
  s.Await(
      "the member to return",
      [&] { return s.tablet().started && Includes(s.tablet().members, away); }, 10s);
  s.See("DEL record-1", ":1");
  s.See("SET record-2 seen", "+OK");
  s.Pause(away);
  s.AwaitEpochAfter(s.tablet().epoch);
  s.See("SET record-3 missed", "+OK");
  s.faults.EndAll();
  s.RunFor(1s);
  // It is not recalled twice, but is the best choice when its replacement fails.
  s.Crash(s.tablet().filling.front());
  stalled.Lift();
  AwaitSettledWithRoom(s, away);
  s.See(s.BeginAt(away, "STRLEN record-0"), ":0");
  s.See(s.BeginAt(away, "STRLEN record-1"), ":0");
  s.See(s.BeginAt(away, "STRLEN record-2"), ":4");
  s.See(s.BeginAt(away, "STRLEN record-3"), ":6");
  s.See(s.BeginAt(away, "STRLEN record-10"), ":99999");
  s.See(s.BeginAt(away, "STRLEN record-90"), ":100000");
}

void AnInterruptedCatchUpEndsInAFold(Story& s) {
  CatchUpTwice(s, 3);
  s.Saw("copy.folded_into_an_older_one");
}

void AnInterruptedCatchUpEndsInPlace(Story& s) {
  CatchUpTwice(s, 30);
  s.Saw("copy.absorbed_an_older_one");
}

// It has the only copy that is left, and hardly gets to run, so its records are still moving when
// the loss is accepted.
void ALossSkipsNothingThatIsBeingCaughtUp(Story& s) {
  // Each takes a slice to move.
  constexpr size_t kBytes = 20'000;
  s.losses = Losses::kBeyondPromise;
  s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider()), .new_backups = true});
  s.RunFor(10ms);
  s.AwaitSettled();
  WriteRecords(s, 0, 5 * kLargeRecords, kBytes);
  const Nodes members = s.tablet().members;
  const NodeId away = members[1];
  auto stalled = s.Lose<SlotChunk>([&](const Envelope& to) { return to.to != away; });
  // The decider will be a replacement that lacks only what is in the old copy.
  s.Crash(members[2]);
  s.AwaitEpochAfter(s.tablet().epoch);
  const Epoch epoch = s.tablet().epoch;
  s.Pause(away);
  s.AwaitEpochAfter(epoch);
  WriteRecords(s, 1, 150, kBytes - 1, 'y');
  s.ServerOf(away).Resume();
  Expect(s.RunUntil([&] { return s.HasReached("copy.absorbed_an_older_one"); }, 10s),
         "the old copy was not used");
  s.Pause(away);
  s.Pause(members[0]);
  s.RunFor(kRecoveryBound);
  s.Crash(members[0]);
  stalled.Lift();
  s.RunFor(2 * kRecoveryBound);
  s.ServerOf(away).Resume();
  s.faults.Starve(s.ServerOf(away), 3ms, 10us);
  s.Await("its return", [&] { return s.cluster.map().IsLive(away.server); });
  s.AcceptLoss();
  s.RunFor(kRecoveryBound);
  s.faults.EndAll();
  s.AwaitSettled();
  s.See("STRLEN record-450", ":20000");
}

// The others keep no horizon, as after many deletions, so the slot would have to come whole.
void ASlotThatCannotFitBesideItsOldCopyIsNotBegun(Story& s) {
  WriteRecords(s, 0, kLargeRecords, kLargeBytes);
  const NodeId away = s.tablet().members[1];
  const Epoch epoch = s.tablet().epoch;
  const auto stalled = s.Lose<SlotChunk>([&](const Envelope& to) { return to.to != away; });
  s.Pause(away);
  s.AwaitEpochAfter(epoch);
  const auto whole = s.Lose<SlotPull>([&](const Envelope& envelope) {
    SlotPull pull = *envelope.As<SlotPull>();
    const auto has_kept = [](const SlotAsk& ask) { return ask.kept != Version{}; };
    if (std::ranges::none_of(pull.asks, has_kept)) return false;
    for (SlotAsk& ask : pull.asks) ask.kept = {};
    s.Forge(envelope, pull);
    return true;
  });
  s.faults.EndAll();
  s.Await("the member to get its seat back",
          [&] { return Includes(s.tablet().members, away) && s.tablet().started; });
  // As if no other server had the room, the coordinator leaves it its seat.
  const auto unreported = s.Lose<Report>([&](const Envelope& envelope) {
    Report report = *envelope.As<Report>();
    if (std::ranges::none_of(report.copy_sizes, &CopySize::lacks_memory)) return false;
    for (CopySize& size : report.copy_sizes) size.lacks_memory = false;
    s.Forge(envelope, report);
    return true;
  });
  const MemoryPool& pool = s.ServerOf(away).pool();
  Expect(!s.RunUntil([&] { return pool.Room() < kBudget / 10; }, 4s), "the server has filled up");
  // The slot shrinks, and now it fits.
  for (int i = 0; i < kLargeRecords / 2; ++i) s.See(fmt::format("DEL record-{}", i), ":1");
  AwaitSettledWithRoom(s, away);
}

// The members that stayed give up their horizons, but its replacement has just what it missed.
void AMemberThatMissedManyDeletionsGetsThemFromItsReplacement(Story& s) {
  WriteRecords(s, 0, kLargeRecords, kLargeBytes);
  const NodeId away = s.tablet().members[1];
  const Epoch epoch = s.tablet().epoch;
  const auto stalled = s.Lose<SlotPull>([&](const Envelope& pull) { return pull.from != away; });
  s.Pause(away);
  s.AwaitEpochAfter(epoch);
  for (int i = 0; i < 2400; ++i) {
    const std::string key = KeyIn(Story::kSlot, fmt::format("{:k<1000}", i));
    s.See(s.console.Send({"SET", key, "1"}), "+OK");
    s.See(s.console.Send({"DEL", key}), ":1");
  }
  s.Saw("copy.gave_up_its_horizon");
  s.See("DEL record-0", ":1");
  s.faults.EndAll();
  AwaitSettledWithRoom(s, away);
  s.See(s.BeginAt(away, "STRLEN record-0"), ":0");
  s.See(s.BeginAt(away, "STRLEN record-90"), ":100000");
}

// The changes are too many for its memory, which it can find out only by pulling them. The new keys
// come before the deletions that would make room for them.
template <bool kExpectsAnEnd>
void ChangesThatDoNotFitLeaveRoomForWrites(Story& s) {
  WriteRecords(s, 0, kLargeRecords, kLargeBytes);
  const NodeId away = s.tablet().members[1];
  const Epoch epoch = s.tablet().epoch;
  auto stalled = s.Lose<SlotPull>([&](const Envelope& pull) { return pull.from != away; });
  s.Pause(away);
  s.AwaitEpochAfter(epoch);
  auto unmeasured = s.Lose<SizeReply>([&](const Envelope& size) { return size.to != away; });
  WriteRecords(s, kLargeRecords, kLargeRecords * 3 / 4, kLargeBytes, 'y');
  for (int i = 0; i < kLargeRecords; ++i) s.See(fmt::format("DEL record-{}", i), ":1");
  // Only its replacement is to send them.
  const Nodes stayed{s.tablet().members[0], s.tablet().members[1]};
  auto only = s.Lose<SlotPull>([&](const Envelope& pull) { return Includes(stayed, pull.to); });
  s.faults.EndAll();
  const MemoryPool& pool = s.ServerOf(away).pool();
  s.Await("many changes to come", [&] { return pool.Room() < kBudget / 10; });
  Expect(!s.RunUntil([&] { return pool.Room() < kBudget / 32; }, 3s), "the server has filled up");
  Expect(!kExpectsAnEnd || (s.tablet().IsSettled() && Includes(s.tablet().members, away)),
         "the member has not caught up");
}

// Only the new members have the changes, and they also have a part of the rest.
void ALargeSlotComesBackFromNewBackups(Story& s) {
  WriteRecords(s, 0, kLargeRecords, kLargeBytes);
  s.RunFor(1500ms);
  const Tablet before = s.tablet();
  s.Move({.slots = {Story::kSlot, Story::kSlot},
          .to = NameOf(s.Outsider()),
          .new_backups = true,
          .rate_max = 2'000'000});
  s.AwaitEpochAfter(before.epoch);
  WriteRecords(s, 1, 30, kLargeBytes - 1, 'y');
  s.See("DEL record-0", ":1");
  s.RunFor(1s);
  // One of them is complete before the others ask.
  auto late = s.Hold<SlotPull>(100ms, From(before.members[2]));
  s.Order([id = s.tablet().operation](Admin& admin) { admin.CancelMove(id, [](auto) {}); });
  AwaitSettledWithRoom(s, before.members[2]);
  Expect(s.tablet().members == before.members, "the slot has gone elsewhere");
  s.See("STRLEN record-0", ":0");
  s.See("STRLEN record-1", ":99999");
  s.See("STRLEN record-90", ":100000");
}

Ballast SpreadBallast(Story& s) {
  std::vector<Slot> slots;
  for (size_t slot = Story::kSlots.last + 1; slot < kSlotCount; slot += 40) slots.push_back(slot);
  return {s, slots, s.cluster.shape().memory_budget / 256};
}

// The first to return could take all the copies that come before the last tablet's.
void AFullClusterHealsWhenItsServersAreBack(Story& s) {
  Ballast ballast = SpreadBallast(s);
  ballast.FillTo(1);
  for (const auto held = s.cluster.SharedMap(); const Tablet& tablet : held->tablets()) {
    std::vector<Slot> slots;
    for (int slot = tablet.slots.last; slot > tablet.slots.last - 1000; slot -= 40) {
      slots.push_back(slot);
    }
    Ballast(s, slots, 8000).FillTo(1);
  }
  s.RunFor(2s);
  const Nodes members = s.cluster.TabletOf(kSlotCount - 1).members;
  s.Crash(members[1]);
  s.Crash(members[2]);
  for (const NodeId member : {members[1], members[2]}) {
    s.RunFor(2s);
    s.cluster.StartServer(NumberOf(member));
  }
  s.AwaitSettled();
  ballast.ExpectIntact();
}

// Some survivor is granted room up to the very limit, and its garbage keeps it from getting there.
void ARepairThatBarelyFitsEnds(Story& s) {
  Ballast ballast = SpreadBallast(s);
  ballast.FillTo(0.86);
  s.RunFor(2s);
  s.Crash(s.tablet().members[1]);
  s.AwaitSettled();
}

// Fillers without room are the only ones besides the owner that know of the deletions.
void FullFillersKeepTheWritesThatPausedMembersMissed(Story& s) {
  constexpr int kKeys = 2000;
  const auto key = [](int i) { return KeyIn(Story::kSlot, fmt::format("{:k<1000}", i)); };
  for (int i = 0; i < kKeys; ++i) s.See(s.console.Send({"SET", key(i), "1"}), "+OK");
  Ballast ballast = SpreadBallast(s);
  ballast.FillTo(1);
  const Tablet before = s.tablet();
  auto bulk = s.Lose<SlotPull>();
  s.Pause(before.members[1]);
  s.Pause(before.members[2]);
  s.Await("both to be replaced",
          [&] { return s.tablet().started && s.tablet().filling.size() == 2; });
  s.RunFor(2s);
  for (int i = 1; i < kKeys; ++i) {
    s.See(s.console.Send({"DEL", key(i)}), ":1");
    s.RunFor(500us);
  }
  s.faults.EndAll();
  s.RunFor(1s);
  s.Crash(s.tablet().Owner());
  s.RunFor(kRecoveryBound);
  bulk.Lift();
  s.See(s.console.Send({"EXISTS", key(0), key(1), key(kKeys - 1)}), ":1");
  ballast.Delete(0.3);
}

}  // namespace

std::vector<Script> KnownProgressStories() {
  return {{"new-keys-make-way-for-the-deletions-behind-them",
           ChangesThatDoNotFitLeaveRoomForWrites<true>,
           {.chunk_bytes = 32 * kKiB, .memory_budget = kBudget}}};
}

std::vector<Script> ProgressStories() {
  const Shape whole_chunks{.chunk_bytes = 1024 * 1024};
  const Shape small{.chunk_bytes = 32 * 1024, .memory_budget = kBudget};
  Shape small_with_disks = small;
  small_with_disks.disks = true;
  Shape with_disks_that_keep_up = small_with_disks;
  with_disks_that_keep_up.backlog_bytes = 64 * kMiB;
  return {
      {"a-member-catches-up-a-large-slot-in-place", AMemberCatchesUpALargeSlotInPlace<>, small},
      {"an-interrupted-catch-up-ends-in-a-fold", AnInterruptedCatchUpEndsInAFold, small},
      {"an-interrupted-catch-up-with-disks-ends-in-a-fold", AnInterruptedCatchUpEndsInAFold,
       small_with_disks},
      {"an-interrupted-catch-up-ends-in-place", AnInterruptedCatchUpEndsInPlace, small},
      {"an-interrupted-catch-up-with-disks-ends-in-place", AnInterruptedCatchUpEndsInPlace,
       small_with_disks},
      {"a-member-with-a-disk-catches-up-a-large-slot-in-place", AMemberCatchesUpALargeSlotInPlace<>,
       with_disks_that_keep_up},
      {"a-member-keeps-its-old-copy-while-the-other-disks-are-behind",
       AMemberCatchesUpALargeSlotInPlace<true>, small_with_disks},
      {"a-member-that-missed-many-deletions-gets-them-from-its-replacement",
       AMemberThatMissedManyDeletionsGetsThemFromItsReplacement, small},
      {"changes-that-do-not-fit-leave-room-for-writes",
       ChangesThatDoNotFitLeaveRoomForWrites<false>, small},
      {"a-large-slot-comes-back-from-new-backups", ALargeSlotComesBackFromNewBackups, small},
      {"a-large-slot-with-disks-comes-back-from-new-backups", ALargeSlotComesBackFromNewBackups,
       small_with_disks},
      {"a-loss-skips-nothing-that-is-being-caught-up", ALossSkipsNothingThatIsBeingCaughtUp, small},
      {"a-slot-that-cannot-fit-beside-its-old-copy-is-not-begun",
       ASlotThatCannotFitBesideItsOldCopyIsNotBegun, small},
      {"full-fillers-keep-the-writes-that-paused-members-missed",
       FullFillersKeepTheWritesThatPausedMembersMissed, small},
      {"a-late-answer-to-a-priority-pull-counts", ALateAnswerToAPriorityPullCounts},
      {"a-full-cluster-heals-when-its-servers-are-back", AFullClusterHealsWhenItsServersAreBack,
       small},
      {"a-repair-that-barely-fits-ends", ARepairThatBarelyFitsEnds, small},
      {"pulls-that-wait-long-keep-their-progress", PullsThatWaitLongKeepTheirProgress,
       whole_chunks},
      {"a-lost-chunk-costs-only-itself", ALostChunkCostsOnlyItself, whole_chunks},
      {"throttled-servers-repair-at-a-useful-rate", ThrottledServersRepairAtAUsefulRate,
       whole_chunks}};
}

}  // namespace gimbal::sim
