#include "coordinator/decide/cut.h"

#include <gtest/gtest.h>

namespace gimbal::coordination {
namespace {

Version VersionIn(uint32_t epoch, uint64_t sequence) {
  return Version{static_cast<uint64_t>(StartOf(Epoch{epoch})) + sequence};
}

HeldSpan CopyAt(uint64_t server, Span span) {
  span.reach = std::max(span.through, span.log_end);
  return {NodeId{ServerId{server}}, span};
}

TEST(Cuts, ARunningServerOfAnOlderEpochDoesNotMakeDisksCurrent) {
  const Tablet tablet{.slots = {0, 0}, .epoch = Epoch{3}};
  const HeldSpan spans[] = {
      CopyAt(1, {.slots = {0, 0}, .installed = Epoch{2}, .through = VersionIn(2, 0)}),
      CopyAt(
          2,
          {.slots = {0, 0}, .installed = Epoch{3}, .through = VersionIn(1, 5), .saved_at = 1000})};
  const std::vector<Cut> cuts = ChooseCuts(tablet, spans);
  ASSERT_EQ(cuts.size(), 1);
  EXPECT_EQ(cuts[0].version, VersionIn(2, 0));
  EXPECT_EQ(cuts[0].saved_at, 1000);
}

TEST(Cuts, ALostEpochMayHaveInheritedTheLongestOfTheWholeLogs) {
  const HeldSpan spans[] = {CopyAt(1, {.slots = {0, 0},
                                       .installed = Epoch{2},
                                       .through = VersionIn(2, 1),
                                       .has_whole_log = true}),
                            CopyAt(2, {.slots = {0, 0},
                                       .installed = Epoch{2},
                                       .through = VersionIn(2, 1),
                                       .log_end = VersionIn(2, 4),
                                       .has_whole_log = true})};
  const auto cut_after = [&](uint32_t last) {
    Tablet tablet{.slots = {0, 0}, .epoch = Epoch{last + 1}, .history = {{{0, 0}, Epoch{last}}}};
    tablet.frozen = true;
    return ChooseCuts(tablet, spans).front().version;
  };
  EXPECT_EQ(cut_after(2), VersionIn(2, 1));
  EXPECT_EQ(cut_after(3), VersionIn(2, 4));
}

TEST(Cuts, AnEntryPendingForOneSlotShowsThatTheOthersOfItsLogMissedNothing) {
  const Tablet tablet{
      .slots = {0, 3}, .epoch = Epoch{3}, .history = {{{0, 2}, Epoch{2}}, {{3, 3}, Epoch{2}}}};
  const auto copy = [](Slot slot, uint64_t commit, Version log_end = {}) {
    return CopyAt(1, {.slots = {slot, slot},
                      .installed = Epoch{2},
                      .through = VersionIn(2, commit),
                      .log_end = log_end,
                      .saved_at = 1000});
  };
  const HeldSpan spans[] = {copy(0, 4, VersionIn(2, 5)), copy(1, 4), copy(2, 3), copy(3, 4)};
  const std::vector<Cut> cuts = ChooseCuts(tablet, spans);
  ASSERT_EQ(cuts.size(), 4);
  EXPECT_EQ(cuts[1].version, VersionIn(2, 4));
  EXPECT_EQ(cuts[1].unwritten_through, VersionIn(2, 5));
  EXPECT_EQ(cuts[2].unwritten_through, Version{}) << "its copy is from another moment";
  EXPECT_EQ(cuts[3].unwritten_through, Version{}) << "it had another log";
}

}  // namespace
}  // namespace gimbal::coordination
