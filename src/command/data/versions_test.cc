#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/once.h"
#include "command/data/once_name.h"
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

TEST(Versions, ANameThatIsTooOldIsNotRunThoughItsSlotHasForgottenNothing) {
  FakeNode node;
  node.now = 1'000'000;
  EXPECT_THAT(node("setv k old once 7 1@925000"),
              testing::MatchesRegex("-UNCERTAIN .*@1000000\r\n"));
  EXPECT_EQ(node.commits, 0);
  EXPECT_EQ(node("setv k new once 7 2@930000"), ":1\r\n");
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

TEST(Once, ATrackKeepsOnlyItsLatestOutcome) {
  FakeNode node;
  node.now = 1'000'000;
  const auto increment = [&](int client, int number) {
    return node(
        fmt::format("once {} >{}@1000000 0 incr k", client, once::kPrivateSequencesFrom + number));
  };
  EXPECT_EQ(increment(7, 1), ":1\r\n");
  EXPECT_EQ(increment(7, 3), ":2\r\n");
  EXPECT_EQ(increment(8, 2), ":3\r\n");
  EXPECT_EQ(increment(7, 3), ":2\r\n");
  for (const int earlier : {1, 2})
    EXPECT_THAT(increment(7, earlier), testing::StartsWith("-UNCERTAIN"));
  EXPECT_EQ(node.commits, 3);
  for (const char* name : {">5@1000000", ">18400000000000000009"})
    EXPECT_THAT(node(fmt::format("once 7 {} 0 incr k", name)), testing::StartsWith("-ERR ONCE"));
}

TEST(Once, AnyCommandIsAppliedOnce) {
  FakeNode node;
  const char* requests =
      "once 7 1 0 incr n\nonce 7 2 0 hset h f v\nonce 7 3 0 getdel absent\n"
      "once 7 4 0 transact n 0 2 incr n 3 append n 0";
  const std::string outcomes = ":1\r\n:1\r\n$-1\r\n*2\r\n:2\r\n:2\r\n";
  EXPECT_EQ(node(requests), outcomes);
  node("set absent later\nhello 3");
  EXPECT_EQ(node(requests), outcomes);
  EXPECT_EQ(node("get n\nget absent"), "$2\r\n20\r\n$5\r\nlater\r\n");
}

TEST(Once, AReplyMayBeLongerThanARecord) {
  // The first makes a reply of exactly one record.
  for (const size_t size : {kValueBytesMax - 12, kValueBytesMax}) {
    FakeNode node;
    const std::string value(size, 'v');
    node.Run(std::array<std::string_view, 3>{"set", "k", value});
    const std::string reply = "$" + std::to_string(size) + "\r\n" + value + "\r\n";
    EXPECT_TRUE(node("once 7 1 0 getdel k") == reply);
    EXPECT_TRUE(node("once 7 1 0 getdel k") == reply);
  }
}

TEST(Once, WhatItCarriesIsCheckedAndAnErrorIsNotKept) {
  FakeNode node;
  node("set k text");
  for (const char* line :
       {"once 1 1 0 incr k", "once 1 1 0 set k", "once 1 1 0 nothing k", "once 1 1 0 echo k",
        "once 1 1 0 watch k", "once x 1 0 del k", "once 1 1 0 once 1 2 0 del k"}) {
    EXPECT_THAT(node(line), testing::StartsWith("-ERR")) << line;
  }
  EXPECT_THAT(node("once 1 1 0 del k other"), testing::StartsWith("-CROSSSLOT"));
  EXPECT_EQ(node("once 1 1 0 del k"), ":1\r\n");
}

TEST(Once, AnOutcomeAnswersOnlyTheCommandsAndKeysThatMadeIt) {
  const std::array lines{"once 1 1 0 getset {t}a x",
                         "once 1 1 0 getset {t}b x",
                         "once 1 1 0 set {t}a x",
                         "once 1 1 0 del {t}a {t}b",
                         "once 1 1 0 del {t}a{t}b",
                         "once 1 1 0 transact t 0 2 del {t}a",
                         "once 1 1 0 transact t 0 2 del {t}b",
                         "once 1 1 0 eval return 1 {t}a",
                         "setv {t}a x once 1 1",
                         "setv {t}b x once 1 1",
                         "delv {t}a once 1 1"};
  for (const char* first : lines) {
    FakeNode node;
    const std::string outcome = node(first);
    for (const char* other : lines) {
      if (other == first) continue;
      EXPECT_THAT(node(other), testing::StartsWith("-ERR this ONCE name"))
          << first << ", " << other;
    }
    EXPECT_EQ(node(first), outcome);
    EXPECT_EQ(node.commits, 1);
  }
}

TEST(Once, AScriptsOutcomeIsNotShownUnderOtherPatterns) {
  FakeNode node;
  node("set {t}secret s");
  const char* line = R"x(once 1 1 0 eval "return redis.call('get', '{t}secret')" 1 {t}shared)x";
  EXPECT_EQ(node(line), "$1\r\ns\r\n");
  node.client.user =
      std::make_unique<User>(User{.may_run_scripts = true, .key_patterns = {"{t}shared"}});
  EXPECT_THAT(node(line), testing::StartsWith("-UNCERTAIN"));
}

TEST(Once, OutcomesPassToAndFromFormat6) {
  FakeNode node;
  node.Run([](Args, Transaction& transaction, Reply& reply) {
    transaction.Put(OutcomeKey({7, 1}).OfPart(0), ValueType::kString, ":5\r\n", 2'000'000);
    reply.Ok();
  });
  EXPECT_EQ(node("once 7 1 0 incr n\nonce 7 2 0 incr n"), ":5\r\n:1\r\n");
  EXPECT_EQ(node.FindStored(OutcomeKey({7, 2}).OfPart(0))->value, ":1\r\n");
}

TEST(Once, TheLibrarysNamesTakeOneRecordAndCannotNestReplies) {
  FakeNode node;
  const std::string name = "once 7 " + std::to_string(once::kPrivateSequencesFrom);
  EXPECT_EQ(node(name + " 0 transact k 0 2 incr k"), "*1\r\n:1\r\n");
  EXPECT_FALSE(node.FindStored(OutcomeKey({7, once::kPrivateSequencesFrom}).OfPrint()));
  EXPECT_THAT(node("setv k v " + name), testing::StartsWith("-ERR this ONCE name"));
}

TEST(Once, ClientsAreToldTheKeysOfWhatItCarries) {
  FakeNode node;
  EXPECT_THAT(node("command info once"), testing::HasSubstr("movablekeys"));
  for (const std::string carried : {"incr k", "eval return 1 k", "lmpop 1 k left"}) {
    EXPECT_EQ(node("command getkeys once 7 1 0 " + carried), "*1\r\n$1\r\nk\r\n") << carried;
  }
  EXPECT_THAT(node("command getkeys once 7 1 0 nothing k"), testing::StartsWith("-ERR"));
}

}  // namespace
}  // namespace gimbal
