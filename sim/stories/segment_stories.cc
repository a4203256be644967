// Whole copies that travel as segments, and are built apart from the copy that serves.

#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

constexpr SlotRange kOneSlot{Story::kSlot, Story::kSlot};

std::string Numbered(int i, Slot slot = Story::kSlot) { return KeyIn(slot, std::to_string(i)); }

void Set(Story& s, const std::string& key, const std::string& value) {
  s.See(s.console.Send({"SET", key, value}), "+OK");
}

void SetNumbered(Story& s, int keys, const std::string& value) {
  for (int i = 0; i < keys; ++i) Set(s, Numbered(i), value);
}

void SeeNumbered(Story& s, int keys, const std::string& value) {
  for (int i = 0; i < keys; ++i) s.See(s.console.Send({"GET", Numbered(i)}), value);
}

// Each write leaves garbage beside a key that stays, so the cleaner keeps moving those. The relay
// is slow, and many are moved between the listing of their segment and its sending.
void TheCleanerMovesRecordsThatArePinned(Story& s) {
  const auto slot_of = [](int i) -> Slot { return Story::kSlot + i % Story::kSlots.Size(); };
  int kept = 0;
  const auto write = [&] {
    const Slot slot = slot_of(kept);
    const std::string garbage(1000 + kept % 7, 'v');
    s.See(s.console.Send({"MSET", Numbered(kept++, slot), "1", KeyIn(slot, "hot"), garbage}),
          "+OK");
  };
  while (kept < 100) write();
  s.world.network.weather.bulk_delay = 60ms;
  for (int move = 0; move < 6; ++move) {
    s.MoveTo(s.Outsider());
    for (; !s.tablet().IsSettled(); s.RunFor(1ms)) {
      Expect(kept < 20'000, "the moves do not end");
      write();
    }
  }
  s.Saw("store.put_off_a_dead_mark");
  s.Saw("fill.adopted_a_built_slot");
  for (int i = 0; i < kept; ++i) s.See(s.console.Send({"GET", Numbered(i, slot_of(i))}), "1");
}

// The target has so many newer records that merging them takes many slices. Meanwhile those that
// it has merged are written again, with values of the same size.
void AHotSlotIsWrittenWhileItIsMerged(Story& s) {
  constexpr int kKeys = 600;
  s.See("SET old 1", "+OK");
  auto stalled = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  SetNumbered(s, kKeys, std::string(12'000, 'x'));
  stalled.Lift();
  const std::string later(12'000, 'y');
  int written = 0;
  for (; !s.tablet().IsSettled(); ++written) {
    Expect(written < kKeys, "the move does not end");
    Set(s, Numbered(written), later);
  }
  s.Saw("builder.merged_in_slices");
  SeeNumbered(s, written, later);
  s.See("GET old", "1");
}

// A backup that is filling gives the next owner its newer records, and meanwhile becomes complete.
// The rest of that sweep is then in another log, whose first records it has not seen.
void ASweepGoesOnInItsDonorsNewStore(Story& s) {
  constexpr int kKeys = 100;
  SetNumbered(s, kKeys, "old");
  auto stalled = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  for (int i = 0; i < kKeys; ++i) Set(s, Numbered(kKeys + i), std::string(2000, 'x'));
  const NodeId backup = s.tablet().members[1];
  const ServerNumber target = s.Outsider();
  int steps = 0;
  auto others = s.Lose<SlotPull>([&](const Envelope& pull) {
    if (NumberOf(pull.from) != target) return steps < 10;
    const bool sweeps = pull.As<SlotPull>()->asks.front().slot == Story::kSlot;
    steps += pull.to == backup && sweeps ? 1 : 0;
    return pull.to != backup;
  });
  s.Move({.slots = kOneSlot, .to = NameOf(target), .rate_max = 20'000});
  stalled.Lift();
  Expect(s.RunUntil([&] { return steps >= 60; }, 30s), "the sweep did not go on");
  others.Lift();
  s.AwaitSettled();
  SeeNumbered(s, kKeys, "old");
}

// The cleaner copies the whole slot in less time than the capped move sends it.
void AMoveEndsThoughTheCleanerOutrunsIt(Story& s) {
  constexpr int kKeys = 1000;
  SetNumbered(s, kKeys, std::string(200, 'v'));
  s.Move({.slots = kOneSlot, .to = NameOf(s.Outsider()), .rate_max = 20'000});
  s.RunFor(200ms);
  for (int i = 0; !s.tablet().IsSettled(); ++i) {
    Expect(i < kKeys, "the move does not end");
    Set(s, Numbered(i * 389 % kKeys), std::string(201, 'v'));
    s.RunFor(60ms);
  }
  s.Saw("fill.was_outrun_by_the_cleaner");
}

// What has been built is no part of the copy, so the next donor must send it again.
void ADonorCrashesInTheMiddleOfASlot(Story& s) {
  constexpr int kKeys = 400;
  const std::string value(2000, 'v');
  SetNumbered(s, kKeys, value);
  std::optional<NodeId> donor;
  auto second_half = s.Lose<SlotChunk>([&, sent = size_t{0}](const Envelope& envelope) mutable {
    for (const SlotPart& part : envelope.As<SlotChunk>()->parts) sent += part.records.size();
    if (!donor && sent > kKeys * value.size() / 2) donor = envelope.from;
    return donor.has_value();
  });
  s.Move({.slots = kOneSlot, .to = NameOf(s.Outsider())});
  s.Await("half of the slot", [&] { return donor.has_value(); });
  s.Crash(*donor);
  s.See(s.console.Send({"DEL", Numbered(kKeys - 1), Numbered(kKeys - 2)}), ":2");
  second_half.Lift();
  s.AwaitSettled();
  s.Saw("fill.adopted_a_built_slot");
  SeeNumbered(s, kKeys - 2, value);
  s.See(s.console.Send({"GET", Numbered(kKeys - 1)}), Story::kNil);
}

// As one of format 7 does, which knows nothing of segments.
void ASlotIsBuiltFromADonorThatSweepsByHash(Story& s) {
  constexpr int kKeys = 300;
  SetNumbered(s, kKeys, "old");
  const auto unknown = s.Lose<SlotPull>([&](const Envelope& envelope) {
    SlotPull pull = *envelope.As<SlotPull>();
    uint32_t asked = 0;
    for (SlotAsk& ask : pull.asks) asked |= std::exchange(ask.segment_bytes, 0);
    if (asked != 0) s.Forge(envelope, pull);
    return asked != 0;
  });
  s.MoveTo(s.Outsider());
  s.AwaitSettled();
  Expect(unknown.hits() > 0, "nobody asked for segments");
  s.Saw("fill.adopted_a_built_slot");
  SeeNumbered(s, kKeys, "old");
}

// So small that little garbage starts the cleaner.
constexpr Shape kSoonCleaned{.chunk_bytes = 32 * kKiB, .memory_budget = 16 * kMiB};

}  // namespace

std::vector<Script> SegmentStories() {
  return {
      {"the-cleaner-moves-records-that-are-pinned", TheCleanerMovesRecordsThatArePinned,
       kSoonCleaned},
      {"a-hot-slot-is-written-while-it-is-merged", AHotSlotIsWrittenWhileItIsMerged},
      {"a-sweep-goes-on-in-its-donors-new-store", ASweepGoesOnInItsDonorsNewStore},
      {"a-move-ends-though-the-cleaner-outruns-it", AMoveEndsThoughTheCleanerOutrunsIt,
       kSoonCleaned},
      {"a-donor-crashes-in-the-middle-of-a-slot", ADonorCrashesInTheMiddleOfASlot, kSoonCleaned},
      {"a-slot-is-built-from-a-donor-that-sweeps-by-hash", ASlotIsBuiltFromADonorThatSweepsByHash}};
}

}  // namespace gimbal::sim
