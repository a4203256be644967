// Ordinary connections at another thread than their slot's.

#include <gtest/gtest-spi.h>

#include "shard/serving_testing.h"

namespace gimbal {
namespace {

TEST_F(ServingTest, APipelineAtAnotherThreadKeepsItsOrder) {
  const Client& client =
      ConnectToNeighbour("GET a\r\nSET a 1\r\nGET b\r\nPING\r\nINCR a\r\nGET a\r\nWAIT 2 0\r\n");
  EXPECT_EQ(client.output, "$-1\r\n");
  Turns(6);
  EXPECT_EQ(client.output, "$-1\r\n+OK\r\n$-1\r\n+PONG\r\n:2\r\n$1\r\n2\r\n:2\r\n");
}

// The slot's thread answers later than the client's next read comes, as a hot key's does. So one
// write sends it every later read. See journal/hot-keys.md.
TEST_F(ServingTest, KnownIssueReadsStayAtTheirThreadOnceTheirConnectionsWriteHasEnded) {
  Client& client = ConnectToNeighbour("SET k v\r\n");
  const auto is_read_at_once = [&] {
    const size_t before = client.output.size();
    client.Send("GET k\r\n");
    return client.output.size() > before;
  };
  int at_once = 0;
  for (int read = 0; read < 100; ++read, Turn()) at_once += is_read_at_once() ? 1 : 0;
  ASSERT_TRUE(client.output.starts_with("+OK"));
  ASSERT_GT(Count("v", client.output), 90);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(at_once, 50), "");
  Turns(6);
  EXPECT_TRUE(is_read_at_once());
}

TEST_F(ServingTest, WritesThatWereSentBeforeACloseAreRun) {
  for (int i = 0; i < 5; ++i) ConnectToNeighbour(Repeat("INCR n\r\nGET n\r\n", 100));
  CloseAll();
  Turns(20);
  EXPECT_EQ(Ask("GET n\r\n"), "$3\r\n500\r\n");
  EXPECT_EQ(RequestsWaiting(), 0);
}

TEST_F(ServingTest, AScriptThatOneThreadHasLoadedIsKnownToAll) {
  const std::string sha = Ask(Encode({"SCRIPT", "LOAD", "return 7"})).substr(5, 40);
  const Client& client = ConnectToNeighbour(Encode({"EVALSHA", sha, "1", "k"}));
  Turns(6);
  EXPECT_EQ(client.output, ":7\r\n");
}

TEST_F(ServingTest, LongRepliesFromAnotherThreadAreMadeAsTheyAreReadAndNeverRefused) {
  ASSERT_EQ(Ask(Encode({"SET", "large", std::string(100'000, 'v')})), "+OK\r\n");
  Client& client = ConnectToNeighbour(Repeat("INCR {large}n\r\nGET large\r\n", 200));
  Turns(300, 10ms);
  std::string replies;
  for (int turn = 0; turn < 2000; ++turn, Turn()) {
    ASSERT_LT(client.output.size() + client.MemoryBytes(), 8 * kMiB);
    replies += std::exchange(client.output, {});
    client.Send("");
  }
  std::string expected;
  for (int i = 1; i <= 200; ++i) expected += fmt::format(":{}\r\n$100000\r\n\r\n", i);
  std::erase(replies, 'v');
  EXPECT_EQ(replies, expected);
}

TEST_F(ServingTest, ALongPipelineOfCostlyRequestsAtAnotherThreadIsNotRefused) {
  Client& client = ConnectToNeighbour(Repeat("HINCRBY h f 1\r\n", 60));
  for (int turn = 0; turn < 1000; ++turn, Turns(1, 10ms)) client.Send("");
  std::string expected;
  for (int i = 1; i <= 60; ++i) expected += fmt::format(":{}\r\n", i);
  EXPECT_EQ(client.output, expected);
}

TEST_F(ServingTest, ADeepPipelineAtAnotherThreadThatCannotCommitIsAnsweredInTime) {
  constexpr size_t kWrites = 20'000;
  backups_acknowledge_ = false;
  Client& client = ConnectToNeighbour(Repeat("SET k v\r\nHINCRBY h f 1\r\n", kWrites / 2));
  std::string replies;
  for (int turn = 0; turn < 1950; ++turn, Turns(1, 1ms)) {
    replies += std::exchange(client.output, {});
    client.Send("");
  }
  EXPECT_EQ(Count("-UNCERTAIN", replies) + Count("-TRYAGAIN", replies), kWrites);
}

TEST_F(ServingTest, ManyConnectionsAtAnotherThreadWaitForRoomForTheirReplies) {
  ASSERT_EQ(Ask(Encode({"SET", "{h}large", std::string(kMiB, 'v')})), "+OK\r\n");
  backups_acknowledge_ = false;
  const uint64_t before = WritesRun();
  for (int i = 0; i < 50; ++i) ConnectToNeighbour("TRANSACT h 0 3 SET {h}k v 2 GET {h}large\r\n");
  Turns(500);
  EXPECT_LT(WritesRun() - before, 6);
  backups_acknowledge_ = true;
  Turns(1000);
  EXPECT_EQ(ClientsWith("*2\r\n+OK"), 50);
}

}  // namespace
}  // namespace gimbal
