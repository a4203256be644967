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

TEST_F(Drains, BeginOnManyServersAtOnceAndChangeABackupInOneEpoch) {
  bytes_per_slot_ = 10'000'000;
  memory_budget_ <<= 10;
  Form(30);
  for (auto& [id, server] : servers_) server.fills = false;
  const ClusterMap before = map();
  ASSERT_TRUE(Drain("s1").ok());
  Run(200ms);
  const auto fills = [](const Tablet& tablet) { return !tablet.filling.empty(); };
  EXPECT_GE(std::ranges::count_if(map().tablets(), fills), 5);

  for (auto& [id, server] : servers_) server.fills = true;
  ASSERT_TRUE(Empties("s1"));
  for (const Tablet& old : before.tablets()) {
    const Tablet& now = *map().FindTablet(old.slots.first);
    if (now.members != old.members && now.Owner() == old.Owner()) {
      EXPECT_EQ(std::pair(now.slots, now.epoch), std::pair(old.slots, Next(old.epoch)));
    }
  }
}

TEST_F(Drains, ACancelEndsThePauseToo) {
  bytes_per_slot_ = 10'000'000;
  memory_budget_ <<= 10;
  Form(6);
  for (auto& [id, server] : servers_) server.fills = false;
  ASSERT_TRUE(Drain("s1").ok());
  Run(1s);
  const OperationId id = admin().Operations(/*with_ended=*/false).at(0).id;
  ASSERT_TRUE(Call([&](auto done) { admin().AllowWaves(id, 0, done); }).ok());
  for (auto& [number, server] : servers_) server.fills = true;
  Run(1s);
  ASSERT_TRUE(std::ranges::any_of(map().tablets(), &Tablet::IsQueued));
  Cancel("s1");
  EXPECT_EQ(EndOf(id).state, OperationState::kCancelled);
  ASSERT_TRUE(Drain("s1").ok());
  EXPECT_TRUE(Empties("s1"));
}

TEST_F(Drains, OutlastCrashesUntilTheyAreCancelled) {
  Form(5);
  ASSERT_TRUE(Drain("s1").ok());
  EXPECT_EQ(StateAfterARestartOf("s1"), ServerState::kDraining);
  EXPECT_EQ(StateAfterARestartOf("s1"), ServerState::kDraining);
  Kill("s1");
  Run(2s);
  Cancel("s1");
  EXPECT_EQ(StateAfterARestartOf("s1"), ServerState::kUp);
}

TEST_F(Drains, EndWhenTheServerIsToldToStop) {
  Form(5);
  ASSERT_TRUE(Drain("s1").ok());
  ASSERT_TRUE(Empties("s1"));
  server("s1").leaving = true;
  Run(300ms);
  EXPECT_EQ(StateAfterARestartOf("s1"), ServerState::kUp);
}

}  // namespace
}  // namespace gimbal::coordination
