#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "command/fake_node.h"

namespace gimbal {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using testing::UnorderedElementsAre;

TEST(Sweeps, ANodeWithoutAMapRefusesThem) {
  FakeNode node;
  for (const char* sweep : {"flushall", "scan 0", "dbsize"}) {
    EXPECT_THAT(node(sweep), StartsWith("-TRYAGAIN"));
  }
}

TEST(Sweeps, ACursorPastTheEndIsRefused) {
  FakeNode node;
  EXPECT_EQ(node("scan 70368744177665"), "-ERR invalid cursor\r\n");
}

class ClusterScanTest : public testing::Test {
 protected:
  ClusterScanTest() {
    CHECK(node_.map.Apply({.cluster = 9,
                           .to = 1,
                           .servers = {node_.server},
                           .tablets = {{kAllSlots, Epoch{1}, {{node_.server.id, 0}}}}}));
    for (const char* key : {"{b}1", "{b}2", "{b}3", "{a}1"}) node_(fmt::format("set {} v", key));
  }

  static std::string StartOf(std::string_view key) {
    return fmt::format("0-{{{}}}-0", ShortKeyOf(SlotOfKey(key)));
  }
  static std::string EmptyPage(std::string_view cursor) {
    return fmt::format("*2\r\n${}\r\n{}\r\n*0\r\n", cursor.size(), cursor);
  }

  // From cursor 0 to the end.
  std::vector<std::string> Scan(std::string_view options) {
    std::vector<std::string> keys;
    std::string cursor = "0";
    do {
      const std::vector<std::string> lines =
          absl::StrSplit(node_(fmt::format("clusterscan {} {}", cursor, options)), "\r\n");
      cursor = lines.at(2);
      for (size_t i = 5; i < lines.size(); i += 2) keys.push_back(lines[i]);
    } while (cursor != "0");
    return keys;
  }

  FakeNode node_;
};

TEST_F(ClusterScanTest, ListsEachKeyOnce) {
  EXPECT_THAT(Scan("count 1"), UnorderedElementsAre("{b}1", "{b}2", "{b}3", "{a}1"));
  EXPECT_THAT(Scan("slot 3300 count 1"), UnorderedElementsAre("{b}1", "{b}2", "{b}3"));
  EXPECT_THAT(Scan("match *1"), UnorderedElementsAre("{b}1", "{a}1"));
  EXPECT_THAT(Scan("type hash"), UnorderedElementsAre());
}

TEST_F(ClusterScanTest, GoesStraightToTheSlotOfAPattern) {
  EXPECT_EQ(node_("clusterscan 0 match x{b}*"), EmptyPage(StartOf("b")));
  EXPECT_EQ(node_("clusterscan 0 match plain"), EmptyPage(StartOf("plain")));
  EXPECT_EQ(node_("clusterscan 0-{b}-0 match {a}*"), EmptyPage(StartOf("a")));
  EXPECT_EQ(node_("clusterscan 0-{a}-0 match {b}*"), EmptyPage("0"));
  EXPECT_EQ(node_("clusterscan 0 match {b}* slot 5"), EmptyPage("0"));
  for (const char* anywhere : {"*{b}", "{b*}", "{}{b}*", "\\{b}", "[{]b}"}) {
    EXPECT_EQ(node_(fmt::format("clusterscan 0 match {}", anywhere)),
              EmptyPage(StartOf(ShortKeyOf(0))));
  }
}

TEST_F(ClusterScanTest, BeginsASlotAgainForACursorOfAnotherOrder) {
  EXPECT_THAT(node_("clusterscan zz-{b}-4294967295 slot 3300"), HasSubstr("\r\n*3\r\n"));
}

TEST_F(ClusterScanTest, RefusesBadArguments) {
  for (const char* cursor : {"1", "00", "{b}", "0-{b}-", "0-{b}-0-1", "g1-{b}-4294967296"}) {
    EXPECT_EQ(node_(fmt::format("clusterscan {}", cursor)), "-ERR Invalid cursor\r\n");
  }
  for (const char* options : {"slot", "slot -1", "slot 16384", "slot 3300 slot 3300", "slot 1",
                              "count 0", "type none", "novalues"}) {
    EXPECT_THAT(node_(fmt::format("clusterscan 0-{{b}}-0 {}", options)), StartsWith("-ERR"));
  }
}

}  // namespace
}  // namespace gimbal
