// What a member that is filling may take of its server's memory.

#include <algorithm>

#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

constexpr uint64_t kBudget = 4 << 20;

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

void FillUp(Story& s, NodeId member) {
  for (const Tablet& tablet : s.cluster.SharedMap()->tablets()) {
    if (Includes(tablet.members, member) && tablet.IsSettled()) {
      Ballast(s, {tablet.slots.last}, 1000).FillTo(1);
    }
  }
  Expect(s.ServerOf(member).pool().Room() < kBudget / 100, "the server is not full");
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

}  // namespace

std::vector<Script> RoomStories() {
  const Shape small{.chunk_bytes = 32 * 1024, .memory_budget = kBudget};
  return {{"a-move-keeps-the-room-for-its-tombstones", AMoveKeepsTheRoomForItsTombstones, small},
          {"a-full-filler-gets-rid-of-its-tombstones", AFullFillerGetsRidOfItsTombstones, small}};
}

}  // namespace gimbal::sim
