#include "shard/meters.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

// Runs turns back to back for 100 ms, each on input that has waited for `wait`.
Duration BacklogOf(Duration turn, Duration wait) {
  Meters meters;
  for (Instant now{1h}; now < Instant{1h + 100ms}; now += turn) {
    meters.BeginInput(now - wait);
    meters.EndInput();
    meters.NoteRepliesSent(now, now + turn);
  }
  return meters.backlog_time;
}

TEST(Meters, AShardThatIsNeverIdleHasABacklogOnlyIfItsInputWaits) {
  EXPECT_EQ(BacklogOf(200us, 1ms), 0ms);
  EXPECT_EQ(BacklogOf(200us, 10ms), 100ms);
  EXPECT_EQ(BacklogOf(10ms, 0ms), 100ms);
}

}  // namespace
}  // namespace gimbal
