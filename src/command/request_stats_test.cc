#include "command/request_stats.h"

#include <gtest/gtest.h>

#include <cstddef>

#include "command/table.h"

namespace gimbal {
namespace {

TEST(CommandCounts, HaveRoomForEveryCommand) {
  CommandCounts counts;
  size_t commands = 0;
  for (const CommandGroup& group : CommandTable()) {
    for (const Command& command : group.commands) {
      ASSERT_LT(++commands, CommandCounts::kEntries);
      counts.Of(command).NoteCall();
    }
  }
  EXPECT_EQ(counts.Called().size(), commands);
}

TEST(CommandCounts, EstimateTheTimeFromFewSamplesOfACycle) {
  constexpr int kCalls = 4'000'000;
  CommandCounts::Entry entry;
  Duration truth{};
  int samples = 0;
  for (int i = 0; i < kCalls; ++i) {
    const Duration took = i % 8 == 0 ? 9us : 1us;
    truth += took;
    if (entry.IsSampleDue()) {
      entry.NoteSample(took);
      ++samples;
    }
    entry.NoteCall();
  }
  EXPECT_LT(samples, kCalls / 100);
  EXPECT_NEAR(Seconds(entry.time) / Seconds(truth), 1, 0.05);
}

}  // namespace
}  // namespace gimbal
