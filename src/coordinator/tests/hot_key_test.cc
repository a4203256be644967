#include <gmock/gmock.h>

#include "coordinator/tests/balance_rig.h"

namespace gimbal::coordination {
namespace {

class HotKey : public Balance {
 protected:
  static constexpr Slot kHot = 77;
  static constexpr size_t kServers = 12;
  static constexpr uint32_t kReadsPerSlot = 10;
  static constexpr double kReadsPerServer = 1.0 * kReadsPerSlot * kSlotCount / kServers;

  void FormAtALoadOf(double load) {
    clients_ = {.reads_per_slot = kReadsPerSlot,
                .load_of_a_read = load * shards_ / kReadsPerServer};
    requests_ = [this](Slot slot) {
      return kReadsPerSlot + (clients_.hot_keys.contains(slot) ? clients_.hot_keys[slot] : 0);
    };
    Form(kServers);
    SwitchOn();
    Run(10s);
    owner_ = TabletAt(kHot).owner;
  }
  uint32_t SlotsOwned() { return StatusOf(owner_).slots_owned; }

  std::string owner_;
};

TEST_F(HotKey, ItsServerHandsAllElseOverAtOnceAndGetsItsShareBackAfterwards) {
  FormAtALoadOf(0.4);
  server("s2").scanned = true;
  clients_.hot_keys[kHot] = 5 * kReadsPerServer;
  Run(500ms);
  EXPECT_EQ(SlotsOwned(), 1);
  EXPECT_EQ(slots_copied_, 0);

  server("s2").scanned = false;
  EXPECT_FALSE(RunUntil([&] { return SlotsOwned() != 1 || TabletAt(kHot).owner != owner_; }));
  clients_.hot_keys.clear();
  Run(40s);
  EXPECT_GT(SlotsOwned(), 0.8 * kSlotCount / kServers);
  ExpectRest();
}

TEST_F(HotKey, TheStatusNamesItWhileItIsHot) {
  FormAtALoadOf(0.4);
  clients_.hot_keys = {{kHot, 100'000}, {9000, 2000}, {12000, 500}};
  Run(1500ms);
  const std::vector<HotKeyStatus> keys = admin().Status().hot_keys;
  ASSERT_EQ(keys.size(), 2);
  EXPECT_EQ(keys[0].key, "hot\\n");
  EXPECT_EQ(keys[0].slot, kHot);
  EXPECT_EQ(keys[0].owner, owner_);
  EXPECT_NEAR(keys[0].traffic.reads, 100'000, 100);
  EXPECT_TRUE(keys[0].owner_saturated);
  EXPECT_FALSE(keys[1].owner_saturated);

  clients_.hot_keys.clear();
  Run(1500ms);
  EXPECT_TRUE(admin().Status().hot_keys.empty());
}

TEST_F(HotKey, OneThatSaturatesNothingIsLeftToTheOrdinaryPace) {
  FormAtALoadOf(0.1);
  const MapVersion version = map().version();
  clients_.hot_keys[kHot] = 5 * kReadsPerServer;
  Run(2s);
  EXPECT_EQ(map().version(), version);
}

TEST_F(HotKey, OneThatWasThereBeforeIsNotBlamedForASpellWithoutCpu) {
  FormAtALoadOf(0.1);
  clients_.hot_keys[kHot] = kReadsPerServer / 2;
  Run(40s);
  const uint32_t owned = SlotsOwned();
  server(owner_).load = 1;
  Run(2s);
  EXPECT_EQ(SlotsOwned(), owned);
  Run(2s);
  EXPECT_LT(SlotsOwned(), owned);
}

TEST_F(HotKey, BusyBackupsAreNotSaturatedForItsSake) {
  FormAtALoadOf(0.75);
  const MapVersion version = map().version();
  clients_.hot_keys[kHot] = kReadsPerServer / 2;
  Run(2s);
  EXPECT_EQ(map().version(), version);
}

TEST_F(HotKey, AMildOneDisplacesOnlyAsMuchWorkAsItBrings) {
  shards_ = 4;
  FormAtALoadOf(0.4);
  const uint32_t before = SlotsOwned();
  clients_.hot_keys[kHot] = kReadsPerServer / 3;
  Run(2s);
  EXPECT_NEAR(SlotsOwned(), before * 2.0 / 3, before / 8.0);
  EXPECT_FALSE(admin().Status().hot_keys.at(0).owner_saturated);
}

TEST_F(HotKey, SlotsDoNotGoBackToAServerThatFewCostlyRequestsSaturate) {
  FormAtALoadOf(0.2);
  server(owner_).load = 0.9;
  clients_.hot_keys[kHot] = kReadsPerServer / 2;
  Run(5s);
  ASSERT_EQ(SlotsOwned(), 1);
  for (int second = 0; second < 90; ++second) {
    const size_t steps = admin().Operations(/*with_ended=*/true).size();
    Run(1s);
    ASSERT_EQ(SlotsOwned(), 1);
    ASSERT_TRUE(second < 20 || admin().Operations(/*with_ended=*/true).size() <= steps);
  }
}

TEST_F(HotKey, TheIdleSlotsBesideItAreNotPiledOnOneServer) {
  shards_ = 2;
  Form(5);
  SwitchOn();
  clients_ = {.reads_per_slot = 1e-6, .load_of_a_read = 1e-5, .hot_keys = {{kHot, 100'000}}};
  requests_ = [](Slot slot) { return slot == kHot ? 100'000 : 0; };
  for (int crashes = 0; crashes < 2; ++crashes) {
    Run(10s);
    Kill(crashes == 0 ? TabletAt(kHot).owner : TabletAt(kHot).backups[0]);
  }
  Run(60s);
  EXPECT_LT(PeakSlots(), 2);
}

TEST_F(HotKey, NothingMovesWithTheBalancerOff) {
  FormAtALoadOf(0.4);
  ASSERT_TRUE(Call([&](auto done) { admin().SetBalancer(false, done); }).ok());
  clients_.hot_keys[kHot] = 5 * kReadsPerServer;
  ExpectRest();
}

}  // namespace
}  // namespace gimbal::coordination
