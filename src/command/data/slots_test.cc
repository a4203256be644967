#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "command/fake_node.h"

namespace gimbal {
namespace {

TEST(Slots, ACursorThatNoStepCouldGiveIsRefused) {
  FakeNode node;
  for (int key = 0; key < 200; ++key) node("set {k}" + std::to_string(key) + " v");
  EXPECT_THAT(node("slotdump k 12345"), testing::StartsWith("-ERR invalid cursor"));
  EXPECT_THAT(node("slotflush k 12345"), testing::StartsWith("-ERR invalid cursor"));
  const uint64_t cursor = std::stoull(node("slotflush k 0").substr(std::size("*3\r\n")));
  EXPECT_GT(cursor, UINT32_MAX);
  EXPECT_THAT(node("slotflush k " + std::to_string(cursor)),
              testing::StartsWith("*3\r\n:0\r\n:72"));
}

TEST(Slots, NoTransactionListsOrCountsKeys) {
  FakeNode node;
  for (const std::string sweep :
       {"3 slotdump k 0", "3 slotflush k 0", "2 slotcount k", "5 slotsnapshot k 1 0 0"}) {
    node.Receive("multi\nset k v\n");
    EXPECT_THAT(node(sweep.substr(2)), testing::StartsWith("-ERR"));
    EXPECT_THAT(node("exec"), testing::StartsWith("-EXECABORT"));
    EXPECT_THAT(node("transact k 0 3 set k v " + sweep), testing::HasSubstr("not allowed inside"));
  }
  EXPECT_EQ(node("once 1 1 0 slotflush k 0"), "*3\r\n:0\r\n:0\r\n:0\r\n");
}

// The store is as an old disk left it, and the backup was made one write later.
TEST(Slots, ALoadThatKeepsNewerKeysReplacesOlderOnes) {
  FakeNode node;
  for (const char* write : {"set {k}old stale", "set other v", "set {k}new later"}) node(write);
  const auto load = [&](Version version) {
    std::string run;
    for (const char* key : {"{k}old", "{k}new"}) AppendRecord({{key}, "saved", version}, run);
    return node.Run(std::vector<std::string_view>{"slotload", "k", "newer", run});
  };
  EXPECT_THAT(load(Version{100}), testing::StartsWith("-ERR the records are another cluster's"));
  EXPECT_EQ(load(Version{2}), ":1\r\n");
  EXPECT_EQ(node("mget {k}old {k}new"), "*2\r\n$5\r\nsaved\r\n$5\r\nlater\r\n");
}

TEST(Slots, ALoadThatKeepsNewerKeysDeletesOlderOnesIfTheSavedOneHasExpired) {
  FakeNode node;
  for (const char* write : {"set {k}old stale", "set other v", "set {k}new later"}) node(write);
  std::string run;
  for (const char* key : {"{k}old", "{k}new"}) {
    Record record{{key}, "saved", Version{2}};
    record.expires_at = node.now - 1;
    AppendRecord(record, run);
  }
  EXPECT_EQ(node.Run(std::vector<std::string_view>{"slotload", "k", "newer", run}), ":0\r\n");
  EXPECT_EQ(node("mget {k}old {k}new"), "*2\r\n$-1\r\n$5\r\nlater\r\n");
}

TEST(Slots, ALoadThatReplacesKeysDeletesThemIfTheSavedOnesHaveExpired) {
  FakeNode node;
  node("set k wrong");
  Record record{{"k"}, "saved", Version{1}};
  record.expires_at = node.now - 1;
  std::string run;
  AppendRecord(record, run);
  EXPECT_EQ(node.Run(std::vector<std::string_view>{"slotload", "k", "nx", run}), ":0\r\n");
  EXPECT_EQ(node("exists k"), ":1\r\n");
  EXPECT_EQ(node.Run(std::vector<std::string_view>{"slotload", "k", "replace", run}), ":0\r\n");
  EXPECT_EQ(node("exists k"), ":0\r\n");
}

TEST(Slots, AHashThatNoCommandCouldMakeIsNotLoaded) {
  FakeNode node;
  const auto load = [&](std::string_view fields) {
    Record record{{"k"}, fields, Version{1}};
    record.type = ValueType::kHash;
    std::string run;
    AppendRecord(record, run);
    return node.Run(std::vector<std::string_view>{"slotload", "k", "replace", run});
  };
  EXPECT_THAT(load("\1f\1x\1f\1y"), testing::StartsWith("-ERR the records are malformed"));
  EXPECT_THAT(load("\1f\7x"), testing::StartsWith("-ERR the records are malformed"));
  EXPECT_EQ(load("\1f\1x\1g\1y"), ":1\r\n");
  EXPECT_EQ(node("hlen k"), ":2\r\n");
}

}  // namespace
}  // namespace gimbal
