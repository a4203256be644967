#include "shard/freeing_spell.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

class FreeingSpellTest : public testing::Test {
 protected:
  bool After(Duration wait, bool copies_are_left, size_t returning_bytes) {
    spell_.Note(copies_are_left, returning_bytes, now_ += wait);
    return spell_.goes_on();
  }

  Instant now_;
  FreeingSpell spell_;
};

TEST_F(FreeingSpellTest, LastsWhilePagesKeepGoingBack) {
  EXPECT_FALSE(After(1s, false, 100));
  EXPECT_TRUE(After(1s, true, 100));
  for (size_t left = 500; left > 0; --left) EXPECT_TRUE(After(100ms, false, left));
  EXPECT_FALSE(After(5ms, false, 0));
}

TEST_F(FreeingSpellTest, EndsWhenThePagerGetsNowhere) {
  EXPECT_TRUE(After(1s, true, 0));
  EXPECT_TRUE(After(1s, false, 100));
  EXPECT_TRUE(After(100ms, false, 120));
  EXPECT_FALSE(After(450ms, false, 110));
  EXPECT_FALSE(After(5ms, false, 50));
}

}  // namespace
}  // namespace gimbal
