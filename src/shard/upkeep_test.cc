// What a shard's background work and its large writes mean for other requests.

#include "shard/serving_testing.h"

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
    ASSERT_EQ(Ask("SET {k}page v EX 1\r\n"), "+OK\r\n");
    StepWallClocks(2s);
    for (Duration passed{}; Ask("DBSIZE\r\n") != ":1\r\n"; passed += 10ms) {
      ASSERT_LT(passed, time);
      Idle(10ms);
      for (int slice = 0; slice < 4; ++slice) Background();
    }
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
