#include "client/net/redial_ration.h"

#include <gtest/gtest.h>

namespace gimbal::client {
namespace {

const Instant kStart = Instant{} + 1h;

// Of a hundred connections that all seem dead.
int GivenUp(RedialRation& ration, Instant now) {
  int count = 0;
  for (int i = 0; i < 100; ++i) count += ration.Take(now);
  return count;
}

TEST(RedialRation, AFewDeadPathsNeverWait) {
  RedialRation ration;
  for (Instant now = kStart; now < kStart + 30s; now += 1s) {
    for (int path = 0; path < 10; ++path) ASSERT_TRUE(ration.Take(now));
  }
}

TEST(RedialRation, ManyAreTriedInTurnUntilOneGetsThrough) {
  RedialRation ration;
  EXPECT_EQ(GivenUp(ration, kStart), 11);
  EXPECT_EQ(GivenUp(ration, kStart + 200ms), 2);
  ration.NoteDial(1ms, kStart + 201ms);
  EXPECT_EQ(GivenUp(ration, kStart + 400ms), 100);
  EXPECT_LT(GivenUp(ration, kStart + 600ms), 10);
}

TEST(RedialRation, NoneIsGivenUpWhileDialsQueue) {
  RedialRation ration;
  ration.NoteDial(1ms, kStart);
  ration.NoteDial(2s, kStart + 10ms);
  EXPECT_EQ(GivenUp(ration, kStart + 20ms), 0);
  EXPECT_EQ(GivenUp(ration, kStart + 2s), 0);
  EXPECT_GT(GivenUp(ration, kStart + 2200ms), 0);
}

}  // namespace
}  // namespace gimbal::client
