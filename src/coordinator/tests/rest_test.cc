// The balancer leaves alone what a step would not mend. See journal/a-balancer-that-rests.md.

#include <gmock/gmock.h>

#include <random>

#include "coordinator/tests/balance_rig.h"

namespace gimbal::coordination {
namespace {

class Rest : public Balance {
 protected:
  Rest() {
    zones_ = 3;
    shards_ = 2;
    bytes_per_slot_ = 30'000;
    share_one_map_ = true;
    Form(18);
    SwitchOn();
    slots_copied_ = 0;
  }

  // Calls `draw` for every server each second, and returns how often slots changed their members.
  size_t CountChangesIn(Duration time, const std::function<void(Server&)>& draw) {
    size_t changes = 0;
    for (; time > 0s; time -= 1s) {
      for (auto& [id, server] : servers_) draw(server);
      const ClusterMap before = map();
      Run(1s);
      for (const Slot slot : kAllSlots.Each()) {
        changes += !IsSameTeam(map().FindTablet(slot)->members, before.FindTablet(slot)->members);
      }
    }
    return changes;
  }
  double Between(double least, double most) {
    return least + (most - least) * static_cast<double>(random_() % 1000) / 1000;
  }
  double SpeedAt(Slot slot) { return servers_.at(map().FindTablet(slot)->Owner().server).speed; }

  std::mt19937 random_{1};
};

TEST_F(Rest, ThoughClientsReadFromTheQuickestCopy) {
  free_reads_ = [](Slot) { return 300; };
  overwrites_ = [](Slot) { return 30; };
  const auto draw = [&](Server& server) {
    if (random_() % 8 == 0) server.speed = Between(0.2, 1);
  };
  EXPECT_EQ(CountChangesIn(60s, draw), 0);
}

TEST_F(Rest, ThoughServersAreStarvedInTurn) {
  requests_ = [&](Slot slot) { return 100 * SpeedAt(slot); };
  Run(10s);
  EXPECT_EQ(CountChangesIn(60s, [&](Server& server) { server.speed = Between(0.4, 1); }), 0);
}

TEST_F(Rest, ThoughAServerFallsBehindForTenSeconds) {
  requests_ = [&](Slot slot) { return 100 * SpeedAt(slot); };
  Run(10s);
  server("s4").speed = 0.5;
  EXPECT_EQ(CountChangesIn(10s, [](Server&) {}), 0);
  server("s4").speed = 1;
  ExpectRest();
}

TEST_F(Rest, ThoughUnequalServersAreAllSaturated) {
  requests_ = [&](Slot slot) { return 100 * SpeedAt(slot); };
  clients_.reads_per_slot = 100;
  Run(10s);
  for (auto& [id, server] : servers_) server.speed = Between(1, 2.5);
  EXPECT_EQ(CountChangesIn(40s, [](Server& server) { server.load = 1; }), 0);
  EXPECT_EQ(CountChangesIn(20s, [](Server& server) { server.load = 0, server.speed = 1; }), 0);
}

TEST_F(Rest, ButAHotRangeIsRelievedAmongServersThatWaver) {
  requests_ = [&](Slot slot) { return (slot < 400 ? 1000 : 20) * SpeedAt(slot); };
  CountChangesIn(20s, [&](Server& server) { server.speed = Between(0.6, 1); });
  EXPECT_LT(PeakWork().server, 1.7);
}

TEST_F(Rest, ButARangeThatIsReadAtAllItsCopiesIsSpread) {
  free_reads_ = [](Slot slot) { return slot < 400 ? 1200 : 30; };
  Run(30s);
  std::map<ServerId, double> reads;
  double all = 0;
  for (const Slot slot : kAllSlots.Each()) {
    for (const NodeId member : map().FindTablet(slot)->members) {
      reads[member.server] += free_reads_(slot);
      all += free_reads_(slot);
    }
  }
  EXPECT_LT(std::ranges::max(reads | std::views::values), 1.2 * all / reads.size());
}

TEST_F(Rest, WhileAZoneIsAway) {
  requests_ = [](Slot) { return 100; };
  for (auto& [id, server] : servers_) server.running = server.info.zone != "z0";
  Run(2s);
  ASSERT_TRUE(RunUntil([&] { return Healthy(); }, 2min));
  requests_ = [](Slot slot) { return slot < 2000 ? 130 : 100; };
  ExpectRest();
}

TEST_F(Balance, RestsWhileSeveralServersLimp) {
  zones_ = shards_ = 3;
  pings_ = share_one_map_ = true;
  requests_ = [](Slot) { return 100; };
  Form(60);
  SwitchOn();
  for (auto& [id, server] : servers_) server.fills = false;
  for (int i = 1; i < 60; i += 7) {
    server(fmt::format("s{}", i)).limps = true;
    Run(2s);
  }
  Run(4s);
  ASSERT_TRUE(marks_.contains("coordinator.found_a_limp"));
  for (const OperationStatus& operation : admin().Operations(/*with_ended=*/true)) {
    EXPECT_NE(operation.cause, Cause::kBalancer) << operation.reason;
  }
}

TEST_F(Balance, DoesNotChaseALoadThatEndsAtFourFifthsOfTheMemory) {
  size_t loaded = 0;
  records_ = [&](Slot slot) { return slot < loaded ? kRecordsPerSlot : 0; };
  bytes_per_slot_ = 100'000;
  memory_budget_ = kCopies * kSlotCount * bytes_per_slot_ / 12 * 5 / 4;
  Form(12);
  SwitchOn();
  const MapVersion version = map().version();
  for (loaded = 256; loaded <= kSlotCount; loaded += 256) Run(1s);
  Run(10s);
  EXPECT_EQ(map().version(), version);
}

}  // namespace
}  // namespace gimbal::coordination
