// Replies are compared with Redis itself in tests/commands. These tests are about what Redis 7.0
// lacks, and about what is stored.

#include <map>
#include <random>
#include <set>

#include "command/collection/collection_testing.h"

namespace gimbal::collection_testing {
namespace {

TEST_F(CollectionTest, AChangeWritesAFewPagesWhateverTheSize) {
  Fill("hset", "h", 100'000);
  Fill("sadd", "s", 100'000);
  Fill("zadd", "z", 100'000);
  Run({"set", "b", std::string(kValueBytesMax, 'x')});
  Say("setbit b 0 1");
  for (const auto& [line, bytes_max] :
       std::vector<std::pair<std::string, size_t>>{{"hincrby h e777 1", 1000},
                                                   {"hset h new 1", 3000},
                                                   {"hdel h e5", 3000},
                                                   {"sadd s new", 3000},
                                                   {"spop s", 3000},
                                                   {"zadd z 5.5 new", 6000},
                                                   {"zincrby z 70000 e9", 6000},
                                                   {"zpopmin z", 6000},
                                                   {"hexpire h 9 fields 1 e8", 3000},
                                                   {"expire z 99", 100},
                                                   {"rename s {s}2", 100},
                                                   {"del h", 0},
                                                   {"setbit b 7000000 1", 1000}}) {
    const int commits = node_.commits;
    node_(line);
    EXPECT_EQ(node_.commits, commits + 1) << line;
    EXPECT_LE(node_.bytes_written, bytes_max) << line;
  }
}

TEST_F(CollectionTest, RandomFieldsAreDrawnWithoutAWalkThoughManyHaveExpired) {
  Fill("hset", "h", 20'000);
  for (int i = 0; i < 20'000; i += 2) Say(fmt::format("hpexpire h 1 fields 1 e{}", i));
  node_.now += 2;
  for (const char* count : {"50", "-50"}) {
    const int reads = node_.reads;
    const Words drawn = Run({"hrandfield", "h", count});
    EXPECT_LT(node_.reads - reads, 300);
    ASSERT_EQ(drawn.size(), 50);
    for (const std::string& name : drawn) EXPECT_EQ(std::stoi(name.substr(1)) % 2, 1);
  }
  const Words many = Run({"hrandfield", "h", "600"});
  EXPECT_EQ(std::set(many.begin(), many.end()).size(), 600);
}

TEST_F(CollectionTest, ARandomFieldIsFoundAmongVeryManyThatHaveExpired) {
  Fill("hset", "h", 16);
  for (int i = 0; i < 400'000;) {
    Words words{"hsetex", "h", "px", "1", "fields", "2000"};
    for (const int end = i + 2000; i < end; ++i) words.insert(words.end(), {std::to_string(i), ""});
    ASSERT_EQ(Run(words)[0], "1");
  }
  node_.now += 2;
  for (int i = 0; i < 60; ++i) ASSERT_THAT(Say("hrandfield h"), StartsWith("e"));
}

TEST_F(CollectionTest, EveryCommandWorksOnAHundredThousand) {
  Fill("zadd", "z", 100'000);
  EXPECT_EQ(Say("zrank z e76543"), "76543");
  EXPECT_EQ(Say("zrange z -2 -1 withscores"), "e99998 99998 e99999 99999");
  EXPECT_EQ(Say("zcount z (10 50000"), "49990");
  EXPECT_EQ(Run({"zrange", "z", "0", "-1", "withscores"}).size(), 200'000);
  EXPECT_EQ(Say("copy z {z}all"), "1");
  EXPECT_EQ(Say("zrangestore {z}2 z 0 -1"), "100000");
  for (const int count : {1000, 10'000, 20'000, 30'000, 40'000, 50'000, 99'999, 100'000}) {
    Say("copy {z}all z replace");
    EXPECT_EQ(Say(fmt::format("zremrangebyscore z -inf ({}", count)), std::to_string(count));
    EXPECT_EQ(Say("zcard z"), std::to_string(100'000 - count));
  }
  Fill("hset", "h", 100'000);
  EXPECT_EQ(Run({"hgetall", "h"}).size(), 200'000);
  Fill("sadd", "s", 100'000);
  EXPECT_EQ(Say("sunionstore {s}2 s"), "100000");
  EXPECT_EQ(Run({"sinter", "s", "{s}2"}).size(), 100'000);
  EXPECT_EQ(Run({"spop", "s", "100000"}).size(), 100'000);
}

// Long names with a common start make the branches' keys long, and large values fill a leaf alone.
TEST_F(CollectionTest, AgreesWithAModelAsItGrowsAndShrinks) {
  std::mt19937 random(1);
  std::map<std::string, int> scores;
  std::map<std::string, std::string> fields;
  for (int step = 0; step < 60'000; ++step) {
    const size_t number = random() % 4000;
    const std::string name = std::string(number % 9 == 0 ? 900 : 0, 'x') + std::to_string(number);
    if (static_cast<int>(random() % 100) < (step / 15'000 % 2 == 0 ? 80 : 2)) {
      const bool is_new = !scores.contains(name);
      scores[name] = static_cast<int>(random() % 20);
      fields[name] = std::string(random() % 50 == 0 ? 3000 : random() % 30, 'v');
      ASSERT_EQ(Run({"zadd", "z", std::to_string(scores[name]), name})[0], is_new ? "1" : "0");
      ASSERT_EQ(Run({"hset", "h", name, fields[name]})[0], is_new ? "1" : "0");
    } else {
      fields.erase(name);
      const std::string erased = std::to_string(scores.erase(name));
      ASSERT_EQ(Run({"zrem", "z", name})[0], erased);
      ASSERT_EQ(Run({"hdel", "h", name})[0], erased);
    }
    if (step % 1000 != 999) continue;
    std::set<std::pair<int, std::string>> ranked;
    for (const auto& [member, score] : scores) ranked.emplace(score, member);
    Words expected;
    for (const auto& [score, member] : ranked) {
      ASSERT_EQ(Run({"zrank", "z", member})[0], std::to_string(expected.size()));
      ASSERT_EQ(Run({"hget", "h", member})[0], fields[member]);
      expected.push_back(member);
    }
    ASSERT_EQ(Run({"zrange", "z", "0", "-1"}), expected);
    ASSERT_EQ(Run({"hkeys", "h"}).size(), fields.size());
  }
  EXPECT_LT(CountPagesLeft(), scores.size() * 2) << "pages that have nearly emptied are joined";
  Say("del z");
  Say("del h");
  EXPECT_EQ(CountPagesLeft(), 0);
}

TEST_F(CollectionTest, PagesGoWhenTheirKeyDoesAndNoSooner) {
  for (const char* line : {"del z", "set z v", "pexpire z 1", "rename {z}other z",
                           "zremrangebyrank z 0 -1", "flushall", "sunionstore z {z}absent"}) {
    node_.map.Apply({.to = 1, .tablets = {{kAllSlots, Epoch{1}, {{node_.server.id}, {}, {}}}}});
    Say("del z");
    Fill("zadd", "{z}first", 5000);
    Say("set {z}other v");
    Say("rename {z}first z");
    ASSERT_GT(CountPagesLeft(), 100);
    ASSERT_EQ(Run({"zrange", "z", "0", "-1"}).size(), 5000);
    Say(line);
    node_.now += 2;
    EXPECT_EQ(CountPagesLeft(), 0) << line;
  }
}

TEST_F(CollectionTest, AScanSeesEveryElementThatStays) {
  Fill("sadd", "s", 3000);
  std::set<std::string> seen;
  std::string cursor = "0";
  int steps = 0;
  do {
    const Words step = Run({"sscan", "s", cursor, "count", "20"});
    ASSERT_LT(step.size(), 30);
    cursor = step[0];
    seen.insert(step.begin() + 1, step.end());
    Say(fmt::format("sadd s a{0} b{0} c{0} d{0}", ++steps));
    Say(fmt::format("srem s a{0} b{0}", steps / 2));
  } while (cursor != "0");
  EXPECT_EQ(std::ranges::count_if(seen, [](const auto& name) { return name[0] == 'e'; }), 3000);
}

// XXH3 only adds up two words of a long input whose low halves equal those of its public secret.
std::string CollidingName(char number) {
  std::string name(2048, 'x');
  name.replace(1024, 5, std::string("\xb8\xfe\x6c\x39") + number);
  return name.replace(1024 + 64, 5,
                      std::string("\x7c\x01\x81\x2c") + static_cast<char>(100 - number));
}

TEST_F(CollectionTest, NamesWhoseHashesCollideCanBeScannedAndDumped) {
  ASSERT_EQ(DigestOf(CollidingName(1)), DigestOf(CollidingName(2)));
  Fill("hset", "h", 100);
  for (char i = 0; i < 40; ++i) Run({"hset", "h", CollidingName(i), std::string(1'000'000, 'v')});
  std::multiset<std::string> seen;
  std::string cursor = "0";
  do {
    const Words step = Run({"hscan", "h", cursor, "count", "3"});
    ASSERT_THAT(cursor = step[0], testing::Not(StartsWith("ERR")));
    for (size_t i = 1; i < step.size(); i += 2) seen.insert(step[i]);
  } while (cursor != "0");
  const Words names = Run({"hkeys", "h"});
  EXPECT_TRUE(seen == std::multiset(names.begin(), names.end()));

  const Words parts = Dump("h");
  Say("del h");
  for (const std::string& part : parts) Run({"slotload", "h", "replace", part});
  EXPECT_EQ(Say("hlen h"), "140");
}

TEST_F(CollectionTest, AScanMissesNoNameWhileOthersOfItsHashAreRemoved) {
  for (const size_t removed_per_step : {1, 2, 3}) {
    Say("del s");
    Fill("sadd", "s", 100);
    for (char i = 0; i < 100; ++i) Run({"sadd", "s", CollidingName(i)});
    std::set<std::string> seen;
    std::string cursor = "0";
    do {
      const Words step = Run({"sscan", "s", cursor, "count", "3"});
      cursor = step[0];
      seen.insert(step.begin() + 1, step.end());
      for (size_t i = 1; i < step.size() && i <= removed_per_step; ++i) Run({"srem", "s", step[i]});
    } while (cursor != "0");
    EXPECT_EQ(seen.size(), 200) << removed_per_step;
  }
}

TEST_F(CollectionTest, RandomMembersAreFair) {
  for (const size_t size : {10, 500}) {
    Fill("sadd", "s", size);
    std::map<std::string, size_t> counts;
    for (size_t i = 0; i < 100 * size; ++i) ++counts[Say("srandmember s")];
    EXPECT_EQ(counts.size(), size);
    for (const auto& [name, count] : counts) EXPECT_NEAR(count, 100, 50) << name;
  }
}

TEST_F(CollectionTest, FieldsExpireAsInRedis) {
  for (const size_t padding : {0, 1000}) {
    Say("del h");
    Fill("hset", "h", padding);
    Say("hset h a 1 b 2 c 3");
    EXPECT_EQ(Say("hexpire h 10 xx fields 2 a nope"), "0 -2");
    EXPECT_EQ(Say("hexpire h 10 fields 2 a b"), "1 1");
    EXPECT_EQ(Say("hpexpire h 20000 gt fields 2 b c"), "1 0");
    EXPECT_EQ(Say("hexpire h 15 lt fields 2 a b"), "0 1");
    EXPECT_EQ(Say("hincrby h a 1"), "2");
    node_.now += 9001;
    EXPECT_EQ(Say("httl h fields 4 a b c nope"), "1 6 -1 -2");
    EXPECT_EQ(Say("hpexpiretime h fields 1 a"), std::to_string(node_.now + 999));
    node_.now += 999;
    EXPECT_EQ(Say("hlen h"), std::to_string(padding + 2));
    EXPECT_EQ(Say("hdel h a"), "0");
    EXPECT_EQ(Run({"hgetall", "h"}).size(), 2 * padding + 4);
    EXPECT_EQ(Say("hset h a 5 b 6"), "1");
    EXPECT_EQ(Say("hpersist h fields 2 a b"), "-1 -1");
    EXPECT_EQ(Say("hsetex h fnx ex 5 fields 2 a 1 d 1"), "0");
    EXPECT_EQ(Say("hsetex h fxx ex 5 fields 2 a 7 b 8"), "1");
    EXPECT_EQ(Say("hsetex h keepttl fields 1 a 9"), "1");
    EXPECT_EQ(Say("hgetex h persist fields 2 b nope"), "8 nil");
    EXPECT_EQ(Say("hpttl h fields 2 a b"), "5000 -1");
    EXPECT_EQ(Say("hgetex h pxat 1 fields 2 a a"), "9 nil");
    EXPECT_EQ(Say("hexpire h 0 fields 1 b"), "2");
    EXPECT_EQ(Say("hgetdel h fields 2 b c"), "nil 3");
    EXPECT_EQ(Say("hlen h"), std::to_string(padding));
  }
  for (const char* line : {"hexpire h -1 fields 1 a", "hexpire h 1 fields 2 a", "httl h fields 0 a",
                           "hexpire h 1 nx xx fields 1 a", "hsetex h ex 1 px 1 fields 1 a 1",
                           "hpexpireat h 281474976710656 fields 1 a", "hsetex h fields 2 a 1"}) {
    EXPECT_THAT(Say(line), StartsWith("ERR")) << line;
  }
}

TEST_F(CollectionTest, AHashGoesWithItsLastFieldAndKeepsItsOwnDeadline) {
  for (const size_t size : {3, 100'000}) {
    Fill("hset", "h", size);
    for (size_t i = 0; i < size;) {
      Words words{"hexpire", "h", i == 0 ? "20" : "10", "fields", ""};
      for (const size_t end = i == 0 ? 1 : std::min(i + 5000, size); i < end; ++i) {
        words.push_back(fmt::format("e{}", i));
      }
      words[4] = std::to_string(words.size() - 5);
      ASSERT_EQ(Run(words)[0], "1");
    }
    EXPECT_EQ(Say("ttl h"), "-1");
    Say("expire h 100");
    node_.now += 10'000;
    EXPECT_EQ(Say("hlen h"), "1");
    EXPECT_LT(node_.bytes_written, 100);
    EXPECT_EQ(Say("hrandfield h"), "e0");
    EXPECT_LE(CountPagesLeft(), 4);
    EXPECT_EQ(Say("ttl h"), "90");
    node_.now += 10'000;
    EXPECT_EQ(Say("exists h"), "0");
    EXPECT_EQ(CountPagesLeft(), 0);
  }
}

TEST_F(CollectionTest, AFieldThatWasSeenAbsentStaysSoUnderASlowerClock) {
  for (const size_t padding : {1, 1000}) {
    for (const char* line : {"hget h a", "hlen h", "hscan h 0", "hkeys h", "hdel h a"}) {
      Fill("hset", "h", padding);
      Say("hsetex h px 100 fields 1 a 1");
      node_.now += 100;
      Say(line);
      node_.now -= 50;
      EXPECT_EQ(Say("hget h a"), "nil") << line;
      Say("del h");
    }
  }
}

TEST_F(CollectionTest, AHashTakesDeadlinesAgainOnceTheClocksArePutRight) {
  constexpr WallMs kDay = 86'400'000;
  Fill("hset", "h", 1000);
  Say("hsetex h ex 600 fields 1 brief 1");
  Say("hsetex h ex 7200 fields 1 longer 1");
  node_.now += kDay;
  EXPECT_EQ(Say("hlen h"), "1000");
  node_.now -= kDay;
  EXPECT_EQ(Say("hexpire h 3600 fields 1 e1"), "1");
  Say("hsetex h ex 60 fields 1 session new");
  EXPECT_EQ(Say("hmget h session e1 brief longer"), "new 1 nil nil");
  EXPECT_EQ(Say("httl h fields 2 session e1"), "60 3600");
  EXPECT_EQ(Say("hlen h"), "1001");
  node_.now += 60'000;
  EXPECT_EQ(Say("hmget h session e1"), "nil 1");
}

TEST_F(CollectionTest, ALargeHashInOneRecordMovesIntoPagesWhenItIsChanged) {
  node_.LoadFlatHash("h", 80'000);
  EXPECT_EQ(Say("hget h 79999"), "7");
  EXPECT_THAT(node_.PageKeys(), IsEmpty());
  EXPECT_EQ(Say("hincrby h 5 1"), "8");
  EXPECT_EQ(Say("hincrby h 5 1"), "9");
  EXPECT_LT(node_.bytes_written, 1000);
  EXPECT_EQ(Say("hlen h"), "80000");
}

// Redis 7.0, which the other commands are compared with, lacks these.
TEST_F(CollectionTest, OptionsOfLaterVersionsOfRedis) {
  Say("zadd z 1 a 2.5 b");
  EXPECT_EQ(Say("zrank z b withscore"), "1 2.5");
  EXPECT_EQ(Say("zrevrank z b withscore"), "0 2.5");
  EXPECT_EQ(node_("zrank z c withscore"), "*-1\r\n");
  EXPECT_EQ(Say("zscan z 0 noscores"), "0 a b");
  Say("set s ab");
  EXPECT_EQ(Say("bitcount s 1"), "3");
  EXPECT_EQ(Say("hsetex h xx fields 1 f 1"), "0");
  EXPECT_EQ(Say("hsetex h nx fields 1 f 2"), "1");
  EXPECT_EQ(Say("hsetex h nx fields 1 g 3"), "0");
  EXPECT_EQ(Say("hsetex h xx fields 1 g 4"), "1");
  EXPECT_EQ(Say("hvals h"), "2 4");
}

TEST_F(CollectionTest, HalfOfALargeCollectionIsRemovedInItsOwnPages) {
  Fill("sadd", "s", 100'000);
  EXPECT_EQ(Run({"spop", "s", "50000"}).size(), 50'000);
  EXPECT_EQ(Run({"smembers", "s"}).size(), 50'000);
  Fill("zadd", "z", 100'000);
  const Words before = node_.PageKeys();
  EXPECT_EQ(Say("zremrangebyscore z 20000 69999"), "50000");
  EXPECT_TRUE(std::ranges::includes(before, node_.PageKeys()));
  EXPECT_EQ(Say("zrange z 19999 20000"), "e19999 e70000");
  EXPECT_EQ(Say("zmscore z e19999 e20000 e69999 e70000"), "19999 nil nil 70000");
  EXPECT_EQ(Say("zremrangebyrank z 20 -1"), "49980");
  Say("del s");
  EXPECT_LT(CountPagesLeft(), 2 * 20);
}

TEST_F(CollectionTest, AListTakesAnyNumberOfElementsInOnePlace) {
  Say("rpush l first last");
  Words expected{"first"};
  for (int i = 0; i < 600; ++i) {
    expected.insert(expected.begin() + 1, std::to_string(i));
    ASSERT_EQ(Say(fmt::format("linsert l after first {}", i)), std::to_string(i + 3));
  }
  expected.push_back("last");
  EXPECT_EQ(Run({"lrange", "l", "0", "-1"}), expected);
}

TEST_F(CollectionTest, InsertingAtOnePlaceRewritesFewOtherElements) {
  constexpr size_t kCount = 1000;
  constexpr size_t kBytes = 1000;
  for (const auto& [side, pivot] : {std::pair<std::string, std::string>{"after", "e0"},
                                    {"after", "e50"},
                                    {"before", "e50"},
                                    {"before", "e99"}}) {
    Say("del l");
    Fill("rpush", "l", 100);
    size_t total = 0;
    size_t most = 0;
    for (size_t i = 0; i < kCount; ++i) {
      ASSERT_EQ(Run({"linsert", "l", side, pivot, fmt::format("{:{}}", i, kBytes)})[0],
                std::to_string(101 + i));
      total += node_.bytes_written;
      most = std::max(most, node_.bytes_written);
    }
    EXPECT_LT(total, 5 * kCount * kBytes) << side << pivot;
    EXPECT_LT(most, 50 * kBytes) << side << pivot;
  }
}

TEST_F(CollectionTest, AListKeepsItsOrderWhereverElementsAreInserted) {
  std::minstd_rand random(1);
  for (const size_t pivots_per_100 : {1, 10, 100}) {
    Say("del l");
    Say("rpush l a b c");
    Words expected{"a", "b", "c"};
    std::string pivot = "b";
    for (int i = 0; i < 1000; ++i) {
      if (random() % 100 < pivots_per_100) pivot = expected[random() % expected.size()];
      const bool after = random() % 2 == 0;
      const std::string value = std::to_string(i);
      expected.insert(std::ranges::find(expected, pivot) + (after ? 1 : 0), value);
      ASSERT_EQ(Run({"linsert", "l", after ? "after" : "before", pivot, value})[0],
                std::to_string(expected.size()));
      if (random() % 4 == 0) pivot = value;
    }
    EXPECT_EQ(Run({"lrange", "l", "0", "-1"}), expected);
  }
}

TEST_F(CollectionTest, AQueueAndADenseSketchWriteAFewPagesAtATime) {
  Fill("rpush", "l", 100'000);
  Fill("pfadd", "p", 20'000);
  Say("pfadd p a b c d e f g h i j k l m n o p q r s t u v w x y z");
  for (int i = 0; i < 200; ++i) {
    for (const std::string_view verb : {"rpush l", "pfadd p"}) {
      Say(fmt::format("{} new{}", verb, i));
      ASSERT_LT(node_.bytes_written, 4000) << verb;
    }
    ASSERT_EQ(Say("lpop l"), fmt::format("e{}", i));
    ASSERT_LT(node_.bytes_written, 4000);
  }
  EXPECT_NEAR(std::stod(Say("pfcount p")), 20'226, 500);
}

TEST_F(CollectionTest, ALostPageGivesErrorsAndNeverAWrongAnswer) {
  Fill("zadd", "z", 600);
  const size_t pages = node_.PageKeys().size();
  for (size_t lost = 1; lost < pages; ++lost) {
    Say("del z");
    node_.ReviewCollections();
    for (const std::string& orphan : node_.PageKeys()) node_.LosePage(orphan);
    Fill("zadd", "z", 600);
    node_.LosePage(node_.PageKeys()[lost]);
    int errors = 0;
    for (int i = 0; i < 600; ++i) {
      const std::string rank = Say(fmt::format("zrank z e{}", i));
      errors += rank.starts_with("ERR") ? 1 : 0;
      ASSERT_TRUE(rank.starts_with("ERR a part") || rank == std::to_string(i)) << rank;
    }
    EXPECT_GT(errors, 0);
    for (const char* line : {"zpopmin z 40", "zadd z 300 new", "zrandmember z -9", "zscan z 0"}) {
      Say(line);
    }
  }
}

}  // namespace
}  // namespace gimbal::collection_testing
