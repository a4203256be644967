#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "command/fake_node.h"

namespace gimbal {
namespace {

TEST(Versions, ConditionsCompareTheCurrentVersion) {
  FakeNode node;
  EXPECT_EQ(node("getv k"), "$-1\r\n");
  EXPECT_EQ(node("setv k a ifversion 1"), "-CONFLICT 0\r\n");
  EXPECT_EQ(node("delv k ifversion 1"), "-CONFLICT 0\r\n");
  EXPECT_EQ(node("delv k"), ":0\r\n");
  EXPECT_EQ(node("setv k a nx"), ":1\r\n");
  EXPECT_EQ(node("setv k b nx"), "-CONFLICT 1\r\n");
  EXPECT_EQ(node("setv k b ifversion 1"), ":2\r\n");
  EXPECT_EQ(node("getv k"), "*2\r\n$1\r\nb\r\n:2\r\n");
  EXPECT_EQ(node("delv k ifversion 1"), "-CONFLICT 2\r\n");
  EXPECT_EQ(node("delv k ifversion 2"), ":3\r\n");
  EXPECT_EQ(node.commits, 3);
}

TEST(Versions, ARepeatGetsTheFirstOutcomeAndChangesNothing) {
  FakeNode node;
  const char* requests =
      "setv k a once 7 1\nsetv k b nx once 7 2\ndelv k once 7 3\ndelv k once 7 4";
  const std::string outcomes = ":1\r\n-CONFLICT 1\r\n:3\r\n:0\r\n";
  EXPECT_EQ(node(requests), outcomes);
  node("set k later");
  node.now += 60'000;
  EXPECT_EQ(node(requests), outcomes);
  EXPECT_EQ(node.commits, 5);
  EXPECT_EQ(node("setv k c once 18446744073709551615 1"), ":6\r\n");
  node.now += 60'000;
  EXPECT_EQ(node("setv k a once 7 1"), ":7\r\n");
}

TEST(Versions, AnErrorIsNotAnOutcome) {
  FakeNode node;
  for (const char* line : {"setv k v px 0 once 1 1", "setv k v ifversion 0 once 1 1",
                           "setv k v ifversion 9007199254740993", "setv k v nx ifversion 1",
                           "setv k v once 1", "setv k v once -1 1", "delv k nx", "delv k px 5"}) {
    EXPECT_THAT(node(line), testing::StartsWith("-ERR")) << line;
  }
  EXPECT_EQ(node("setv k v px 5 once 1 1\npttl k"), ":1\r\n:5\r\n");
}

}  // namespace
}  // namespace gimbal
