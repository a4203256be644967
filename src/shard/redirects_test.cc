// Where a request goes while its slot changes hands.

#include <absl/strings/str_split.h>

#include "shard/serving_testing.h"

namespace gimbal {
namespace {

// A server that has been started again before its last incarnation was declared down.
class RestartedShardTest : public testing::Test, Clock, Outbox {
 protected:
  // Server 1 had this shard's address, and server 2 shares its machine.
  void MakeOwner(uint64_t owner) {
    const MapVersion version = version_++;
    const Nodes members{{ServerId{owner}}, {ServerId{3}}, {ServerId{4}}};
    const MapUpdate map{.cluster = 1,
                        .from = version,
                        .to = version_,
                        .servers = {{.id = ServerId{1}, .host = "h1", .port = 7000},
                                    {.id = ServerId{2}, .host = "h1", .port = 7100},
                                    {.id = ServerId{3}, .host = "h3", .port = 7000},
                                    {.id = ServerId{4}, .host = "h4", .port = 7000}},
                        .tablets = {{kAllSlots, static_cast<Epoch>(version_), members}}};
    shard_.OnMessage(NodeId::Coordinator(0), map);
    shard_.FinishTurn(Now(), [] {});
    shard_.RunQueuedRequests();
  }

  Instant Now() const override { return now_; }
  WallMs WallNow() const override { return 1; }
  void Send(NodeId /*to*/, const Message& message) override {
    if (const auto* read = std::get_if<RelayedRead>(&message)) relayed_ = read->id;
  }

  Instant now_{1h};
  std::optional<uint64_t> relayed_;
  MapVersion version_ = 0;
  MemoryPool pool_{64 * kMiB, MemoryPool::Backing::kHeap};
  Shard shard_{{.server = {.id = ServerId{9}, .host = "h1", .port = 7000}}, *this, *this, pool_};
};

TEST_F(RestartedShardTest, HoldsARequestInsteadOfRedirectingItToItsOwnAddress) {
  MakeOwner(1);
  Client client(shard_);
  client.Send("GET k\r\n");
  EXPECT_EQ(client.output, "");
  MakeOwner(2);
  EXPECT_EQ(client.output, "-MOVED 7629 h1:7100\r\n");
}

// The port stands for no replica of the slot.
class StrayReadTest : public RestartedShardTest {
 protected:
  StrayReadTest() { MakeOwner(2); }

  std::string Ask(std::string_view requests) {
    client_.Send(requests);
    for (int turn = 0; turn < 3; ++turn) {
      if (const auto id = std::exchange(relayed_, std::nullopt)) {
        shard_.OnMessage({ServerId{2}}, RelayedReply{*id, "+relayed\r\n"});
      }
      shard_.FinishTurn(Now(), [] {});
      shard_.RunQueuedRequests();
      // As a transport offers the input that was left.
      client_.Send("");
    }
    return std::exchange(client_.output, {});
  }

  static constexpr std::string_view kMoved = "-MOVED 7629 h1:7100\r\n";
  Client client_{shard_, 1};
};

TEST_F(StrayReadTest, OfIoredisIsRelayedWhileItLoadsTheMap) {
  Ask("CLIENT SETINFO lib-name ioredis\r\nREADONLY\r\n");
  for (int second = 0; second < 2; ++second) {
    EXPECT_EQ(Ask("GET k\r\n"), kMoved);
    for (int read = 0; read < 20; ++read) {
      EXPECT_EQ(Ask("GET k\r\n"), "+relayed\r\n");
      now_ += 50ms;
    }
  }
}

TEST_F(StrayReadTest, DoesNotRunBehindARefusedWrite) {
  Ask("CLIENT SETINFO lib-name ioredis\r\nREADONLY\r\n");
  for (int part = 0; part < 2; ++part) {
    EXPECT_EQ(Ask("GET k\r\nSET k v\r\n"), Repeat(kMoved, 2));
  }
}

TEST_F(StrayReadTest, OfAnotherLibraryIsAlwaysRedirected) {
  Ask("CLIENT SETINFO lib-name redis-py\r\nREADONLY\r\n");
  EXPECT_EQ(Ask("GET k\r\n"), kMoved);
  EXPECT_EQ(Ask("GET k\r\n"), kMoved);
}

class RedirectedPipelineTest : public ServingTest {
 protected:
  RedirectedPipelineTest() { MakeOwner(4); }

