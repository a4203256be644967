// What a member that is filling may take of its server's memory.

#include <algorithm>

#include "sim/stories/room_steps.h"
#include "wire/memory_limits.h"

namespace gimbal::sim {
namespace {

using room::FillUp;
using room::kBudget;

// The keys are nearly all of this data, so a tombstone is as large as the record that it deletes.
constexpr int kLongKeys = 1200;

std::string LongKey(SlotRange slots, int number) {
  return KeyIn(slots.first + number % slots.Size(), fmt::format("{:k<1000}", number));
}

void StoreLongKeys(Story& s, SlotRange slots) {
  for (int i = 0; i < kLongKeys; ++i) s.See(s.console.Send({"SET", LongKey(slots, i), "1"}), "+OK");
}

void DeleteLongKeys(Story& s, SlotRange slots, int first, int end) {
  for (int i = first; i < end; ++i) s.See(s.console.Send({"DEL", LongKey(slots, i)}), ":1");
}

// Half of the keys are deleted before clients fill the target, and most of the rest afterwards.
void AMoveKeepsTheRoomForItsTombstones(Story& s) {
  const SlotRange slots{Story::kSlot, Story::kSlot};
  StoreLongKeys(s, slots);
  auto stalled = s.Lose<SlotPull>();
  const NodeId target = s.MoveTo(s.Outsider());
  s.RunFor(100ms);
  DeleteLongKeys(s, slots, 0, kLongKeys / 2);
  s.RunFor(2500ms);
  auto undecided = s.Lose<MapUpdate>();
  FillUp(s, target);
  DeleteLongKeys(s, slots, kLongKeys / 2, kLongKeys - 10);
  ExpectWithinBudgets(s);
  undecided.Lift();
  stalled.Lift();
}

// The move would take a minute. Meanwhile more keys come and go than the target has room for.
void ACappedMoveDoesNotFillItsTargetWithTombstones(Story& s) {
  StoreLongKeys(s, Story::kSlots);
  s.Move({.slots = Story::kSlots, .to = NameOf(s.Outsider()), .rate_max = 20'000});
  s.RunFor(100ms);
  const MemoryPool& pool = s.ServerOf(s.tablet().Owner()).pool();
  for (int i = kLongKeys; i < 5 * kLongKeys; ++i) {
    if (i == 2 * kLongKeys) {
      Expect(pool.Incoming() > kBudget / 8, "the cap has gone although the target has room");
    }
    s.See(s.console.Send({"SET", LongKey(Story::kSlots, i), "1"}), "+OK");
    DeleteLongKeys(s, Story::kSlots, i, i + 1);
    Expect(pool.Room() > kBudget / 64, "tombstones have filled the target");
  }
  s.OrderCancel();
}

// No tombstone goes before all of the slot has come, and at any pace that takes longer than the
// last eighth of the memory lasts.
void ACappedMoveOfALargeSlotDoesNotFillItsTarget(Story& s) {
  const SlotRange slots{Story::kSlot, Story::kSlot};
  for (int i = 0; i < 1000; ++i) {
    s.See(s.console.Send({"SET", LongKey(slots, i), std::string(8000, 'v')}), "+OK");
  }
  s.Move({.slots = slots, .to = NameOf(s.Outsider()), .rate_max = 20'000});
  s.RunFor(1s);
  const MemoryPool& pool = s.ServerOf(s.tablet().Owner()).pool();
  Expect(pool.Incoming() > pool.Budget() / 2, "the cap does not hold");
  for (int i = 0; !s.tablet().IsSettled(); ++i) {
    Expect(i < 10'000, "the move does not end");
    const std::string key = KeyIn(Story::kSlot, fmt::format("{:x<16000}", i));
    s.See(s.console.Send({"SET", key, "1"}), "+OK");
    s.See(s.console.Send({"DEL", key}), ":1");
    Expect(pool.Room() > pool.Budget() / 64, "tombstones have filled the target");
  }
}

// The target fills up before it learns the size, and deletions then take it past its budget. No
// other server can be given its place.
void AFullFillerGetsRidOfItsTombstones(Story& s) {
  StoreLongKeys(s, Story::kSlots);
  auto stalled = s.Lose<SlotPull>();
  auto unmeasured = s.Lose<SizeReply>();
  const NodeId target = s.MoveTo(s.Outsider());
  s.RunFor(50ms);
  auto undecided = s.Lose<MapUpdate>();
  FillUp(s, target);
  unmeasured.Lift();
  s.RunFor(500ms);
  stalled.Lift();
  constexpr int kDeleted = kLongKeys * 97 / 100;
  DeleteLongKeys(s, Story::kSlots, 0, kDeleted);
  const MemoryPool& pool = s.ServerOf(target).pool();
  s.Await(
      "the tombstones to go", [&] { return pool.Used() < kBudget * 1.02; }, 5s);
  s.See(s.console.Send({"EXISTS", LongKey(Story::kSlots, kDeleted - 1)}), ":0");
  s.See(s.console.Send({"EXISTS", LongKey(Story::kSlots, kDeleted)}), ":1");
  undecided.Lift();
}

// Clients fill the target of two moves before it has learned their sizes. It has the room for the
// smaller, and that one's source may need its memory back before the other can go anywhere.
void AFullServerFinishesTheCopyThatReleasesADonor(Story& s) {
  constexpr Slot kSmall = Story::kSlot + 2;
  StoreLongKeys(s, {Story::kSlot, Story::kSlot});
  s.See(s.console.Send({"SET", KeyIn(kSmall, "k"), std::string(8000, 'x')}), "+OK");
  auto stalled = s.Lose<SlotPull>();
  auto unmeasured = s.Lose<SizeReply>();
  const ServerNumber number = s.Outsider();
  for (const Slot slot : {Story::kSlot, kSmall}) {
    s.Move({.slots = {slot, slot}, .to = NameOf(number)});
    s.RunFor(100ms);
  }
  const NodeId target = s.tablet().Owner();
  auto undecided = s.Lose<MapUpdate>();
  FillUp(s, target);
  unmeasured.Lift();
  s.RunFor(500ms);
  stalled.Lift();
  const SlotTable& slots = s.cluster.ShardOf(target).tablets().slots();
  s.Await(
      "the smaller copy", [&] { return slots[kSmall].copy->IsComplete(); }, 7s);
  ExpectWithinBudgets(s);
  undecided.Lift();
}

// The copy is made smaller until it is just granted its room, beside what the full target has
// committed. Some of that room is garbage, and more if keys have been deleted there.
void GrantACopyBesideGarbage(Story& s, int deleted) {
  constexpr int kRecords = 72;
  const std::string value(1000, 'x');
  for (int i = 0; i < kRecords; ++i) s.See(fmt::format("SET record-{} {}", i, value), "+OK");
  auto stalled = s.Lose<SlotPull>();
  auto unmeasured = s.Lose<SizeReply>();
  s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider())});
  s.RunFor(100ms);
  const NodeId target = s.tablet().Owner();
  const Slot own = std::ranges::find_if(s.cluster.map().tablets(), [&](const Tablet& tablet) {
                     return Includes(tablet.members, target) && tablet.IsSettled();
                   })->slots.last;
  const auto key = [&](int i) { return KeyIn(own, fmt::format("garbage-{}", i)); };
  for (int i = 0; i < deleted; ++i) s.See(s.console.Send({"SET", key(i), value}), "+OK");
  auto undecided = s.Lose<MapUpdate>();
  FillUp(s, target);
  unmeasured.Lift();
  s.RunFor(5s);
  for (int i = 0; i < deleted; ++i) s.See(s.console.Send({"DEL", key(i)}), ":1");
  const MemoryPool& pool = s.ServerOf(target).pool();
  for (int i = 0; i < kRecords && pool.Incoming() == 0; ++i) {
    s.See(fmt::format("DEL record-{}", i), ":1");
    s.RunFor(1100ms);
  }
  Expect(pool.Incoming() > 0, "the copy has not been granted its room");
  Expect(pool.Used() + pool.Incoming() > kBudget * kFullnessToFinish - 8 * value.size(),
         "the copy is not at the limit of what is granted");
  stalled.Lift();
  const SlotTable& slots = s.cluster.ShardOf(target).tablets().slots();
  s.Await(
      "the granted copy", [&] { return slots[Story::kSlot].copy->IsComplete(); }, 7s);
  ExpectWithinBudgets(s);
  undecided.Lift();
}

void AGrantedCopyIsNotStoppedByGarbage(Story& s) { GrantACopyBesideGarbage(s, 0); }

void AGrantedCopyIsNotStoppedByMuchGarbage(Story& s) { GrantACopyBesideGarbage(s, 9); }

// No member is complete, so only a donor can tell the size. The target has more than that in newer
// writes, and one tombstone, and still lacks all that the donor has.
void ADonorsSizeJustifiesNoOverdraft(Story& s) {
  const auto write = [&](std::string_view name, int count) {
    for (int i = 0; i < count; ++i) {
      s.See(fmt::format("SET {}-{} {}", name, i, std::string(4000, 'x')), "+OK");
    }
  };
  write("older", 50);
  const ServerNumber number = s.Outsider();
  auto others_stalled =
      s.Lose<SlotPull>([&](const Envelope& pull) { return NumberOf(pull.from) != number; });
  auto stalled = s.Lose<SlotPull>();
  auto unmeasured = s.Lose<SizeReply>();
  s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(number), .new_backups = true});
  s.RunFor(100ms);
  write("newer", 60);
  s.See("DEL older-0", ":1");
  auto undecided = s.Lose<MapUpdate>();
  FillUp(s, s.tablet().Owner());
  unmeasured.Lift();
  s.RunFor(2s);
  stalled.Lift();
  s.RunFor(2s);
  ExpectWithinBudgets(s);
  others_stalled.Lift();
  undecided.Lift();
}

// The members have as much in new keys as the donors have in old ones, and still lack all of those.
void NewKeysUseUpNoReservation(Story& s) {
  const auto write = [&](std::string_view name) {
    for (int i = 0; i < 100; ++i) {
      s.See(fmt::format("SET {}-{} {}", name, i, std::string(4000, 'x')), "+OK");
    }
  };
  write("older");
  auto stalled = s.Lose<SlotPull>();
  s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider()), .new_backups = true});
  s.RunFor(100ms);
  write("newer");
  s.RunFor(5s);
  const NodeId target = s.tablet().Owner();
  auto undecided = s.Lose<MapUpdate>();
  FillUp(s, target);
  stalled.Lift();
  const SlotTable& slots = s.cluster.ShardOf(target).tablets().slots();
  s.Await(
      "the copy", [&] { return slots[Story::kSlot].copy->IsComplete(); }, 7s);
  ExpectWithinBudgets(s);
  undecided.Lift();
}

