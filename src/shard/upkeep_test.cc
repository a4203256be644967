// What a shard's background work and its large writes mean for other requests.

#include "shard/serving_testing.h"
#include "store/record/encoding.h"

namespace gimbal {
namespace {

TEST_F(ServingTest, ExpiredKeysGoThoughManyRenewedOnesLieBeforeThem) {
  constexpr size_t kSessions = 10'000;
  for (const std::string_view seconds : {"10", "3600"}) {
    std::string requests;
    for (size_t i = 0; i < kSessions; ++i) {
      requests += fmt::format("SET {{k}}{} v EX {}\r\n", i, seconds);
    }
    Client& client = Connect(requests);
    for (int turn = 0; turn < 500; ++turn) {
      Turn();
      client.Send("");
    }
    ASSERT_EQ(Count("+OK", client.output), kSessions);
  }
  ASSERT_EQ(Ask("SET {k}page v EX 10\r\n"), "+OK\r\n");
  ASSERT_EQ(Ask("DBSIZE\r\n"), fmt::format(":{}\r\n", kSessions + 2));
  StepWallClocks(11s);
  Idle(10s);
  EXPECT_EQ(Ask("DBSIZE\r\n"), fmt::format(":{}\r\n", kSessions + 1));
}

TEST_F(ServingTest, KeysExpireThoughAWriterKeepsManyEntriesPending) {
  ASSERT_EQ(Ask("SET {k}page v EX 1\r\n"), "+OK\r\n");
  Client& writer = Connect("");
  StepWallClocks(2s);
  // The backups answer only between the turns that have time for work in the background.
  for (int round = 0; round < 40; ++round) {
    backups_acknowledge_ = false;
    writer.Send(Repeat("SET other v\r\n", 400));
    Turns(20);
    Idle(200ms);
    backups_acknowledge_ = true;
    Turns(3);
  }
  EXPECT_EQ(Ask("DBSIZE\r\n"), ":2\r\n");
}

TEST_F(ServingTest, KeysExpireOnAShardThatIsNeverIdleOnceMemoryIsShort) {
  ASSERT_EQ(Ask("SET {k}page v EX 1\r\n"), "+OK\r\n");
  StepWallClocks(2s);
  Turns(400, 10ms);
  ASSERT_EQ(Ask("DBSIZE\r\n"), ":2\r\n");
  CopyReservation incoming(pool());
  incoming.Resize(pool().Room() - pool().Budget() / 10);
  incoming.TryToGrant(1, 1);
  Turns(400, 10ms);
  EXPECT_EQ(Ask("DBSIZE\r\n"), ":1\r\n");
}

TEST_F(ServingTest, KeysExpireSoonerOnceMemoryIsShort) {
  CopyReservation incoming(pool());
  incoming.Resize(pool().Room() - pool().Budget() / 10);
  incoming.TryToGrant(1, 1);
  // The first key shows it that keys do expire.
  for (const Duration time : {4000ms, 1200ms, 1200ms}) {
    ASSERT_EQ(Ask("SET {k}page v EX 4\r\n"), "+OK\r\n");
    StepWallClocks(5s);
    for (Duration passed{}; Ask("DBSIZE\r\n") != ":1\r\n"; passed += 10ms) {
      ASSERT_LT(passed, time);
      Idle(10ms);
      for (int slice = 0; slice < 4; ++slice) Background();
    }
  }
}

TEST_F(ServingTest, BriefKeysDoNotWaitForTheRoundOnceMemoryIsShort) {
  CopyReservation incoming(pool());
  incoming.Resize(pool().Room() - pool().Budget() / 10);
  incoming.TryToGrant(1, 1);
  for (int key = 0; key < 3; ++key) {
    ASSERT_EQ(Ask("SET {k}page v PX 100\r\n"), "+OK\r\n");
    StepWallClocks(2s);
    for (Duration passed{}; Ask("DBSIZE\r\n") != ":1\r\n"; passed += 10ms) {
      ASSERT_LT(passed, 300ms);
      Idle(10ms);
      for (int slice = 0; slice < 4; ++slice) Background();
    }
  }
}

TEST_F(ServingTest, TheLongestMGetIsAnsweredWhenItsKeysHaveJustExpired) {
  constexpr size_t kKeys = 65'000;
  std::vector<std::string> read{"MGET"};
  for (size_t i = 0; i < kKeys; ++i) {
    ASSERT_EQ(Ask(fmt::format("SET {} v EX 1\r\n", read.emplace_back(fmt::format("{{k}}{}", i)))),
              "+OK\r\n");
  }
  StepWallClocks(2s);
  EXPECT_EQ(Count("$-1\r\n", Ask(Encode(read))), kKeys);
}

class FieldsTest : public ServingTest {
 protected:
  void AddFields(const std::string& key, Duration life, size_t first, size_t count) {
    std::vector<std::string> words{
        "HSETEX", key, "PX", std::to_string(life / 1ms), "FIELDS", std::to_string(count)};
    for (size_t i = 0; i < count; ++i) {
      words.insert(words.end(), {std::to_string(first + i), Repeat("v", 30)});
    }
    ASSERT_EQ(Ask(Encode(words)), ":1\r\n");
  }