  // Each server's port is its number. The test's shard is server 1.
  void MakeOwner(uint16_t owner, uint16_t down = 0) {
    const MapVersion from = version_++;
    const Nodes members{{ServerId{owner}}, {ServerId{2}}, {ServerId{3}}};
    MapUpdate map{.cluster = 1,
                  .from = from,
                  .to = version_,
                  .tablets = {{kAllSlots, static_cast<Epoch>(version_), members, true}}};
    for (const uint16_t server : {4, 5}) {
      map.servers.push_back({.id = ServerId{server},
                             .host = "h",
                             .port = server,
                             .state = server == down ? ServerState::kDown : ServerState::kUp});
    }
    Publish(map);
    Turns(3);
  }

  // The servers that the replies name.
  std::string Targets(std::string_view requests) {
    client_.Send(requests);
    Turns(3);
    std::string targets;
    for (const auto line : absl::StrSplit(client_.output, "\r\n", absl::SkipEmpty())) {
      targets += line.back();
    }
    client_.output.clear();
    return targets;
  }

  MapVersion version_ = 1;
  Client& client_ = ConnectToNeighbour("");
};

TEST_F(RedirectedPipelineTest, GoesToOneServerThoughItsSlotMovesOn) {
  EXPECT_EQ(Targets("GET k\r\nGET k\r\n"), "44");
  MakeOwner(5);
  for (int part = 0; part < 3; ++part) {
    Turns(20, 10ms);
    EXPECT_EQ(Targets("GET k\r\nSET k 1\r\n"), "44");
  }
  EXPECT_EQ(Targets("SET other 1\r\n"), "5");
  EXPECT_EQ(Targets("SET k 2\r\n"), "4");
  Turns(30, 10ms);
  EXPECT_EQ(Targets("SET k 3\r\n"), "5");
}

TEST_F(RedirectedPipelineTest, MayBeReadOneRequestAtATime) {
  EXPECT_EQ(Targets("SET k 1\r\n"), "4");
  MakeOwner(5);
  Turns(20, 10ms);
  EXPECT_EQ(Targets("SET k 2\r\n"), "4");
  Turns(10, 10ms);
  EXPECT_EQ(Targets("SET k 3\r\n"), "5");
}

TEST_F(RedirectedPipelineTest, IsNotSentToAServerThatIsDown) {
  EXPECT_EQ(Targets("SET k 1\r\nSET k 2\r\n"), "44");
  MakeOwner(5, /*down=*/4);
  EXPECT_EQ(Targets("SET k 3\r\n"), "5");
}

// Server 4 may be sending pipelines here.
TEST_F(RedirectedPipelineTest, IsNotSentBackToAnOwnerFromBeforeThisServer) {
  EXPECT_EQ(Targets("SET k 1\r\nSET k 2\r\n"), "44");
  MakeOwner(1);
  MakeOwner(5);
  EXPECT_EQ(Targets("SET k 3\r\n"), "5");
}

// As a server does that goes on after a pause, and finds both maps in its socket.
TEST_F(RestartedShardTest, KeepsAnOrderToRestartThatEndsInTheSameTurn) {
  const auto publish = [&](ServerState state, PlannedAbsence absence) {
    const MapVersion version = version_++;
    shard_.OnMessage(
        NodeId::Coordinator(0),
        MapUpdate{.cluster = 1,
                  .from = version,
                  .to = version_,
                  .servers = {{.id = ServerId{9}, .state = state, .absence = absence}}});
  };
  publish(ServerState::kUp, PlannedAbsence::kRestart);
  publish(ServerState::kDown, PlannedAbsence::kNone);
  EXPECT_TRUE(shard_.IsToldToRestart());
  publish(ServerState::kStopping, PlannedAbsence::kNone);
  EXPECT_FALSE(shard_.IsToldToRestart());
}

TEST_F(ServingTest, AShardAnswersUntilTheSiblingThatIsToOwnItsSlotsHasSealedIt) {
  ASSERT_EQ(Ask("SET k v\r\n"), "+OK\r\n");
  is_cut_off_ = true;
  Tablet proposal{kAllSlots, Epoch{2}, {{ServerId{1}, 1}, {ServerId{2}}, {ServerId{3}}}};
  proposal.history = {{kAllSlots, Epoch{1}, {{ServerId{1}}, {ServerId{2}}, {ServerId{3}}}}};
  Publish({.cluster = 1, .from = 1, .to = 2, .tablets = {proposal}});
  EXPECT_EQ(Ask("GET k\r\n"), "$1\r\nv\r\n");
}

}  // namespace
}  // namespace gimbal
