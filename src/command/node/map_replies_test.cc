#include "command/node/map_replies.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "command/fake_node.h"

namespace gimbal {
namespace {

using testing::HasSubstr;
using testing::Not;

NodeId Node(uint64_t server) { return {ServerId{server}, 0}; }

// Servers 1 to 4; this node is the first.
class MapRepliesTest : public testing::Test {
 protected:
  MapRepliesTest() {
    MapUpdate update{.cluster = 9, .to = 1};
    for (uint64_t i = 1; i <= 4; ++i) {
      update.servers.push_back({.id = ServerId{i}, .host = fmt::format("h{}", i), .port = 7000});
    }
    update.tablets = {{.slots = {0, 99}, .epoch = Epoch{1}, .members = {Node(1), Node(2), Node(3)}},
                      {.slots = {100, 16383},
                       .epoch = Epoch{5},
                       .members = {Node(2), Node(3), Node(4)},
                       .filling = {Node(2)}}};
    CHECK(node_.map.Apply(update));
  }

  void TakeDown(uint64_t id) {
    ServerInfo server = *node_.map.FindServer(ServerId{id});
    server.state = ServerState::kDown;
    const MapVersion version = node_.map.version();
    CHECK(node_.map.Apply({.cluster = 9, .from = version, .to = version + 1, .servers = {server}}));
  }

  void Put(Tablet tablet) {
    const MapVersion version = node_.map.version();
    tablet.epoch = Epoch{static_cast<uint32_t>(10 + version)};
    CHECK(node_.map.Apply({.cluster = 9, .from = version, .to = version + 1, .tablets = {tablet}}));
  }

  std::string IdOf(uint64_t server, PortOffset port) const {
    return ClientNode(*node_.map.FindServer(ServerId{server}), port).id;
  }