  // Ends as the purge of its fields begins.
  void ExpireALargeHash(const std::string& key) {
    ASSERT_EQ(Ask(fmt::format("HSET {} lasting v\r\n", key)), ":1\r\n");
    for (size_t first = 0; first < 40'000; first += 2000) AddFields(key, 10s, first, 2000);
    StepWallClocks(11s);
    Idle(4s);
  }

  void TakeAllMemory() {
    incoming_.Resize(pool().Room());
    incoming_.TryToGrant(1, 1);
    for (size_t i = 0; !Ask(fmt::format("SET {{k}}{} v\r\n", i)).starts_with("-OOM"); ++i) {
      ASSERT_LT(i, 10'000);
      Turns(1, 10ms);
    }
  }

  CopyReservation incoming_{pool()};
};

TEST_F(FieldsTest, APurgeLeavesRoomInTheLogForCostlyWrites) {
  ExpireALargeHash("{k}caps");
  std::vector<std::string> words{"MSET"};
  for (int i = 0; i < 1000; ++i) words.insert(words.end(), {fmt::format("{{k}}{}", i), "v"});
  const Client& writer = Connect(Encode(words));
  Turns(6);
  EXPECT_EQ(writer.output, "+OK\r\n");
}

TEST_F(FieldsTest, KeysOfOtherSlotsExpireDuringALongPurge) {
  ExpireALargeHash("{k}caps");
  ASSERT_EQ(Ask("SET page v EX 1\r\n"), "+OK\r\n");
  StepWallClocks(2s);
  Idle(4s);
  ASSERT_GT(SlotOf("k").copy->records->IndexSize(), 1000);
  EXPECT_EQ(Ask("DBSIZE\r\n"), ":2\r\n");
}

TEST_F(FieldsTest, APurgeThatHasTakenItsShareOfTheLogGoesOnAtTheNextCommit) {
  ExpireALargeHash("{k}caps");
  for (int commit = 0; commit < 400; ++commit) {
    for (int slice = 0; slice < 300; ++slice) Background();
    Turn();
  }
  EXPECT_LT(SlotOf("k").copy->records->IndexSize(), 10);
}

TEST_F(FieldsTest, ASmallHashLosesExpiredFieldsThoughNobodyReadsIt) {
  const auto bytes = [&] { return SlotOf("k").copy->Find({"k"})->value.size(); };
  ASSERT_EQ(Ask("HSET k lasting v\r\n"), ":1\r\n");
  const size_t before = bytes();
  AddFields("k", 1s, 0, 20);
  AddFields("k", 60s, 20, 20);
  const size_t with_all = bytes();
  StepWallClocks(2s);
  Idle(4s);
  EXPECT_LT(bytes(), with_all);
  EXPECT_GT(bytes(), before);
  StepWallClocks(60s);
  Idle(4s);
  EXPECT_EQ(bytes(), before);
}

TEST_F(FieldsTest, AFullServerTakesFieldsOutOfALargeHashThatHasNoPages) {
  std::string fields;
  for (int i = 0; i < 1000; ++i) collection::AppendPair({std::to_string(i), "v"}, fields);
  std::string run;
  AppendRecord({{"k"}, fields, Version{1}, ValueType::kHash}, run);
  ASSERT_EQ(Ask(Encode({"SLOTLOAD", "k", "REPLACE", run})), ":1\r\n");
  TakeAllMemory();
  EXPECT_EQ(Ask("HDEL k 7\r\n"), ":1\r\n");
  EXPECT_EQ(Ask("HLEN k\r\n"), ":999\r\n");
}

TEST_F(FieldsTest, AFullServerGivesDeadlinesThatTakeAHashPastTheSizeForPages) {
  std::vector<std::string> words{"HSET", "k"};
  for (int i = 100; i < 200; ++i) words.insert(words.end(), {std::to_string(i), Repeat("v", 15)});
  ASSERT_EQ(Ask(Encode(words)), ":100\r\n");
  TakeAllMemory();
  EXPECT_EQ(Ask("HEXPIRE k 600 FIELDS 8 100 101 102 103 104 105 106 107\r\n"),
            "*8\r\n" + Repeat(":1\r\n", 8));
}

// After a recovery, an expiry adds a note that is larger than a short field.
TEST_F(FieldsTest, AFullServerAnswersReadsWhoseExpiriesTakeMemory) {
  constexpr int kHashes = 1000;
  constexpr int kNames = 60'000;
  const auto name = [](int i) { return fmt::format("{:0>150}", i); };
  for (int i = 0; i < kNames; ++i) ASSERT_EQ(Ask(Encode({"HSET", "k", name(i), "v"})), ":1\r\n");
  for (int i = 0; i < kHashes; ++i) {
    ASSERT_EQ(Ask(fmt::format("HSET {{k}}h{} lasting v\r\n", i)), ":1\r\n");
    AddFields(fmt::format("{{k}}h{}", i), 1s, 0, 1);
    AddFields(fmt::format("{{k}}h{}", i), 1h, 1, 1);
  }
  SlotOf("k").recovered = Epoch{2};
  TakeAllMemory();
  // These use up the overdraft.
  std::string reply;
  for (int i = 0; i < kNames; ++i)
    reply = Ask(Encode({"HEXPIRE", "k", "600", "FIELDS", "1", name(i)}));
  ASSERT_THAT(reply, testing::StartsWith("-OOM"));
  StepWallClocks(2s);
  for (int i = 0; i < kHashes; ++i) {
    ASSERT_EQ(Ask(fmt::format("HLEN {{k}}h{}\r\n", i)), ":2\r\n");
  }
}

class PendingKeysTest : public ServingTest {
 protected:
  // One write of that many new keys, which stays uncommitted. Returns its client.
  const Client& Load(size_t first, size_t count) {
    backups_acknowledge_ = false;
    std::vector<std::string> words{"SLOTLOAD", "k", "REPLACE"};
    for (size_t i = 0; i < count; ++i) {
      if (i % 20'000 == 0) words.emplace_back();
      AppendRecord({{fmt::format("{{k}}{:05}", first + i)}, "", Version{1}}, words.back());
    }
    const Client& client = Connect(Encode(words));
    Turns(5);
    return client;
  }

  static std::string ScanFrom(uint64_t cursor) {
    return fmt::format("GIMBAL SCAN {} COUNT 10\r\n", cursor);
  }

  const uint64_t start_ = (uint64_t{SlotOfKey("k")} << 32) + 1;
};

TEST_F(PendingKeysTest, AScanIsCutAtItsCountHoweverManyThereAre) {
  const Client& writer = Load(0, 90'000);
  const Client& reader = Connect(ScanFrom(start_));
  Turns(5);
  backups_acknowledge_ = true;
  Turns(5);
  ASSERT_THAT(writer.output, testing::StartsWith(":"));
  EXPECT_THAT(reader.output.substr(0, 100), testing::StartsWith("*2"));
  EXPECT_LE(Count("{k}", reader.output), 20);
}

TEST_F(PendingKeysTest, AScanThatIsCutShortGoesOnWithTheNextKey) {
  Load(0, 30);
  backups_acknowledge_ = true;
  Turns(5);
  Load(30, 300);
  const Client& reader = Connect(ScanFrom(start_));
  Turns(5);
  backups_acknowledge_ = true;
  Turns(5);
  std::string all;
  for (std::string page = reader.output;;) {
    ASSERT_THAT(page, testing::StartsWith("*2\r\n$"));
    all += page;
    const uint64_t cursor = std::stoull(page.substr(page.find('\n', 4) + 1));
    if (cursor == 0 || cursor >> 32 != start_ >> 32) break;
    page = Ask(ScanFrom(cursor));
  }
  for (int i = 0; i < 330; ++i) EXPECT_EQ(Count(fmt::format("{{k}}{:05}", i), all), 1) << i;
}

}  // namespace
}  // namespace gimbal
