// Collections as a backup or an import carries them.

#include <gtest/gtest-spi.h>

#include <utility>

#include "command/collection/collection_testing.h"
#include "command/collection/origin.h"

namespace gimbal::collection_testing {
namespace {

constexpr WallMs kThirtyDays = WallMs{30} * 24 * 3'600'000;

void ExpectOnlyLoadNotesAndThatTheyExpire(FakeNode& node, size_t notes) {
  EXPECT_EQ(node.PageKeys().size(), notes);
  for (const std::string& name : node.PageKeys()) {
    ASSERT_TRUE(collection::IsLoadNote(*node.FindStored({name, KeySpace::kPage})));
  }
  node.now += kThirtyDays + 1000;
  node.ReviewCollections();
  EXPECT_THAT(node.PageKeys(), IsEmpty());
}

class BackupsOfRestoresTest : public CollectionTest {
 protected:
  // Monday's and Tuesday's backups are restored in turn, and each restore is backed up.
  void RestoreTwice(size_t members, std::string_view removal, WallMs pause) {
    Say("del z");
    Fill("zadd", "z", members);
    const Words monday = Dump("z");
    Say("zadd z -1 e0");
    const Words tuesday = Dump("z");
    Say("del z");
    node_.recovered = Next(node_.recovered);
    Restore(monday);
    first_ = Dump("z");
    Say(removal);
    ASSERT_EQ(Say("exists z"), "0");
    node_.now += pause;
    Restore(tuesday);
    second_ = Dump("z");
  }

  // Returns whether the key then has Tuesday's value. The wait ends the state of the last load.
  bool Restore(const Words& backup) {
    node_.now += 700'000;
    Load("newer", backup);
    return Say("zscore z e0") == "-1";
  }

  Words first_;
  Words second_;
};

TEST_F(BackupsOfRestoresTest, TheEarlierStaysOlderAfterItsKeysWereRemoved) {
  for (const size_t members : {5, 3000}) {
    for (const std::string_view removal : {"del z", "slotflush z 0"}) {
      SCOPED_TRACE(fmt::format("{} members, {}", members, removal));
      RestoreTwice(members, removal, 0);
      EXPECT_TRUE(Restore(first_));
      Say("del z");
      EXPECT_TRUE(Restore(second_));
      EXPECT_TRUE(Restore(first_));
    }
  }
}

TEST_F(BackupsOfRestoresTest, KnownIssueTheEarlierStaysOlderAfterThirtyDays) {
  RestoreTwice(5, "del z", kThirtyDays);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(Restore(first_)), "");
}

TEST_F(CollectionTest, ALoadShowsNothingUntilItsLastPartAndBearsRepeats) {
  Fill("zadd", "z", 3000);
  Say("expire z 1000");
  const Words parts = Dump("z");
  ASSERT_GT(parts.size(), 5);
  Say("set z old");
  for (const char* mode : {"nx", "replace"}) {
    for (const std::string& part : parts) {
      ASSERT_EQ(Say("get z"), "old");
      for (int repeat = 0; repeat < 2; ++repeat) Run({"slotload", "z", mode, part});
    }
  }
  EXPECT_EQ(Say("zrank z e2999"), "2999");
  EXPECT_EQ(Say("ttl z"), "1000");

  Run({"slotload", "z", "replace", parts[0]});
  node_.now += 700'000;
  EXPECT_THAT(Run({"slotload", "z", "replace", parts[1]})[0], HasSubstr("have expired"));
  Say("del z");
  EXPECT_EQ(CountPagesLeft(), 0);
}

TEST_F(CollectionTest, ALoadThatKeepsNewerKeysGoesByTheCollectionsVersion) {
  Fill("zadd", "z", 3000);
  const Words older = Dump("z");
  Say("zadd z 1 later");
  const Words newer = Dump("z");
  Load("newer", older);
  EXPECT_EQ(Say("zcard z"), "3001");

  // As if the key had gone back to an old disk's state.
  const int commits = std::exchange(node_.commits, 0);
  Say("set z stale");
  node_.commits = commits;
  Load("newer", newer);
  EXPECT_EQ(Say("zcard z"), "3001");

  Say("del z");
  Load("newer", {newer.front()});
  Say("set z written-meanwhile");
  Load("newer", {newer.begin() + 1, newer.end()});
  EXPECT_EQ(Say("get z"), "written-meanwhile");
  node_.now += 700'000;
  node_.ReviewCollections();
  ExpectOnlyLoadNotesAndThatTheyExpire(node_, 1);
}

// The salvage has lost the write of `z` at version 2.
TEST_F(CollectionTest, ASalvageIsExpectedToFailToMakeWayForALaterBackup) {
  for (int i = 0; i < 5; ++i) Say("incr {z}count");
  std::string salvage;
  std::string backup;
  AppendRecord({{"z"}, "stale", Version{1}}, salvage);
  AppendRecord({{"{z}other"}, "latest", Version{3}}, salvage);
  AppendRecord({{"z"}, "saved", Version{2}}, backup);
  Load("newer", {salvage});
  Load("newer", {backup});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(Say("get z"), "saved"), "stale");
}

