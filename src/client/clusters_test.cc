// Whom the client asks for the map, and whose map it believes, when addresses change hands.

#include "client/client_testing.h"

namespace gimbal::client {
namespace {

using testing::IsEmpty;

class ClustersTest : public ClientTest {
 protected:
  // The shards become the servers of that cluster, and the first owns every slot.
  void Form(int cluster, int version, const std::vector<int>& servers, int threads = 1) {
    std::string map = fmt::format(
        "*4\r\n:{}\r\n*1\r\n*5\r\n:0\r\n:16383\r\n:1\r\n*1\r\n*3\r\n$9\r\n127.0.0.1\r\n:{}\r\n:"
        "0\r\n"
        ":1\r\n*{}\r\n",
        version, shards_[servers[0]].port(), servers.size());
    for (const int server : servers) {
      map +=
          fmt::format("*3\r\n$9\r\n127.0.0.1\r\n:{}\r\n:{}\r\n", shards_[server].port(), threads);
    }
    for (const int server : servers) {
      shards_[server].cluster = cluster;
      shards_[server].own_map = map + fmt::format(":{}\r\n", cluster);
    }
  }

  // Each refusal makes the client ask for the map.
  void LoadMapsByWayOf(int owner, uint64_t count) {
    const uint64_t loads = client_->counters().map_loads + count;
    RunUntil([&] {
      shards_[owner].script = {"-TRYAGAIN 1\r\n"};
      Get();
      return client_->counters().map_loads >= loads;
    });
  }
};

TEST_F(ClustersTest, NothingRunsAtAnAddressThatHasPassedToAnotherCluster) {
  Form(7, 10, {1, 0});
  Connect();
  EXPECT_EQ(Get(), "1");
  shards_[1].DropConnections();
  shards_[1].received.clear();
  Form(8, 99, {1});
  const size_t accepted = shards_[1].accepted;
  ASSERT_TRUE(client_->Get("k", Keep()));
  RunUntil([&] { return answer_ || shards_[1].accepted > accepted + 2; });
  EXPECT_THAT(shards_[1].received, IsEmpty());

  Form(7, 11, {0});
  EXPECT_EQ(Await(true).value, "0");
  EXPECT_EQ(client_->counters().cluster_changes, 0);
}

TEST_F(ClustersTest, NoAnswerIsBelievedFromAnAddressThatDoesNotGiveTheTag) {
  for (const char* reply : {"-ERR unknown command\r\n", "+OK\r\n", ":8\r\n", "-NOAUTH\r\n"}) {
    shards_[1].strangers_reply = reply;
    Form(7, 10, {1, 0});
    Connect({.timeout = 100ms});
    EXPECT_EQ(Await(client_->Get("k", Keep())).outcome, Outcome::kTimedOut) << reply;
    EXPECT_EQ(Set().outcome, Outcome::kTimedOut) << reply;
    EXPECT_THAT(shards_[1].received, testing::Each(testing::StartsWith("GET"))) << reply;
  }
}

TEST_F(ClientTest, ALoginThatAServerHasEndedIsMadeAgain) {
  SetMembers({1});
  Connect({.login = {.password = "secret"}, .timeout = 30s});
  shards_[1].script = {"-NOAUTH Authentication required.\r\n"};
  EXPECT_EQ(Get(), "1");
  EXPECT_EQ(shards_[1].accepted, 2);
}

TEST_F(ClientTest, AWriteWhoseUserIsGoneIsRefusedAndNotInDoubt) {
  SetMembers({1});
  Connect({.login = {.password = "secret"}, .timeout = 30s});
  EXPECT_EQ(Get(), "1");
  shards_[1].login_reply = "-WRONGPASS\r\n";
  shards_[1].usual = "-NOAUTH Authentication required.\r\n";
  const Answer answer = Set();
  EXPECT_EQ(answer.outcome, Outcome::kRefused);
  EXPECT_EQ(answer.error, "WRONGPASS");
}

TEST_F(ClientTest, ASeedThatDoesNotAnswerIsNamed) {
  shards_[0].paused = true;
  client_.emplace(Options{.seeds = {shards_[0].address()}, .timeout = 100ms});
  RunUntil([&] { return !client_->last_trouble().empty(); });
  EXPECT_EQ(Await(client_->Get("k", Keep())).error, shards_[0].address() + " does not answer");
}

TEST_F(ClustersTest, TimeWithoutPollsIsNotTheClustersSilence) {
  Form(7, 10, {1});
  shards_[0].own_map = shards_[1].own_map;
  Connect();
  RunUntil([&] { return shards_[0].connections() == 0; });
  Form(8, 2, {2, 0});
  // Its own server hangs up until the seed has been asked, whose answer then lies unread.
  shards_[1].cluster = 0;
  shards_[1].DropConnections();
  shards_[0].paused = true;
  const size_t readings = shards_[0].clock_readings;
  const bool accepted = client_->Get("k", Keep());
  RunUntil([&] { return shards_[0].clock_readings > readings; });
  shards_[1].cluster = 7;
  shards_[0].paused = false;
  shards_[0].Serve(map_);
  std::this_thread::sleep_for(1100ms);
  EXPECT_EQ(Await(accepted).value, "1");
  EXPECT_EQ(client_->counters().cluster_changes, 0);
}

// It would be sent the password, and would delay the next map if it were silent.
TEST_F(ClustersTest, AServerThatHasLeftTheMapIsNotDialledAgain) {
  Form(7, 10, {0, 1});
  Connect();
  Form(7, 11, {0});
  shards_[1].own_map = shards_[0].own_map;
  LoadMapsByWayOf(0, 3);
  shards_[1].DropConnections();
  const size_t accepted = shards_[1].accepted;
  LoadMapsByWayOf(0, 20);
  EXPECT_EQ(shards_[1].accepted, accepted);
}

TEST_F(ClustersTest, OnlyASeedLeadsToAnOlderMap) {
  Form(7, 10, {1, 0});
  Connect();
  shards_[0].Kill();
  Form(7, 9, {2, 1});
  shards_[1].script = {"-TRYAGAIN 1\r\n"};
  const uint64_t retries = client_->counters().retries + 30;
  RunUntil([&] { return Get() != "1" || client_->counters().retries >= retries; });
  EXPECT_THAT(shards_[2].received, IsEmpty());
}

TEST_F(ClustersTest, ASeedLeadsToAnotherClusterOnceTheOldOneIsGone) {
  Form(7, 10, {1, 0});
  Connect();
  shards_[0].DropConnections();
  shards_[1].Kill();
  Form(8, 2, {2, 0});
  EXPECT_EQ(Get(), "2");
  EXPECT_EQ(client_->counters().cluster_changes, 1);
}

TEST_F(ClustersTest, ACopyAtASeedsAddressCountsAsAnotherCluster) {
  Form(7, 10, {1, 0});
  Connect();
  shards_[0].DropConnections();
  shards_[1].Kill();
  Form(7, 99, {2, 0});
  for (const int copy : {0, 2}) {
    shards_[copy].own_map.replace(0, 2, "*6").append(":0\r\n*2\r\n:5\r\n:90\r\n");
  }
  const Instant began = Reactor::Now();
  EXPECT_EQ(Get(), "2");
  EXPECT_GE(Reactor::Now() - began, 900ms);
  EXPECT_EQ(client_->counters().cluster_changes, 1);
}

TEST_F(ClustersTest, AClusterThatPutsOffTheMapIsNotLeftForASeeds) {
  Form(7, 10, {1});
  shards_[0].own_map = shards_[1].own_map;
  Connect();
  shards_[1].own_map = "-TRYAGAIN 1 too many clients are asking for the map\r\n";
  Form(8, 2, {2, 0});
  const Instant end = Reactor::Now() + 1500ms;
  RunUntil([&] {
    shards_[1].script = {"-TRYAGAIN 1\r\n"};
    return Get() != "1" || Reactor::Now() > end;
  });
  EXPECT_EQ(client_->counters().cluster_changes, 0);
}

// Nobody listens at the second port.
TEST_F(ClustersTest, ASeedIsAskedAtItsOwnPortAfterItHasLostThreads) {
  for (int clients = 0; clients < 2; ++clients) {
    Form(7, 10, {0}, /*threads=*/2);
    Connect();
    Form(7, 11, {0});
    EXPECT_EQ(Get(), "0");
  }
}

// The name of the owner led to another server when it was looked up.
TEST_F(ClustersTest, AConnectionThatKeepsRedirectingToItselfIsMadeAgain) {
  Form(7, 10, {1, 0});
  Connect();
  EXPECT_EQ(Get(), "1");
  const size_t accepted = shards_[1].accepted;
  shards_[1].usual = Redirect("MOVED", 1);
  ASSERT_TRUE(client_->Set("k", "v", Keep()));
  RunUntil([&] { return shards_[1].accepted > accepted; });
  shards_[1].usual = ":9\r\n";
  EXPECT_EQ(Await(true).version, 9);
}

TEST_F(ClustersTest, SoIsOneWhoseRequestsEachGiveUpSoon) {
  Form(7, 10, {1, 0});
  Connect({.timeout = 5ms});
  RunUntil([&] { return Get() == "1"; });
  const size_t accepted = shards_[1].accepted;
  shards_[1].usual = Redirect("MOVED", 1);
  RunUntil([&] {
    EXPECT_NE(Set().outcome, Outcome::kOk);
    return shards_[1].accepted > accepted;
  });
}

}  // namespace
}  // namespace gimbal::client