// The target is taken out of the tablet when it has most of the slot, and is then chosen again.
// Before it pulls anything, it gets `early_writes` by the log.
void InterruptAFill(Story& s, int early_writes) {
  constexpr int kRecords = 300;
  const size_t bytes = s.cluster.shape().memory_budget / 524;
  for (int i = 0; i < kRecords; ++i) {
    s.See(fmt::format("SET record-{} {}", i, std::string(bytes, 'x')), "+OK");
  }
  const ServerNumber target = s.Outsider();
  const MemoryPool& pool = s.cluster.server(target).pool();
  auto stalled = s.Lose<SlotPull>([&](const Envelope& pull) {
    return NumberOf(pull.from) != target || pool.Used() > kRecords * bytes * 8 / 10;
  });
  auto held_back = s.Lose<SlotPull>();
  const NodeId filler = s.MoveTo(target);
  for (int i = kRecords - early_writes; i < kRecords; ++i) {
    s.See(fmt::format("SET record-{} {}", i, std::string(bytes, 'y')), "+OK");
  }
  held_back.Lift();
  s.RunFor(1s);
  s.See("SET record-0 kept", "+OK");
  s.See("DEL record-1", ":1");
  const Epoch epoch = s.tablet().epoch;
  s.Pause(filler);
  s.AwaitEpochAfter(epoch);
  s.See("SET record-2 missed", "+OK");
  s.faults.EndAll();
  s.RunFor(1s);
  if (!Includes(s.tablet().members, filler)) s.MoveTo(target);
  stalled.Lift();
  s.AwaitSettled();
  Expect(Includes(s.tablet().members, filler), "the target has run out of memory");
  s.See("GET record-0", "kept");
  s.See("EXISTS record-1", ":0");
  s.See("GET record-2", "missed");
}

