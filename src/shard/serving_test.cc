// How a shard shares its time among connections. Its clock stands still unless a test moves it, so
// only the meter's estimates count.

#include "base/slot.h"
#include "shard/serving_testing.h"

namespace gimbal {
namespace {

using testing::StartsWith;

TEST_F(ServingTest, ATurnRunsOneCostlyRequestHoweverManyConnectionsSendThem) {
  constexpr size_t kClients = 100;
  for (size_t i = 0; i < kClients; ++i) Connect("HLEN h\r\n");
  for (size_t turn = 0; turn < kClients; ++turn) {
    ASSERT_LE(ClientsWith(":"), turn);
    Turn();
  }
  Turns(kClients);
  EXPECT_EQ(ClientsWith(":20000"), kClients);
}

TEST_F(ServingTest, ShortRequestsAreAnsweredAheadOfCostlyOnesAndLongPipelines) {
  for (int i = 0; i < 50; ++i) {
    Connect(Repeat("HLEN h\r\n", 100));
    Connect(Repeat("EXISTS h\r\n", 20'000));
  }
  Turns(100);
  EXPECT_EQ(Connect("GET k\r\n").output, "$-1\r\n");
  const Client& writer = Connect("SET k v\r\n");
  Turns(2);
  EXPECT_EQ(writer.output, "+OK\r\n");
}

TEST_F(ServingTest, ALongPipelineYieldsAndKeepsItsOrder) {
  std::string requests;
  std::string replies;
  for (int i = 0; i < 2000; ++i) {
    requests += fmt::format("ECHO {:04}\r\n{}", i, i % 500 == 499 ? "HLEN h\r\n" : "EXISTS h\r\n");
    replies += fmt::format("$4\r\n{:04}\r\n{}", i, i % 500 == 499 ? ":20000\r\n" : ":1\r\n");
  }
  const Client& client = Connect(requests);
  EXPECT_LT(client.output.size(), replies.size() / 4);
  Turns(100);
  EXPECT_EQ(client.output, replies);
}

TEST_F(ServingTest, ATransactionThatYieldsShowsNothingAndRunsOnce) {
  const Client& client = Connect("MULTI\r\nINCR {h}n\r\nHLEN h\r\nINCR {h}n\r\nEXEC\r\n");
  EXPECT_EQ(Connect("SET {h}n 10 NX\r\nQUIT\r\n").output, "");
  Turns(10);
  EXPECT_THAT(client.output, testing::EndsWith("*3\r\n:11\r\n:20000\r\n:12\r\n"));
  EXPECT_EQ(Ask("GET {h}n\r\n"), "$2\r\n12\r\n");
}

TEST_F(ServingTest, WritesThatWaitForRoomAreNotRunInVain) {
  constexpr size_t kClients = 40;
  const uint64_t before = WritesRun();
  for (size_t i = 0; i < kClients; ++i) Connect("HINCRBY h n 1\r\n");
  for (int round = 0; round < 40; ++round) {
    backups_acknowledge_ = false;
    Turns(2 * kClients);
    backups_acknowledge_ = true;
    Turn();
  }
  EXPECT_EQ(ClientsWith(":"), kClients);
  EXPECT_LE(WritesRun() - before, kClients + kClients / 4);
}

TEST_F(ServingTest, AShortWriteGetsRoomInTheLogBeforeCostlyOnes) {
  const std::string value(kValueBytesMax, 'v');
  for (int i = 0; i < 20; ++i) Connect(Encode({"MSET", "{h}1", value, "{h}2", value}));
  backups_acknowledge_ = false;
  Turns(50);
  // So many that they cannot all be run in the turn that wakes them.
  for (int i = 0; i < 1000; ++i) Connect("SET k v\r\n");
  const Client& last = Connect("INCR n\r\n");
  Turns(50);
  for (int round = 0; round < 2; ++round) {
    backups_acknowledge_ = true;
    Turn();
    backups_acknowledge_ = false;
    Turns(50);
  }
  EXPECT_EQ(last.output, ":1\r\n");
}

TEST_F(ServingTest, ATurnReadsMoreOfOnlyAFewLargeRequests) {
  std::vector<const Client*> senders;
  const std::string request = Encode({"SET", "k", std::string(kValueBytesMax, 'v')});
  for (int i = 0; i < 20; ++i) senders.push_back(&Connect(request.substr(0, kValueBytesMax)));
  Turn();
  EXPECT_EQ(std::ranges::count_if(senders, &Client::MayBeRead), 1);
  Turns(20);
  EXPECT_TRUE(std::ranges::all_of(senders, &Client::MayBeRead));
}

TEST_F(ServingTest, UnderOverloadWritesAreRefusedWhileTheyCouldStillCommit) {
  constexpr size_t kClients = 200;
  for (size_t i = 0; i < kClients; ++i) Connect("HINCRBY h n 1\r\n");
  for (int round = 0; round < 20; ++round) {
    backups_acknowledge_ = false;
    Turns(10, 10ms);
    backups_acknowledge_ = true;
    Turn();
  }
  EXPECT_GT(ClientsWith("-TRYAGAIN"), 0);
  EXPECT_EQ(ClientsWith(":") + ClientsWith("-TRYAGAIN"), kClients);
}

// The time of each turn stands for the costly requests that are run in some of them.
TEST_F(ServingTest, ACrowdOfCostlyPipelinesIsAnsweredInTime) {
  std::vector<const Client*> crowd;
  for (int i = 0; i < 900; ++i) crowd.push_back(&Connect(Repeat("HLEN h\r\n", 4)));
  Turns(1400, 1ms);
  // These are still waiting for their first slice when the others' first requests time out.
  for (int i = 0; i < 900; ++i) Connect("HLEN h\r\n");
  Turns(500, 1ms);
  EXPECT_GT(ClientsWith(":"), 0);
  EXPECT_EQ(std::ranges::count_if(crowd, [](auto* one) { return Count("\n", one->output) < 4; }),
            0);
}

TEST_F(ServingTest, TheWaitInTheSocketCountsAgainstTheHold) {
  backups_acknowledge_ = false;
  Client& client = Connect("");
  SendAfter(1s, client, Repeat("SET k v\r\n", 5000));
  for (int turn = 0; turn < 750; ++turn) {
    Turns(1, 1ms);
    client.Send("");
  }
  EXPECT_EQ(Count("\n", client.output), 5000);
}

TEST_F(ServingTest, AServerThatWasPausedRunsWhatItFindsWaiting) {
  Client& client = Connect("");
  SendAfter(5s, client, Repeat("SET k v\r\n", 2000));
  for (int turn = 0; turn < 80; ++turn) {
    Turns(1, 1ms);
    client.Send("");
  }
  EXPECT_EQ(Count("+OK", client.output), 2000);
}

TEST_F(ServingTest, InputThatWaitedBehindItsOwnPipelineIsHeldInFull) {
  Client& client = Connect("");
  SendAfter(0s, client, "PING\r\n");
  backups_acknowledge_ = false;
  SendAfter(1400ms, client, "SET k v\r\n");
  Turns(100, 10ms);
  backups_acknowledge_ = true;
  Turns(2);
  EXPECT_EQ(client.output, "+PONG\r\n+OK\r\n");
}

TEST_F(ServingTest, InputThatWasLeftUnreadOnPurposeIsHeldThatMuchLess) {
  Client& client = Connect("");
  client.NotePutOff(1s);
  SendAfter(1s, client, "PING\r\n");
  backups_acknowledge_ = false;
  SendAfter(1s, client, "SET k v\r\n");
  Turns(60, 10ms);
  EXPECT_THAT(client.output, StartsWith("+PONG\r\n-UNCERTAIN"));
}

TEST_F(ServingTest, AGreetingIsPutOffOnlyOnce) {
  Client& client = Connect("");
  EXPECT_TRUE(client.MayBePutOff());
  for (const char* request : {"HELLO 2\r\n", "CLIENT SETNAME a\r\n", "CLUSTER SLOTS\r\n"}) {
    client.Send(request);
    EXPECT_FALSE(client.MayBePutOff());
  }
  Turn();
  client.Send("GET k\r\n");
  EXPECT_TRUE(client.MayBePutOff());
  EXPECT_TRUE(Connect(Repeat("PING\r\n", 20)).MayBePutOff());
}

TEST_F(ServingTest, TheTimeThatAShardHasBeenCutOffCountsAgainstTheHold) {
  is_cut_off_ = true;
  Turns(100, 10ms);
  const Client& reader = Connect("GET k\r\n");
  Turns(40, 10ms);
  EXPECT_EQ(reader.output, "");
  Turns(20, 10ms);
  EXPECT_THAT(reader.output, StartsWith("-TRYAGAIN"));

  is_cut_off_ = false;
  Turns(20, 10ms);
  is_cut_off_ = true;
  Turns(50, 10ms);
  const Client& later = Connect("GET k\r\n");
  Turns(50, 10ms);
  is_cut_off_ = false;
  Turns(20, 10ms);
  EXPECT_EQ(later.output, "$-1\r\n");
}

TEST_F(ServingTest, AClientThatWaitsForEachReplyIsNeverTakenForLate) {
  Client& client = Connect("");
  for (int request = 0; request < 4; ++request) {
    backups_acknowledge_ = false;
    client.Send("SET k v\r\nWAIT 2 0\r\n");
    Turns(100, 10ms);
    backups_acknowledge_ = true;
    Turns(2);
    EXPECT_EQ(std::exchange(client.output, {}), "+OK\r\n:2\r\n");
  }
}

// The step of the last slot is costly, and comes late.
TEST_F(ServingTest, AFlushMayUseAllItsTimeThoughAStepIsCostly) {
  std::vector<std::string> words{"MSET"};
  for (int i = 0; i < 2000; ++i) {
    words.insert(words.end(), {fmt::format("{{{}}}{}", ShortKeyOf(kAllSlots.last), i), "v"});
  }
  ASSERT_EQ(Ask(Encode(words)), "+OK\r\n");
  ASSERT_EQ(Ask(Encode({"SET", std::string(ShortKeyOf(0)), "v"})), "+OK\r\n");
  backups_acknowledge_ = false;
  const Client& client = Connect("FLUSHALL\r\n");
  Turns(22, 50ms);
  backups_acknowledge_ = true;
  Turns(2000);
  EXPECT_EQ(client.output, "+OK\r\n");
}

TEST_F(ServingTest, ADigestYields) {
  std::vector<std::string> words{"MSET"};
  for (int i = 0; i < 30'000; ++i) words.insert(words.end(), {fmt::format("{{h}}{}", i), "v"});
  EXPECT_EQ(Ask(Encode(words)), "+OK\r\n");
  const Client& client = Connect(fmt::format("GIMBAL DIGEST {0} {0}\r\n", SlotOfKey("h")));
  EXPECT_EQ(client.output, "");
  Turns(100);
  EXPECT_THAT(client.output, StartsWith("*1\r\n$16\r\n"));
}

// They are too many to count, but too few to fill the log.
TEST_F(ServingTest, ACountBehindManyPendingWritesIsAnsweredOnceTheyCommit) {
  std::string requests;
  for (int first = 0; first < 60'000; first += 1000) {
    std::vector<std::string> words{"MSET"};
    for (int i = first; i < first + 1000; ++i)
      words.insert(words.end(), {fmt::format("{{h}}{}", i), ""});
    requests += Encode(words);
  }
  backups_acknowledge_ = false;
  const Client& client = Connect(requests + "SLOTCOUNT h\r\n");
  Turns(200);
  backups_acknowledge_ = true;
  Turns(200);
  EXPECT_THAT(client.output, testing::EndsWith("+OK\r\n*2\r\n:60001\r\n:16383\r\n"));
}

}  // namespace
}  // namespace gimbal
