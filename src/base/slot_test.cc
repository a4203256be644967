#include "base/slot.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

TEST(SlotOfKey, AgreesWithRedis) {
  EXPECT_EQ(SlotOfKey("123456789"), 0x31C3);
  EXPECT_EQ(SlotOfKey("foo"), 12182);
}

TEST(SlotOfKey, HashesOnlyTheFirstTagThatIsNotEmpty) {
  EXPECT_EQ(SlotOfKey("a{foo}b{bar}"), SlotOfKey("foo"));
  EXPECT_NE(SlotOfKey("{}{foo}"), SlotOfKey("foo"));
}

}  // namespace
}  // namespace gimbal
