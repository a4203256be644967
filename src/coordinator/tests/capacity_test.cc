// Slowness is first taken for a lack of capacity.

#include <gmock/gmock.h>

#include "coordinator/tests/balance_rig.h"

namespace gimbal::coordination {
namespace {

class Capacity : public Balance, public testing::WithParamInterface<uint16_t> {
 protected:
  static constexpr size_t kServers = 18;
  static constexpr uint32_t kReadsPerSlot = 10;

  void FormWithLinksFilledTo(double share) {
    shards_ = GetParam();
    zones_ = 3;
    pings_ = true;
    requests_ = [](Slot) { return kReadsPerSlot; };
    reads_per_link_ = kReadsPerSlot * kSlotCount / share / kServers;
    Form(kServers);
    Run(10s);
  }
  // Those that the server owns now get that many times the requests.
  void Heat(const std::string& name, uint32_t factor) {
    std::vector<uint32_t> reads(kSlotCount, kReadsPerSlot);
    for (const TabletStatus& tablet : admin().Status().tablets) {
      if (tablet.owner != name) continue;
      for (const Slot slot : tablet.slots.Each()) reads[slot] *= factor;
    }
    requests_ = [reads](Slot slot) { return reads[slot]; };
  }
  size_t CountFull() {
    return std::ranges::count_if(servers_, [&](const auto& entry) {
      return entry.second.running && entry.second.reads >= reads_per_link_;
    });
  }
  bool FoundALimp() const { return marks_.contains("coordinator.found_a_limp"); }
};
INSTANTIATE_TEST_SUITE_P(Shards, Capacity, testing::Values(1, 4));

TEST_P(Capacity, TheHeirsOfACrashedServerAreRelievedAndNotEjected) {
  FormWithLinksFilledTo(0.9);
  SwitchOn();
  Kill("s5");
  ASSERT_TRUE(RunUntil([&] { return CountFull() > 0; }));
  Run(30s);
  EXPECT_FALSE(FoundALimp());
  EXPECT_EQ(CountFull(), 0);
}

TEST_P(Capacity, AFullServerGivesUpOwnershipAndNoSeatWithTheBalancerOff) {
  FormWithLinksFilledTo(0.55);
  Heat("s5", 2);
  ASSERT_TRUE(RunUntil([&] { return CountFull() == 1; }));
  EXPECT_TRUE(RunUntil([&] { return CountFull() == 0; }, 5s));
  Run(20s);
  EXPECT_FALSE(FoundALimp());
  EXPECT_EQ(slots_copied_, 0);
}

TEST_P(Capacity, ALimpingServerWithMoreToDoIsStillOutWithin5s) {
  FormWithLinksFilledTo(0.3);
  Heat("s5", 2);
  Run(5s);
  server("s5").limps = true;
  EXPECT_TRUE(RunUntil([&] { return ServesWithout({"s5"}); }, 5s));
}

TEST_P(Capacity, SoIsOneThatAlsoSaysThatItsLinkIsFull) {
  FormWithLinksFilledTo(0.3);
  Heat("s5", 2);
  Run(5s);
  server("s5").limps = server("s5").link_is_full = true;
  EXPECT_TRUE(RunUntil([&] { return ServesWithout({"s5"}); }, 5s));
}

TEST_P(Capacity, OneThatGoesOnHoldingItsClientsBackAfterItsReliefKeepsItsSeats) {
  FormWithLinksFilledTo(0.55);
  Heat("s5", 2);
  server("s5").link_is_full = true;
  Run(9s);
  EXPECT_EQ(CountFull(), 0);
  server("s5").link_is_full = false;
  Run(10s);
  EXPECT_FALSE(FoundALimp());
}

TEST_P(Capacity, ASilentLinkOfAFullServerIsNotBroken) {
  FormWithLinksFilledTo(0.55);
  const TabletStatus tablet = TabletAt(0);
  Heat(tablet.owner, 2);
  Run(1s);
  // Its pings are still answered, though too late.
  Cut(tablet.owner, tablet.backups[0]);
  Run(6s);
  EXPECT_EQ(slots_copied_, 0);
}

TEST_P(Capacity, FiveTimesTheCapacityForAMinuteCopiesNothing) {
  FormWithLinksFilledTo(0.5);
  SwitchOn();
  requests_ = [](Slot slot) { return (slot < kSlotCount / 2 ? 8 : 12) * kReadsPerSlot; };
  Run(1s);
  for (size_t i = 0; i < 6; ++i) {
    // Its reports are lost, ever longer, and a peer gets its answers too late.
    const TabletStatus tablet = TabletAt(i * 2000);
    server(tablet.owner).heard = false;
    Cut(tablet.owner, tablet.backups[0]);
    Run(500ms * (i + 1));
    server(tablet.owner).heard = true;
    Run(8s);
    MendCuts();
  }
  requests_ = [](Slot) { return kReadsPerSlot; };
  Run(20s);
  EXPECT_EQ(slots_copied_, 0);
}

TEST_P(Capacity, AServerThatHangsInAnOverloadIsReplacedInTime) {
  FormWithLinksFilledTo(0.5);
  requests_ = [](Slot) { return 10 * kReadsPerSlot; };
  Run(5s);
  ASSERT_TRUE(marks_.contains("coordinator.found_the_links_full"));
  server("s5").running = false;
  EXPECT_TRUE(RunUntil([&] { return ServesWithout({"s5"}); }, 1300ms));
}

TEST_P(Capacity, AServerThatJoinsInAnOverloadIsFilled) {
  FormWithLinksFilledTo(0.5);
  SwitchOn();
  requests_ = [](Slot) { return 10 * kReadsPerSlot; };
  Run(5s);
  AddServer("s19");
  Run(20s);
  EXPECT_GT(StatusOf("s19").slots_owned, kSlotCount / kServers / 2);
}

}  // namespace
}  // namespace gimbal::coordination
