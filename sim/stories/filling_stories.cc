// What can go wrong while a member's data is still on its way. Most of these stop the bulk pulls,
// so that the move stays unfinished for as long as the script likes.

#include <deque>
#include <set>

#include "sim/stories/stories.h"
#include "sim/world/describe.h"

namespace gimbal::sim {
namespace {

void VersionsOutliveDeletionAndMove(Story& s) {
  s.Do("SETV k old");
  const int64_t deleted = IntegerIn(s.Do("DELV k"));
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  Expect(IntegerIn(s.Do("SETV k new")) > deleted, "a version fell");
}

void NotHereYetIsNotAbsent(Story& s) {
  s.See("SET taken old", "+OK");
  s.See("SET counter 41", "+OK");
  const int64_t version = IntegerIn(s.Do("SETV guarded old"));
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  s.See("SET taken new NX", Story::kNil);
  s.See("INCR counter", ":42");
  s.See(fmt::format("SETV guarded new IFVERSION {}", version), ":");
  s.See("GET never-written", Story::kNil);
  s.Saw("key_pull.absent");
}

void DeletionOutlivesTheBulkPull(Story& s) {
  s.See("SET k old", "+OK");
  auto bulk = s.Hold<SlotChunk>(100ms);
  s.MoveTo(s.Outsider());
  s.Await("a chunk to be on its way", [&] { return bulk.hits() > 0; });
  s.See("DEL k", ":1");
  Expect(!s.tablet().IsSettled(), "the chunk came before the deletion");
  bulk.Lift();
  s.AwaitSettled();
  s.See("GET k", Story::kNil);
}

template <bool kMissedBefore>
void LatePriorityPullRevivesNothing(Story& s) {
  s.See("SET k old", "+OK");
  auto bulk = s.Hold<SlotPull>(20ms);
  s.MoveTo(s.Outsider());
  // Only the second pull of a key is stored; the first is glimpsed.
  if (kMissedBefore) s.See("GET k", "old");
  // Late, and yet before the puller gives up on it.
  const auto replies = s.Hold<KeyReply>(40ms);
  s.Begin("GET k");
  s.RunFor(2ms);
  s.See("SET k new", "+OK");
  s.See("DEL k", ":1");
  bulk.Lift();
  s.RunFor(60ms);
  s.Saw("key_pull.reply_came_too_late");
  s.See("GET k", Story::kNil);
}

// In one turn a key is glimpsed, its slot completes and drops the key's tombstone, and it is read.
// Only a slot that is merged can become complete in the turn in which a glimpse comes.
void AGlimpseEndsWhenItsSlotIsComplete(Story& s) {
  s.See("SET k old", "+OK");
  std::deque<std::pair<NodeId, std::string>> withheld;
  auto replies = s.Lose<KeyReply>([&](const Envelope& envelope) {
    EncodeMessage(envelope.message, withheld.emplace_front(envelope.from, "").second);
    return true;
  });
  auto chunks = s.Lose<SlotChunk>([&](const Envelope& envelope) {
    EncodeMessage(envelope.message, withheld.emplace_back(envelope.from, "").second);
    return true;
  });
  const NodeId target = s.MoveTo(s.Outsider());
  s.Begin("GET k");
  s.RunFor(5ms);
  s.See("SET k new", "+OK");
  s.See("DEL k", ":1");
  const Awaited read =
      s.console.Send({"MGET", KeyIn(Story::kSlot, "k"), KeyIn(Story::kSlot, "other")});
  s.RunFor(2ms);
  replies.Lift();
  chunks.Lift();
  ShardLoop& loop = s.ServerOf(target).loop(target.shard);
  loop.Post([&] {
    for (const auto& [from, bytes] : withheld) loop.shard().OnMessage(from, *DecodeMessage(bytes));
  });
  s.See(read, "*2\r\n$-1");
}

void AKeyThatIsReadAgainIsKept(Story& s) {
  s.See("SET k old", "+OK");
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  s.See("GET k", "old");
  s.Saw("key_pull.glimpsed");
  s.See("GET k", "old");
  const auto pulls = s.Lose<KeyPull>();
  s.See("GET k", "old");
}

void PipelinedReadsOfAKeyKeepTheirOrder(Story& s) {
  s.See("SET k old", "+OK");
  const auto bulk = s.Lose<SlotPull>();
  const Address target = Address::Of(s.MoveTo(s.Outsider()));
  // The neighbouring tablets settle a moment later, and a new map would run the held read again.
  s.RunFor(20ms);
  const auto pulled = s.Hold<KeyReply>(40ms);
  Client reader(s.world, s.cluster);
  std::string replies;
  const auto read = [&](std::string_view line) {
    reader.Call(target, false, Story::Parse(line), [&](auto got) { replies += got.value_or(""); });
    s.RunFor(2ms);
  };
  read("GET k");
  s.See("SET k 1", "+OK");
  s.See("SET other 1", "+OK");
  read("GET k");
  read("GET other");
  s.See("SET k 2", "+OK");
  s.See("SET other 2", "+OK");
  s.RunFor(Connection::kPatience);
  // The read of the other key did not wait.
  Expect(replies == "$1\r\n2\r\n$1\r\n2\r\n$1\r\n1\r\n", "the reads gave {}", Describe(replies));
}

void OnceRecordsMoveWithTheSlot(Story& s) {
  const std::string applied = s.Do("SETV k first ONCE 7 1");
  const std::string refused = s.Do("SETV k never NX ONCE 7 2");
  s.See("DEL k", ":1");
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.See("SETV k first ONCE 7 1", applied);
  s.See("SETV k never NX ONCE 7 2", refused);
  s.See("GET k", Story::kNil);
  s.Saw("key_pull.sent");
}

void AnyWriteIsAppliedOnceAcrossAMove(Story& s) {
  s.See("ONCE 7 1 0 INCR k", ":1");
  s.See("INCR k", ":2");
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.See("ONCE 7 1 0 INCR k", ":1");
  s.See("GET k", "2");
  s.Saw("key_pull.sent");
}

std::string WriteWithSince(const Tablet& tablet) {
  return fmt::format("SETV k v ONCE 7 1 SINCE {}", static_cast<uint64_t>(tablet.Reached()));
}

void ANewWriteNeedsNoPullAndItsRepeatStillDoes(Story& s) {
  const auto bulk = s.Lose<SlotPull>();
  const ServerNumber first_owner = NumberOf(s.tablet().Owner());
  s.MoveTo(s.Outsider());
  const std::string write = WriteWithSince(s.tablet());
  auto keys = s.Lose<KeyPull>();
  const std::string applied = s.Do(write);
  s.See(write, applied);
  Expect(applied.starts_with(':'), "the write waited for a pull");
  keys.Lift();
  s.MoveTo(first_owner);
  s.See(write, applied);
}

// The client has seen the proposal, and the old owner still takes its first attempt.
void AWriteBesideAProposalIsNotRepeated(Story& s) {
  const auto bulk = s.Lose<SlotPull>();
  const Tablet old = s.tablet();
  auto seals = s.Lose<Seal>();
  s.OrderMove({.slots = old.slots, .to = NameOf(s.Outsider())});
  s.Await("the proposal", [&] { return s.tablet().epoch > old.epoch; });
  const std::string write = WriteWithSince(s.tablet());
  const std::string applied = s.Await(s.BeginAt(old.Owner(), write));
  Expect(applied.starts_with(':'), "the old owner did not take the write");
  seals.Lift();
  s.AwaitEpochAfter(old.epoch);
  s.See(write, applied);
}

void DonorsKeepTheirCopiesUntilTheLineageEnds(Story& s) {
  s.See("SET k " + std::string(200'000, 'x'), "+OK");
  const MemoryPool& source = s.ServerOf(s.tablet().Owner()).pool();
  auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.RunFor(3s);
  const size_t held = source.Used();
  Expect(!s.HasReached("donor.freed"), "a donor freed its copy mid-move");
  bulk.Lift();
  s.Await("the source's memory to go back", [&] { return source.Used() + 200'000 <= held; });
  s.See("GET k", "$200000");
}

void LineageOutlivesSourceAndTarget(Story& s) {
  s.See("SET before 1", "+OK");
  const NodeId source = s.tablet().Owner();
  const auto bulk = s.Lose<SlotPull>();
  const NodeId target = s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.See("SET during 2", "+OK");
  s.Crash(source);
  s.Crash(target);
  s.AwaitEpochAfter(s.tablet().epoch);
  s.See("GET before", "1");
  s.See("GET during", "2");
}

void ChainedMovesFollowEveryLink(Story& s) {
  s.See("SET first 1", "+OK");
  s.See("SET second 1", "+OK");
  s.See("SET deleted 1", "+OK");
  const Nodes complete = s.tablet().members;
  auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.See("SET second 2", "+OK");
  s.See("DEL deleted", ":1");
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.See("GET first", "1");
  s.See("GET second", "2");
  s.Saw("key_pull.went_on_to_an_older_donor");
  // Or the bulk pulls might all happen to begin at a donor that has everything.
  auto shortcuts = s.Lose<SlotPull>([&](const Envelope& e) { return Includes(complete, e.to); });
  bulk.Lift();
  s.AwaitMark("fill.went_on_to_an_older_donor");
  shortcuts.Lift();
  s.AwaitSettled();
  s.See("GET deleted", Story::kNil);
}

void ASweepSeesWhatItsDonorGainsMeanwhile(Story& s) {
  constexpr int kKeys = 100;
  for (int key = 0; key < kKeys; ++key) s.See(fmt::format("SET old-{} 1", key), "+OK");
  auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  for (int key = 0; key < kKeys; ++key) {
    s.See(fmt::format("SET new-{} {}", key, std::string(2000, 'x')), "+OK");
  }
  // The next owner can pull only from the backups, which are filling too, and slowly.
  const Nodes backups(s.tablet().members.begin() + 1, s.tablet().members.end());
  const ServerNumber target = s.Outsider();
  int steps = 0;
  auto others = s.Lose<SlotPull>([&](const Envelope& envelope) {
    if (NumberOf(envelope.from) != target || !Includes(backups, envelope.to)) return true;
    steps += envelope.As<SlotPull>()->asks.front().slot == Story::kSlot ? 1 : 0;
    return false;
  });
  s.Move({.slots = Story::kSlots, .to = NameOf(target), .rate_max = 20'000});
  bulk.Lift();
  Expect(s.RunUntil([&] { return steps >= 10; }, 30s), "the sweep did not go on");
  others.Lift();
  s.AwaitSettled();
  for (int key = 0; key < kKeys; ++key) s.See(fmt::format("GET old-{}", key), "1");
}

void ThereAndBackRevivesNothing(Story& s) {
  s.See("SET deleted old", "+OK");
  s.See("SET replaced old", "+OK");
  const NodeId home = s.tablet().Owner();
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  s.See("DEL deleted", ":1");
  s.See("SET replaced new", "+OK");
  s.MoveTo(NumberOf(home));
  s.Saw("copy.missed_an_epoch");
  s.See("GET deleted", Story::kNil);
  s.See("GET replaced", "new");
}

void ASilentDonorIsPassedOver(Story& s) {
  s.See("SET k old", "+OK");
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  std::optional<NodeId> silent;
  const auto pulls = s.Lose<KeyPull>([&](const Envelope& envelope) {
    if (!silent && envelope.As<KeyPull>()->asks.front().slot == Story::kSlot) silent = envelope.to;
    return silent == envelope.to;
  });
  s.See("GET k", "old");
  s.Saw("fill.donor_timed_out");
}

// A pull that was lost in the cut holds the window, and so every fill that comes after it.
void AFillerThatWasCutOffPullsAgainSoon(Story& s) {
  auto bulk = s.Lose<SlotPull>();
  const NodeId filler = s.MoveTo(s.Outsider());
  s.faults.Isolate(NumberOf(filler));
  bulk.Lift();
  s.RunFor(6s);
  Instant pulled_at = s.world.now();
  const auto pulls = s.Watch<SlotPull>([&](const Envelope& envelope, const SlotPull&) {
    if (envelope.from == filler) pulled_at = s.world.now();
  });
  const auto is_overdue = [&] { return s.world.now() > pulled_at + 1500ms; };
  Expect(!s.RunUntil(is_overdue, 5s), "it would outwait the end of the cut");
}

// The filler gets these writes through the log. A sweep that sent them too would never catch up.
void ACappedMoveOutrunsItsWriters(Story& s) {
  const auto write = [&](int key) {
    s.See(fmt::format("SET {} {}", key, std::string(100, 'x')), "+OK");
  };
  int keys = 0;
  while (keys < 100) write(keys++);
  // The source stops taking writes, so it would be no test.
  const auto pulls = s.Lose<SlotPull>(To(s.tablet().Owner()));
  s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider()), .rate_max = 20'000});
  for (const Instant deadline = s.world.now() + 5s; !s.tablet().IsSettled(); s.RunFor(2ms)) {
    Expect(s.world.now() < deadline, "the move does not end");
    write(keys++);
  }
}

void ACapLiftsWhenACopyIsLost(Story& s) {
  for (int key = 0; key < 100; ++key) s.Do(fmt::format("SET {} {}", key, std::string(1000, 'x')));
  const Tablet before = s.tablet();
  s.Move({.slots = Story::kSlots, .to = NameOf(s.Outsider()), .rate_max = 1000});
  s.AwaitEpochAfter(before.epoch);
  s.RunFor(2s);
  Expect(!s.tablet().IsSettled(), "the move was not capped");
  s.Crash(before.Owner());
  Expect(s.RunUntil([&] { return s.tablet().IsSettled(); }, 5s), "a copy is still missing");
}

void AnOwnerThatReachesNoDonorIsReplaced(Story& s) {
  s.See("SET k old", "+OK");
  const Nodes donors = s.tablet().members;
  const auto bulk = s.Lose<SlotPull>();
  const NodeId owner = s.MoveTo(s.Outsider(), /*new_backups=*/true);
  for (const NodeId donor : donors) s.faults.Cut(NumberOf(owner), NumberOf(donor));
  ExpectServiceBy(s, s.world.now() + kRecoveryBound);
  s.See("GET k", "old");
  s.Saw("coordinator.owner_cut_off_from_the_past");
}

// Each pull arrives twice, and the two sweeps are out of step, as they can be after a write.
void TwoSweepsOfOnePullAreNotMixed(Story& s) {
  const auto key = [](Slot slot, int number) { return KeyIn(slot, std::to_string(number)); };
  for (const Slot slot : Story::kSlots.Each()) {
    for (int i = 0; i < 8; ++i) s.Ask({"SET", key(slot, i), std::string(50, 'x')});
  }
  std::set<uint64_t> repeated;
  const auto repeat = s.Hold<SlotPull>(5ms, [&](const Envelope& envelope) {
    SlotPull again = *envelope.As<SlotPull>();
    if (!repeated.insert(again.id).second) return false;
    // Begins one slot further on, so that its chunks are ahead of the first sweep's.
    if (again.asks.size() > 1) again.asks.erase(again.asks.begin());
    s.Forge(envelope, again);
    // The first pull is overtaken for certain. The others race their repeats.
    return repeated.size() == 1;
  });
  s.MoveTo(s.Outsider());
  s.AwaitSettled();
  s.Saw("fill.chunk_of_another_sweep");
  for (const Slot slot : Story::kSlots.Each()) {
    for (int i = 0; i < 8; ++i) s.See(s.console.Send({"GET", key(slot, i)}), "$50");
  }
}

}  // namespace

std::vector<Script> FillingStories() {
  return {{"versions-outlive-deletion-and-move", VersionsOutliveDeletionAndMove},
          {"not-here-yet-is-not-absent", NotHereYetIsNotAbsent},
          {"deletion-outlives-the-bulk-pull", DeletionOutlivesTheBulkPull},
          {"late-priority-pull-revives-nothing", LatePriorityPullRevivesNothing<true>},
          {"late-glimpse-revives-nothing", LatePriorityPullRevivesNothing<false>},
          {"a-glimpse-ends-when-its-slot-is-complete",
           AGlimpseEndsWhenItsSlotIsComplete,
           {.builds_slots = false}},
          {"a-key-that-is-read-again-is-kept", AKeyThatIsReadAgainIsKept},
          {"pipelined-reads-of-a-key-keep-their-order", PipelinedReadsOfAKeyKeepTheirOrder},
          {"once-records-move-with-the-slot", OnceRecordsMoveWithTheSlot},
          {"any-write-is-applied-once-across-a-move", AnyWriteIsAppliedOnceAcrossAMove},
          {"a-new-write-needs-no-pull", ANewWriteNeedsNoPullAndItsRepeatStillDoes},
          {"a-write-beside-a-proposal-is-not-repeated", AWriteBesideAProposalIsNotRepeated},
          {"donors-keep-their-copies", DonorsKeepTheirCopiesUntilTheLineageEnds},
          {"lineage-outlives-source-and-target", LineageOutlivesSourceAndTarget},
          {"chained-moves-follow-every-link", ChainedMovesFollowEveryLink},
          {"a-sweep-sees-what-its-donor-gains-meanwhile", ASweepSeesWhatItsDonorGainsMeanwhile},
          {"there-and-back-revives-nothing", ThereAndBackRevivesNothing},
          {"a-capped-move-outruns-its-writers", ACappedMoveOutrunsItsWriters},
          {"a-cap-lifts-when-a-copy-is-lost", ACapLiftsWhenACopyIsLost},
          {"an-owner-that-reaches-no-donor-is-replaced", AnOwnerThatReachesNoDonorIsReplaced},
          {"two-sweeps-of-one-pull-are-not-mixed", TwoSweepsOfOnePullAreNotMixed},
          {"a-filler-that-was-cut-off-pulls-again-soon", AFillerThatWasCutOffPullsAgainSoon},
          {"a-silent-donor-is-passed-over", ASilentDonorIsPassedOver}};
}

}  // namespace gimbal::sim