  FakeNode node_;
};

TEST_F(MapRepliesTest, EachReplyFollowsTheMap) {
  const auto requests = {"cluster slots", "cluster shards", "cluster nodes", "gimbal map"};
  for (const char* request : requests) EXPECT_THAT(node_(request), HasSubstr("h3")) << request;
  TakeDown(3);
  for (const char* request : requests) EXPECT_THAT(node_(request), Not(HasSubstr("h3"))) << request;
}

TEST_F(MapRepliesTest, EachProtocolHasItsOwnReply) {
  EXPECT_THAT(node_("cluster slots"), Not(HasSubstr("%0")));
  node_("hello 3");
  EXPECT_THAT(node_("cluster slots"), HasSubstr("%0"));
}

TEST_F(MapRepliesTest, SlotsWithNoLiveMemberStayCovered) {
  for (const uint64_t id : {2, 3, 4}) TakeDown(id);
  EXPECT_THAT(node_("cluster slots"), HasSubstr("*3\r\n:0\r\n:16383\r\n*4\r\n$2\r\nh1\r\n"));
  EXPECT_THAT(
      node_("cluster nodes"),
      HasSubstr(IdOf(1, kPrimaryPort) + " h1:7000@7001 myself,master - 0 0 4 connected 0-16383\n"));
  EXPECT_THAT(node_("cluster info"), HasSubstr("cluster_slots_fail:16384\r\n"));
  EXPECT_EQ(IdOf(1, kPrimaryPort).size(), 40);
}

TEST_F(MapRepliesTest, InfoCountsOnlyTheSlotsThatCanServe) {
  TakeDown(4);
  EXPECT_THAT(node_("cluster info"), HasSubstr("cluster_state:ok\r\n"));
  EXPECT_THAT(node_("cluster info"), HasSubstr("cluster_slots_ok:100\r\n"));
  EXPECT_THAT(node_("cluster info"), HasSubstr("cluster_slots_fail:16284\r\n"));
  TakeDown(3);
  EXPECT_THAT(node_("cluster info"), HasSubstr("cluster_state:fail\r\n"));
}

TEST_F(MapRepliesTest, EveryClientGetsTheSameSlots) {
  const std::string plain = node_("cluster slots");
  EXPECT_THAT(plain, testing::StartsWith("*2\r\n*5\r\n:0\r\n:99\r\n"));
  for (const char* before : {"info", "client setinfo lib-name node-redis"}) {
    node_(before);
    EXPECT_EQ(node_("cluster slots"), plain) << before;
  }
}

TEST_F(MapRepliesTest, AServerHasAnAddressAndAnIdForEachRole) {
  const std::string as_primary = IdOf(2, kPrimaryPort);
  const std::string as_backup = IdOf(2, 1);
  EXPECT_NE(as_primary, as_backup);
  const std::string slots = node_("cluster slots");
  EXPECT_THAT(slots, HasSubstr(":16383\r\n*4\r\n$2\r\nh2\r\n:7000\r\n$40\r\n" + as_primary));
  EXPECT_THAT(slots, HasSubstr("h2\r\n:7001\r\n$40\r\n" + as_backup));
  EXPECT_THAT(node_("cluster shards"), HasSubstr(as_backup + "\r\n$4\r\nport\r\n:7001"));
}

TEST_F(MapRepliesTest, ShardsGiveTheAnnouncedNameAndThePortForTls) {
  EXPECT_THAT(node_("cluster shards"), Not(HasSubstr("tls-port")));
  ServerInfo server = *node_.map.FindServer(ServerId{2});
  server.announced = {"two.example", 9000};
  server.has_tls = true;
  CHECK(node_.map.Apply({.cluster = 9, .from = 1, .to = 2, .servers = {server}}));
  EXPECT_THAT(node_("cluster shards"), HasSubstr("tls-port\r\n:9000\r\n"));
  EXPECT_THAT(node_("cluster shards"), HasSubstr("hostname\r\n$11\r\ntwo.example\r\n"));
  EXPECT_THAT(node_("cluster shards"), Not(HasSubstr("h2")));
}

TEST_F(MapRepliesTest, EachAddressKnowsWhichItIs) {
  const std::string id = IdOf(1, 1);
  const auto requests = {"cluster myid", "cluster nodes", "info"};
  for (const char* request : requests) EXPECT_THAT(node_(request), Not(HasSubstr(id))) << request;
  EXPECT_THAT(node_("role"), testing::StartsWith("*3\r\n$6\r\nmaster\r\n:1\r\n*2\r\n"));

  node_.client.port = 1;
  for (const char* request : requests) EXPECT_THAT(node_(request), HasSubstr(id)) << request;
  EXPECT_THAT(node_("cluster nodes"), HasSubstr(id + " h1:7001@7001 myself,slave "));
  EXPECT_THAT(node_("cluster nodes"), Not(HasSubstr("myself,master")));
  EXPECT_THAT(node_("info"), HasSubstr("role:slave"));
  EXPECT_THAT(node_("hello"), HasSubstr("replica"));
  EXPECT_EQ(node_("role"), "*5\r\n$5\r\nslave\r\n$2\r\nh1\r\n:7000\r\n$9\r\nconnected\r\n:1\r\n");
}

TEST_F(MapRepliesTest, GimbalMapSaysWhoIsFilling) {
  EXPECT_THAT(node_("gimbal map"),
              HasSubstr("*5\r\n:100\r\n:16383\r\n:5\r\n*3\r\n*3\r\n$2\r\nh2\r\n:7000\r\n:1\r\n"
                        "*3\r\n$2\r\nh3\r\n:7000\r\n:0\r\n"));
}

TEST_F(MapRepliesTest, GimbalMapIsNotSentAgainToAClientThatKnowsIt) {
  const std::string whole = node_("gimbal map");
  const std::string version = std::to_string(node_.map.version());
  EXPECT_EQ(node_("gimbal map " + version), "*1\r\n:" + version + "\r\n");
  EXPECT_EQ(node_("gimbal map 1" + version), whole);
}

TEST_F(MapRepliesTest, GimbalMapSendsOnlyWhatHasChangedToAClientThatAsksForThat) {
  node_("client capa map-changes");
  const std::string first_tablet = "*5\r\n:0\r\n";
  Tablet moved = node_.map.tablets().back();
  moved.filling.clear();
  ASSERT_TRUE(node_.map.Apply({.cluster = 9, .from = 1, .to = 2, .tablets = {moved}}));
  EXPECT_THAT(node_("gimbal map 1"), testing::StartsWith("*5\r\n:2\r\n*1\r\n*5\r\n:100\r\n"));
  EXPECT_THAT(node_("gimbal map 1"), testing::ContainsRegex("\\*0\r\n:[0-9]+\r\n:1\r\n$"));
  EXPECT_THAT(node_("gimbal map 0"), HasSubstr(first_tablet));
  EXPECT_EQ(node_("gimbal map 3"), "*1\r\n:2\r\n");

  const ServerId gone = node_.map.tablets().front().Owner().server;
  ASSERT_TRUE(node_.map.Apply({.cluster = 9, .from = 2, .to = 3, .servers_removed = {gone}}));
  EXPECT_THAT(node_("gimbal map 2"), HasSubstr(first_tablet)) << "it lists one member less";
}

TEST_F(MapRepliesTest, MapsForClientsThatHaveOneAreHeldToARate) {
  node_.server.shards = 4;
  const std::string whole = node_("gimbal map");
  size_t bytes = 0;
  while (bytes < 2'000'000 && node_("gimbal map 0") == whole) bytes += whole.size();
  EXPECT_NEAR(bytes, 500'000, 1000);
  EXPECT_THAT(node_("gimbal map 0"), HasSubstr("-TRYAGAIN"));
  EXPECT_EQ(node_("gimbal map"), whole) << "a client that has none cannot wait";
  EXPECT_EQ(node_("gimbal map 1"), "*1\r\n:1\r\n");
  node_.now += 1;
  EXPECT_EQ(node_("gimbal map 0"), whole);
}

TEST_F(MapRepliesTest, GimbalClusterGivesTheMapsTagAndRefusesAnother) {
  const std::string reply = node_("gimbal cluster");
  EXPECT_NE(reply, ":0\r\n");
  EXPECT_NE(reply, ":9\r\n") << "the cluster's number is a secret";
  EXPECT_TRUE(node_("gimbal map").ends_with(reply));
  EXPECT_EQ(node_("gimbal cluster " + reply.substr(1, reply.size() - 3)), reply);
  EXPECT_THAT(node_("gimbal cluster 9"), HasSubstr("-WRONGCLUSTER"));
}

TEST_F(MapRepliesTest, DigestsAreHexOrNil) {
  EXPECT_EQ(node_("gimbal digest 10 11"), "*2\r\n$16\r\n000000000000000a\r\n$-1\r\n");
  EXPECT_THAT(node_("gimbal digest 0 16384"), HasSubstr("out of range"));
}

TEST_F(MapRepliesTest, AReplicaThatIsBeingFilledIsLoading) {
  EXPECT_THAT(node_("cluster shards"), Not(HasSubstr("loading")));
  Put({.slots = {0, 99}, .members = {Node(1), Node(2), Node(3)}, .filling = {Node(2)}});
  const std::string shards = node_("cluster shards");
  const size_t health = shards.find("health", shards.find(IdOf(2, 1)));
  EXPECT_EQ(shards.find("health\r\n$7\r\nloading"), health);
  EXPECT_EQ(shards.rfind("health\r\n$7\r\nloading"), health);
}

TEST_F(MapRepliesTest, ANodesEpochChangesOnlyWithTheSlotsThatItScans) {
  EXPECT_THAT(node_("cluster info"), HasSubstr("cluster_my_epoch:1\r\n"));
  Put({.slots = {100, 16383}, .members = {Node(3), Node(2), Node(4)}});
  EXPECT_THAT(node_("cluster info"),
              HasSubstr("cluster_current_epoch:2\r\ncluster_my_epoch:1\r\n"));
  Put({.slots = {100, 16383}, .members = {Node(1), Node(2), Node(4)}});
  EXPECT_THAT(node_("cluster info"), HasSubstr("cluster_my_epoch:3\r\n"));
}

}  // namespace
}  // namespace gimbal
