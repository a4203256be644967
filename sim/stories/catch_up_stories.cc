// A member comes back to a large slot, and what it has missed does not fit beside its old copy.

#include <algorithm>

#include "sim/stories/disk_steps.h"
#include "sim/stories/room_steps.h"

namespace gimbal::sim {
namespace {

// The slot takes three quarters of a server. While the member is away, a quarter of its keys is
// deleted and a quarter overwritten, and as many again come and go. No other server gets the slot.
class Absence {
 public:
  static constexpr size_t kKeys = 1200;

  // Without deletions half is overwritten, and the complete members can tell what has changed.
  explicit Absence(Story& s, bool deletes = true)
      : s_(s),
        deletes_(deletes),
        kept_(room::HideLackOfMemory(s)),
        no_pulls_(s.Lose<SlotPull>([this](auto& pull) { return IsKeptEmpty(pull.from); })),
        no_sizes_(s.Lose<SizeReply>([this](auto& size) { return IsKeptEmpty(size.to); })) {
    for (size_t i = 0; i < kKeys; ++i) Send({"SET", Key(i), "old"}, "+OK");
    s.RunFor(3s);
    members = s.tablet().members;
    const Epoch epoch = s.tablet().epoch;
    if (s.cluster.shape().disks) {
      ServerProcess& server = s.ServerOf(members[2]);
      s.faults.Terminate(server, /*to_restart=*/true);
      s.Await("the server to exit", [&] { return !server.alive(); });
    } else {
      s.Pause(members[2]);
      s.AwaitEpochAfter(epoch);
    }
    stand_in = s.tablet().filling.front();
    for (size_t i = 0; i < kKeys; i += 4) {
      deletes ? Send({"DEL", Key(i)}, ":1") : Send({"SET", Key(i), "new"}, "+OK");
      Send({"SET", Key(i + 1), "new"}, "+OK");
      if (deletes) {
        Send({"SET", Key(kKeys + i), "brief"}, "+OK");
        Send({"DEL", Key(kKeys + i)}, ":1");
      }
      s.RunFor(4ms);
    }
    s.RunFor(2s);
  }

  static std::string Key(size_t i) { return KeyIn(Story::kSlot, fmt::format("{:k<10000}", i)); }

  // The rest of the changes is held up for as long as the result lives.
  Obstacle ComeBackHalfWay() {
    s_.faults.EndAll();
    Expect(s_.RunUntil([&] { return s_.HasReached("copy.was_thinned"); }, 20s), "it did not begin");
    s_.RunFor(2ms);
    return s_.Lose<SlotChunk>();
  }

  void LetOthersHaveTheSlot() {
    only_it_pulls = false;
    kept_.Lift();
  }

  void AwaitTheEnd() {
    const auto has_ended = [&] {
      ExpectWithinBudgets(s_);
      return s_.cluster.IsRunning(s_.tablet().Owner()) && s_.tablet().IsSettled();
    };
    Expect(s_.RunUntil(has_ended, 30s), "the tablet did not settle");
    for (const NodeId member : Nodes(s_.tablet().members)) {
      for (size_t i = 0; i < 2 * kKeys; i += i < kKeys ? 1 : 4) {
        const bool is_gone = i >= kKeys || (deletes_ && i % 4 == 0);
        s_.See(s_.console.Send(Address::Of(member), {"GET", Key(i)}, /*read_only=*/true),
               is_gone ? Story::kNil : (i % 4 <= 1 ? "new" : "old"));
      }
    }
  }

  Nodes members{{}, {}, {}};
  NodeId stand_in;
  bool only_it_pulls = true;

 private:
  bool IsKeptEmpty(NodeId node) const {
    return only_it_pulls && NumberOf(node) != NumberOf(members[2]);
  }
  void Send(const Command& command, std::string_view reply) {
    s_.See(s_.console.Send(command), reply);
  }

