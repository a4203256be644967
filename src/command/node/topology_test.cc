#include "command/node/topology.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/check.h"
#include "command/node/map_replies.h"

namespace gimbal {
namespace {

// Servers are numbered from 1. Each tablet has the same share of the slots.
ClusterMap MapOfEqualTablets(size_t servers, uint16_t shards,
                             const std::vector<std::array<uint64_t, kCopies>>& members,
                             std::string_view version_of_first = "0.4.0") {
  MapUpdate update{.cluster = 9, .to = 1};
  for (uint64_t i = 1; i <= servers; ++i) {
    update.servers.push_back({.id = ServerId{i},
                              .host = fmt::format("10.20.30.{}", i),
                              .port = 7000,
                              .shards = shards,
                              .version = std::string(i == 1 ? version_of_first : "0.4.0")});
  }
  const auto start = [&](size_t i) { return static_cast<Slot>(i * kSlotCount / members.size()); };
  for (size_t i = 0; i < members.size(); ++i) {
    Tablet tablet{.slots = {start(i), static_cast<Slot>(start(i + 1) - 1)}, .epoch = Epoch{1}};
    for (const uint64_t id : members[i]) {
      tablet.members.push_back({ServerId{id}, static_cast<uint16_t>(i % shards)});
    }
    update.tablets.push_back(tablet);
  }
  ClusterMap map;
  CHECK(map.Apply(update));
  return map;
}

const ServerInfo& FirstServerOf(const ClusterMap& map) { return map.servers().begin()->second; }

TEST(Topology, ReplicasAreTheServersThatBackUpMostSlots) {
  const ClusterMap map = MapOfEqualTablets(5, 4, {{1, 2, 3}, {1, 4, 5}, {1, 5, 4}});
  const Topology topology(map, FirstServerOf(map));
  ASSERT_EQ(topology.ranges().size(), 1);
  const Topology::Group& group = *topology.ranges()[0].group;
  ASSERT_EQ(group.replicas.size(), 2);
  EXPECT_EQ(group.primary.address, (ClientAddress{"10.20.30.1", 7000}));
  EXPECT_EQ(group.replicas[0].address.host, "10.20.30.4");
  EXPECT_EQ(group.replicas[1].address.host, "10.20.30.5");
}

// Taking the first free port would leave the third without one.
TEST(Topology, EveryPrimaryOfOneShardHasAReplica) {
  const ClusterMap map = MapOfEqualTablets(3, 1, {{1, 2, 3}, {2, 1, 3}, {3, 1, 2}});
  const Topology topology(map, FirstServerOf(map));
  for (const auto& [id, group] : topology.groups()) EXPECT_EQ(group.replicas.size(), 1);
}

TEST(Topology, NoAddressOrIdIsInTwoGroupsOfAnyMap) {
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    std::vector<uint64_t> ids(3 + random() % 12);
    std::iota(ids.begin(), ids.end(), 1);
    std::vector<std::array<uint64_t, kCopies>> members(1 + random() % 40);
    for (auto& three : members) {
      std::ranges::shuffle(ids, random);
      three = {ids[0], ids[1], ids[2]};
    }
    const uint16_t shards = 1 + random() % 3;
    const ClusterMap map = MapOfEqualTablets(ids.size(), shards, members);
    const Topology topology(map, FirstServerOf(map));
    std::set<ClientAddress> addresses;
    std::set<std::string> node_ids;
    for (const auto& [id, group] : topology.groups()) {
      std::vector<ClientNode> nodes(group.replicas.begin(), group.replicas.end());
      nodes.push_back(group.primary);
      for (const ClientNode& node : nodes) {
        EXPECT_TRUE(addresses.insert(node.address).second && node_ids.insert(node.id).second);
        EXPECT_LT(node.address.port, 7000 + 2 * shards);
      }
    }
  }
}

std::set<ClientAddress> ReplicasIn(const ClusterMap& map) {
  const Topology topology(map, FirstServerOf(map));
  std::set<ClientAddress> addresses;
  for (const auto& [id, group] : topology.groups()) {
    EXPECT_EQ(group.replicas.empty(), group.slots.empty());
    std::set<std::string> hosts{group.primary.address.host};
    for (const ClientNode& replica : group.replicas) {
      EXPECT_TRUE(hosts.insert(replica.address.host).second);
      addresses.insert(replica.address);
    }
  }
  return addresses;
}

// So no move takes one away, unless it takes a server's last slot.
TEST(Topology, TheAddressesDependOnlyOnWhichServersHaveSlots) {
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    std::vector<uint64_t> ids(3 + random() % 12);
    std::iota(ids.begin(), ids.end(), 1);
    std::vector<std::array<uint64_t, kCopies>> members(1 + random() % 40);
    std::set<uint64_t> owners;
    for (auto& three : members) {
      std::ranges::shuffle(ids, random);
      three = {ids[0], ids[1], ids[2]};
      owners.insert(ids[0]);
    }
    if (owners.size() < 3) continue;
    const uint16_t shards = 1 + random() % 8;
    std::set<ClientAddress> expected;
    for (const uint64_t owner : owners) {
      expected.insert({fmt::format("10.20.30.{}", owner), 7001});
      if (shards > 1) expected.insert({fmt::format("10.20.30.{}", owner), 7002});
    }
    ASSERT_EQ(ReplicasIn(MapOfEqualTablets(ids.size(), shards, members)), expected) << round;
  }
}

TEST(Topology, BesideAServerOfTheLastReleaseTheReplicasAreAsItListsThem) {
  const std::vector<std::array<uint64_t, kCopies>> members{{1, 4, 5}, {2, 4, 5}, {3, 4, 5}};
  std::set<ClientAddress> expected;
  for (const char* host : {"10.20.30.4", "10.20.30.5"}) {
    for (const uint16_t port : {7002, 7003, 7004}) expected.insert({host, port});
  }
  EXPECT_EQ(ReplicasIn(MapOfEqualTablets(5, 8, members, "0.3.0")), expected);
}

TEST(Topology, FourRangesForEachOfSixtyServersTakeUnder64Kb) {
  std::vector<std::array<uint64_t, kCopies>> members;
  for (uint64_t tablet = 0; tablet < 1920; ++tablet) {
    const uint64_t owner = tablet / 8 % 60;
    members.push_back({1 + owner, 1 + (owner + 1 + tablet % 3) % 60, 1 + (owner + 9) % 60});
  }
  const ClusterMap map = MapOfEqualTablets(60, 8, members);
  const MapReplies replies(map, FirstServerOf(map));
  EXPECT_EQ(replies.topology().ranges().size(), 240);
  EXPECT_LT(replies.Slots(Protocol::kResp2).size(), 64'000);
}

TEST(Topology, ThreadsShareTheRepliesOfTheNewestMap) {
  const ClusterMap older = MapOfEqualTablets(3, 2, {{1, 2, 3}});
  ClusterMap newer = older;
  CHECK(newer.Apply({.cluster = 9, .from = 1, .to = 2}));
  LatestMapReplies latest;
  const auto first = latest.For(older, FirstServerOf(older));
  const auto second = latest.For(newer, FirstServerOf(older));
  EXPECT_NE(first, second);
  EXPECT_EQ(latest.For(older, FirstServerOf(older)), second);
}

}  // namespace
}  // namespace gimbal
