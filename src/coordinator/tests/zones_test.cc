// Servers that fail together: those of a zone or, without zones, those with neighbouring addresses.

#include <gmock/gmock.h>

#include <algorithm>

#include "coordinator/tests/balance_rig.h"

namespace gimbal::coordination {
namespace {

class Zones : public Balance {
 protected:
  std::vector<std::string> Risks() {
    Run(2s);
    std::vector<std::string> risks;
    for (const ZoneStatus& zone : admin().Status().zones) risks.push_back(zone.risk);
    return risks;
  }

  // The fewest neighbouring addresses that have every copy of some tablet.
  int NarrowestTablet() {
    int narrowest = INT_MAX;
    for (const Tablet& tablet : map().tablets()) {
      std::vector<int> places;
      for (const NodeId member : tablet.members) {
        const std::string& host = map().FindServer(member.server)->host;
        places.push_back(std::stoi(host.substr(host.rfind('.') + 1)));
      }
      narrowest = std::min(narrowest, std::ranges::max(places) - std::ranges::min(places) + 1);
    }
    return narrowest;
  }
};

TEST_F(Zones, TheStatusSaysWhetherTheOthersHaveTheMemory) {
  zones_ = 3;
  memory_budget_ = kSlotCount * bytes_per_slot_ / 3 * 100 / 58;
  Form(9);
  EXPECT_THAT(Risks(), testing::ElementsAre("", "", ""));
  bytes_per_slot_ = bytes_per_slot_ * 62 / 58;
  EXPECT_THAT(Risks(), testing::Each("the others lack the memory for three copies"));
}

TEST_F(Zones, ThreeServersMustBeLeft) {
  zones_ = 3;
  Form(4);
  EXPECT_THAT(Risks(),
              testing::UnorderedElementsAre("", "", "fewer than three servers would be left"));
}

TEST_F(Zones, HalfOfTheServersMustBeLeft) {
  zones_ = 2;
  Form(7);
  EXPECT_THAT(Risks(), testing::UnorderedElementsAre("", "it has over half of the servers"));
}

TEST_F(Zones, ASingleZoneHasEveryCopy) {
  zones_ = 1;
  Form(5);
  EXPECT_THAT(Risks(), testing::ElementsAre("it has every copy of 16384 slots"));
}

TEST_F(Zones, WithoutAnyNoTenNeighboursHaveEveryCopyOfATablet) {
  for (int i = 1; i <= 66; ++i) hosts_[fmt::format("s{}", i)] = fmt::format("10.0.0.{}", i);
  share_one_map_ = true;
  Form(60);
  EXPECT_THAT(Risks(), testing::IsEmpty());
  EXPECT_GT(NarrowestTablet(), 10);

  for (const char* name : {"s1", "s30", "s60"}) {
    Kill(name);
    Run(1s);
    ASSERT_TRUE(Heals());
  }
  EXPECT_GT(NarrowestTablet(), 10);

  for (int i = 61; i <= 66; ++i) AddServer(fmt::format("s{}", i));
  SwitchOn();
  Run(20s);
  ASSERT_GT(StatusOf("s66").copies, 0);
  EXPECT_GT(NarrowestTablet(), 10);
}

}  // namespace
}  // namespace gimbal::coordination