void AnInterruptedFillMakesWayForTheNext(Story& s) { InterruptAFill(s, 0); }

// Its log begins with more that must stay than is looked at in one turn.
void AnInterruptedFillThatBeganWithWritesMakesWay(Story& s) { InterruptAFill(s, 80); }

Ballast BallastIn(Story& s, SlotRange range) {
  std::vector<Slot> slots;
  for (size_t slot = range.first; slot <= range.last; slot += 40) slots.push_back(slot);
  return {s, slots, kBudget / 512};
}

// Clients fill the cluster before a move to new backups has heard its size. The donors then have
// the older half of the slot and the members the newer, so the members must have kept the room for
// both.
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
  for (const auto held = s.cluster.SharedMap(); const Tablet& tablet : held->tablets()) {
    BallastIn(s, tablet.slots).FillTo(1);
  }
  undecided.Lift();
  unmeasured.Lift();
  stalled.Lift();
  s.Await(
      "the move to end", [&] { return s.cluster.IsSettled(); }, 60s);
}

// All servers are over half full, so a filler waits a while for its size, and then goes on without.
void AFillerThatOnlyAwaitsItsSizeIsNotReplaced(Story& s) {
  Ballast ballast = BallastIn(s, kAllSlots);
  ballast.FillTo(0.6);
  s.RunFor(2s);
  auto unmeasured = s.Lose<SizeReply>();
  bool complained = false;
  auto watched = s.Lose<Report>([&](const Envelope& envelope) {
    const Report& report = *envelope.As<Report>();
    complained |= std::ranges::any_of(report.copy_sizes, &CopySize::lacks_memory);
    return false;
  });
  const Tablet before = s.tablet();
  s.Crash(before.members[1]);
  s.AwaitEpochAfter(before.epoch);
  s.AwaitSettled();
  Expect(!complained, "a server with room has said that it lacks memory");
  Expect(!s.HasReached("coordinator.replaced_a_full_member"), "a filler was replaced");
}

