#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "command/fake_node.h"

namespace gimbal {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

TEST(Multi, CommitsOnceAndSeesItsOwnWrites) {
  FakeNode node;
  EXPECT_EQ(node("multi\nsetv k 1 once 1 1\nping\nincr k\nhget k f"),
            "+OK\r\n+QUEUED\r\n+QUEUED\r\n+QUEUED\r\n+QUEUED\r\n");
  EXPECT_EQ(node.commits, 0);
  EXPECT_THAT(node("exec"), testing::StartsWith("*4\r\n:1\r\n+PONG\r\n:2\r\n-WRONGTYPE"));
  EXPECT_EQ(node.commits, 1);
  EXPECT_EQ(node("setv k 1 once 1 1\nget k"), ":1\r\n$1\r\n2\r\n");
}

TEST(Multi, RefusesWhatItCannotDoAtomically) {
  FakeNode node;
  EXPECT_THAT(node("multi\nset a 1\nset b 1\nexec"), HasSubstr("+QUEUED\r\n-CROSSSLOT"));
  EXPECT_THAT(node("watch a\nmulti\nset b 1\nexec"), HasSubstr("+QUEUED\r\n-CROSSSLOT"));
  EXPECT_THAT(node("multi\nset a 1\nflushall\nexec"),
              HasSubstr("inside a transaction\r\n-EXECABORT"));
  EXPECT_EQ(node.commits, 0);
}

TEST(Multi, RefusesAWatchFromALibraryThatWouldLoseIt) {
  for (const std::string library : {"ioredis", "ioredis(nest)", "GlideJS", "GlidePy", "redis-py"}) {
    FakeNode node;
    node("client setinfo lib-name " + library);
    EXPECT_THAT(node("watch k"), HasSubstr("-ERR WATCH is refused"));
    EXPECT_THAT(node("multi\nset k 1\nexec"), HasSubstr("+QUEUED\r\n-EXECABORT"));
    EXPECT_EQ(node.commits, 0);
    EXPECT_THAT(node("client capa keeps-watch\nwatch k\nmulti\nset k 1\nexec"),
                EndsWith("*1\r\n+OK\r\n"));
  }
}

TEST(Multi, KnowsSuchALibraryByItsOpeningAndAtAProxy) {
  const auto may_watch = [](const std::string& greeting) {
    FakeNode node;
    node.client.may_span_slots = true;
    node(greeting);
    return node("watch k") == "+OK\r\n";
  };
  EXPECT_FALSE(may_watch("client setinfo lib-name ioredis"));
  EXPECT_FALSE(may_watch("client setname app\ninfo"));
  EXPECT_FALSE(may_watch("client setinfo lib-name redis-py\ncluster slots"));
  EXPECT_TRUE(may_watch("client setinfo lib-name redis-py"));
  EXPECT_TRUE(may_watch("client setinfo lib-name go-redis\ninfo"));
  EXPECT_TRUE(may_watch("ping\ninfo"));
  EXPECT_TRUE(may_watch("INFO"));
}

TEST(Multi, RunsNoTransactionWhoseWatchFailedItsChecks) {
  FakeNode node;
  EXPECT_THAT(node("watch a b"), HasSubstr("-CROSSSLOT"));
  EXPECT_THAT(node("multi\nset b 1\nexec"), HasSubstr("+QUEUED\r\n-EXECABORT"));
  EXPECT_EQ(node.commits, 0);
  EXPECT_THAT(node("watch a b\nmulti\nset c 1\nexec"), EndsWith("*1\r\n+OK\r\n"));
  EXPECT_THAT(node("watch a b\nunwatch\nmulti\nset b 1\nexec"), EndsWith("*1\r\n+OK\r\n"));
}

TEST(Multi, WritesNothingIfItWouldWriteTooMuch) {
  FakeNode node;
  node.Run(std::vector<std::string_view>{"set", "k", std::string(1'000'000, 'v')});
  node("multi");
  for (int i = 0; i < 9; ++i) node("append k x");
  EXPECT_THAT(node("exec"), testing::StartsWith("-ERR a transaction may"));
  EXPECT_EQ(node("strlen k"), ":1000000\r\n");
}

TEST(Multi, DoesNothingIfItWouldTakeTooLong) {
  FakeNode node;
  // A hash in one record is costly to search.
  node.LoadFlatHash("{k}hash", 90'000);
  const auto exec = [&](std::string_view request, int times) {
    node("multi\nincr k");
    while (times-- > 0) node(request);
    return node("exec");
  };
  EXPECT_THAT(exec("hlen {k}hash", 5), EndsWith(":90000\r\n"));
  EXPECT_THAT(exec("hget {k}hash 0", 1000), EndsWith("$1\r\n7\r\n"));
  for (const std::string_view request : {"hlen {k}hash", "hget {k}hash absent"}) {
    EXPECT_THAT(exec(request, 100), testing::StartsWith("-ERR the request would take too"));
  }
  EXPECT_EQ(node("get k"), "$1\r\n2\r\n");
}

TEST(Multi, CountsWorkThatLeavesNoWriteAndNoReply) {
  FakeNode node;
  node.Run(std::vector<std::string_view>{"set", "k", std::string(kValueBytesMax, 'v')});
  node("set {k}float 1e4900");
  for (const std::string_view request : {"append k x", "incrbyfloat {k}float x"}) {
    node("multi\nincr {k}n");
    for (int i = 0; i < 1000; ++i) node(request);
    EXPECT_EQ(node("exec"), "-" + std::string(kTooMuchWork) + "\r\n") << request;
  }
  EXPECT_EQ(node("exists {k}n"), ":0\r\n");
}

TEST(Multi, QueuesABoundedAmount) {
  FakeNode node;
  node("multi");
  const std::string value(1'000'000, 'v');
  for (int i = 0; i < 9; ++i) node.Run(std::vector<std::string_view>{"echo", value});
  EXPECT_THAT(node("exec"), testing::StartsWith("-EXECABORT"));
}

TEST(Watch, NoticesAKeyThatCameAndWentOrExpired) {
  FakeNode node;
  EXPECT_THAT(node("watch k\nset k v\ndel k\nmulti\nexec"), EndsWith("*-1\r\n"));
  EXPECT_THAT(node("watch k\nset other v\ndel other\nmulti\nexec"), EndsWith("*0\r\n"));
  node("set k v px 5\nwatch k");
  node.now += 5;
  EXPECT_THAT(node("multi\nexec"), EndsWith("*-1\r\n"));
}

TEST(Transact, RunsOnlyIfTheStampsStillHold) {
  FakeNode node;
  node("set k 1");
  EXPECT_EQ(node("stamp k"), "*1\r\n$1\r\n1\r\n");
  EXPECT_EQ(node("transact k 1 k 1 2 incr k 2 get k"), "*2\r\n:2\r\n$1\r\n2\r\n");
  EXPECT_EQ(node("transact k 1 k 1 2 incr k"), "*-1\r\n");
  EXPECT_EQ(node.commits, 2);
}

TEST(Transact, EveryPartIsCheckedBeforeAnyRuns) {
  FakeNode node;
  for (const char* rest : {"0 2 incr k 2 incr other", "1 other 1 2 incr k"}) {
    EXPECT_TRUE(node(std::string("transact k ") + rest).starts_with("-CROSSSLOT")) << rest;
  }
  for (const char* rest : {"0 2 incr k 3 incr k", "0 2 incr k 0", "2 k 1", "0 1 exec", "0 1 ping",
                           "0 2 '' k", "0 4 transact k 0 x", "0 6 once 1 1 0 incr k"}) {
    EXPECT_TRUE(node(std::string("transact k ") + rest).starts_with("-ERR")) << rest;
  }
  node.client.rights = Rights::kRead;
  EXPECT_TRUE(node("transact k 0 2 get k 2 incr k").starts_with("-NOPERM"));
  EXPECT_EQ(node.commits, 0);
}

}  // namespace
}  // namespace gimbal
