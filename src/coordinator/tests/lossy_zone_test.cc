#include <gmock/gmock.h>

#include "coordinator/tests/balance_rig.h"

namespace gimbal::coordination {
namespace {

class LossyZone : public Balance {
 protected:
  LossyZone() {
    zones_ = 3;
    pings_ = pings_only_other_zones_ = true;
    requests_ = [](Slot) { return 10; };
    clients_.reads_per_slot = 10;
    Form(12);
    SwitchOn();
    Run(5s);
    slots_copied_ = 0;
  }
  void LosePerMille(const std::string& zone, uint32_t lost) {
    for (auto& [id, server] : servers_) {
      if (server.info.zone == zone) server.segments_lost = lost;
    }
  }
  size_t OwnedIn(const std::string& zone) {
    size_t slots = 0;
    for (const Tablet& tablet : map().tablets()) {
      if (servers_.at(tablet.Owner().server).info.zone == zone) slots += tablet.slots.Size();
    }
    return slots;
  }
};

TEST_F(LossyZone, OwnsNothingUntilItIsWellAndKeepsItsCopies) {
  const size_t owned = OwnedIn("z1");
  LosePerMille("z1", 30);
  ASSERT_TRUE(RunUntil([&] { return OwnedIn("z1") == 0; }, 4s));
  EXPECT_LT(PeakRequests(), 1.6);
  EXPECT_FALSE(RunUntil([&] { return OwnedIn("z1") > 0; }, 40s));
  LosePerMille("z1", 0);
  Run(30s);
  EXPECT_NEAR(OwnedIn("z1"), owned, owned / 10.0);
  EXPECT_EQ(slots_copied_, 0);
}

TEST_F(LossyZone, IsNotBlamedForABurstOrForOneOfItsServers) {
  LosePerMille("z1", 200);
  Run(500ms);
  LosePerMille("z1", 0);
  ExpectRest();
  server("s2").segments_lost = 200;
  Run(10s);
  EXPECT_EQ(StatusOf("s2").slots_owned, 0);
  EXPECT_GT(StatusOf("s5").slots_owned, 0);
}

TEST_F(LossyZone, IsNotBlamedIfAllLinksLoseAlike) {
  for (const char* zone : {"z0", "z1", "z2"}) LosePerMille(zone, 15);
  ExpectRest();
}

TEST_F(LossyZone, KeepsWhatTheOthersAreTooBusyToOwn) {
  for (auto& [id, server] : servers_) server.load = 0.7;
  LosePerMille("z1", 30);
  ExpectRest();
}

TEST_F(LossyZone, StillGetsWhatAnOperatorMovesThere) {
  LosePerMille("z1", 30);
  Run(5s);
  EXPECT_EQ(EndOf(*StartMove({{0, 99}, "s2"})).state, OperationState::kDone);
  Run(10s);
  EXPECT_EQ(OwnedIn("z1"), 100);
}

}  // namespace
}  // namespace gimbal::coordination