// Eight servers cannot hold what ten did. Keys are then deleted from what one of them waits for,
// until it can just finish its own part of the repair.
void ARepairThatCannotEndLeavesEveryServerRoom(Story& s) {
  Ballast ballast = BallastIn(s, kAllSlots);
  ballast.FillTo(0.89);
  s.RunFor(2s);
  const Tablet before = s.tablet();
  s.Crash(before.members[1]);
  s.Crash(before.members[2]);
  s.RunFor(7s);
  Nodes fillers;
  for (const Tablet& tablet : s.cluster.map().tablets()) {
    fillers.insert(fillers.end(), tablet.filling.begin(), tablet.filling.end());
  }
  const NodeId filler =
      std::ranges::min(fillers, {}, [&](NodeId node) { return s.ServerOf(node).pool().Awaited(); });
  const MemoryPool& pool = s.ServerOf(filler).pool();
  for (const auto held = s.cluster.SharedMap(); const Tablet& tablet : held->tablets()) {
    while (Includes(tablet.filling, filler) && pool.Awaited() > 0) {
      const std::vector<std::string> keys = ballast.KeysIn(tablet.slots, 4);
      if (keys.empty()) break;
      for (const std::string& key : keys) {
        ballast.Forget(key);
        s.See(s.console.Send({"DEL", key}), ":1");
      }
      s.RunFor(300ms);
    }
  }
  s.RunFor(2s);
  Expect(ballast.Fullness() > 1, "the repair could end");
  Expect(pool.Room() > kBudget / 100, "a server has given up its room to serve");
  // With the two back it can end, and the server must not hold back any more.
  s.faults.EndAll();
}

