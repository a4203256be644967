#include "shard/standstill_watch.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

class StandstillWatchTest : public testing::Test, Clock {
 protected:
  // Returns the number of alarms meanwhile.
  int Run(Duration time, int ticks_per_ns) {
    for (; time > 0s; time -= 1ms) {
      now_ += 1ms;
      ticks_ += ticks_per_ns * (1ms / 1ns);
      watch_.Check(now_);
    }
    return std::exchange(alarms_, 0);
  }
  void StandStill(Duration time) { ticks_ += 3 * (time / 1ns); }
  void Leap(Duration time) { now_ += time; }

 private:
  Instant Now() const override { return now_; }
  WallMs WallNow() const override { return 0; }
  uint64_t Ticks() const override { return ticks_; }

  Instant now_{1h};
  uint64_t ticks_ = 0;
  int alarms_ = 0;
  StandstillWatch watch_{*this, [this](Duration) { ++alarms_; }};
};

TEST_F(StandstillWatchTest, ALongStandstillHidesNoLaterOne) {
  EXPECT_EQ(Run(2s, 3), 0);
  for (const Duration time : {Duration(1h), Duration(15ms)}) {
    StandStill(time);
    EXPECT_EQ(Run(300ms, 3), 1);
  }
}

TEST_F(StandstillWatchTest, OneJustAfterTheStartIsSeen) {
  Run(5ms, 3);
  StandStill(1s);
  EXPECT_EQ(Run(300ms, 3), 1);
}

TEST_F(StandstillWatchTest, ShortStandstillsAddUp) {
  Run(2s, 3);
  int alarms = 0;
  for (int i = 0; i < 3; ++i) {
    StandStill(4ms);
    alarms += Run(10ms, 3);
  }
  EXPECT_EQ(alarms, 1);
}

TEST_F(StandstillWatchTest, ALeapThatTheCounterLacksIsSeen) {
  EXPECT_EQ(Run(2s, 3), 0);
  Leap(25ms);
  EXPECT_EQ(Run(2s, 3), 1);
}

// As after a virtual machine has moved to another host.
TEST_F(StandstillWatchTest, ACounterThatSpeedsUpRaisesAlarmsOnlyForASecond) {
  Run(2s, 3);
  Run(1s, 4);
  EXPECT_EQ(Run(10s, 4), 0);
}

}  // namespace
}  // namespace gimbal
