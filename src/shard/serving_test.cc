// How a shard shares its time among connections. Its clock stands still unless a test moves it, so
// only the meter's estimates count.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "shard/shard.h"

namespace gimbal {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

std::string Encode(const std::vector<std::string>& words) {
  std::string request;
  Reply encoder(request, Protocol::kResp2);
  encoder.Array(words.size());
  for (const std::string& word : words) encoder.Bulk(word);
  return request;
}

std::string Repeat(std::string_view text, size_t times) {
  std::string all;
  while (times-- > 0) all += text;
  return all;
}

size_t Count(std::string_view part, std::string_view text) {
  size_t count = 0;
  for (size_t at = text.find(part); at != std::string_view::npos; at = text.find(part, at + 1))
    ++count;
  return count;
}

class Client final : private ClientLink {
 public:
  explicit Client(Shard& shard) : session_(shard.Connect(*this)) {}

  void Send(std::string_view requests) {
    input_ += requests;
    Reoffer();
  }

  bool MayBeRead() const { return session_->Ready(); }

  size_t MemoryBytes() const { return session_->MemoryBytes(); }

  std::string output;

 private:
  std::string& Output() override { return output; }
  void Wake() override {}
  void Reoffer() override { input_.erase(0, session_->Receive(input_)); }

  std::string input_;
  std::unique_ptr<Session> session_;
};

// The owner of every slot, with a hash `h` that is costly to read. Its backups answer in the next
// turn. Its server has a second shard, which holds nothing and takes the multiplexed connections.
class ServingTest : public testing::Test, Clock, Outbox {
 protected:
  static constexpr size_t kFields = 20'000;

  ServingTest() {
    const Nodes members{shard_.id(), {ServerId{2}}, {ServerId{3}}};
    MapUpdate map{.cluster = 1, .to = 1, .tablets = {{kAllSlots, Epoch{1}, members}}};
    for (const NodeId member : members) map.servers.push_back({.id = member.server});
    shard_.OnMessage(NodeId::Coordinator(0), map);
    neighbour_.OnMessage(NodeId::Coordinator(0), map);
    for (Shard* shard : {&shard_, &neighbour_}) shard->inbox().Open([] {});
    std::vector<std::string> words{"HSET", "h"};
    for (size_t i = 0; i < kFields; ++i) words.insert(words.end(), {fmt::format("{:020}", i), "0"});
    EXPECT_EQ(Ask(Encode(words)), fmt::format(":{}\r\n", kFields));
  }

  Client& Connect(std::string_view requests) {
    clients_.emplace_back(shard_).Send(requests);
    return clients_.back();
  }

  Client& Multiplex(std::string_view requests) {
    Client& client = clients_.emplace_back(neighbour_);
    client.Send("GIMBAL MULTIPLEX\r\n");
    EXPECT_EQ(std::exchange(client.output, {}), "+OK\r\n");
    client.Send(requests);
    return client;
  }

  void CloseAll() { clients_.clear(); }
  void Wait(Duration time) { now_ += time; }
  size_t RequestsWaiting() const { return shard_.TakeVitals().requests_waiting; }
  void SendWhileTheOwnerIsBusy(Client& client, std::string_view requests) {
    const std::lock_guard lock(group_->lock(0));
    std::jthread([&] { client.Send(requests); }).join();
  }

  std::string Ask(std::string_view request) {
    Client client(shard_);
    client.Send(request);
    for (int turn = 0; turn < 100 && client.output.empty(); ++turn) Turn();
    return client.output;
  }

  // New input is sent after this, and so comes where the server reads it.
  void Turn() {
    for (const auto& [peer, answer] : std::exchange(answers_, {})) shard_.OnMessage(peer, answer);
    if (backups_acknowledge_) {
      for (const auto& [peer, ack] : std::exchange(acks_, {})) shard_.OnMessage(peer, ack);
    }
    shard_.FinishTurn(Now(), [] {});
    shard_.RunQueuedRequests();
    neighbour_.FinishTurn(Now(), [] {});
    neighbour_.RunQueuedRequests();
  }

  void Turns(int count, Duration each = {}) {
    for (; count > 0; --count) {
      now_ += each;
      Turn();
    }
  }

  size_t ClientsWith(std::string_view prefix) const {
    return std::ranges::count_if(clients_,
                                 [&](const Client& one) { return one.output.starts_with(prefix); });
  }

  uint64_t WritesRun() const { return shard_.tablets().slots()[SlotOfKey("h")].writes; }

  bool backups_acknowledge_ = true;

 private:
  Instant Now() const override { return now_; }
  WallMs WallNow() const override { return 1; }

  void Send(NodeId to, const Message& message) override {
    constexpr Room kRoomy{1024 * kMiB, 64 * kMiB};
    if (const auto* ping = std::get_if<Ping>(&message)) {
      answers_.emplace_back(
          to, Pong{.ping_sent_at = ping->sent_at, .room = kRoomy, .promised = ping->tablets});
    } else if (const auto* install = std::get_if<Install>(&message)) {
      acks_.emplace_back(
          to, Ack{.tablet = install->tablet, .through = StartOf(Epoch{1}), .room = kRoomy});
    } else if (const auto* append = std::get_if<Append>(&message)) {
      const Version through =
          append->entries.empty() ? append->previous : append->entries.back().version;
      acks_.emplace_back(to, Ack{.tablet = append->tablet,
                                 .through = through,
                                 .room = kRoomy,
                                 .granted = append->claim});
    }
  }

  Instant now_{1h};
  std::vector<std::pair<NodeId, Message>> answers_;
  std::vector<std::pair<NodeId, Ack>> acks_;
  MemoryPool pool_{1024 * kMiB, MemoryPool::Backing::kHeap};
  std::shared_ptr<ShardGroup> group_ = std::make_shared<ShardGroup>(2);
  Shard shard_{{.server = {.id = ServerId{1}}, .group = group_}, *this, *this, pool_};
  Shard neighbour_{
      {.server = {.id = ServerId{1}}, .index = 1, .group = group_}, *this, *this, pool_};
  std::deque<Client> clients_;
};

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

TEST_F(ServingTest, ADigestYields) {
  std::vector<std::string> words{"MSET"};
  for (int i = 0; i < 30'000; ++i) words.insert(words.end(), {fmt::format("{{h}}{}", i), "v"});
  EXPECT_EQ(Ask(Encode(words)), "+OK\r\n");
  const Client& client = Connect(fmt::format("GIMBAL DIGEST {0} {0}\r\n", SlotOfKey("h")));
  EXPECT_EQ(client.output, "");
  Turns(100);
  EXPECT_THAT(client.output, StartsWith("*1\r\n$16\r\n"));
}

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
  Request& request = queue.Reserve();
  request.reply.assign(8 * kMiB, 'x');
  request.reply.clear();
  queue.Recount(request);
  EXPECT_LE(request.reply.capacity(), queue.MemoryBytes());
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

}  // namespace
}  // namespace gimbal