  Story& s_;
  bool deletes_;
  Obstacle kept_;
  Obstacle no_pulls_;
  Obstacle no_sizes_;
};

void ChangesTakeTheRoomOfWhatTheyReplace(Story& s) {
  Absence absence(s);
  s.faults.EndAll();
  absence.AwaitTheEnd();
}

void TwoCrashesInACatchUpLoseNothing(Story& s) {
  Absence absence(s);
  auto stalled = absence.ComeBackHalfWay();
  s.Crash(absence.members[0]);
  s.Crash(absence.members[1]);
  s.RunFor(kRecoveryBound);
  absence.only_it_pulls = false;
  stalled.Lift();
  absence.AwaitTheEnd();
}

// With a disk it must wait for a second member to save a copy. Without one it goes on.
void ACrashBeforeACatchUpLeavesRoomForWrites(Story& s) {
  Absence absence(s, /*deletes=*/false);
  const auto has_it = [&](const Nodes& nodes) {
    return std::ranges::count(nodes, NumberOf(absence.members[2]), NumberOf) > 0;
  };
  auto stalled = s.Lose<SlotChunk>();
  s.faults.EndAll();
  s.Await("its seat", [&] { return has_it(s.tablet().members) && s.tablet().started; });
  s.Crash(absence.members[0]);
  s.RunFor(kRecoveryBound);
  stalled.Lift();
  const MemoryPool& pool = s.ServerOf(absence.members[2]).pool();
  Expect(!s.RunUntil([&] { return pool.Room() < pool.Budget() / 32; }, 10s), "it has filled up");
  s.See(s.console.Send({"SET", Absence::Key(1), "new"}), "+OK");
  Expect(s.cluster.shape().disks || !has_it(s.tablet().filling), "it has not caught up");
  s.faults.EndAll();
  absence.only_it_pulls = false;
  s.Await("it to catch up", [&] { return !has_it(s.tablet().filling); });
  absence.AwaitTheEnd();
}

// It thins its old copy beside the only complete member, which then crashes too.
void TheLastCompleteMemberCrashesInACatchUp(Story& s) {
  Absence absence(s);
  s.Crash(absence.members[0]);
  s.RunFor(kRecoveryBound);
  auto stalled = absence.ComeBackHalfWay();
  Expect(s.cluster.map().CountCompleteCopies(s.tablet()) == 1, "two members are complete");
  s.Crash(absence.members[1]);
  s.RunFor(kRecoveryBound);
  absence.LetOthersHaveTheSlot();
  stalled.Lift();
  absence.AwaitTheEnd();
}

// No member is complete then, so the thinned copy's size decides which servers may have the slot.
void AThinnedCopyCountsEachKeyOnce(Story& s) {
  Absence absence(s, /*deletes=*/false);
  auto stalled = absence.ComeBackHalfWay();
  s.Crash(absence.members[0]);
  s.Crash(absence.members[1]);
  s.RunFor(kRecoveryBound);
  const uint64_t whole = Absence::kKeys * Absence::Key(0).size();
  size_t answers = 0;
  const auto watch = s.Watch<SizeReply>([&](const Envelope&, const SizeReply& size) {
    if (!size.tablet.slots.Contains(Story::kSlot)) return;
    ++answers;
    Expect(size.bytes >= whole && size.bytes <= whole + whole / 16,
           "a slot of {} bytes is said to need {}", whole, size.bytes);
  });
  absence.LetOthersHaveTheSlot();
  s.RunFor(3s);
  Expect(answers > 0, "nobody has told the size");
  stalled.Lift();
  absence.AwaitTheEnd();
}

// Its replacement has the changes, but drops their tombstones when it is complete itself.
void AMemberCatchesUpAfterItsReplacementHasEnded(Story& s) {
  Absence absence(s);
  s.Crash(absence.members[0]);
  s.RunFor(kRecoveryBound);
  auto stalled = s.Lose<SlotPull>(From(absence.members[2]));
  s.faults.EndAll();
  s.Await("its seat", [&] { return Includes(s.tablet().members, absence.members[2]); });
  absence.only_it_pulls = false;
  s.Await("its replacement", [&] { return !Includes(s.tablet().filling, absence.stand_in); });
  stalled.Lift();
  Expect(s.RunUntil([&] { return s.tablet().IsSettled(); }, 15s), "nobody can tell the changes");
}

template <bool kLosesPower>
void ACatchUpGoesOnFromTheDisk(Story& s) {
  Absence absence(s);
  auto stalled = absence.ComeBackHalfWay();
  LetTheDisksCatchUp(s);
  kLosesPower ? CrashEveryServer(s) : ShutDown(s);
  s.faults.EndAll();
  stalled.Lift();
  absence.only_it_pulls = false;
  if (kLosesPower) Recover(s);
  absence.AwaitTheEnd();
}

// The old copy is all that is left, and it lacks keys that it had when the member went away.
void AThinnedCopyAloneIsOnlySalvaged(Story& s) {
  Absence absence(s);
  auto stalled = absence.ComeBackHalfWay();
  s.losses = Losses::kBeyondPromise;
  const Nodes lost{absence.members[0], absence.members[1], absence.stand_in};
  if (s.cluster.shape().disks) {
    LetTheDisksCatchUp(s);
    CrashEveryServer(s);
    for (const NodeId node : lost) s.cluster.disk(NumberOf(node)) = Disk(1);
    s.faults.EndAll();
  } else {
    for (const NodeId node : lost) s.Crash(node);
  }
  s.RunFor(2 * kRecoveryBound);
  absence.only_it_pulls = false;
  stalled.Lift();
  const RecoveryPlan plan = s.AcceptLoss();
  const auto cut =
      std::ranges::find_if(plan.cuts, [](auto& one) { return one.slots.Contains(Story::kSlot); });
  Expect(cut != plan.cuts.end() && !cut->has_copy, "it passes for a whole copy");
  Expect(s.salvage().find(Absence::Key(2)) != std::string::npos, "its keys were not salvaged");
}

// No member is complete: the old ones have the slot as it was, and the new ones every later write.
void FullServersTakeBackARewrittenSlot(Story& s) {
  const auto key = [](int i) { return KeyIn(Story::kSlot, std::to_string(i)); };
  const auto write_all = [&](const std::string& value) {
    for (int i = 0; i < 800; ++i) s.See(s.console.Send({"SET", key(i), value}), "+OK");
  };
  write_all(std::string(2000, 'x'));
  s.RunFor(2s);
  const Tablet before = s.tablet();
  auto stalled = s.Lose<SlotChunk>();
  s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider()), .new_backups = true});
  s.AwaitEpochAfter(before.epoch);
  const std::string later(2000, 'y');
  write_all(later);
  for (const NodeId member : before.members) room::FillUp(s, member);
  const auto kept = room::HideLackOfMemory(s);
  const Epoch moved = s.tablet().epoch;
  s.OrderCancel();
  s.AwaitEpochAfter(moved);
  stalled.Lift();
  Expect(s.RunUntil([&] { return s.tablet().IsSettled(); }, 40s), "the tablet did not settle");
  ExpectWithinBudgets(s);
  for (int i = 0; i < 800; ++i) s.See(s.console.Send({"GET", key(i)}), later);
}

