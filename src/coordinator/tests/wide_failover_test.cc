// What passes between the coordinator and a shard while thousands of tablets change at once.

#include <gtest/gtest.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "coordinator/ledger/publisher.h"
#include "coordinator/ledger/schema.h"
#include "coordinator/tests/rig.h"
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
      update.servers.push_back({.id = member.server, .shards = 7});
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

class WideMap : public Rig {
 protected:
  void RestartWith(const MapUpdate& snapshot) {
    Active()->running = false;
    const Keys keys{CoordinatorConfig().key_prefix};
    std::erase_if(stored_,
                  [&](const auto& pair) { return pair.first.starts_with(keys.MapPrefix()); });
    stored_[keys.MapKey(snapshot.to)] = ToStored(snapshot);
    for (auto& [id, server] : servers_) server.map = {};
    AddCoordinator();
    EXPECT_TRUE(Heals());
  }
};

// Seven servers, whose tablets have been cut into pieces of six slots or fewer.
class WideCrashes : public WideMap {
 protected:
  WideCrashes() {
    Form(7);
    MapUpdate snapshot = map().Snapshot();
    for (const Tablet& whole : std::exchange(snapshot.tablets, {})) {
      for (int first = whole.slots.first; first <= whole.slots.last; first += 6) {
        const int last = std::min<int>(first + 5, whole.slots.last);
        snapshot.tablets.emplace_back(whole).slots = {static_cast<Slot>(first),
                                                      static_cast<Slot>(last)};
      }
    }
    RestartWith(snapshot);
  }

  bool IsDownWithin(const std::string& name, Duration limit) {
    return RunUntil([&] { return !map().IsLive(server(name).info.id); }, limit);
  }
};

TEST_F(WideCrashes, TwoThatComeCloseTogetherTakeOneRoundOfProposals) {
  Kill("s1");
  Run(150ms);
  Kill("s2");
  ASSERT_TRUE(RunUntil([&] { return ServesWithout({"s1", "s2"}); }, 450ms));
  EXPECT_EQ(std::ranges::max(map().tablets(), {}, &Tablet::epoch).epoch, Epoch{2});
}

// Both are CPU times of this thread, so the machine's speed cancels out. The best of three leaves
// out its stalls.
TEST_F(WideMap, TheOwnerOfOneLongRangeIsReplacedAsQuicklyAsThatOfShortOnes) {
  Form(7);
  const auto time_a_failover = [&](int tablets_in_a_range) {
    std::vector<const ServerInfo*> up;
    for (const auto& [id, one] : servers_) {
      if (one.running) up.push_back(&one.info);
    }
    MapUpdate snapshot = map().Snapshot();
    const Tablet model = std::exchange(snapshot.tablets, {}).front();
    for (Slot first = 0; first < kSlotCount; first += 4) {
      Tablet& tablet = snapshot.tablets.emplace_back(model);
      tablet.slots = {first, static_cast<Slot>(first + 3)};
      tablet.members = {{up[0]->id}, {up[1]->id}, {up[2 + first / 4 / tablets_in_a_range % 2]->id}};
    }
    RestartWith(snapshot);
    longest_turn_ = {};
    Kill(up[0]->name);
    EXPECT_TRUE(RunUntil([&] { return ServesWithout({up[0]->name}) && Healthy(); }));
    return longest_turn_;
  };
  const Duration short_ranges = time_a_failover(16);
  Duration one_range = Duration::max();
  for (int run = 0; run < 3; ++run) one_range = std::min(one_range, time_a_failover(kSlotCount));
  EXPECT_LT(one_range, 4 * short_ranges);
}

TEST_F(WideCrashes, OneAloneWaitsForNoOther) {
  Kill("s1");
  EXPECT_TRUE(IsDownWithin("s1", 350ms));
}

TEST_F(WideCrashes, AMachineThatFellSilentWaitsForNoOther) {
  server("s1").running = false;
  Run(190ms);
  Kill("s2");
  EXPECT_TRUE(IsDownWithin("s1", 160ms));
}

TEST_F(WideCrashes, ASeriesDoesNotKeepTheFirstWaiting) {
  Kill("s1");
  for (const char* next : {"s2", "s3"}) {
    Run(190ms);
    Kill(next);
  }
  EXPECT_TRUE(IsDownWithin("s1", 270ms));
}

}  // namespace
}  // namespace gimbal::coordination
