#include "shard/request_deadlines.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

class RequestDeadlinesTest : public testing::Test, public Clock {
 protected:
  Instant Now() const override { return now_; }
  WallMs WallNow() const override { return 0; }

  void Block(Duration time, int times = 1) {
    for (int i = 0; i < times; ++i) {
      deadlines_.SetBlocked(true, *this);
      now_ += time;
      deadlines_.SetBlocked(false, *this);
    }
  }

  Instant now_{1h};
  RequestDeadlines deadlines_;
};

TEST_F(RequestDeadlinesTest, BlocksJustShortOfAnOrdinaryWaitCountOnlyOnceInputIsOverdue) {
  Block(99ms, 20);
  EXPECT_FALSE(deadlines_.HavePassed(*this));
  Block(900ms);
  Block(10ms, 200);
  EXPECT_FALSE(deadlines_.HavePassed(*this)) << "the pipeline is making progress";
  Block(99ms, 8);
  EXPECT_TRUE(deadlines_.HavePassed(*this));
}

TEST_F(RequestDeadlinesTest, AWholeHoldAfterManyShortBlocksLeavesNoOrdinaryWait) {
  for (const int short_blocks : {1, 8}) {
    now_ += 10s;
    Block(50ms, short_blocks);
    deadlines_.SetBlocked(true, *this);
    now_ += kHoldMax;
    deadlines_.NoteTimeOut();
    deadlines_.SetBlocked(false, *this);
    EXPECT_EQ(deadlines_.HavePassed(*this), short_blocks == 8);
  }
}

}  // namespace
}  // namespace gimbal
