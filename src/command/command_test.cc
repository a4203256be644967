// What Redis also has is compared with Redis itself, in tests/commands.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "command/fake_node.h"
#include "command/glob.h"
#include "command/table.h"
#include "command/unsupported.h"
#include "store/record/encoding.h"

namespace gimbal {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using Request = std::vector<std::string_view>;

TEST(Table, FindsEveryRowInAnyCase) {
  for (const CommandGroup& group : CommandTable()) {
    const Command* parent = nullptr;
    for (const Command& command : group.commands) {
      std::string name(command.name.substr(command.name.find('|') + 1));
      name.back() = static_cast<char>(std::toupper(name.back()));
      if (!command.IsSubcommand()) parent = &command;
      EXPECT_EQ(command.IsSubcommand() ? FindSubcommand(*parent, name) : FindCommand(name),
                &command);
      EXPECT_EQ(MissingFeatureOf(command.name), "");
    }
  }
  EXPECT_EQ(FindCommand(""), nullptr);
  EXPECT_EQ(FindCommand("cluster|slots"), nullptr);
}

TEST(Resolve, ExplainsEachRefusal) {
  FakeNode node;
  EXPECT_EQ(node("nope \"a\\r\\n\""),
            "-ERR unknown command 'nope', with args beginning with: 'a  ' \r\n");
  EXPECT_EQ(node("xadd k v"),
            "-ERR unknown command 'xadd', unsupported: Gimbal has no streams\r\n");
  EXPECT_THAT(node("cluster meet"), StartsWith("-ERR unknown subcommand 'meet'"));
  EXPECT_EQ(node("cluster"), "-ERR wrong number of arguments for 'cluster' command\r\n");
  EXPECT_EQ(node("cluster keyslot"),
            "-ERR wrong number of arguments for 'cluster|keyslot' command\r\n");
  EXPECT_THAT(node("mget a b"), StartsWith("-CROSSSLOT"));
  EXPECT_EQ(node("mset {t}a a {t}b b"), "+OK\r\n");
}

TEST(Limits, HoldToTheByte) {
  FakeNode node;
  const std::string key(kKeyBytesMax, 'k');
  const std::string value(kValueBytesMax, 'v');
  EXPECT_EQ(node.Run(Request{"set", key, value}), "+OK\r\n");
  EXPECT_THAT(node.Run(Request{"get", key + "k"}), StartsWith("-ERR key is too large"));
  EXPECT_THAT(node.Run(Request{"set", key, value + "v"}), StartsWith("-ERR value is too large"));
  EXPECT_THAT(node.Run(Request{"append", key, "v"}), StartsWith("-ERR value is too large"));
  EXPECT_THAT(node.Run(Request{"hset", "h", "f", value}),
              StartsWith("-ERR the element is too large"));
  Request mget(100, key);
  mget[0] = "mget";
  EXPECT_EQ(node.Run(mget), "-ERR the reply would exceed 16 MiB\r\n");
}

TEST(Limits, StopACommandThatKnowsNothingOfThem) {
  static const std::string kLarge(kValueBytesMax, 'v');
  SlotHandler* const handlers[] = {[](Args, Transaction& transaction, Reply&) {
                                     for (int i = 0; i < 1'000'000; ++i)
                                       transaction.Get({"absent"});
                                   },
                                   [](Args, Transaction& transaction, Reply&) {
                                     transaction.Put({"k"}, ValueType::kString, kLarge, 0);
                                     for (int i = 0; i < 1000; ++i) transaction.Get({"k"});
                                   },
                                   [](Args, Transaction& transaction, Reply&) {
                                     for (int i = 0; i < 200'000; ++i) transaction.Delete({"k"});
                                   },
                                   [](Args, Transaction&, Reply& reply) {
                                     for (int i = 0; i < 3'000'000; ++i) reply.Integer(0);
                                   },
                                   // There is time for this, but it would not fit in a log entry.
                                   [](Args, Transaction& transaction, Reply&) {
                                     for (int i = 0; i < 17; ++i)
                                       transaction.Put({std::to_string(i)}, ValueType::kString,
                                                       kLarge, 0);
                                   }};
  for (SlotHandler* handler : handlers) {
    FakeNode node;
    EXPECT_EQ(node.Run(handler).substr(0, 100), fmt::format("-{}\r\n", kTooMuchWork));
    EXPECT_EQ(node.commits, 0);
  }
}

TEST(Limits, BoundTheRepliesOfCommandsWithoutKeys) {
  Request docs(kArgsMax, "cluster");
  docs[0] = "command";
  docs[1] = "docs";
  EXPECT_THAT(FakeNode().Run(docs), StartsWith("-ERR the re"));
}

TEST(Limits, LeaveTimeForTheLargestOrdinaryRequests) {
  FakeNode node;
  std::vector<std::string> words{"mset"};
  while (words.size() + 2 <= kArgsMax) {
    words.insert(words.end(), {fmt::format("{{t}}{:017}", words.size()), std::string(200, 'v')});
  }
  EXPECT_EQ(node.Run(Request(words.begin(), words.end())), "+OK\r\n");
  words[0] = "mget";
  for (size_t i = 2; i < words.size(); i += 2) words[i] = words[i - 1];
  EXPECT_THAT(node.Run(Request(words.begin(), words.end())), StartsWith("*65534"));

  std::string hash;
  for (uint32_t i = 0; hash.size() + 5 <= kValueBytesMax; ++i) {
    collection::AppendPair({{reinterpret_cast<const char*>(&i), 3}, ""}, hash);
  }
  std::string record;
  AppendRecord({{"h"}, hash, Version{1}, ValueType::kHash}, record);
  node.Run(Request{"slotload", "h", "replace", record.substr(0, 100), record.substr(100)});
  EXPECT_THAT(node("hscan h 0"), StartsWith("*2\r\n$1\r\n0\r\n*419430"));
}

TEST(Strings, BlindWritesReadNothing) {
  FakeNode node;
  for (const char* line : {"set k v", "set k v ex 5", "setex k 5 v", "mset k v", "setv k v px 9"}) {
    node(line);
  }
  EXPECT_EQ(node.commits, 5);
  EXPECT_EQ(node.reads, 0);
}

TEST(Strings, IfEqComparesTheValue) {
  FakeNode node;
  EXPECT_EQ(node("set k a ifeq ''"), "$-1\r\n");
  node("set k a");
  EXPECT_EQ(node("set k b ifeq x"), "$-1\r\n");
  EXPECT_EQ(node("set k b ifeq a"), "+OK\r\n");
  EXPECT_EQ(node("set k c ifeq a get"), "$1\r\nb\r\n");
  EXPECT_EQ(node("set k c ifeq b nx"), "-ERR syntax error\r\n");
  EXPECT_EQ(node("get k"), "$1\r\nb\r\n");
}

TEST(Expiry, CountsDownAndRoundsToTheNearestSecond) {
  FakeNode node;
  node("set k v px 2000");
  node.now += 500;
  EXPECT_EQ(node("ttl k\npttl k"), ":2\r\n:1500\r\n");
  node.now += 1;
  EXPECT_EQ(node("ttl k"), ":1\r\n");
}

TEST(Hashes, ManyFieldsBehaveLikeFew) {
  FakeNode node;
  std::string hset = "hset h";
  for (int i = 0; i < 600; ++i) hset += fmt::format(" f{} {}", i % 500, i);
  EXPECT_EQ(node(hset), ":500\r\n");
  EXPECT_EQ(node(hset), ":0\r\n");
  node("hset h long " + std::string(20'000, 'x'));
  EXPECT_EQ(node("hmget h f0 f499 f500"), "*3\r\n$3\r\n500\r\n$3\r\n499\r\n$-1\r\n");
  EXPECT_THAT(node("hget h long"), StartsWith("$20000\r\n"));
}

TEST(Glob, MatchesAsRedisDoes) {
  using namespace std::string_view_literals;
  WorkMeter meter;
  for (const auto pattern : {"*"sv, "a*c"sv, "a?[a-c]*"sv, "a[^x]\\b*"sv, "**\0*c"sv, "*[c-a"sv}) {
    EXPECT_TRUE(GlobMatches(pattern, "a\0bbc"sv, meter)) << pattern;
  }
  for (const auto pattern : {""sv, "a*b"sv, "a\\*"sv, "[^a]*"sv, "*c?"sv, "[]*"sv}) {
    EXPECT_FALSE(GlobMatches(pattern, "a\0bbc"sv, meter)) << pattern;
  }
  EXPECT_FALSE(GlobMatches("a*a*a*a*a*a*a*a*a*a*a*a*b", std::string(1000, 'a'), meter));
}

TEST(Glob, NoRequestMatchesForLong) {
  FakeNode node;
  const std::string costly = "*" + std::string(1000, 'a') + "b";
  const std::string name = "{" + std::string(60'000, 'a') + "}";
  node.Run(Request{"hset", name, name, "v"});
  CHECK(node.map.Apply({.cluster = 9,
                        .to = 1,
                        .servers = {node.server},
                        .tablets = {{.slots = kAllSlots, .members = {{node.server.id, 0}}}}}));
  const std::string cursor = std::to_string((uint64_t{SlotOfKey(name)} << 32) + 1);

  const std::string refusal = fmt::format("-{}\r\n", kTooMuchWork);
  EXPECT_EQ(node.Run(Request{"hscan", name, "0", "match", costly}), refusal);
  EXPECT_EQ(node.Run(Request{"scan", cursor, "match", costly}), refusal);
  EXPECT_THAT(node.Run(Request{"scan", cursor, "match", "*aaaa}"}), HasSubstr(name));
  EXPECT_THAT(node.Run(Request{"config", "get", costly, costly}), StartsWith("-ERR a pattern"));
}

TEST(Connection, HelloSwitchesProtocolOnlyIfAllOfItIsGood) {
  FakeNode node;
  EXPECT_THAT(node("hello 4"), StartsWith("-NOPROTO"));
  EXPECT_THAT(node("hello 3 setname 'a b'"), StartsWith("-ERR Client names"));
  EXPECT_EQ(node("get k"), "$-1\r\n");
  EXPECT_THAT(node("hello 3 setname me"), StartsWith("%7\r\n"));
  EXPECT_EQ(node("get k\nclient getname"), "_\r\n$2\r\nme\r\n");
}

TEST(Connection, HelloTakesEachOptionOnce) {
  FakeNode node;
  EXPECT_THAT(node("hello 2 auth default a auth default a"), StartsWith("-ERR Syntax error"));
  EXPECT_THAT(node("hello 2 setname a setname b"), StartsWith("-ERR Syntax error"));
  EXPECT_THAT(node("hello 2 setname a auth default a"), StartsWith("*14\r\n"));
}

TEST(Server, InfoGivesTheSectionsAskedFor) {
  FakeNode node;
  EXPECT_EQ(node("info CLUSTER"), "$30\r\n# Cluster\r\ncluster_enabled:1\r\n\r\n");
  EXPECT_THAT(node("info"), HasSubstr("\r\nloading:0\r\n"));
  EXPECT_EQ(node("config get SAV*"), "*2\r\n$4\r\nsave\r\n$0\r\n\r\n");
  EXPECT_EQ(node("command getkeys mset a 1 b 2"), "*2\r\n$1\r\na\r\n$1\r\nb\r\n");
}

}  // namespace
}  // namespace gimbal
