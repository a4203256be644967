// What the client does while its map is large, out of date, or names nobody for a slot.

#include <gtest/gtest-spi.h>

#include "client/client_testing.h"

namespace gimbal::client {
namespace {

using testing::IsEmpty;

class MapsTest : public ClientTest {
 protected:
  // The map gets that many more bytes, in a field that the client passes over.
  void Pad(size_t bytes) {
    map_.replace(0, 2, "*5");
    map_ += fmt::format("${}\r\n{}\r\n", bytes, std::string(bytes, 'x'));
  }

  // It will not learn that shard 2 has taken over from shard 0, but shard 1 knows.
  void ConnectToALargeMapThatStaysOld() {
    SetMembers({0, 1, 2});
    Pad(100'000);
    Connect();
    shards_[1].usual = Redirect("MOVED", 2);
    shards_[2].usual = ":9\r\n";
  }

  // Shard 3 has a name and no slots. Returns whether a dial of it would find its address at once.
  bool KnowsANewServersAddress(Options options) {
    SetMembers({0});
    map_.replace(map_.rfind("127.0.0.1"), 9, "localhost");
    Reactor reactor;
    options.seeds = {shards_[0].address()};
    client_.emplace(std::move(options), static_cast<Environment&>(reactor));
    RunUntil([&] { return client_->ready() && !reactor.resolver().LookingUpFor({"localhost"}); });
    const bool knows = reactor.resolver().Find({"localhost"}).has_value();
    client_.reset();
    return knows;
  }
};

TEST_F(MapsTest, AServerIsLookedUpBeforeItHasSlots) {
  EXPECT_TRUE(KnowsANewServersAddress({.looks_up_ahead = true}));
}

// See journal/bugs/bug-a-move-to-a-new-server-waits-for-a-lost-name-server.md.
TEST_F(MapsTest, KnownIssueAnyClientLooksAServerUpBeforeItHasSlots) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(KnowsANewServersAddress({})), "");
}

TEST_F(MapsTest, AClientThatLooksUpAheadSoonAsksForTheMapAgain) {
  SetMembers({0});
  map_.replace(map_.rfind("127.0.0.1"), 9, "localhost");
  Connect({.looks_up_ahead = true});
  const Instant by = Reactor::Now() + 1600ms;
  const uint64_t loads = client_->counters().map_loads;
  RunUntil([&] { return Reactor::Now() > by; });
  client_->Poll();
  EXPECT_GT(client_->counters().map_loads, loads);
}

TEST_F(MapsTest, AClientInTroubleFetchesAMegabyteOfMapsASecondAtMost) {
  SetMembers({0});
  Pad(200'000);
  const Instant began = Reactor::Now();
  Connect();
  shards_[0].usual = "-TRYAGAIN 1\r\n";
  ASSERT_TRUE(client_->Set("k", "v", Keep()));
  RunUntil([&] { return client_->counters().map_loads > 5; });
  EXPECT_GT(Reactor::Now() - began, 800ms);
}

TEST_F(MapsTest, AWriteFindsTheSuccessorOfADeadOwnerWithoutALargeMap) {
  ConnectToALargeMapThatStaysOld();
  shards_[0].Kill();
  EXPECT_EQ(Set().version, 9);
}

TEST_F(MapsTest, AWriteFindsTheSuccessorOfASilentOwnerWithoutALargeMap) {
  ConnectToALargeMapThatStaysOld();
  shards_[0].paused = true;
  EXPECT_EQ(Set().version, 9);
}

TEST_F(MapsTest, ALargeReadLeavesAServerThatTheMapHasDropped) {
  SetMembers({0});
  Connect({.large_apart = true});
  shards_[0].script = {"-LARGE\r\n", std::string(FakeShard::kHold)};
  const bool accepted = client_->Get("k", Keep());
  RunUntil([&] { return shards_[0].received.size() == 2; });
  SetMembers({1});
  EXPECT_EQ(Await(accepted).outcome, Outcome::kOk);
}

TEST_F(MapsTest, AWriteStaysWithAnOwnerThatAnswers) {
  ConnectToALargeMapThatStaysOld();
  shards_[0].script = {"-TRYAGAIN 1\r\n", ":5\r\n"};
  EXPECT_EQ(Set().version, 5);
  EXPECT_THAT(shards_[1].received, IsEmpty());
}

TEST_F(MapsTest, RequestsWithAShortTimeoutLeadToTheNextMap) {
  for (const bool writes : {true, false}) {
    SetMembers({0});
    shards_[0].paused = false;
    const Instant began = Reactor::Now();
    Connect({.timeout = 2ms});
    RunUntil([&] { return Get() == "0"; });
    shards_[0].paused = true;
    shards_[1].received.clear();
    SetMembers({1});
    RunUntil([&] {
      if (writes) Set();
      if (!writes) Get();
      return !shards_[1].received.empty();
    });
    EXPECT_LT(Reactor::Now() - began, 10s) << "by then it would load the map anyway";
  }
}

TEST_F(MapsTest, ReadsStayInTheClientsZoneWhileItsCopyAnswers) {
  shards_[2].zone = "here";
  SetMembers({0, 1, 2});
  Connect({.timeout = 30s, .hedge_share = 0, .zone = "here"});
  // Until the new connections have shown that they are quick.
  RunUntil([&] { return Get() == "2" && Get() == "2" && Get() == "2"; });
  shards_[0].script = {":7\r\n"};
  EXPECT_EQ(Set().version, 7);
  shards_[2].paused = true;
  EXPECT_THAT(Get(), testing::MatchesRegex("[01]"));
}

TEST_F(MapsTest, AnyServerIsAskedAboutASlotThatHasNoMember) {
  SetMembers({});
  Connect({.timeout = 200ms});
  for (FakeShard& shard : shards_) shard.usual = "-CLUSTERDOWN too many copies\r\n";
  // On a busy machine a request may time out before it has been answered.
  RunUntil([&] { return Await(client_->Get("k", Keep())).error.starts_with("CLUSTERDOWN"); });
  RunUntil([&] { return Set().error.starts_with("CLUSTERDOWN"); });
}

}  // namespace
}  // namespace gimbal::client
