// Drains and departures find the room that there is, and last as long as they were meant to.

#include <gmock/gmock.h>

#include "coordinator/tests/machines_rig.h"

namespace gimbal::coordination {
namespace {

using namespace testing;

class Drains : public Machines {
 protected:
  bool Empties(const std::string& name) {
    return RunUntil([&] { return StatusOf(name).copies == 0; }, 60s);
  }
  void Cancel(const std::string& name) {
    ASSERT_TRUE(Call([&](auto done) { admin().CancelDrain(name, done); }).ok());
  }
  ServerState StateAfterARestartOf(const std::string& name) {
    Kill(name);
    AddServer(name);
    Run(2s);
    return StatusOf(name).info.state;
  }
};

TEST_F(Drains, SplitATabletThatFitsNowhereWhole) {
  FillTo(0.72);
  Form(6);
  ASSERT_EQ(Drain("s1"), absl::OkStatus());
  EXPECT_TRUE(Empties("s1"));
}

TEST_F(Drains, MakeRoomIfAllOfItIsOnServersThatHaveTheTablet) {
  memory_budget_ = kSlotCount * bytes_per_slot_ * 10 / 9 + 1'000'000;
  Form(3);
  memory_budget_ = 10'000 * bytes_per_slot_ * 10 / 9 + 1'000;
  for (const std::string name : {"s4", "s5", "s6"}) AddServer(name);
  Run(1s);
  EndOf(*StartMove({.slots = {0, 9'999}, .to = "s4", .new_backups = true}));
  Run(2s);
  ASSERT_EQ(Drain("s1"), absl::OkStatus());
  EXPECT_TRUE(Empties("s1"));
}

TEST_F(Drains, TheStatusSaysWhyALeaverStays) {
  FillTo(0.88);
  Form(6);
  server("s1").leaving = true;
  Run(10s);
  EXPECT_THAT(admin().Status().obstacles, ElementsAre(HasSubstr("no other server has the memory")));
  AddServer("s7");
  Run(1s);
  EXPECT_TRUE(Empties("s1"));
  Run(1s);
  EXPECT_THAT(admin().Status().obstacles, IsEmpty());
}

}  // namespace
}  // namespace gimbal::coordination