constexpr Shape kSmall{.chunk_bytes = 64 * kKiB, .memory_budget = 16 * kMiB};

}  // namespace

std::vector<Script> KnownCatchUpStories() {
  return {{"a-member-catches-up-after-its-replacement-has-ended",
           AMemberCatchesUpAfterItsReplacementHasEnded, kSmall}};
}

std::vector<Script> CatchUpStories() {
  Shape disks = kSmall;
  disks.disks = true;
  disks.backlog_bytes = 64 * kMiB;
  return {
      {"a-paused-member-makes-room-for-its-changes", ChangesTakeTheRoomOfWhatTheyReplace, kSmall},
      {"a-restarted-member-makes-room-for-its-changes", ChangesTakeTheRoomOfWhatTheyReplace, disks},
      {"two-crashes-in-a-catch-up-lose-nothing", TwoCrashesInACatchUpLoseNothing, kSmall},
      {"two-crashes-in-a-catch-up-with-disks-lose-nothing", TwoCrashesInACatchUpLoseNothing, disks},
      {"a-crash-does-not-stop-a-catch-up", ACrashBeforeACatchUpLeavesRoomForWrites, kSmall},
      {"a-catch-up-that-awaits-a-second-disk-leaves-room-for-writes",
       ACrashBeforeACatchUpLeavesRoomForWrites, disks},
      {"the-last-complete-member-crashes-in-a-catch-up", TheLastCompleteMemberCrashesInACatchUp,
       kSmall},
      {"a-thinned-copy-counts-each-key-once", AThinnedCopyCountsEachKeyOnce, kSmall},
      {"a-catch-up-goes-on-after-a-shutdown", ACatchUpGoesOnFromTheDisk<false>, disks},
      {"a-catch-up-goes-on-after-a-loss-of-power", ACatchUpGoesOnFromTheDisk<true>, disks},
      {"full-servers-take-back-a-rewritten-slot",
       FullServersTakeBackARewrittenSlot,
       {.tablets_per_shard = 8, .chunk_bytes = 16 * kKiB, .memory_budget = room::kBudget}},
      {"a-thinned-copy-alone-is-only-salvaged", AThinnedCopyAloneIsOnlySalvaged, kSmall},
      {"a-thinned-copy-on-a-disk-is-only-salvaged", AThinnedCopyAloneIsOnlySalvaged, disks}};
}

}  // namespace gimbal::sim