// Four servers of ten go. The repair of the first crash fits, and has been granted its room when
// the others come.
void ALostZoneLeavesTheRoomToWrites(Story& s) {
  Ballast ballast = BallastIn(s, kAllSlots);
  ballast.FillTo(0.65);
  s.RunFor(2s);
  auto stalled = s.Lose<SlotChunk>();
  const std::string zone = s.ServerOf(s.tablet().Owner()).info().zone;
  for (ServerProcess& server : s.cluster.servers()) {
    if (server.info().zone != zone) continue;
    s.faults.Crash(server);
    s.RunFor(200ms);
  }
  stalled.Lift();
  s.RunFor(10s);
  size_t room = 0;
  for (const ServerProcess& server : s.cluster.servers()) {
    if (!server.alive()) continue;
    const MemoryPool& pool = server.pool();
    s.world.trace.Note("{} uses {} bytes, and awaits {}", server.name(), pool.Used(),
                       pool.Awaited());
    room += pool.Room();
  }
  Expect(room > 6 * kBudget / 5, "the repair has left only {} bytes for writes", room);
  ballast.ExpectIntact();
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

}  // namespace

std::vector<Script> RoomStories() {
  const Shape small{.chunk_bytes = 32 * 1024, .memory_budget = kBudget};
  return {
      {"an-interrupted-fill-makes-way-for-the-next", AnInterruptedFillMakesWayForTheNext, small},
      {"an-interrupted-fill-that-began-with-writes-makes-way",
       AnInterruptedFillThatBeganWithWritesMakesWay,
       {.chunk_bytes = 32 * 1024, .memory_budget = 4 * kBudget}},
      {"a-filler-that-only-awaits-its-size-is-not-replaced",
       AFillerThatOnlyAwaitsItsSizeIsNotReplaced, small},
      {"a-full-server-finishes-the-copy-that-releases-a-donor",
       AFullServerFinishesTheCopyThatReleasesADonor, small},
      {"a-granted-copy-is-not-stopped-by-garbage", AGrantedCopyIsNotStoppedByGarbage, small},
      {"a-granted-copy-is-not-stopped-by-much-garbage", AGrantedCopyIsNotStoppedByMuchGarbage,
       small},
      {"donors-give-up-the-memory-that-a-move-needs", DonorsGiveUpTheMemoryThatAMoveNeeds, small},
      {"new-keys-use-up-no-reservation", NewKeysUseUpNoReservation, small},
      {"a-lost-zone-leaves-the-room-to-writes",
       ALostZoneLeavesTheRoomToWrites,
       {.zones = 3, .tablets_per_shard = 4, .chunk_bytes = 32 * 1024, .memory_budget = kBudget}},
      {"a-donors-size-justifies-no-overdraft", ADonorsSizeJustifiesNoOverdraft, small},
      {"a-repair-that-cannot-end-leaves-every-server-room",
       ARepairThatCannotEndLeavesEveryServerRoom, small},
      {"a-move-keeps-the-room-for-its-tombstones", AMoveKeepsTheRoomForItsTombstones, small},
      {"a-capped-move-does-not-fill-its-target-with-tombstones",
       ACappedMoveDoesNotFillItsTargetWithTombstones, small},
      {"a-capped-move-of-a-large-slot-does-not-fill-its-target",
       ACappedMoveOfALargeSlotDoesNotFillItsTarget,
       {.chunk_bytes = 32 * 1024, .memory_budget = 4 * kBudget}},
      {"a-member-that-is-restarted-while-it-catches-up-ends",
       AMemberThatIsRestartedWhileItCatchesUpEnds,
       {.chunk_bytes = 32 * 1024, .memory_budget = 4 * kBudget, .disks = true}},
      {"a-full-filler-gets-rid-of-its-tombstones", AFullFillerGetsRidOfItsTombstones, small}};
}

}  // namespace gimbal::sim
