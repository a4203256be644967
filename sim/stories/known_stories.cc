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
  for (const auto held = s.cluster.SharedMap(); const Tablet& tablet : held->tablets()) {
    BallastIn(s, tablet.slots).FillTo(1);
  }
  undecided.Lift();
  unmeasured.Lift();
  stalled.Lift();
  s.Await(
      "the move to end", [&] { return s.cluster.IsSettled(); }, 60s);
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

void AGrantedCopyIsNotStoppedByMuchGarbage(Story& s);

std::vector<Script> KnownStories() {
  const Shape small{.chunk_bytes = 32 * 1024, .memory_budget = kBudget};
  return {
      {"a-granted-copy-is-not-stopped-by-much-garbage", AGrantedCopyIsNotStoppedByMuchGarbage,
       small},
      {"a-server-that-is-cut-off-names-no-replaced-owner", AServerThatIsCutOffNamesNoReplacedOwner},
      {"donors-give-up-the-memory-that-a-move-needs", DonorsGiveUpTheMemoryThatAMoveNeeds, small}};
}

}  // namespace gimbal::sim