TEST_F(CollectionTest, AnExpiredFieldDoesNotMakeAHashFromAnOldDiskNewer) {
  for (const size_t fields : {5, 3000}) {
    for (const std::string_view later : {"hget z e0", "hset z e0 x", "expire z 1000"}) {
      Say("del z");
      Fill("hset", "z", fields);
      for (const int i : {1, 2, 3}) Say(fmt::format("hexpire z {}0 fields 1 e{}", i, i));
      std::string backup;
      AppendRecord({{"z"}, "saved", Next(node_.FindStored({"z"})->version)}, backup);
      node_.recovered = Next(node_.recovered);
      for (int i = 0; i < 2; ++i) {
        node_.now += 11'000;
        Say("hlen z");
        node_.ReviewCollections();
      }
      node_.now += 11'000;
      Say("multi");
      Say("hlen z");
      Say(later);
      Say("exec");
      Load("newer", {backup});
      EXPECT_EQ(Say("type z"), later == "hget z e0" ? "string" : "hash") << fields << later;
    }
  }
}

TEST_F(CollectionTest, TheNotesOfExpiredFieldsAreSmallAndGoWithTheirHashes) {
  constexpr size_t kHashes = 10'000;
  const auto key = [](size_t i) { return fmt::format("{{z}}{}", i); };
  for (const std::string_view way : {"del", "hdel", "flush"}) {
    for (size_t i = 0; i < kHashes; ++i) {
      Say(fmt::format("hset {} name x session y", key(i)));
      Say(fmt::format("hexpire {} 10 fields 1 session", key(i)));
    }
    const Version cut = node_.FindStored({key(kHashes - 1)})->version;
    node_.recovered = Next(node_.recovered);
    node_.now += 11'000;
    for (size_t i = 0; i < kHashes; ++i) ASSERT_EQ(Say("hlen " + key(i)), "1");
    std::string hidden;
    for (const std::string& name : node_.PageKeys()) {
      AppendRecord(*node_.FindStored({name, KeySpace::kPage}), hidden);
    }
    EXPECT_LT(hidden.size(), 36 * kHashes);

    for (size_t i = 0; i < kHashes; ++i) {
      if (way == "del") Say("del " + key(i));
      if (way == "hdel") Say("hdel " + key(i) + " name");
      if (way != "flush") continue;
      for (const Version version : {Version{1}, Next(cut)}) {
        std::string backup;
        AppendRecord({{key(i)}, "saved", version}, backup);
        Load("newer", {backup});
        ASSERT_EQ(Say("type " + key(i)), version > cut ? "string" : "hash");
      }
    }
    while (way == "flush" && Run({"slotflush", "z", "0"})[1] != "0") {
    }
    SCOPED_TRACE(way);
    ExpectOnlyLoadNotesAndThatTheyExpire(node_, way == "flush" ? kHashes : 0);
  }
}

