#include "store/paging/page_size.h"

#include <gtest/gtest.h>
#include <sys/prctl.h>

#include <ctime>

namespace gimbal {
namespace {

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
  size.Fault(true, SlowStep);
  EXPECT_FALSE(PagesAreSmall());
  for (int step = 0; step < 1000; ++step) size.Fault(true, QuickStep);
  EXPECT_TRUE(PagesAreSmall()) << "quick small faults say nothing of huge ones";
  size.Fault(false, QuickStep);
  EXPECT_FALSE(PagesAreSmall());
  size.Fault(true, QuickStep);
  EXPECT_TRUE(PagesAreSmall()) << "one quick fault is not enough";
}

TEST_F(PageSizeTest, TrustsHugePagesAgainAfterManyQuickFaultsButNotAfterIdleSteps) {
  PageSize size;
  size.Fault(false, SlowStep);
  for (int step = 0; step < 1000; ++step) EXPECT_FALSE(size.Fault(false, [] { return false; }));
  size.Fault(true, QuickStep);
  EXPECT_TRUE(PagesAreSmall());
  for (int step = 0; step < 1000; ++step) size.Fault(false, QuickStep);
  size.Fault(true, QuickStep);
  EXPECT_FALSE(PagesAreSmall());
}

TEST_F(PageSizeTest, LeavesHugePagesOffIfTheProcessWasStartedSo) {
  prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  PageSize size;
  size.Fault(true, SlowStep);
  size.Fault(true, QuickStep);
  size.Fault(false, QuickStep);
  EXPECT_TRUE(PagesAreSmall());
}

}  // namespace
}  // namespace gimbal
