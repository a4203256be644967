// A standby's slot has only states that its source had. The stories play the follower.

#include "command/standby/steps.h"
#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

constexpr std::string_view kReadOnly = "-READONLY";

// Leaves the slot a tablet of its own, since the story's other slots go on taking writes.
void SetApart(Story& s) {
  s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider())});
  s.AwaitSettled();
}

// Terms have numbers from 1. Number 0 promotes it.
void SetTerm(Story& s, int number) {
  const int source = number == 0 ? 0 : 7;
  const int64_t term = number * standby::kTermMin;
  const std::string wanted = fmt::format("*4\r\n:{}\r\n:{}\r\n", source, term);
  for (int i = 0; !s.Do(fmt::format("SLOTROLE k {} {}", source, term)).starts_with(wanted); ++i) {
    Expect(i < 100, "the role has not changed");
    s.RunFor(20ms);
  }
}

std::string Replacing(std::string_view name, std::string_view value, WallMs expires_at = 0) {
  std::string steps(1, static_cast<char>(standby::Step::kReplace));
  AppendRecord({{KeyIn(Story::kSlot, name)}, value, {}, ValueType::kString, expires_at}, steps);
  return steps;
}

// In the first term. `words` are the verb, the position, the version, the load and the piece.
Awaited Follow(Story& s, std::string_view words, std::string steps) {
  Command command = Story::Parse(fmt::format("SLOTFOLLOW k {} {}", standby::kTermMin, words));
  command.push_back(std::move(steps));
  command.emplace_back();
  return s.console.Send(command);
}

std::string Settling(int term) {
  return fmt::format("SLOTFOLLOW k {} SETTLE", term * standby::kTermMin);
}

std::string At(uint64_t position, standby::Progress progress = standby::Progress::kSettled) {
  return fmt::format("*2\r\n:{}\r\n:{}\r\n", position, static_cast<int>(progress));
}

void AStandbyRefusesWrites(Story& s) {
  SetApart(s);
  s.See("SLOTROLE k 1 1", "-ERR");
  s.See("ONCE 1 1 0 INCR n", ":1");
  SetTerm(s, 1);
  s.See("SET k 1", kReadOnly);
  s.See("ONCE 1 1 0 INCR n", ":1");
  s.See("ONCE 1 2 0 INCR n", kReadOnly);
  s.Crash(s.tablet().Owner());
  s.AwaitSettled();
  s.See("DEL n", kReadOnly);
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  s.See("SET k 1", kReadOnly);
  s.See("GET n", "1");
  SetTerm(s, 0);
  s.See(Follow(s, "WHOLE 0 5 1 0", ""), "-NOTSTANDBY");
  s.See("INCR n", ":2");
}

void AStandbyTakesEachWriteOnce(Story& s) {
  SetApart(s);
  SetTerm(s, 1);
  s.See(Follow(s, "WHOLE 0 5 1 0", Replacing("k", "a")), At(5));
  s.See(Follow(s, "NEXT 5 6 1 0", Replacing("k", "b")), At(6));
  s.See(Follow(s, "NEXT 6 7 1 0", Replacing("k", "c")), At(7));
  s.Crash(s.tablet().Owner());
  s.AwaitSettled();
  s.See(Follow(s, "NEXT 5 6 1 0", Replacing("k", "b")), At(7));
  s.See("GET k", "c");

  const auto high = static_cast<uint64_t>(StartOf(Epoch{1000}));
  s.See(Follow(s, fmt::format("NEXT 7 {} 1 0", high), Replacing("k", "d")), At(high));
  Expect(s.tablet().epoch > Epoch{1000}, "its versions are below the source's");

  SetTerm(s, 0);
  s.See("SET k own", "+OK");
  SetTerm(s, 2);
  s.See(Settling(2), At(0));
  SetTerm(s, 0);
}

void AStandbyShowsALargeWriteAtOnce(Story& s) {
  constexpr auto kUnsettled = standby::Progress::kUnsettled;
  SetApart(s);
  s.See("SET old 1", "+OK");
  SetTerm(s, 1);
  s.See(Follow(s, "STAGE 0 5 9 0", Replacing("a", "new")), At(0, kUnsettled));
  s.See("GET old", "1");
  s.See("GET a", Story::kNil);
  s.See(Follow(s, "WHOLE 0 5 9 1", Replacing("b", "new")), At(5, kUnsettled));
  s.See(Settling(1), At(5, kUnsettled));
  s.See(Settling(1), At(5, kUnsettled));
  auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  for (const NodeId member : Nodes(s.tablet().members)) {
    s.See(s.BeginAt(member, "GET b"), "-TRYAGAIN");
  }
  bulk.Lift();
  // A promotion ends it without the follower.
  SetTerm(s, 2);
  s.See(Settling(2), At(0));
  s.See("GET old", Story::kNil);
  s.See("GET a", "new");
  s.See("GET b", "new");
  SetTerm(s, 0);
}

// The source may have renewed the key in a write that is still on its way.
void AStandbyExpiresNothingItself(Story& s) {
  SetApart(s);
  SetTerm(s, 1);
  const WallMs soon = s.ServerOf(s.tablet().Owner()).WallNow() + 100;
  s.See(Follow(s, "WHOLE 0 5 1 0", Replacing("k", "a", soon) + Replacing("j", "b", soon)), At(5));
  s.RunFor(5s);
  for (const NodeId member : Nodes(s.tablet().members)) {
    s.See(s.BeginAt(member, "GET k"), Story::kNil);
  }
  std::string renewal(1, static_cast<char>(standby::Step::kPutBytes));
  AppendRecord({{KeyIn(Story::kSlot, "k")}, std::string(8, '\0')}, renewal);
  s.See(Follow(s, "NEXT 5 6 1 0", renewal), At(6));
  s.See("GET k", "a");
  SetTerm(s, 0);
  s.See("GET j", Story::kNil);
}

}  // namespace

std::vector<Script> StandbyStories() {
  return {{"a-standby-refuses-writes", AStandbyRefusesWrites},
          {"a-standby-takes-each-write-once", AStandbyTakesEachWriteOnce},
          {"a-standby-shows-a-large-write-at-once", AStandbyShowsALargeWriteAtOnce, {.shards = 2}},
          {"a-standby-expires-nothing-itself", AStandbyExpiresNothingItself}};
}

}  // namespace gimbal::sim
