#include "store/paging/page_size.h"

#include <gtest/gtest.h>
#include <sys/prctl.h>

#include <ctime>

namespace gimbal {
namespace {

using Need = PageSize::Need;

bool PagesAreSmall() { return prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) != 0; }

bool QuickStep() { return true; }

bool SlowStep() {
  for (const clock_t end = clock() + CLOCKS_PER_SEC / 200; clock() < end;) continue;
  return true;
}

class PageSizeTest : public testing::Test {
 protected:
  void SetUp() override {
    if (prctl(PR_SET_THP_DISABLE, 0, 0, 0, 0) != 0) GTEST_SKIP();
  }
  void TearDown() override { prctl(PR_SET_THP_DISABLE, 0, 0, 0, 0); }
};

TEST_F(PageSizeTest, IsSmallAfterASlowFaultOnlyWhileShardsWouldWait) {
  PageSize size;
  size.Fault(Need::kShortFaults, SlowStep);
  EXPECT_FALSE(PagesAreSmall());
  for (int step = 0; step < 1000; ++step) size.Fault(Need::kShortFaults, QuickStep);
  EXPECT_TRUE(PagesAreSmall()) << "quick small faults say nothing of huge ones";
  size.Fault(Need::kNothing, QuickStep);
  EXPECT_FALSE(PagesAreSmall());
  size.Fault(Need::kShortFaults, QuickStep);
  EXPECT_TRUE(PagesAreSmall()) << "one quick fault is not enough";
}

TEST_F(PageSizeTest, TrustsHugePagesAgainAfterManyQuickFaultsButNotAfterIdleSteps) {
  PageSize size;
  size.Fault(Need::kNothing, SlowStep);
  for (int step = 0; step < 1000; ++step)
    EXPECT_FALSE(size.Fault(Need::kNothing, [] { return false; }));
  size.Fault(Need::kShortFaults, QuickStep);
  EXPECT_TRUE(PagesAreSmall());
  for (int step = 0; step < 1000; ++step) size.Fault(Need::kNothing, QuickStep);
  size.Fault(Need::kShortFaults, QuickStep);
  EXPECT_FALSE(PagesAreSmall());
}

TEST_F(PageSizeTest, IsSmallForSpeedOnlyWhileSmallPagesAreQuicker) {
  PageSize size;
  size.Fault(Need::kSpeed, SlowStep);
  size.Fault(Need::kSpeed, QuickStep);
  EXPECT_TRUE(PagesAreSmall());
  for (int step = 0; step < 10; ++step) size.Fault(Need::kSpeed, SlowStep);
  EXPECT_FALSE(PagesAreSmall());
  size.Fault(Need::kShortFaults, SlowStep);
  EXPECT_TRUE(PagesAreSmall()) << "a shard still waits less for a small page";
}

TEST_F(PageSizeTest, LeavesHugePagesOffIfTheProcessWasStartedSo) {
  prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  PageSize size;
  size.Fault(Need::kShortFaults, SlowStep);
  size.Fault(Need::kShortFaults, QuickStep);
  size.Fault(Need::kNothing, QuickStep);
  EXPECT_TRUE(PagesAreSmall());
}

}  // namespace
}  // namespace gimbal
