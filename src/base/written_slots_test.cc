#include "base/written_slots.h"

#include <gtest/gtest.h>

#include <random>

namespace gimbal {
namespace {

// Tablets split and merge at random, and some replies come late. A range's version must stay in the
// log of all its slots, since peers take it for committed there.
TEST(WrittenSlots, CoverEveryWriteWithAVersionOfTheirOwnLog) {
  constexpr Slot kSlots = 32;
  std::mt19937 random(1);
  for (int round = 0; round < 500; ++round) {
    WrittenSlots written;
    std::vector<WrittenSlots::Write> writes;
    // In epoch e the tablets have `widths[e]` slots each.
    std::vector<Slot> widths{kSlots, kSlots};
    for (uint64_t sequence = 1; sequence <= 30; ++sequence) {
      if (random() % 5 == 0) widths.push_back(1 << random() % 6);
      const auto epoch =
          static_cast<uint32_t>(widths.size() - (widths.size() > 2 && random() % 4 == 0 ? 2 : 1));
      const auto slot = static_cast<Slot>(random() % kSlots);
      const auto first = static_cast<Slot>(slot - slot % widths[epoch]);
      const Version version{static_cast<uint64_t>(StartOf(Epoch{epoch})) + sequence};
      writes.push_back({slot,
                        {first, static_cast<Slot>(first + widths[epoch] - 1)},
                        Previous(version),
                        version});
      written.Add(writes.back());
    }
    for (const WrittenSlots::Write& write : writes) {
      const auto covers = [&](const WrittenSlots::Range& range) {
        return range.slots.Contains(write.slot) && range.after <= write.after &&
               range.last >= write.last && range.epoch <= EpochOf(write.last);
      };
      ASSERT_EQ(std::ranges::count_if(written.ranges(), covers), 1);
    }
    for (const WrittenSlots::Range& range : written.ranges()) {
      const auto is_its_source = [&](const WrittenSlots::Write& write) {
        return write.last == range.last && write.tablet.Contains(range.slots);
      };
      ASSERT_TRUE(std::ranges::any_of(writes, is_its_source));
    }
  }
}

TEST(WrittenSlots, ACountIsNotTakenForALaterWrite) {
  WrittenSlots written;
  const WrittenSlots::Write write{5, {0, 9}, Version{}, StartOf(Epoch{1})};
  written.Add(write);
  const WrittenSlots::Range asked = written.ranges().front();
  written.Add(write);
  written.NoteDisks(asked, DisksWanted::kAll);
  ASSERT_EQ(written.ranges().size(), 1);
  written.NoteDisks(written.ranges().front(), DisksWanted::kAll);
  EXPECT_TRUE(written.ranges().empty());
}

}  // namespace
}  // namespace gimbal
