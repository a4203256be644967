#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "shard/shard.h"

namespace gimbal {
namespace {

// A backup, and a process that its map does not list.
class UnlistedPeer : public testing::Test, Clock, Outbox {
 protected:
  static constexpr NodeId kOwner{ServerId{2}};
  static constexpr NodeId kUnlisted{ServerId{9}};
  static constexpr TabletRef kNextEpoch{kAllSlots, Epoch{2}};

  UnlistedPeer() {
    const Nodes members{kOwner, {ServerId{3}}, shard_.id()};
    MapUpdate map{.cluster = 1, .to = 1, .tablets = {{kAllSlots, Epoch{1}, members}}};
    for (const NodeId member : members) map.servers.push_back({.id = member.server});
    shard_.OnMessage(NodeId::Coordinator(0), map);
    shard_.OnMessage(kOwner, Install{{kAllSlots, Epoch{1}}, members, {{kAllSlots}}});
  }

  MapUpdate MapThatListsIt() const {
    MapUpdate map = shard_.map().Snapshot();
    map.to = 1000;
    map.servers.push_back({.id = kUnlisted.server});
    return map;
  }

  void BePingedFor(Duration time) {
    for (const Instant end = now_ + time; now_ < end; now_ += kPingInterval) {
      shard_.OnMessage(kUnlisted, Ping{.sent_at = now_, .map_version = 1000});
    }
  }

  bool IsSealed() const { return shard_.tablets().slots()[0].fence >= kNextEpoch.epoch; }

  size_t answers_ = 0;
  std::set<ServerId> asked_for_the_map_;
  Instant now_{1h};
  MemoryPool pool_{64 * kMiB, MemoryPool::Backing::kHeap};
  Shard shard_{{.server = {.id = ServerId{1}}}, *this, *this, pool_};

 private:
  Instant Now() const override { return now_; }
  WallMs WallNow() const override { return 1; }
  void Send(NodeId to, const Message& message) override {
    answers_ += to == kUnlisted;
    if (std::holds_alternative<MapWanted>(message)) asked_for_the_map_.insert(to.server);
  }
};

TEST_F(UnlistedPeer, ItsMapIsNotTaken) {
  shard_.OnMessage(kUnlisted, MapThatListsIt());
  EXPECT_EQ(shard_.map().version(), 1);
}

TEST_F(UnlistedPeer, ItIsToldNothing) {
  BePingedFor(1s);
  shard_.OnMessage(kUnlisted, MapWanted{});
  EXPECT_EQ(answers_, 0);
}

TEST_F(UnlistedPeer, ItsSealTakesEffectOnlyOnceTheMapListsIt) {
  shard_.OnMessage(kUnlisted, Seal{kNextEpoch});
  EXPECT_FALSE(IsSealed());
  shard_.OnMessage(kOwner, MapThatListsIt());
  EXPECT_TRUE(IsSealed());
  EXPECT_EQ(answers_, 1);
}

TEST_F(UnlistedPeer, ItsNewerMapIsAskedOfEachListedServerInTurn) {
  BePingedFor(1s);
  EXPECT_THAT(asked_for_the_map_, testing::ElementsAre(ServerId{2}, ServerId{3}));
}

TEST_F(UnlistedPeer, OnlyItsLatestMessagesAreKept) {
  shard_.OnMessage(kUnlisted, Seal{kNextEpoch});
  BePingedFor(1h);
  shard_.OnMessage(kOwner, MapThatListsIt());
  EXPECT_FALSE(IsSealed());
}

}  // namespace
}  // namespace gimbal
