// A write is charged for what it adds.

#include "sim/stories/room_steps.h"

namespace gimbal::sim {
namespace {

// Sends them all at once.
void Overwrite(Story& s, std::string_view name, size_t bytes, std::string_view expected) {
  std::vector<Awaited> replies(100);
  for (size_t i = 0; i < replies.size(); ++i) {
    replies[i] = s.Begin(fmt::format("SET {}-{} {}", name, i, std::string(bytes, 'y')));
  }
  for (const Awaited& reply : replies) s.See(reply, expected);
}

// The values that shrink leave ten times the garbage that there is room for, so some may have to
// wait for the cleaner.
void AFullServerTakesOverwrites(Story& s) {
  Overwrite(s, "record", 2000, "+OK");
  room::FillUp(s, s.tablet().members[1]);
  for (int round = 0; round < 3; ++round) Overwrite(s, "record", 2000, "+OK");
  int taken = 0;
  for (int i = 0; i < 400; ++i) {
    const std::string value(1999 - i / 100, 'y');
    const std::string reply = s.Await(s.Begin(fmt::format("SET record-{} {}", i % 100, value)));
    Expect(reply.starts_with("+OK") || reply.starts_with("-OOM"), "a write got {}", reply);
    taken += reply.starts_with("+OK") ? 1 : 0;
    if (reply.starts_with("-OOM")) s.RunFor(100ms);
  }
  Expect(taken > 300, "only {} smaller values were taken", taken);
  s.RunFor(100ms);
  ExpectWithinBudgets(s);
  s.See("SET record-0 " + std::string(100'000, 'y'), "-OOM");
}

// The target fills up before it learns the size. It has only the keys that were written since.
void AnOverwriteIsChargedWhereAFillerLacksTheKey(Story& s) {
  Overwrite(s, "older", 5000, "+OK");
  auto stalled = s.Lose<SlotPull>();
  auto unmeasured = s.Lose<SizeReply>();
  const Epoch before = s.tablet().epoch;
  s.Move({.slots = Story::kSlots, .to = NameOf(s.Outsider()), .way = Way::kCopyFirst});
  s.AwaitEpochAfter(before);
  const NodeId target = s.tablet().filling.front();
  Overwrite(s, "newer", 5000, "+OK");
  s.RunFor(200ms);
  auto undecided = s.Lose<MapUpdate>();
  room::FillUp(s, target);
  for (int i = 0; s.Await(s.Begin(fmt::format("SET last-{} {:01000}", i, 0))).starts_with("+OK");)
    ++i;
  Overwrite(s, "newer", 5000, "+OK");
  Overwrite(s, "older", 5000, "-OOM");
  unmeasured.Lift();
  undecided.Lift();
  stalled.Lift();
}

}  // namespace

std::vector<Script> OverwriteStories() {
  const Shape small{.chunk_bytes = 32 * 1024, .memory_budget = room::kBudget};
  return {{"a-full-server-takes-overwrites", AFullServerTakesOverwrites, small},
          {"an-overwrite-is-charged-where-a-filler-lacks-the-key",
           AnOverwriteIsChargedWhereAFillerLacksTheKey, small}};
}

}  // namespace gimbal::sim
