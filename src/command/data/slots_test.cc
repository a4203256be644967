#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "command/fake_node.h"

namespace gimbal {
namespace {

// Servers of format 2 order keys differently, and give and take only cursors of 32 bits.
TEST(Slots, CursorsOfTheOldOrderAreNeitherGivenNorTaken) {
  FakeNode node;
  for (int key = 0; key < 200; ++key) node("set {k}" + std::to_string(key) + " v");
  EXPECT_THAT(node("slotdump k 12345"), testing::StartsWith("-ERR invalid cursor"));
  EXPECT_THAT(node("slotflush k 12345"), testing::StartsWith("-ERR invalid cursor"));
  const uint64_t cursor = std::stoull(node("slotflush k 0").substr(std::size("*3\r\n")));
  EXPECT_GT(cursor, UINT32_MAX);
  EXPECT_THAT(node("slotflush k " + std::to_string(cursor)),
              testing::StartsWith("*3\r\n:0\r\n:72"));
}

}  // namespace
}  // namespace gimbal
