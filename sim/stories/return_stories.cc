// A member that comes back from a pause while its replacement is still filling.

#include <algorithm>
#include <set>

#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

constexpr int kOldRecords = 100;
constexpr size_t kOldValueBytes = 200;

void WriteOldRecords(Story& s) {
  for (int i = 0; i < kOldRecords; ++i) {
    s.See(fmt::format("SET old-{} {}", i, std::string(kOldValueBytes, 'x')), "+OK");
  }
}

// Its replacement gets nothing for as long as the result is kept.
Obstacle SendAway(Story& s, NodeId member) {
  s.Pause(member);
  return s.Lose<SlotChunk>([member](const Envelope& envelope) { return envelope.to != member; });
}

void AwaitRecall(Story& s, NodeId member) {
  s.faults.EndAll();
  s.Await("the member to get its seat back",
          [&] { return Includes(s.tablet().members, member) && s.tablet().started; });
}

void AwaitCaughtUp(Story& s, NodeId member) {
  s.Await("the tablet to settle", [&] { return s.tablet().IsSettled(); });
  Expect(Includes(s.tablet().members, member), "the member has lost its seat again");
}

template <size_t kMember>
void OnlyWhatWasMissedIsCopied(Story& s) {
  WriteOldRecords(s);
  const NodeId away = s.tablet().members[kMember];
  const Epoch epoch = s.tablet().epoch;
  const auto stalled = SendAway(s, away);
  // It is in flight at the pause.
  s.BeginAt(s.tablet().Owner(), "DEL old-9");
  s.AwaitEpochAfter(epoch);
  s.See("DEL old-0", ":1");
  s.See("SET old-1 new", "+OK");
  s.See("SET fresh new", "+OK");

  // The simulated links reorder, so some parts are sent several times.
  std::set<std::string> parts;
  const auto meter = s.Watch<SlotChunk>([&](const Envelope& envelope, const SlotChunk& chunk) {
    for (const SlotPart& part : chunk.parts) {
      if (envelope.to == away && part.slot == Story::kSlot) parts.emplace(part.records);
    }
  });
  AwaitRecall(s, away);
  AwaitCaughtUp(s, away);
  s.Saw("copy.folded_into_an_older_one");
  size_t copied = 0;
  for (const std::string& part : parts) copied += part.size();
  Expect(copied < 2 * kOldValueBytes, "{} bytes were copied", copied);
  s.See(s.BeginAt(away, "GET old-0"), Story::kNil);
  s.See(s.BeginAt(away, "GET old-1"), "new");
  s.See(s.BeginAt(away, "GET old-2"), "$200");
  s.See(s.BeginAt(away, "GET fresh"), "new");
}

void DeleteOldRecords(Story& s) {
  for (int i = 1; i < kOldRecords; ++i) s.See(fmt::format("DEL old-{}", i), ":1");
}

void TooManyDeletionsMeanAFullCopy(Story& s) {
  WriteOldRecords(s);
  const NodeId away = s.tablet().members[1];
  const Epoch epoch = s.tablet().epoch;
  const auto stalled = SendAway(s, away);
  s.AwaitEpochAfter(epoch);
  DeleteOldRecords(s);
  s.Saw("copy.gave_up_its_horizon");
  AwaitRecall(s, away);
  AwaitCaughtUp(s, away);
  s.See(s.BeginAt(away, "GET old-0"), "$200");
  s.See(s.BeginAt(away, "GET old-1"), Story::kNil);
}

// It does not wait for the map to say that the tablet has settled.
void AnOldCopyGoesOnceItsSlotIsComplete(Story& s) {
  WriteOldRecords(s);
  const NodeId away = s.tablet().members[1];
  const Epoch epoch = s.tablet().epoch;
  const auto stalled = SendAway(s, away);
  s.AwaitEpochAfter(epoch);
  DeleteOldRecords(s);
  const SlotState& state = s.cluster.ShardOf(away).tablets().slots()[Story::kSlot];
  const uint64_t old_copy = state.copy->id;
  s.faults.EndAll();
  const auto is_replaced = [&] { return state.copy->id != old_copy && state.copy->IsComplete(); };
  Expect(s.RunUntil(is_replaced, 30s), "the slot was not copied whole");
  Expect(state.copy->older == nullptr, "the member holds the slot twice");
  AwaitCaughtUp(s, away);
}

void ASweepBeginsAgainWhenItsHorizonGoes(Story& s) {
  s.See("SET untouched " + std::string(300, 'x'), "+OK");
  WriteOldRecords(s);
  const NodeId away = s.tablet().members[1];
  const Epoch epoch = s.tablet().epoch;
  const auto stalled = SendAway(s, away);
  s.AwaitEpochAfter(epoch);
  WriteOldRecords(s);
  // Slowly, so that the deletions fall between two of the sweep's pulls.
  bool midway = false;
  auto held = s.Hold<SlotPull>(200ms, [&](const Envelope& envelope) {
    const SlotAsk& ask = envelope.As<SlotPull>()->asks.front();
    const bool goes_on = ask.slot == Story::kSlot && ask.cursor.after != Version{};
    midway |= goes_on;
    return goes_on;
  });
  s.faults.EndAll();
  Expect(s.RunUntil([&] { return midway; }, 10s), "no sweep took two pulls");
  DeleteOldRecords(s);
  held.Lift();
  AwaitCaughtUp(s, away);
  s.See(s.BeginAt(away, "GET untouched"), "$300");
}

