// How many peers the shards of a large cluster have, and how widely a repair is spread.

#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "coordinator/placement/proposal.h"
#include "coordinator/tests/rig.h"

namespace gimbal::coordination {
namespace {

using namespace testing;

struct Shape {
  size_t servers;
  uint16_t shards;
  size_t zones;
};

class LargeCluster : public Rig, public WithParamInterface<Shape> {
 protected:
  LargeCluster() {
    shards_ = GetParam().shards;
    zones_ = GetParam().zones;
    bytes_per_slot_ = 30'000;
    Form(GetParam().servers);
  }

  double MeanPeersOfAShard() {
    std::map<NodeId, std::set<NodeId>> peers;
    for (const Tablet& tablet : map().tablets()) {
      for (const NodeId a : tablet.members) {
        for (const NodeId b : Without(tablet.members, a)) peers[a].insert(b);
      }
    }
    double sum = 0;
    for (const auto& [shard, others] : peers) sum += static_cast<double>(others.size());
    return sum / static_cast<double>(peers.size());
  }

  // The largest part of a lost server's slots that one server sends, if each tablet's two survivors
  // send half each, and the largest that one receives.
  struct Burden {
    double donor = 0;
    double target = 0;
  };
  Burden Lose(const std::string& name) {
    const ClusterMap before = map();
    const ServerId lost = server(name).info.id;
    Kill(name);
    EXPECT_TRUE(RunUntil([&] { return !map().IsLive(lost) && Healthy(); }));
    std::map<ServerId, double> sent;
    std::map<ServerId, double> received;
    double slots = 0;
    for (const Tablet& old : before.tablets()) {
      if (!NodeOn(old.members, lost)) continue;
      const double size = old.slots.Size();
      slots += size;
      for (const NodeId member : map().FindTablet(old.slots.first)->members) {
        if (Includes(old.members, member)) {
          sent[member.server] += size / 2;
        } else {
          received[member.server] += size;
        }
      }
    }
    return {.donor = std::ranges::max(sent | std::views::values) / slots,
            .target = std::ranges::max(received | std::views::values) / slots};
  }
};

INSTANTIATE_TEST_SUITE_P(Shapes, LargeCluster,
                         Values(Shape{60, 5, 0}, Shape{60, 4, 3}, Shape{100, 7, 0}));

TEST_P(LargeCluster, AShardHasFourPeersAndYetARepairIsSpreadOverManyServers) {
  EXPECT_EQ(MeanPeersOfAShard(), 4);
  for (const char* name : {"s7", "s31"}) {
    const Burden burden = Lose(name);
    EXPECT_LT(burden.donor, 0.11);
    EXPECT_LT(burden.target, 0.11);
  }
  EXPECT_LT(MeanPeersOfAShard(), 5);
}

TEST_P(LargeCluster, AnEmptyServerGetsNoMoreOfARepairThanOthersDo) {
  AddServer("empty");
  Run(1s);
  EXPECT_LT(Lose("s7").target, 0.11);
}

TEST_P(LargeCluster, NeighbouringTabletsHaveFewShardsInCommon) {
  constexpr size_t kTablets = 40;
  std::set<NodeId> owners;
  std::set<NodeId> members;
  std::set<uint16_t> shard_numbers;
  for (const Tablet& tablet : map().tablets() | std::views::take(kTablets)) {
    owners.insert(tablet.Owner());
    members.insert(tablet.members.begin(), tablet.members.end());
    shard_numbers.insert(tablet.Owner().shard);
  }
  EXPECT_EQ(owners.size(), kTablets);
  EXPECT_GT(members.size(), 2 * kTablets);
  EXPECT_EQ(shard_numbers.size(), GetParam().shards);
}

class ZonedCluster : public LargeCluster {};
INSTANTIATE_TEST_SUITE_P(Shapes, ZonedCluster, Values(Shape{60, 4, 3}));

TEST_P(ZonedCluster, PeersStayFewWhenAServerIsReplaced) {
  ASSERT_TRUE(Call([&](auto done) { admin().SetBalancer(true, done); }).ok());
  const std::string zone = server("s7").info.zone;
  const double held = StatusOf("s7").memory_used;
  Lose("s7");
  AddServer("s7").info.zone = zone;
  EXPECT_TRUE(RunUntil([&] { return StatusOf("s7").memory_used > 0.8 * held; }, 30s));
  EXPECT_LT(MeanPeersOfAShard(), 4.6);
}

}  // namespace
}  // namespace gimbal::coordination