TEST_F(CollectionTest, ARecoveryDoesNotShortenTheLongestDel) {
  Words words{"del"};
  for (int i = 0; i < 55'000; ++i) {
    Say(fmt::format("hset {} a b", words.emplace_back(fmt::format("{{z}}{}", i))));
  }
  node_.recovered = Next(node_.recovered);
  EXPECT_EQ(Run(words)[0], "55000");
}

TEST_F(CollectionTest, KnownIssueTheNoteOfAnOverwrittenHashGoes) {
  Say("hset z name x session y");
  Say("hexpire z 10 fields 1 session");
  node_.recovered = Next(node_.recovered);
  node_.now += 11'000;
  ASSERT_EQ(Say("hlen z"), "1");
  Say("set z other");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(node_.PageKeys().empty()), "");
}

TEST_F(CollectionTest, ALoadRefusesAPartThatFollowsAGap) {
  Fill("rpush", "z", 700);
  const Words parts = Dump("z");
  ASSERT_EQ(parts.size(), 3);
  Say("del z");
  const auto load = [&](uint32_t number) {
    return Run({"slotload", collection::KeyForPart(SlotOfKey("z"), number), "replace",
                parts[number - 1]})[0];
  };
  load(1);
  EXPECT_THAT(load(3), HasSubstr("were lost"));
  EXPECT_EQ(Say("llen z"), "0");
  for (const uint32_t number : {2, 2, 3}) load(number);
  EXPECT_EQ(Say("llen z"), "700");
}

TEST_F(CollectionTest, ALoadOfACollectionThatHasExpiredDeletesTheKeyOnce) {
  Fill("zadd", "z", 3000);
  Say("expire z 10");
  const Words parts = Dump("z");
  Say("set z old");
  Load("replace", {parts.front()});
  node_.now += 20'000;
  Load("replace", {parts[1]});
  EXPECT_EQ(Say("get z"), "nil");
  Say("set z later");
  Load("replace", {parts.begin() + 2, parts.end()});
  EXPECT_EQ(Say("get z"), "later");
}

TEST_F(CollectionTest, ALoadOfAHashWhoseFieldsHaveAllExpiredDeletesTheKey) {
  Fill("hset", "z", 1000);
  for (int i = 0; i < 1000; ++i) Say(fmt::format("hexpire z 10 fields 1 e{}", i));
  const Words parts = Dump("z");
  Say("set z old");
  node_.now += 20'000;
  Load("replace", parts);
  EXPECT_EQ(Say("exists z"), "0");
}

TEST_F(CollectionTest, ACollectionThatLacksAPageOfItsNamesHasNoParts) {
  Fill("sadd", "z", 3000);
  node_.LosePage(node_.PageKeys().back());
  EXPECT_THAT(Dump("z"), IsEmpty());
}

TEST_F(CollectionTest, NoClientCanForgeAHeadOrAPage) {
  Fill("sadd", "s", 3000);
  EXPECT_THAT(Say("slotdump s 0"), HasSubstr("only SLOTSNAPSHOT"));
  std::string head;
  AppendRecord(*node_.FindStored({"s"}), head);
  std::string page;
  AppendRecord({{"s", KeySpace::kPage}, "x", Version{1}}, page);
  std::string not_a_number;
  AppendRecord({{"s"},
                std::string("\2\0\1m\10", 5) + std::string(8, '\xff'),
                Version{1},
                ValueType::kCollection},
               not_a_number);
  std::string repeated_name;
  AppendRecord({{"s"}, "\1f\1x\1g\1y\1f\1z", Version{1}, ValueType::kHash}, repeated_name);
  for (const std::string& forged : {head, page, not_a_number, repeated_name}) {
    EXPECT_THAT(Run({"slotload", "s", "replace", forged})[0], HasSubstr("malformed"));
  }
}

}  // namespace
}  // namespace gimbal::collection_testing
