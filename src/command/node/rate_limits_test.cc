#include "command/node/rate_limits.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

int TakeAll(RateLimit& limit, Instant now) {
  int taken = 0;
  while (limit.Take(1, 100, now)) ++taken;
  return taken;
}

TEST(RateLimitsTest, AUserSavesUpOneSecondAndPaysForALargeTransactionAfterwards) {
  RateLimits limits;
  const Instant start{1h};
  EXPECT_EQ(TakeAll(limits.Of("a"), start), 100);
  EXPECT_EQ(TakeAll(limits.Of("b"), start), 100);
  EXPECT_EQ(TakeAll(limits.Of("a"), start + 100ms), 10);
  EXPECT_EQ(TakeAll(limits.Of("a"), start + 10s), 100);
  EXPECT_TRUE(limits.Of("a").Take(300, 100, start + 20s));
  EXPECT_EQ(TakeAll(limits.Of("a"), start + 22s), 0);
  EXPECT_EQ(TakeAll(limits.Of("a"), start + 22500ms), 50);
}

TEST(RateLimitsTest, AHigherLimitPaysADebtOffSooner) {
  RateLimit limit;
  const Instant start{1h};
  EXPECT_TRUE(limit.Take(20'000, 100, start));
  EXPECT_FALSE(limit.Take(1, 10'000, start));
  EXPECT_FALSE(limit.Take(1, 10'000, start + 900ms));
  EXPECT_TRUE(limit.Take(1, 10'000, start + 1100ms));
}

}  // namespace
}  // namespace gimbal