void AMemberThatKeepsLeavingIsRecalledOnce(Story& s) {
  const NodeId away = s.tablet().members[1];
  auto stalled = s.Lose<SlotChunk>();
  const auto leave = [&] {
    const Epoch epoch = s.tablet().epoch;
    s.Pause(away);
    s.AwaitEpochAfter(epoch);
  };
  leave();
  AwaitRecall(s, away);
  leave();
  const Epoch epoch = s.tablet().epoch;
  s.faults.EndAll();
  s.RunFor(3s);
  Expect(s.tablet().epoch == epoch, "the members changed again");
}

void ABlipCopiesNothingAndRestoresTheLayout(Story& s) {
  WriteOldRecords(s);
  const std::vector<Tablet> before = s.cluster.map().tablets();
  const NodeId away = s.tablet().Owner();
  size_t copied = 0;
  const auto meter = s.Watch<SlotChunk>([&](const Envelope& envelope, const SlotChunk&) {
    if (envelope.to != away) ++copied;
  });
  s.Pause(away);
  s.RunFor(2s);
  s.See("SET old-1 new", "+OK");
  AwaitRecall(s, away);
  s.AwaitSettled();
  Expect(copied == 0, "the replacements were sent {} chunks", copied);
  Expect(
      std::ranges::equal(before, s.cluster.map().tablets(), {}, &Tablet::members, &Tablet::members),
      "the layout has changed");
  s.See(s.BeginAt(away, "GET old-1"), "new");
}

void ALastCopyIsRepairedWithoutWaiting(Story& s) {
  WriteOldRecords(s);
  const Nodes before = s.tablet().members;
  s.Pause(before[1]);
  s.RunFor(500ms);
  Expect(s.tablet().AwaitsAnAbsentee(), "the first repair does not wait");
  s.Pause(before[2]);
  s.Await(
      "the repair", [&] { return s.tablet().IsSettled(); }, 2s);
}

void EmptySlotsAreCaughtUpManyAtATime(Story& s) {
  const Tablet before = s.tablet();
  const NodeId away = before.members[1];
  const auto stalled = SendAway(s, away);
  s.AwaitEpochAfter(before.epoch);
  size_t most = 0;
  const auto counter = s.Watch<SlotChunk>([&](const Envelope&, const SlotChunk& chunk) {
    const auto only_changes = [](const SlotPart& part) { return part.next.after != Version{}; };
    most = std::max<size_t>(most, std::ranges::count_if(chunk.parts, only_changes));
  });
  AwaitRecall(s, away);
  AwaitCaughtUp(s, away);
  Expect(most >= 32, "no chunk had more than {} slots", most);
}

// It shares no tablet with the others while it is away, so nothing else would test its links.
void AMemberWithABrokenLinkIsNotRecalled(Story& s) {
  const Tablet before = s.tablet();
  const NodeId away = before.members[1];
  const auto stalled = SendAway(s, away);
  s.AwaitEpochAfter(before.epoch);
  const Epoch epoch = s.tablet().epoch;
  s.faults.EndAll();
  s.faults.Cut(NumberOf(away), NumberOf(before.members[2]));
  s.RunFor(1500ms);
  s.Saw("coordinator.server_returned");
  Expect(s.tablet().epoch == epoch, "the members changed again");
}

}  // namespace

std::vector<Script> ReturnStories() {
  return {{"an-old-copy-goes-once-its-slot-is-complete", AnOldCopyGoesOnceItsSlotIsComplete},
          {"a-member-with-a-broken-link-is-not-recalled", AMemberWithABrokenLinkIsNotRecalled},
          {"empty-slots-are-caught-up-many-at-a-time", EmptySlotsAreCaughtUpManyAtATime},
          {"a-blip-copies-nothing-and-restores-the-layout", ABlipCopiesNothingAndRestoresTheLayout},
          {"a-last-copy-is-repaired-without-waiting", ALastCopyIsRepairedWithoutWaiting},
          {"an-owner-is-sent-only-what-it-missed", OnlyWhatWasMissedIsCopied<0>},
          {"a-backup-is-sent-only-what-it-missed", OnlyWhatWasMissedIsCopied<1>},
          {"a-backup-with-a-disk-is-sent-only-what-it-missed",
           OnlyWhatWasMissedIsCopied<2>,
           {.disks = true}},
          {"too-many-deletions-mean-a-full-copy", TooManyDeletionsMeanAFullCopy},
          {"a-sweep-begins-again-when-its-horizon-goes", ASweepBeginsAgainWhenItsHorizonGoes},
          {"a-member-that-keeps-leaving-is-recalled-once", AMemberThatKeepsLeavingIsRecalledOnce}};
}

}  // namespace gimbal::sim
