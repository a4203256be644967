#include "io/peer/quick_resends.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

class QuickResendsTest : public testing::Test {
 protected:
  QuickResendsTest() { After250Ms(0, 0); }

  bool After250Ms(uint32_t segments, uint32_t lost, Duration gap = {}) {
    return resends_.AreWanted(segments, lost, gap, now_ += 250ms);
  }

  QuickResends resends_;
  Instant now_{1h};
};

TEST_F(QuickResendsTest, ABusyLinkHasThemBeforeItLosesAnything) {
  EXPECT_FALSE(After250Ms(10, 0));
  EXPECT_TRUE(After250Ms(100, 0));
  EXPECT_FALSE(After250Ms(10, 0));
}

TEST_F(QuickResendsTest, AQuietLinkHasThemForSomeSecondsAfterALoss) {
  EXPECT_TRUE(After250Ms(10, 1));
  for (int i = 0; i < 16; ++i) EXPECT_TRUE(After250Ms(10, 0));
  now_ += 1s;
  EXPECT_FALSE(After250Ms(10, 0));
}

TEST_F(QuickResendsTest, NoLinkHasThemWhileCongestionSpacesItsPackets) {
  EXPECT_TRUE(After250Ms(100, 1, 1ms));
  EXPECT_FALSE(After250Ms(100, 1, 10ms));
}

}  // namespace
}  // namespace gimbal
