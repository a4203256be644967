// Servers that run out of memory.

#include <algorithm>
#include <functional>
#include <iterator>
#include <numeric>
#include <set>

#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

constexpr uint64_t kSmallBudget = 8 << 20;

bool IsAnyOverBudget(Story& s) {
  return std::ranges::any_of(s.cluster.servers(), [](const ServerProcess& server) {
    return server.pool().Used() > kSmallBudget;
  });
}

void OwnersSideBySideKeepToTheBudget(Story& s) {
  const std::string value(200'000, 'x');
  const auto is_over = [&] { return IsAnyOverBudget(s); };
  std::vector<std::string> stored;
  for (size_t before = 1, round = 0; stored.size() != before; ++round) {
    before = stored.size();
    std::vector<std::pair<std::string, Awaited>> writes;
    for (const Tablet& tablet : s.cluster.map().tablets()) {
      for (int i = 0; i < 3; ++i) {
        const std::string key = KeyIn(tablet.slots.last, fmt::format("{}-{}", round, i));
        writes.emplace_back(key, s.console.Send({"SET", key, value}));
      }
    }
    Expect(!s.RunUntil(is_over, 100ms), "a server went over its budget");
    for (const auto& [key, awaited] : writes) {
      const std::string reply = s.Await(awaited);
      Expect(reply.starts_with("+OK") || reply.starts_with("-OOM"), "a write got {}", reply);
      if (reply.starts_with("+OK")) stored.push_back(key);
    }
  }
  s.Saw("owner.claimed_room");
  const size_t held = stored.size() * value.size() * kCopies;
  Expect(held > s.cluster.shape().servers * kSmallBudget * 3 / 4, "refused at {} bytes", held);
  for (const std::string& key : stored) s.See(s.console.Send({"DEL", key}), ":1");
}

// The ONCE record of each deletion is larger than the record that it deletes.
void DeletionsWithOnceKeepToTheBudget(Story& s) {
  constexpr int kKeys = 8000;
  constexpr int kBatch = 200;
  const auto key = [](int i) { return KeyIn(Story::kSlot, std::to_string(i)); };
  Command mset{"MSET"};
  for (int i = 0; i <= kKeys; ++i) mset.insert(mset.end(), {key(i), ""});
  s.See(s.console.Send(mset), "+OK");
  int ballast = kKeys;
  for (const size_t bytes : {200'000, 10'000, 500, 0}) {
    const std::string value(bytes, 'x');
    while (s.Await(s.console.Send({"SET", key(++ballast), value})).starts_with("+OK")) continue;
  }

  int deleted = 0;
  for (int first = 0; first < kKeys; first += kBatch) {
    std::vector<Awaited> replies;
    for (int i = first; i < first + kBatch; ++i) {
      replies.push_back(s.console.Send({"DELV", key(i), "ONCE", "7", std::to_string(i)}));
    }
    for (const Awaited& reply : replies) deleted += s.Await(reply).starts_with(':') ? 1 : 0;
    Expect(!IsAnyOverBudget(s), "a server went over its budget after {} deletions", deleted);
  }
  Expect(deleted > 0, "a full server refused every deletion");
  s.Saw("owner.overdrew_for_a_deletion");
  // Neither of these adds anything, so they need no overdraft.
  s.See(s.console.Send({"DEL", key(kKeys)}), ":1");
  s.See(s.console.Send({"DELV", key(kKeys + 1), "ONCE", "8", "1"}), ":");
}

constexpr size_t kBallastBytesMax = 16'000;

// Spread evenly over the tablets.
Ballast BallastEverywhere(Story& s) {
  std::vector<Slot> slots;
  for (size_t slot = Story::kSlots.last + 1; slot < kSlotCount; slot += 40) slots.push_back(slot);
  return {s, slots, kBallastBytesMax};
}

// Clients fill one server, by writing to the settled tablets that it is a member of.
void FillUp(Story& s, NodeId member) {
  for (const auto held = s.cluster.SharedMap(); const Tablet& tablet : held->tablets()) {
    if (!Includes(tablet.members, member) || !tablet.IsSettled()) continue;
    for (const size_t bytes : {kBallastBytesMax, size_t{1000}}) {
      Ballast(s, {tablet.slots.last}, bytes).FillTo(1);
    }
  }
  Expect(s.ServerOf(member).pool().Room() < kSmallBudget / 100, "the server is not full");
}

// The next owner may have applied the write, so the old one must not say that nobody has.
void AReplacedOwnerThatIsFullRefusesNoRepeat(Story& s) {
  const Tablet before = s.tablet();
  FillUp(s, before.Owner());
  const Command write{"SETV", KeyIn(Story::kSlot, "k"), std::string(200'000, 'x'), "ONCE", "77",
                      "1"};
  s.See(s.console.Send(write), "-OOM");
  s.faults.Isolate(NumberOf(before.Owner()));
  s.AwaitEpochAfter(before.epoch);
  s.See(s.console.Send(Address::Of(before.Owner()), write), "-TRYAGAIN");
}

void AMoveReservesItsRoom(Story& s) {
  Ballast moved(s, {Story::kSlot}, kBallastBytesMax);
  moved.FillTo(0.08);
  auto stalled = s.Lose<SlotChunk>();
  const NodeId target = s.MoveTo(s.Outsider());
  FillUp(s, target);
  stalled.Lift();
  s.AwaitSettled();
  Expect(s.tablet().Owner() == target, "the move was given up");
  moved.ExpectIntact();
  ExpectWithinBudgets(s);
}

// The target fills up before it learns the size, and so gets no reservation.
void AFullOwnerStillReadsAndDeletes(Story& s) {
  Ballast moved(s, {Story::kSlot}, kBallastBytesMax);
  moved.FillTo(0.08);
  const NodeId source = s.tablet().Owner();
  auto stalled = s.Lose<SlotChunk>();
  auto unmeasured = s.Lose<SizeReply>();
  const NodeId target = s.MoveTo(s.Outsider());
  s.RunFor(50ms);
  auto undecided = s.Lose<MapUpdate>();
  FillUp(s, target);
  unmeasured.Lift();
  s.RunFor(500ms);
  stalled.Lift();

  moved.ExpectIntact();
  // These take several replies of a donor, which come in different turns.
  Command command = moved.KeysIn(Story::kSlots, 100);
  command.insert(command.begin(), "EXISTS");
  s.See(s.console.Send(command), ":100");
  command.front() = "DEL";
  s.See(s.console.Send(command), ":100");
  ExpectWithinBudgets(s);
  s.Saw("key_pull.lacked_room");

  undecided.Lift();
  s.AwaitSettled();
  Expect(Includes(s.tablet().members, source), "the source, which has a copy, was passed over");
}

void ANewOwnerKnowsThatItsBackupIsFull(Story& s) {
  FillUp(s, s.tablet().members[1]);
  // An idle claim may hold the last of the room, and the seal would give that back.
  s.RunFor(200ms);
  Ballast(s, {s.tablet().slots.last}, 1000).FillTo(1);
  const auto slow = s.Hold<Ack>(50ms);
  const NodeId target{s.cluster.server(s.Outsider()).info().id, 0};
  s.OrderMove(
      {.slots = Story::kSlots, .to = NameOf(NumberOf(target)), .way = Way::kOwnershipFirst});
  const SlotState& slot = s.cluster.ShardOf(target).tablets().slots()[Story::kSlot];
  Expect(s.RunUntil([&] { return slot.replica != nullptr; }, 1s), "the move did not begin");
  s.See(s.BeginAt(target, "SET large " + std::string(20'000, 'x')), "-OOM");
}

// The owner's later messages say that it claims nothing more, and overtake the entry.
void ABackupKeepsTheRoomForAnEntryOnItsWay(Story& s) {
  constexpr size_t kBytes = 1'000'000;
  const NodeId backup = s.tablet().members[1];
  auto delayed = s.Lose<Append>([&](const Envelope& envelope) {
    const auto is_large = [](const EntryView& entry) { return entry.records.size() > kBytes; };
    return envelope.to == backup && std::ranges::any_of(envelope.As<Append>()->entries, is_large);
  });
  const Awaited write = s.Begin("SET large " + std::string(kBytes, 'x'));
  s.RunFor(300ms);
  const MemoryPool& pool = s.ServerOf(backup).pool();
  Expect(delayed.hits() > 0 && pool.Room() - pool.Unreserved() >= kBytes,
         "the backup has given the room away");
  delayed.Lift();
  s.See(write, "+OK");
}

void RepairLeavesRoomToServe(Story& s) {
  Ballast ballast = BallastEverywhere(s);
  // Eight servers cannot hold what filled ten this far.
  ballast.FillTo(0.83);
  s.Crash(s.tablet().members[0]);
  s.Crash(s.tablet().members[1]);
  ExpectServiceBy(s, s.world.now() + 8s);
  ballast.ExpectIntact();
  s.Saw("fill.waited_for_memory");
}

void LeaveAndReturn(Story& s, NodeId away, const std::function<void()>& meanwhile) {
  const Epoch epoch = s.tablet().epoch;
  const auto stalled = s.Lose<SlotChunk>([&](const Envelope& to) { return to.to != away; });
  s.Pause(away);
  s.AwaitEpochAfter(epoch);
  meanwhile();
  // The others keep no horizon, as after many deletions, so every slot is copied whole.
  const auto whole = s.Lose<SlotPull>([&](const Envelope& envelope) {
    SlotPull pull = *envelope.As<SlotPull>();
    if (std::ranges::all_of(pull.asks, [](const SlotAsk& ask) { return ask.kept == Version{}; })) {
      return false;
    }
    for (SlotAsk& ask : pull.asks) ask.kept = {};
    s.Forge(envelope, pull);
    return true;
  });
  s.faults.EndAll();
  s.AwaitSettled();
  ExpectWithinBudgets(s);
}

void AMemberThatReturnsNeedsNoRoomForTwoCopies(Story& s) {
  Ballast ballast = BallastEverywhere(s);
  ballast.FillTo(0.8);
  LeaveAndReturn(s, s.tablet().members[1], [] {});
}

// It has the room to hold only one or two slots twice, so it must not begin to copy many at once.
void AFullMemberThatReturnsFinishesTheSlotsThatItBegins(Story& s) {
  Ballast ballast = BallastEverywhere(s);
  ballast.FillTo(1);
  LeaveAndReturn(s, s.tablet().members[1], [&] { ballast.Delete(0.1); });
  s.Saw("fill.put_off_a_slot_that_would_not_fit");
}

// Each tablet is a quarter of a server's budget, and no survivor has that much room.
void ACopyIsSplitToFit(Story& s) {
  Ballast ballast = BallastEverywhere(s);
  ballast.FillTo(0.8);
  s.Crash(s.tablet().Owner());
  s.AwaitSettled();
  s.Saw("coordinator.split_a_copy_to_fit");
  ballast.ExpectIntact();
}

// A slot of a third of a server's budget cannot be split, and fits nowhere as things stand.
void CrashWithASlotThatFitsNowhere(Story& s, double fullness = 0.75) {
  Ballast(s, {Story::kSlot}, kBallastBytesMax).FillTo(0.1);
  const auto slots_of = [&](auto is_wanted) {
    std::vector<Slot> slots;
    for (const Tablet& tablet : s.cluster.map().tablets()) {
      if (tablet.slots.Contains(Story::kSlot) || !is_wanted(tablet)) continue;
      for (int slot = tablet.slots.first; slot <= tablet.slots.last; slot += 40) {
        slots.push_back(slot);
      }
    }
    return slots;
  };
  Ballast(s, slots_of([](const Tablet&) { return true; }), kBallastBytesMax).FillTo(fullness);
  // That is an average, so a server that is left with room for the slot is given more.
  const SlotTable& owner = s.cluster.ShardOf(s.tablet().Owner()).tablets().slots();
  const size_t slot_bytes = owner[Story::kSlot].copy->records->NeededBytes();
  for (ServerProcess& server : s.cluster.servers()) {
    const NodeId node{server.info().id, 0};
    if (Includes(s.tablet().members, node)) continue;
    Ballast more(s, slots_of([&](const Tablet& tablet) { return Includes(tablet.members, node); }),
                 kBallastBytesMax);
    for (int round = 0; server.pool().Committed() + slot_bytes <= kSmallBudget; ++round) {
      Expect(round < 100, "{} cannot be filled", server.name());
      more.FillTo(more.Fullness() + 0.001);
    }
  }
  s.Crash(s.tablet().Owner());
}

void OtherCopiesMakeRoomForARepair(Story& s) {
  CrashWithASlotThatFitsNowhere(s);
  s.AwaitSettled();
  s.Saw("coordinator.made_room_for_a_repair");
}

// The silent server may come back, so for a while its repairs reserve room but copy nothing.
void ACopyThatHasNotBegunGivesItsRoomBack(Story& s) {
  std::vector<Slot> slots;
  for (Slot slot = 7; slot < kSlotCount; slot += 40) slots.push_back(slot);
  Ballast(s, slots, kBallastBytesMax).FillTo(0.82);
  s.Crash(s.tablet().Owner());
  const MemoryPool* pool = nullptr;
  NodeId filler;
  s.Await("a server with one copy granted and one waiting", [&] {
    for (const ServerProcess& server : s.cluster.servers()) {
      if (!server.running() || server.pool().Incoming() == 0 || server.pool().Awaited() == 0)
        continue;
      pool = &server.pool();
      filler = {server.info().id, 0};
    }
    return pool != nullptr;
  });
  std::erase_if(slots, [&](Slot slot) {
    const Tablet& tablet = s.cluster.TabletOf(slot);
    return !tablet.IsSettled() || !Includes(tablet.members, filler);
  });
  const Instant began = s.world.now();
  Ballast writes(s, slots, kBallastBytesMax);
  while (pool->Incoming() > 0) {
    Expect(s.world.now() - began < 800ms, "the room is still reserved");
    writes.FillTo(writes.Fullness() + 0.002);
    s.RunFor(5ms);
  }
  writes.Delete(1);
  s.faults.EndAll();
}

// The coordinator has looked for a better place already.
void AStepThatMakesRoomDoesNotWaitForItsGrant(Story& s) {
  CrashWithASlotThatFitsNowhere(s, /*fullness=*/0.8);
  s.AwaitMark("coordinator.made_room_for_a_repair");
  const auto is_stepping = [&] {
    return std::ranges::any_of(s.cluster.map().tablets(), &Tablet::IsBalancing);
  };
  s.Await("the step to begin", is_stepping);
  Expect(s.RunUntil([&] { return !is_stepping(); }, 3s), "the step has waited");
}

// A newcomer may be cut off from the old owner, and could then not serve until a lease has run out.
void AnOwnerThatMakesRoomHandsOverToABackup(Story& s) {
  CrashWithASlotThatFitsNowhere(s);
  s.AwaitEpochAfter(s.tablet().epoch);
  // The filler is made the owner of the copies that it could give away. Those of the tablets that
  // the crash has put under repair join them as they settle.
  const NodeId filler = s.tablet().filling.front();
  std::vector<Tablet> owned;
  const auto is_new = [&](const Tablet& tablet) {
    return tablet.IsSettled() && Includes(tablet.members, filler) &&
           std::ranges::none_of(owned, [&](const Tablet& known) {
             return known.slots.Contains(tablet.slots.first);
           });
  };
  const Instant start = s.world.now();
  while (!s.HasReached("coordinator.made_room_for_a_repair")) {
    const auto map = s.cluster.SharedMap();
    for (const Tablet& tablet : map->tablets()) {
      if (!is_new(tablet)) continue;
      owned.push_back(tablet);
      if (tablet.Owner() == filler) continue;
      s.OrderMove({.slots = tablet.slots, .to = NameOf(NumberOf(filler))});
    }
    s.Await("room to be made, or another repair to end", [&] {
      return s.HasReached("coordinator.made_room_for_a_repair") ||
             std::ranges::any_of(s.cluster.map().tablets(), is_new);
    });
  }
  s.AwaitSettled();
  Expect(s.world.now() - start <= 30s, "the repair took over 30 s");

  bool an_owner_left = false;
  for (const Tablet& before : owned) {
    for (const Tablet& after : s.cluster.map().Overlapping(before.slots)) {
      an_owner_left |= !Includes(after.members, filler);
      Expect(Includes(before.members, after.Owner()), "a newcomer took over slot {}",
             after.slots.first);
    }
  }
  Expect(an_owner_left, "no owner had to make room");
}

// It has no room for a second copy of any slot, and needs none, since it missed next to nothing.
void AFullMemberThatReturnsIsSentOnlyTheChanges(Story& s) {
  const NodeId away = s.tablet().members[1];
  std::vector<Slot> slots(8);
  std::iota(slots.begin(), slots.end(), Story::kSlots.last + 1);
  Ballast(s, slots, kBallastBytesMax / 4).FillTo(0.285);
  const Epoch epoch = s.tablet().epoch;
  const auto stalled = s.Lose<SlotChunk>([&](const Envelope& to) { return to.to != away; });
  s.Pause(away);
  s.AwaitEpochAfter(epoch);
  // The changes of each slot take several chunks.
  for (const Slot slot : slots) {
    for (const std::string_view name : {"a", "b", "c"}) {
      s.See(s.console.Send({"SET", KeyIn(slot, name), std::string(1000, 'x')}), "+OK");
    }
  }
  s.faults.EndAll();
  s.AwaitSettled();
  s.Saw("donor.sent_only_changes");
  Expect(!s.HasReached("coordinator.replaced_a_full_member"), "it was taken to lack memory");
}

// A holder that is itself incomplete does not answer, and a fill that hears nothing for long goes
// on without a reservation.
void EveryFillAsksEveryHolderForItsSize(Story& s) {
  const ServerNumber target = s.Outsider();
  const auto stalled = s.Lose<SlotChunk>();
  for (const Slot slot : {Story::kSlot, Slot{Story::kSlot + 2}}) {
    s.Move({.slots = {slot, slot}, .to = NameOf(target)});
    s.RunFor(100ms);
  }
  std::set<std::pair<Slot, NodeId>> asked;
  const auto watch = s.Watch<SizeQuery>([&](const Envelope& envelope, const SizeQuery& query) {
    asked.emplace(query.tablet.slots.first, envelope.to);
  });
  s.RunFor(2500ms);
  Expect(asked.size() == 4, "two fills asked two backups in {} ways", asked.size());
}

// The donors of the part that has arrived may hold the only memory that the other part could get.
void APartOfAMoveDoesNotWaitForOneThatLacksMemory(Story& s) {
  const Slot last = s.tablet().slots.last;
  const SlotRange slots{last, static_cast<Slot>(last + 1)};
  ServerNumber target = s.Outsider();
  while (std::ranges::count(s.cluster.TabletOf(slots.last).members, target, NumberOf) > 0) {
    target = s.Outsider();
  }
  const auto stalled = s.Lose<SlotPull>([&](const Envelope& envelope) {
    return envelope.As<SlotPull>()->asks.front().slot == slots.last;
  });
  const auto too_large = s.Lose<SizeReply>([&](const Envelope& envelope) {
    const SizeReply& reply = *envelope.As<SizeReply>();
    if (reply.tablet.slots.first != slots.last || reply.bytes > kSmallBudget) return false;
    s.Forge(envelope, SizeReply{reply.tablet, 2 * kSmallBudget});
    return true;
  });
  s.Move({.slots = slots, .to = NameOf(target), .way = Way::kThroughBackups});
  s.Await(
      "the first part to settle", [&] { return s.cluster.TabletOf(last).IsSettled(); }, 3s);
}

// Restarted servers are full of the copies that they loaded, and only one complete copy is left, so
// they keep those. Unless the coordinator knows of them, it finds no room for the repairs.
void ServersThatAreFullOfLoadedCopiesTakeThemBack(Story& s) {
  Ballast ballast = BallastEverywhere(s);
  ballast.FillTo(0.85);
  s.RunFor(1s);
  const Tablet before = s.tablet();
  auto stalled = s.Lose<SlotChunk>();
  s.Crash(before.members[1]);
  s.Crash(before.members[2]);
  s.AwaitEpochAfter(before.epoch);
  uint64_t reported = 0;
  const auto watch = s.Watch<Report>([&](const Envelope& envelope, const Report& report) {
    if (NumberOf(envelope.from) != NumberOf(before.members[1])) return;
    for (const CopySize& size : report.copy_sizes) {
      if (size.tablet.slots.Contains(Story::kSlot)) reported = std::max(reported, size.bytes_held);
    }
  });
  s.faults.EndAll();
  s.RunFor(300ms);
  Expect(reported > kSmallBudget / 10, "the coordinator does not know of the loaded copy");
  stalled.Lift();
  s.AwaitSettled();
  ballast.ExpectIntact();
}

}  // namespace

std::vector<Script> MemoryStories() {
  const Shape small{.chunk_bytes = 32 * 1024, .memory_budget = kSmallBudget};
  Shape finer = small;
  finer.tablets_per_shard = 4;
  return {{"servers-that-are-full-of-loaded-copies-take-them-back",
           ServersThatAreFullOfLoadedCopiesTakeThemBack,
           {.chunk_bytes = 32 * 1024, .memory_budget = kSmallBudget, .disks = true}},
          {"a-part-of-a-move-does-not-wait-for-one-that-lacks-memory",
           APartOfAMoveDoesNotWaitForOneThatLacksMemory, small},
          {"every-fill-asks-every-holder-for-its-size", EveryFillAsksEveryHolderForItsSize, small},
          {"a-full-member-that-returns-is-sent-only-the-changes",
           AFullMemberThatReturnsIsSentOnlyTheChanges,
           {.memory_budget = kSmallBudget}},
          {"a-replaced-owner-that-is-full-refuses-no-repeat",
           AReplacedOwnerThatIsFullRefusesNoRepeat, small},
          {"a-move-reserves-its-room", AMoveReservesItsRoom, small},
          {"a-full-owner-still-reads-and-deletes", AFullOwnerStillReadsAndDeletes, small},
          {"a-new-owner-knows-that-its-backup-is-full", ANewOwnerKnowsThatItsBackupIsFull, small},
          {"a-backup-keeps-the-room-for-an-entry-on-its-way", ABackupKeepsTheRoomForAnEntryOnItsWay,
           small},
          {"repair-leaves-room-to-serve", RepairLeavesRoomToServe, small},
          {"a-member-that-returns-needs-no-room-for-two-copies",
           AMemberThatReturnsNeedsNoRoomForTwoCopies, small},
          {"a-full-member-that-returns-finishes-the-slots-that-it-begins",
           AFullMemberThatReturnsFinishesTheSlotsThatItBegins, small},
          {"other-copies-make-room-for-a-repair", OtherCopiesMakeRoomForARepair, small},
          {"a-copy-that-has-not-begun-gives-its-room-back", ACopyThatHasNotBegunGivesItsRoomBack,
           finer},
          {"a-step-that-makes-room-does-not-wait-for-its-grant",
           AStepThatMakesRoomDoesNotWaitForItsGrant, small},
          {"an-owner-that-makes-room-hands-over-to-a-backup",
           AnOwnerThatMakesRoomHandsOverToABackup, small},
          {"a-copy-is-split-to-fit", ACopyIsSplitToFit, small},
          {.name = "owners-side-by-side-keep-to-the-budget",
           .tell = OwnersSideBySideKeepToTheBudget,
           .shape = {.memory_budget = kSmallBudget}},
          {.name = "deletions-with-once-keep-to-the-budget",
           .tell = DeletionsWithOnceKeepToTheBudget,
           .shape = {.memory_budget = kSmallBudget}}};
}

}  // namespace gimbal::sim
