// The bound on the tombstones of a member that is not complete, and the room that it is to get.

#include <algorithm>

#include "sim/stories/room_steps.h"

namespace gimbal::sim {
namespace {

using room::kBudget;

// The keys are nearly all of this data, so a tombstone is as large as the record that it deletes.
std::string LongKey(int number, size_t bytes = 1000) {
  return KeyIn(Story::kSlot, fmt::format("{:k<{}}", number, bytes));
}

void SetAndDelete(Story& s, const std::string& key) {
  s.See(s.console.Send({"SET", key, "1"}), "+OK");
  s.See(s.console.Send({"DEL", key}), ":1");
}

void StopForMaintenance(Story& s, NodeId node) {
  const AbsenceRequest request{NameOf(NumberOf(node)), PlannedAbsence::kMaintenance, 1h};
  const absl::Status planned = s.Insist([request](Admin& admin, Admin::Done done) {
    admin.PlanAbsence(request, [done](const auto& servers) { done(servers.status()); });
  });
  Expect(planned.ok(), "maintenance was refused");
  s.faults.Terminate(s.ServerOf(node));
  s.Await("the server to exit", [&] { return !s.ServerOf(node).alive(); });
}

// Three times as many keys come and go as the stand-in has room for.
void ShortLivedKeysDoNotFillAStandIn(Story& s) {
  s.See("SET kept 1", "+OK");
  s.See("SET gone 1", "+OK");
  const Nodes members = s.tablet().members;
  StopForMaintenance(s, members[2]);
  s.See("DEL gone", ":1");
  s.RunFor(2s);
  Expect(s.tablet().stand_ins.size() == 1, "one tombstone has ended the stand-in");
  for (int i = 0; i < 1200; ++i) {
    SetAndDelete(s, LongKey(i, kBudget / 400));
    s.RunFor(2ms);
  }
  s.Crash(members[0]);
  s.Crash(members[1]);
  s.RunFor(kRecoveryBound);
  s.See("GET kept", "1");
  s.See("GET gone", Story::kNil);
  s.losses = Losses::kBeyondPromise;
}

// The tombstones come many times as fast as the records.
void WritesWaitForAMoveThatTheirTombstonesOutrun(Story& s) {
  for (int i = 0; i < 300; ++i) {
    s.See(s.console.Send({"SET", LongKey(i), std::string(8000, 'v')}), "+OK");
  }
  s.world.network.weather.bulk_delay = 1ms;
  s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider()), .rate_max = 20'000});
  s.RunFor(1s);
  const NodeId target = s.tablet().Owner();
  for (int i = 0; !s.tablet().IsSettled(); ++i) {
    Expect(i < 10'000, "the move does not end");
    SetAndDelete(s, LongKey(i, 60'000));
    ExpectWithinBudgets(s);
  }
  Expect(s.tablet().Owner() == target, "the move was sent elsewhere");
  s.Saw("owner.awaited_the_room_of_tombstones");
}

// Its server has room for the few keys that are alive at a time, but not for the tablet.
template <bool kOthersHaveRoom>
void ShortLivedKeysDoNotFillASmallStandIn(Story& s) {
  for (int i = 0; i < 20; ++i) {
    s.See(s.console.Send({"SET", LongKey(i), std::string(kBudget / 40, 'v')}), "+OK");
  }
  auto kept = room::HideLackOfMemory(s);
  if (kOthersHaveRoom) kept.Lift();
  StopForMaintenance(s, s.tablet().members[2]);
  const NodeId stand_in = s.tablet().stand_ins.front();
  const MemoryPool& pool = s.ServerOf(stand_in).pool();
  for (const auto held = s.cluster.SharedMap(); const Tablet& tablet : held->tablets()) {
    if (!Includes(tablet.members, stand_in) || !tablet.IsSettled()) continue;
    for (int i = 0; pool.Room() > kBudget / 3; ++i) {
      const std::string key = KeyIn(tablet.slots.last, std::to_string(i));
      if (s.Await(s.console.Send({"SET", key, std::string(10'000, 'v')})) != "+OK\r\n") break;
    }
  }
  for (int i = 100; i < 500; ++i) {
    const std::string key = LongKey(i, kBudget / 400);
    Expect(s.Await(s.console.Send({"SET", key, "1"})) == "+OK\r\n", "tombstones have filled it");
    s.See(s.console.Send({"DEL", key}), ":1");
    s.RunFor(40ms);
  }
}

enum class Strike { kCrash, kReset, kPause };

// A member is struck. Clients fill the server that gets its seat before that learns the size.
class FullFiller {
 public:
  FullFiller(Story& s, Strike strike, const std::function<void()>& once_seated = nullptr)
      : kept_(room::HideLackOfMemory(s)) {
    auto stalled = s.Lose<SlotPull>();
    auto unmeasured = s.Lose<SizeReply>();
    const Tablet before = s.tablet();
    ServerProcess& victim = s.ServerOf(before.members[2]);
    if (strike == Strike::kCrash) s.faults.CrashBeforeAWitness(victim);
    if (strike == Strike::kReset) s.faults.Isolate(victim.host());
    if (strike == Strike::kPause) s.faults.Pause(victim);
    s.AwaitEpochAfter(before.epoch);
    if (strike == Strike::kReset) s.cluster.ActiveCoordinator()->HangUp(before.members[2]);
    node = s.tablet().filling.front();
    if (once_seated) once_seated();
    std::vector<Slot> slots;
    for (const Tablet& tablet : s.cluster.map().tablets()) {
      if (Includes(tablet.members, node) && tablet.IsSettled()) slots.push_back(tablet.slots.last);
    }
    const MemoryPool& pool = s.ServerOf(node).pool();
    ballast.emplace(s, slots, pool.Budget() / 512).FillTo(1);
    Expect(pool.Room() < pool.Budget() / 16, "the server is not full");
    unmeasured.Lift();
    s.RunFor(4s);
  }

  NodeId node;
  std::optional<Ballast> ballast;

 private:
  Obstacle kept_;
};

// A record that was pulled for a read outlives its key's tombstone, and another comes after its own
// has gone.
void DeletionsLeaveAWaitingFillerWithinItsMemory(Story& s) {
  constexpr int kKeys = 1400;
  const auto key = [](int i) { return LongKey(i, 2000); };
  for (int i = 0; i < kKeys; ++i) s.See(s.console.Send({"SET", key(i), "1"}), "+OK");
  FullFiller filler(s, Strike::kCrash);
  const auto count = [&](int i) {
    return s.console.Send(Address::Of(filler.node), {"EXISTS", key(i), key(kKeys - 1 - i)},
                          /*read_only=*/true);
  };
  s.See(count(0), ":2");
  auto late = s.Hold<KeyReply>(200ms, To(filler.node));
  count(1);
  s.RunFor(5ms);
  late.Lift();
  for (int i = 0; i < kKeys * 4 / 10; ++i) {
    s.See(s.console.Send({"DEL", key(i)}), ":1");
    s.RunFor(3ms);
    ExpectWithinBudgets(s);
    if (i > 1) s.See(count(i % 2), ":1");
  }
  s.Saw("fill.gave_up_its_tombstones");
  filler.ballast->Delete(1);
  s.Await("the repair", [&] { return s.tablet().IsSettled(); });
}

// The member that was cut off and the filler are all that two crashes leave.
void ResetConnectionsProveNoCrash(Story& s) {
  constexpr int kKeys = 1400;
  const auto key = [](int i) { return LongKey(i, 2000); };
  for (int i = 0; i < kKeys; ++i) s.See(s.console.Send({"SET", key(i), "1"}), "+OK");
  const Nodes members = s.tablet().members;
  FullFiller filler(s, Strike::kReset);
  for (int i = 0; i < kKeys / 4; ++i) {
    s.See(s.console.Send({"DEL", key(i)}), ":1");
    s.RunFor(3ms);
  }
  s.faults.EndAll();
  s.Crash(members[0]);
  s.Crash(members[1]);
  s.RunFor(2 * kRecoveryBound);
  s.See(s.console.Send({"EXISTS", key(0), key(kKeys - 1)}), ":1");
  filler.ballast->Delete(1);
}

// A member that is only paused may need the filler's tombstones.
template <bool kExpectsEveryDeletion>
void DeleteBesideAPausedMember(Story& s) {
  constexpr int kKeys = 800;
  const auto key = [](int i) { return LongKey(i, 60'000); };
  s.traffic.Hush();
  for (int i = 0; i < kKeys; ++i) s.See(s.console.Send({"SET", key(i), "1"}), "+OK");
  FullFiller filler(s, Strike::kPause);
  const MemoryPool& pool = s.ServerOf(filler.node).pool();
  int deleted = 0;
  while (deleted < kKeys && s.Await(s.console.Send({"DEL", key(deleted)})) == ":1\r\n") {
    ++deleted;
    s.RunFor(1ms);
  }
  Expect(pool.Used() < pool.Budget() + 36 * kMiB, "the filler uses {} bytes", pool.Used());
  Expect(!kExpectsEveryDeletion || deleted == kKeys, "a deletion was refused");
  filler.ballast->Delete(1);
  s.RunFor(1s);
  for (; deleted < kKeys; ++deleted) s.See(s.console.Send({"DEL", key(deleted)}), ":1");
}

// Most keys go, so the filler can end its copy and free their tombstones. But the deletions come
// faster than it hears the new size, or than it pulls.
template <bool kPullsSlowly>
void DeletionsWaitForAFillerThatTheyOutrun(Story& s) {
  constexpr int kKeys = 800;
  const auto key = [slots = s.tablet().slots](int i) {
    return KeyIn(slots.first + i % slots.Size(), fmt::format("{:k<60000}", i));
  };
  s.traffic.Hush();
  for (int i = 0; i < kKeys; ++i) s.See(s.console.Send({"SET", key(i), "1"}), "+OK");
  FullFiller filler(s, Strike::kPause);
  auto late = kPullsSlowly ? s.Hold<SlotChunk>(60ms) : s.Hold<SizeReply>(500ms);
  for (int i = 0; i < kKeys * 19 / 20; ++i) s.See(s.console.Send({"DEL", key(i)}), ":1");
  s.Saw("owner.awaited_an_overrun_member");
  late.Lift();
  s.Await("the repair", [&] { return s.tablet().IsSettled(); });
  filler.ballast->Delete(1);
}

// The filler has these keys, so their deletion gives it memory back.
void AnOverrunFillerLetsItsOwnKeysBeDeleted(Story& s) {
  const auto key = [](int i) { return LongKey(i, 60'000); };
  const auto own = [](int i) { return LongKey(i, 10); };
  s.traffic.Hush();
  for (int i = 0; i < 800; ++i) s.See(s.console.Send({"SET", key(i), "1"}), "+OK");
  FullFiller filler(s, Strike::kPause, [&] {
    for (int i = 0; i < 10; ++i) {
      s.See(s.console.Send({"SET", own(i), std::string(200'000, 'v')}), "+OK");
    }
  });
  int deleted = 0;
  for (; s.Await(s.console.Send({"DEL", key(deleted)})) == ":1\r\n"; ++deleted) s.RunFor(1ms);
  s.Saw("owner.spared_an_overrun_member");
  for (int i = 0; i < 10; ++i) s.See(s.console.Send({"DEL", own(i)}), ":1");
  s.RunFor(1s);
  s.See(s.console.Send({"DEL", key(deleted)}), ":1");
  filler.ballast->Delete(1);
}

enum class Meanwhile { kNothing, kTheRangeGrows, kATakeover };

// Clients fill the target while only the first wave has begun.
template <Meanwhile kMeanwhile>
void AMoveInWavesKeepsItsRoom(Story& s) {
  const auto write = [&](int first, int end) {
    for (int i = first; i < end; ++i) {
      const std::string key = KeyIn(Story::kSlot + i % Story::kSlots.Size(), std::to_string(i));
      s.See(s.console.Send({"SET", key, std::string(4000, 'v')}), "+OK");
    }
  };
  const int early = kMeanwhile == Meanwhile::kTheRangeGrows ? 32 : 400;
  write(0, early);
  s.traffic.Hush();
  s.RunFor(3s);
  const ServerNumber target = s.Outsider();
  auto stalled = s.Lose<SlotPull>();
  s.Move({.slots = Story::kSlots, .to = NameOf(target), .waves = 4});
  s.RunFor(500ms);
  write(early, 400);
  if (kMeanwhile == Meanwhile::kTheRangeGrows) s.RunFor(3s);
  auto unheard = s.Lose<LoadReport>([](auto&) { return kMeanwhile == Meanwhile::kATakeover; });
  if (kMeanwhile == Meanwhile::kATakeover) {
    s.faults.CrashEveryCoordinator();
    s.cluster.StartCoordinator(0);
    s.RunFor(3s);
  }
  room::FillUp(s, s.tablet().Owner());
  unheard.Lift();
  stalled.Lift();
  const auto has_arrived = [&] {
    return s.cluster.IsSettled() &&
           NumberOf(s.cluster.TabletOf(Story::kSlots.last).Owner()) == target;
  };
  s.Await("the last wave", has_arrived, 4s);
  ExpectWithinBudgets(s);
}

void QueuedWavesGiveUpTheRoomOfDeletedKeys(Story& s) {
  const auto key = [](int i) {
    return KeyIn(Story::kSlot + i % Story::kSlots.Size(), std::to_string(i));
  };
  for (int i = 0; i < 400; ++i)
    s.See(s.console.Send({"SET", key(i), std::string(4000, 'v')}), "+OK");
  s.traffic.Hush();
  s.RunFor(3s);
  const ServerNumber target = s.Outsider();
  const auto stalled = s.Lose<SlotPull>();
  s.Move({.slots = Story::kSlots, .to = NameOf(target), .waves = 4});
  s.RunFor(500ms);
  const size_t before = s.cluster.server(target).pool().Queued();
  Expect(before > 0, "no room is kept");
  for (int i = 0; i < 400; ++i) s.See(s.console.Send({"DEL", key(i)}), ":1");
  s.RunFor(3s);
  Expect(s.cluster.TabletOf(Story::kSlots.last).IsQueued(), "the last wave has begun");
  Expect(s.cluster.server(target).pool().Queued() < before / 3, "the room is still kept");
}

// The data is newer than the coordinator's figures, so only a donor's answer can reserve its room.
void FillersWithNoCompleteMemberReserveAtOnce(Story& s) {
  for (int i = 0; i < 20; ++i) {
    s.See(s.console.Send({"SET", LongKey(i), std::string(kBudget / 80, 'v')}), "+OK");
  }
  auto stalled = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.RunFor(100ms);
  for (const NodeId member : s.tablet().members) {
    Expect(s.ServerOf(member).pool().Incoming() > kBudget / 5, "a filler has no reservation");
  }
}

// The simulated network delays each chunk by itself, and the first gap ends a pull.
void ChunksThatComeOutOfOrderAreNotWasted(Story& s) {
  constexpr size_t kKeys = 500;
  for (size_t i = 0; i < kKeys; ++i) s.See(s.console.Send({"SET", LongKey(i), "1"}), "+OK");
  s.world.network.weather.bulk_delay = 5ms;
  size_t sent = 0;
  const auto counting = s.Watch<SlotChunk>([&](const Envelope&, const SlotChunk& chunk) {
    for (const SlotPart& part : chunk.parts) sent += part.records.size();
  });
  s.MoveTo(s.Outsider());
  s.AwaitSettled();
  Expect(sent < 2 * kKeys * 1000, "most chunks were wasted: {} bytes were sent", sent);
}

constexpr Shape kSmallWithDisks{.tablets_per_shard = 8,
                                .chunk_bytes = 32 * kKiB,
                                .memory_budget = kBudget,
                                .disks = true,
                                .backlog_bytes = 64 * kMiB};
constexpr Shape kLarge{
    .tablets_per_shard = 8, .chunk_bytes = 256 * kKiB, .memory_budget = 56 * kMiB};

}  // namespace

std::vector<Script> KnownTombstoneStories() {
  return {{"an-overrun-filler-stops-no-deletion", DeleteBesideAPausedMember<true>, kLarge},
          {"short-lived-keys-do-not-fill-a-small-stand-in",
           ShortLivedKeysDoNotFillASmallStandIn<false>, kSmallWithDisks},
          {"chunks-that-come-out-of-order-are-not-wasted", ChunksThatComeOutOfOrderAreNotWasted}};
}

std::vector<Script> TombstoneStories() {
  const Shape small{.tablets_per_shard = 8, .chunk_bytes = 32 * kKiB, .memory_budget = kBudget};
  return {
      {"short-lived-keys-do-not-fill-a-stand-in", ShortLivedKeysDoNotFillAStandIn, kSmallWithDisks},
      {"a-crowded-stand-in-gets-room-for-its-copy", ShortLivedKeysDoNotFillASmallStandIn<true>,
       kSmallWithDisks},
      {"writes-wait-for-a-move-that-their-tombstones-outrun",
       WritesWaitForAMoveThatTheirTombstonesOutrun, small},
      {"deletions-leave-a-waiting-filler-within-its-memory",
       DeletionsLeaveAWaitingFillerWithinItsMemory, small},
      {"reset-connections-prove-no-crash", ResetConnectionsProveNoCrash, small},
      {"an-overrun-filler-lets-its-own-keys-be-deleted", AnOverrunFillerLetsItsOwnKeysBeDeleted,
       kLarge},
      {"deletions-wait-for-a-filler-that-they-outrun", DeletionsWaitForAFillerThatTheyOutrun<true>,
       kLarge},
      {"deletions-wait-for-a-filler-to-hear-its-size", DeletionsWaitForAFillerThatTheyOutrun<false>,
       kLarge},
      {"a-move-in-waves-keeps-its-room", AMoveInWavesKeepsItsRoom<Meanwhile::kNothing>, small},
      {"queued-waves-keep-room-for-new-keys", AMoveInWavesKeepsItsRoom<Meanwhile::kTheRangeGrows>,
       small},
      {"queued-waves-keep-their-room-in-a-takeover",
       AMoveInWavesKeepsItsRoom<Meanwhile::kATakeover>, small},
      {"queued-waves-give-up-the-room-of-deleted-keys", QueuedWavesGiveUpTheRoomOfDeletedKeys,
       small},
      {"fillers-with-no-complete-member-reserve-at-once", FillersWithNoCompleteMemberReserveAtOnce,
       small},
      {"tombstones-that-must-stay-have-a-bound", DeleteBesideAPausedMember<false>, kLarge}};
}

}  // namespace gimbal::sim
