#include "node/server/busyness.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

class BusynessTest : public testing::Test {
 protected:
  void Run(int turns, Duration waiting, Duration working) {
    for (int i = 0; i < turns; ++i) busyness_.NoteTurn(now_ += waiting + working, working);
  }

  Instant now_ = Instant{} + 1h;
  Busyness busyness_;
};

TEST_F(BusynessTest, GoesByTimeAndNotByTurns) {
  for (int i = 0; i < 100; ++i) {
    Run(10, 2us, 0us);
    Run(1, 0us, 80us);
  }
  EXPECT_TRUE(busyness_.IsHigh());
  Run(200, 40us, 40us);
  EXPECT_FALSE(busyness_.IsHigh());
}

TEST_F(BusynessTest, IgnoresOneLongTurnAndForgetsInOneSleep) {
  Run(1, 0us, 500us);
  EXPECT_FALSE(busyness_.IsHigh());
  Run(50, 0us, 200us);
  EXPECT_TRUE(busyness_.IsHigh());
  Run(1, 10ms, 20us);
  EXPECT_FALSE(busyness_.IsHigh());
}

}  // namespace
}  // namespace gimbal
