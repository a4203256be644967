// Multiplexed connections, and the requests that they forward to another shard.

#include <ctime>

#include "shard/serving_testing.h"

namespace gimbal {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

TEST_F(ServingTest, AMultiplexedReadNeedsNoTurnOfItsShardUnlessThatIsBusy) {
  ASSERT_EQ(Ask("SET k v\r\n"), "+OK\r\n");
  Client& client = Multiplex("GET k\r\nGET absent\r\n");
  EXPECT_EQ(std::exchange(client.output, {}), ":0\r\n$1\r\nv\r\n:1\r\n$-1\r\n");
  SendWhileTheOwnerIsBusy(client, "GET k\r\n");
  EXPECT_EQ(client.output, "");
  Turns(2);
  EXPECT_EQ(client.output, ":2\r\n$1\r\nv\r\n");
}

TEST_F(ServingTest, AMultiplexedReadWaitsForPromisesAsAnyOtherDoes) {
  Wait(2 * kPromise);
  const Client& client = Multiplex("GET k\r\n");
  EXPECT_EQ(client.output, "");
  Turns(10, 10ms);
  EXPECT_EQ(client.output, ":0\r\n$-1\r\n");
}

TEST_F(ServingTest, MultiplexedRequestsPassThoseThatWait) {
  backups_acknowledge_ = false;
  Client& client = Multiplex("SET k v\r\nHLEN h\r\n");
  Turns(5);
  client.Send("GET k\r\n");
  EXPECT_EQ(std::exchange(client.output, {}), ":1\r\n:20000\r\n:2\r\n$-1\r\n");
  backups_acknowledge_ = true;
  Turns(2);
  EXPECT_EQ(client.output, ":0\r\n+OK\r\n");
}

TEST_F(ServingTest, AConnectionThatKeepsLargeRequestsApartIsToldWhichTheyAre) {
  ASSERT_EQ(Ask(Encode({"SET", "long", std::string(100'000, 'v')})), "+OK\r\n");
  Client& client = Connect("CLIENT CAPA LARGE-APART\r\nGIMBAL MULTIPLEX\r\n");
  client.Send("GET long\r\nGETDEL long\r\nHGETALL h\r\nGET absent\r\n");
  Turns(10);
  EXPECT_EQ(Count("-LARGE", client.output), 3);
  EXPECT_THAT(client.output, HasSubstr(":3\r\n$-1\r\n"));
  EXPECT_EQ(Ask("STRLEN long\r\n"), ":100000\r\n");
}

TEST_F(ServingTest, NumberedRepliesComeAfterThoseFromBeforeTheSwitch) {
  Client& client = Connect("SET k v\r\nGIMBAL MULTIPLEX\r\nGET k\r\n");
  EXPECT_EQ(client.output, "");
  Turns(2);
  client.Send("");
  EXPECT_EQ(client.output, "+OK\r\n+OK\r\n:0\r\n$1\r\nv\r\n");
}

TEST_F(ServingTest, AMultiplexedConnectionRefusesCommandsThatWouldChangeIt) {
  const Client& client = Multiplex("MULTI\r\nWATCH k\r\nHELLO 3\r\nFLUSHALL\r\nGET k\r\n");
  EXPECT_EQ(Count("is not allowed on a multiplexed connection", client.output), 4);
  EXPECT_THAT(client.output, HasSubstr(":4\r\n$-1\r\n"));
}

TEST_F(ServingTest, ADeepMultiplexedPipelineThatCannotCommitIsAnsweredInTime) {
  constexpr size_t kWrites = 20'000;
  backups_acknowledge_ = false;
  Client& client = Multiplex(Repeat("SET k v\r\n", kWrites));
  std::string replies;
  for (int turn = 0; turn < 1950; ++turn) {
    Turns(1, 1ms);
    replies += std::exchange(client.output, {});
    client.Send("");
    ASSERT_LE(RequestsWaiting(), 4096);
  }
  EXPECT_EQ(Count("\n-UNCERTAIN", replies) + Count("\n-TRYAGAIN", replies), kWrites);
}

TEST_F(ServingTest, OneMultiplexedBacklogDoesNotHoldUpAnotherConnection) {
  ASSERT_EQ(Ask(Encode({"SET", "large", std::string(100'000, 'v')})), "+OK\r\n");
  const Client& hog = Multiplex(Repeat("SETRANGE large 1 x\r\n", 1000));
  const Client& other = Multiplex("SET k v\r\n");
  Turns(6);
  EXPECT_EQ(other.output, ":0\r\n+OK\r\n");
  EXPECT_LT(Count(":100000", hog.output), 500);
}

TEST_F(ServingTest, ClosingAMultiplexedConnectionDropsItsWaitingRequests) {
  backups_acknowledge_ = false;
  Multiplex(Repeat("SET k v\r\n", 100));
  Turns(5);
  ASSERT_EQ(RequestsWaiting(), 100);
  CloseAll();
  Turn();
  EXPECT_EQ(RequestsWaiting(), 0);
}

TEST_F(ServingTest, ACrowdOfMultiplexedConnectionsHasOnlySoManyRequestsUnanswered) {
  backups_acknowledge_ = false;
  std::vector<Client*> crowd;
  while (crowd.size() < 40) crowd.push_back(&Multiplex(""));
  const Client& lone = Multiplex("");
  const size_t idle_bytes = lone.MemoryBytes();
  Client& measured = Multiplex("SETRANGE k 999999 x\r\n");
  const size_t bytes_each = measured.MemoryBytes() - idle_bytes;
  for (Client* client : crowd) client->Send(Repeat("SETRANGE k 999999 x\r\n", 4000));
  Turns(300);
  size_t bytes = 0;
  for (const Client* client : crowd) bytes += client->MemoryBytes() - idle_bytes;
  EXPECT_GT(bytes / bytes_each, 30'000);
  EXPECT_LT(bytes / bytes_each, 70'000);
  EXPECT_TRUE(measured.MayBeRead());
  // The rest have not been read. Had they been forwarded, the full waitlist would have refused
  // them.
  size_t refused = 0;
  for (const Client* client : crowd) refused += Count("-TRYAGAIN", client->output);
  EXPECT_LT(refused, 1000);
}

TEST_F(ServingTest, CostlyMultiplexedReadsRunOnlyAsTheirRepliesAreTaken) {
  Client& client = Multiplex(Repeat("HGETALL h\r\n", 30));
  size_t answered = 0;
  for (int round = 0; round < 30; ++round) {
    for (int turn = 0; turn < 20; ++turn) {
      Turn();
      client.Send("");
    }
    ASSERT_LT(client.output.size(), 2 * kMiB);
    answered += Count("*40000", std::exchange(client.output, {}));
  }
  EXPECT_EQ(answered, 30);
}

TEST_F(ServingTest, ForwardedReadsMakeNoMoreRepliesThanAConnectionMayHold) {
  ASSERT_EQ(Ask(Encode({"SET", "large", std::string(kMiB, 'v')})), "+OK\r\n");
  Client& client = Multiplex("");
  SendWhileTheOwnerIsBusy(client, Repeat("GET large\r\n", 100));
  Turns(300, 1ms);
  EXPECT_GT(client.output.size(), kMiB);
  EXPECT_LT(client.output.size(), 6 * kMiB);
  EXPECT_THAT(client.output.substr(client.output.size() - 100), HasSubstr("TRYAGAIN"));
}

TEST_F(ServingTest, ForwardedWritesMakeOnlySoManyRepliesThatAwaitTheirCommit) {
  ASSERT_EQ(Ask(Encode({"SET", "{h}large", std::string(kMiB, 'v')})), "+OK\r\n");
  backups_acknowledge_ = false;
  const uint64_t before = WritesRun();
  for (int i = 0; i < 200; ++i) Multiplex("TRANSACT h 0 3 SET {h}k v 2 GET {h}large\r\n");
  Turns(1000);
  EXPECT_LT(WritesRun() - before, 75);
}

TEST_F(ServingTest, ForwardedWritesMakeNoMoreRepliesThanAConnectionMayHold) {
  ASSERT_EQ(Ask(Encode({"SET", "large", std::string(kMiB, 'v')})), "+OK\r\n");
  backups_acknowledge_ = false;
  const Client& client = Multiplex(Repeat("TRANSACT large 0 2 GET large 2 INCR {large}n\r\n", 50));
  Turns(150, 1ms);
  EXPECT_LT(RequestsWaiting(), 6);
  backups_acknowledge_ = true;
  Turns(3);
  EXPECT_LT(client.output.size(), 6 * kMiB);
  const size_t applied = Count("*2\r\n", client.output);
  EXPECT_EQ(Count("-TRYAGAIN", client.output), 50 - applied);
  EXPECT_EQ(Ask("INCRBY {large}n 0\r\n"), fmt::format(":{}\r\n", applied));
}

TEST_F(ServingTest, AConnectionWithUnreadRepliesStillHasItsShortOnes) {
  ASSERT_EQ(Ask(Encode({"SET", "large", std::string(kMiB, 'v')})), "+OK\r\n");
  const Client& client = Multiplex(Repeat("GETEX large\r\n", 50) + "SETRANGE large 0 x\r\n");
  Turns(150, 1ms);
  EXPECT_LT(client.output.size(), 6 * kMiB);
  EXPECT_EQ(Count(":50\r\n:1048576\r\n", client.output), 1);
}

TEST_F(ServingTest, AMultiplexedConnectionHasOneShareOfTheTimeForCostlyRequests) {
  ASSERT_EQ(Ask(Encode({"SET", "large", std::string(kMiB, 'v')})), "+OK\r\n");
  const Client& hog = Multiplex(Repeat("SETRANGE large 0 x\r\n", 300));
  for (int turn = 0; turn < 300 && Count(":1048576", hog.output) < 10; ++turn) Turn();
  const size_t before = Count(":1048576", hog.output);
  const Client& other = Connect("GET large\r\n");
  for (int turn = 0; turn < 1000 && other.output.empty(); ++turn) Turn();
  EXPECT_GT(other.output.size(), kMiB);
  EXPECT_LT(Count(":1048576", hog.output), before + 5);
}

TEST_F(ServingTest, AConnectionIsChargedForWhatItsDigestHasGathered) {
  const Client& client = Connect("GIMBAL DIGEST 0 16383\r\n");
  size_t most = 0;
  for (int turn = 0; turn < 1000 && client.output.empty(); ++turn, Turn()) {
    most = std::max(most, client.MemoryBytes());
  }
  EXPECT_GT(most, kSlotCount / 2 * sizeof(uint64_t));
}

TEST_F(ServingTest, AConnectionIsChargedForTheOptionsOfItsScan) {
  // The scan waits for the write before it.
  const Client& client =
      Connect("SET k v\r\n" + Encode({"SCAN", "0", "TYPE", std::string(100'000, 't')}));
  EXPECT_GT(client.MemoryBytes(), 100'000);
}

// The index has many entries and the tablet many slots, but no command finds a key in them.
TEST_F(ServingTest, SearchesThatFindNothingAreMeteredToo) {
  for (int i = 0; i < 200; ++i) ASSERT_EQ(Ask(fmt::format("DELV k ONCE 1 {}\r\n", i)), ":0\r\n");
  using Words = std::vector<std::string>;
  for (const Words& more : {Words{"3", "SLOTDUMP", "k", "0"}, Words{"2", "SLOTCOUNT", "k"}}) {
    Words words{"TRANSACT", "k", "0"};
    for (int i = 0; i < 15'000; ++i) words.insert(words.end(), more.begin(), more.end());
    EXPECT_THAT(Ask(Encode(words)).substr(0, 100), StartsWith("-ERR")) << more[1];
  }
}

TEST_F(ServingTest, NoEntryIsLargerThanAPeerAccepts) {
  const std::string last = std::to_string(kValueBytesMax - 1);
  ASSERT_THAT(Ask(Encode({"SETRANGE", "k", last, "x"})), StartsWith(":"));
  // The reply is stored too, in the same entry as the 7 MiB of values.
  const auto write = [&](size_t replied_mib) {
    return Ask(fmt::format("ONCE 1 {} 0 TRANSACT k 0", replied_mib) +
               Repeat(" 4 SETRANGE k " + last + " y", 7) +
               Repeat(" 4 GETRANGE k 0 -1", replied_mib) + "\r\n")
        .substr(0, 100);
  };
  EXPECT_THAT(write(8), StartsWith("*15"));
  EXPECT_THAT(write(9), StartsWith("-ERR"));
}

TEST(ReplyQueue, HoldsNoMoreThanItCounts) {
  ReplyQueue queue;
  std::string output;
  const uint64_t first = queue.Reserve(output);
  queue.Complete(queue.Reserve(output), std::string(8 * kMiB, 'x'), output);
  EXPECT_GE(queue.MemoryBytes(), 8 * kMiB);
  queue.Complete(first, "+OK\r\n", output);
  EXPECT_THAT(output.substr(0, 10), StartsWith("+OK\r\nx"));
  EXPECT_LT(queue.MemoryBytes(), 64 * kKiB);
}

// Each costly request leaves a reply that exceeds the clients' memory, until the turn's end.
TEST(RunQueue, UnreadRepliesDoNotShutNewInputOut) {
  struct Hoarder : RunQueue::Task, ClientMemory::Holder, Clock {
    void RunSlice() override {
      account.SetBuffered(pool.Budget());
      queue.Charge(kRequestWorkMax);
      queue.Enqueue(*this, RunQueue::Lane::kCostly);
    }
    void ReleaseSpareMemory() override { account.SetBuffered(0); }
    void Evict() override {}
    Instant Now() const override { return now; }
    WallMs WallNow() const override { return 1; }

    Instant now{1h};
    MemoryPool pool{96 * kMiB, MemoryPool::Backing::kHeap};
    ClientMemory memory{pool, 1};
    ClientMemory::Account account{memory, *this};
    RunQueue queue{*this, memory};
  } hoarder;
  hoarder.queue.Enqueue(hoarder, RunQueue::Lane::kCostly);
  int turns_that_may_read = 0;
  for (int turn = 0; turn < 10; ++turn) {
    hoarder.queue.BeginTurn();
    turns_that_may_read += hoarder.memory.IsExceeded() ? 0 : 1;
    hoarder.queue.EndTurn([] {});
    hoarder.memory.Reclaim(hoarder.now += 1ms);
  }
  EXPECT_EQ(turns_that_may_read, 5);
}

// Each removal once searched the whole lane, which stalled a shard when many connections closed.
TEST(RunQueue, ATaskLeavesALongLaneAtOnce) {
  struct Waiting : RunQueue::Task {
    Waiting() { ShareTurnsWith(""); }
    void RunSlice() override {}
  };
  struct StoppedClock : Clock {
    Instant Now() const override { return Instant{1h}; }
    WallMs WallNow() const override { return 1; }
  } clock;
  MemoryPool pool{96 * kMiB, MemoryPool::Backing::kHeap};
  const ClientMemory memory{pool, 1};
  RunQueue queue{clock, memory};
  std::vector<Waiting> tasks(200'000);
  const auto processor_time_to = [&](auto change) {
    const std::clock_t began = std::clock();
    for (Waiting& task : tasks) change(task);
    return std::clock() - began;
  };
  const auto to_add =
      processor_time_to([&](auto& task) { queue.Enqueue(task, RunQueue::Lane::kCostly); });
  const auto to_remove = processor_time_to([&](auto& task) { queue.Remove(task); });
  EXPECT_FALSE(queue.HasAny());
  EXPECT_LT(to_remove, 100 * to_add + CLOCKS_PER_SEC / 10);
}

}  // namespace
}  // namespace gimbal
