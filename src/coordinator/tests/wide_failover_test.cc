// What passes between the coordinator and a shard while thousands of tablets change at once.

#include <gtest/gtest.h>

#include <utility>
#include <vector>

#include "coordinator/ledger/publisher.h"
#include "coordinator/watch/reports.h"

namespace gimbal::coordination {
namespace {

class WideFailover : public testing::Test, Clock, Outbox {
 protected:
  static constexpr NodeId kShard{ServerId{1}};
  static constexpr size_t kTablets = 4096;

  WideFailover() {
    Change(kTablets);
    publisher_.CatchUp(kShard, map_.version());
  }

  // Gives the first tablets a new epoch.
  void Change(size_t tablets) {
    constexpr size_t kSize = kSlotCount / kTablets;
    const Nodes members{kShard, {ServerId{2}}, {ServerId{3}}};
    MapUpdate update{.cluster = 1, .from = map_.version(), .to = map_.version() + 1};
    for (const NodeId member : members)
      update.servers.push_back({.id = member.server, .shards = 4});
    for (size_t first = 0; first < tablets * kSize; first += kSize) {
      const SlotRange slots{static_cast<Slot>(first), static_cast<Slot>(first + kSize - 1)};
      update.tablets.push_back({slots, Epoch{static_cast<uint32_t>(update.to)}, members});
    }
    ASSERT_TRUE(map_.Apply(update));
    publisher_.Publish(update);
  }

  // The shard reports this version for that long.
  void Lag(MapVersion version, Duration time) {
    for (const Instant until = now_ + time; now_ < until; now_ += 10ms) {
      publisher_.CatchUp(kShard, version);
    }
  }

  Instant now_{1h};
  ClusterMap map_;
  size_t tablets_sent_ = 0;
  Publisher publisher_{*this, *this, map_, {}};
  Reports reports_{*this};

 private:
  Instant Now() const override { return now_; }
  WallMs WallNow() const override { return 1; }
  void Send(NodeId /*to*/, const Message& message) override {
    tablets_sent_ += std::get<MapUpdate>(message).tablets.size();
  }
};

TEST_F(WideFailover, ALargeUpdateIsRepeatedOnlyWhenItShouldHaveCrossedASlowLink) {
  Change(kTablets);
  Lag(1, 300ms);
  EXPECT_EQ(tablets_sent_, kTablets);
  Lag(1, 400ms);
  EXPECT_EQ(tablets_sent_, 2 * kTablets);
}

TEST_F(WideFailover, LaterUpdatesDoNotCarryALargeOneAgain) {
  Change(kTablets);
  for (int i = 0; i < 10; ++i) Change(1);
  EXPECT_EQ(tablets_sent_, kTablets + 10);
}

TEST_F(WideFailover, AReportWithoutListsKeepsThoseThatItNamesAndNoOthers) {
  const Tablet& tablet = map_.tablets().front();
  const auto is_known_after = [&](Report report) {
    report.server.id = kShard.server;
    EXPECT_TRUE(reports_.Take(kShard, report));
    return reports_.StatusOf(kShard, tablet) != nullptr;
  };
  EXPECT_TRUE(is_known_after({.sequence = 1, .replicas = {{{tablet.slots, tablet.epoch}}}}));
  EXPECT_TRUE(is_known_after({.sequence = 2, .lists_as_of = 1}));
  EXPECT_TRUE(is_known_after({.sequence = 4, .lists_as_of = 1}));
  EXPECT_FALSE(is_known_after({.sequence = 6, .lists_as_of = 5}));
}

}  // namespace
}  // namespace gimbal::coordination
