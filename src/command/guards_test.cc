// tests/test_guards.py tries each guard on each way into a running cluster.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "command/confinement.h"
#include "command/fake_node.h"

namespace gimbal {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using Request = std::vector<std::string_view>;

void LogIn(FakeNode& node, User user) {
  node.client.user = std::make_unique<User>(std::move(user));
}

TEST(Guards, AConfinedUserHasNoPartOfTheSlowLog) {
  FakeNode node;
  LogIn(node, {.key_patterns = {"a*"}});
  for (const char* line : {"slowlog get", "slowlog len", "slowlog reset"}) {
    EXPECT_THAT(node(line), StartsWith("-NOPERM")) << line;
  }
}

TEST(Guards, MatchingCountsAgainstTheUsersLimitAndTheTurn) {
  FakeNode node;
  const std::string key(60'000, 'a');
  LogIn(node, {.key_patterns = {"*aaaaaaaab", "a*"}, .cost_max_ms = 1});
  for (const char* name : {"exists", "watch"}) {
    EXPECT_THAT(node.Run(Request{name, key}), HasSubstr("max-cost-ms"));
    EXPECT_GE(std::exchange(node.client.matching_work, {}), 1ms);
  }
  LogIn(node, {.key_patterns = {"a*"}, .cost_max_ms = 1});
  EXPECT_EQ(node.Run(Request{"exists", key}), ":0\r\n");
  EXPECT_LT(node.client.matching_work, 1us);
}

TEST(Guards, NarrowingAScanHasALimit) {
  std::string out;
  Reply reply(out, Protocol::kResp2);
  reply.Array(2);
  reply.Bulk("0");
  reply.Array(100);
  for (int i = 0; i < 100; ++i) reply.Bulk(std::string(60'000, 'a'));
  HideForeignKeys({.key_patterns = {"*aaaaaaaab"}}, reply);
  EXPECT_EQ(out, fmt::format("-{}\r\n", kTooMuchWork));
}

TEST(Guards, ARelayedTransactionIsCheckedAgain) {
  FakeNode node;
  const auto error_of = [&](const Request& request) {
    std::string error;
    Reply reply(error, Protocol::kResp2);
    Args args = request;
    const Route route = node.commands().ResolveRelayed(args, SlotOfKey("k"), reply);
    EXPECT_EQ(route.slot.has_value(), error.empty());
    return error;
  };
  EXPECT_EQ(error_of({"exec", "2", "get k\n*2\r\n$0\r\n\r\n$4\r\n:1\r\n\r\n"}), "");
  for (const char* queued : {"newer k\n", "get\n", "get other\n", "ping\n", "exec\n", "set k v\n",
                             "*2\r\n$3\r\nget", "*0\r\n", "*1\r\n$0\r\n\r\n", "get k\nget k\n"}) {
    EXPECT_THAT(error_of({"exec", "1", queued}), StartsWith("-")) << queued;
  }
  EXPECT_THAT(error_of({"exec", "one", "get k\n"}), StartsWith("-ERR"));
  EXPECT_THAT(error_of({"exec"}), StartsWith("-ERR"));
}

}  // namespace
}  // namespace gimbal
