// What becomes of writes while copies share a machine.

#include <gmock/gmock.h>

#include "coordinator/ledger/migration.h"
#include "coordinator/tests/machines_rig.h"

namespace gimbal::coordination {
namespace {

using namespace testing;

TEST_F(Machines, TabletsRefuseWritesFromTheMapThatPutsThemOnTwoBesideAFullThird) {
  FillTo(0.6);
  FormOn("aabbcc", 2);
  Run(1s);
  const auto accepts_on_two = [&] { return SlotsRefusingWrites() != SlotsSharing(); };
  Kill("s6");
  EXPECT_FALSE(RunUntil(accepts_on_two, 10s));
  EXPECT_GT(SlotsRefusingWrites(), 0);
  Active()->running = false;
  Run(2s);
  EXPECT_FALSE(RunUntil(accepts_on_two, 2s));
  AddServer("s6");
  EXPECT_TRUE(Heals());
  EXPECT_EQ(SlotsRefusingWrites(), 0);
}

class PlannedStop : public Machines {
 protected:
  void SetUp() override {
    FillTo(0.6);
    FormOn("aabbcc", 2);
    Run(1s);
    server("s6").leaving = true;
    ASSERT_FALSE(RefusesWithin(5s));
    Kill("s6");
    ASSERT_FALSE(RefusesWithin(5s));
    ASSERT_GT(SlotsSharing(), 0);
  }

  bool RefusesWithin(Duration time) {
    return RunUntil([&] { return SlotsRefusingWrites() > 0; }, time);
  }
};

TEST_F(PlannedStop, CostsNoWriteUnderTheNextCoordinatorEitherButALaterCrashDoes) {
  Active()->running = false;
  Run(2s);
  EXPECT_FALSE(RefusesWithin(5s));
  AddServer("s6");
  EXPECT_FALSE(RefusesWithin(10s));
  ASSERT_TRUE(Heals());
  Kill("s6");
  EXPECT_TRUE(RefusesWithin(10s));
}

TEST_F(Machines, APlannedStopOnAFullThirdPutsNoWriteOnTwo) {
  FillTo(0.6);
  FormOn("aabbcc", 2);
  server("s6").leaving = true;
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(5s));
  EXPECT_EQ(SlotsSharing(), 0);
  EXPECT_TRUE(StatusOf("s6").info.has_no_heir);
  Kill("s6");
  Active()->running = false;
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(15s));
  EXPECT_EQ(SlotsRefusingWrites(), 0);
  const MapVersion version = map().version();
  Run(3s);
  EXPECT_EQ(map().version(), version);
  AddServer("s6");
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(10s));
  EXPECT_TRUE(Healthy());
}

TEST_F(PlannedStop, CostsWritesOnceTheyHaveFilledTheThirdMachine) {
  server("s5").bytes_of_logs = memory_budget_ / 10;
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(1s));
  EXPECT_EQ(SlotsRefusingWrites(), SlotsSharing());
}

TEST_F(PlannedStop, OutlastsTheCrashOfItsLogMember) {
  Kill("s5");
  EXPECT_TRUE(RunUntil([&] { return ServesWithout({"s5"}); }, 2s));
  EXPECT_EQ(SlotsRefusingWrites(), 0);
}

TEST_F(Machines, ARebootedOneGetsEveryWriteFromTheMapThatAdmitsIt) {
  FormOn("aabbcc");
  Kill("s5");
  Kill("s6");
  Run(5s);
  AddServer("s5").fills = false;
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(5s));
  server("s5").fills = true;
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(10s));
  EXPECT_TRUE(Healthy());
}

class TwoReboots : public Machines {
 protected:
  void LoseAllButTheFirst() {
    FormOn("aaabbbccc");
    server("s9").leaving = true;
    Run(1s);
    for (const char* name : {"s4", "s5", "s6", "s7", "s8", "s9"}) Kill(name);
    Run(10s);
  }
};

TEST_F(TwoReboots, BothGetEveryWriteFromTheMapThatAdmitsThem) {
  LoseAllButTheFirst();
  AddServer("s4").fills = false;
  AddServer("s7").fills = false;
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(5s));
  EXPECT_EQ(SlotsRefusingWrites(), 0);
  server("s4").fills = server("s7").fills = true;
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(20s));
  EXPECT_EQ(SlotsSharing(), 0);
}

TEST_F(TwoReboots, WritesAreRefusedIfNeitherHasRoomThoughAServerIsExpectedBack) {
  LoseAllButTheFirst();
  memory_budget_ = bytes_per_slot_;
  AddServer("s4");
  AddServer("s7");
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(5s));
  const MapVersion version = map().version();
  Run(5s);
  EXPECT_EQ(map().version(), version);
}

TEST_F(Machines, OneThatIsCutOffCountsAsDownAndTheStatusSaysSo) {
  FormOn("aabbc");
  for (const char* peer : {"s1", "s2", "s3", "s4"}) Cut(peer, "s5");
  Run(3s);
  EXPECT_GT(SlotsSharing(), 0);
  EXPECT_EQ(SlotsRefusingWrites(), 0);
  EXPECT_FALSE(admin().Status().healthy);
  EXPECT_THAT(
      admin().Status().obstacles,
      ElementsAre(StartsWith(fmt::format("{} tablets acknowledge", map().tablets().size()))));
  EXPECT_THAT(StatusOf("s5").cut_off_from, ElementsAre("s1", "s2", "s3", "s4"));
  MendCuts();
  ASSERT_TRUE(RunUntil([&] { return StatusOf("s5").cut_off_from.empty(); }));
  Run(20ms);
  EXPECT_THAT(admin().Status().obstacles, testing::IsEmpty());
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(15s));
  EXPECT_TRUE(Healthy());
}

// The bits of the parameter are the four links between the first two machines.
class BrokenLinks : public Machines, public WithParamInterface<int> {};

TEST_P(BrokenLinks, LeaveEveryCopyOnThreeMachines) {
  FormOn("aabbcc");
  for (int link = 0; link < 4; ++link) {
    if ((GetParam() >> link & 1) != 0) Cut(link < 2 ? "s1" : "s2", link % 2 == 0 ? "s3" : "s4");
  }
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(10s));
  for (const Tablet& tablet : map().tablets()) {
    ASSERT_TRUE(tablet.started && !tablet.third_machine_is_full);
  }
  EXPECT_EQ(SlotsSharing(), 0);
  MendCuts();
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(20s));
  EXPECT_TRUE(Healthy());
}

INSTANTIATE_TEST_SUITE_P(Machines, BrokenLinks, Range(1, 16));

TEST_F(PlannedStop, LogMembersAreReadBackAsTheyWereStored) {
  ClusterMap read;
  for (const auto& [key, value] : stored_) {
    if (key.find("map/") == std::string::npos) continue;
    ASSERT_TRUE(read.Apply(ReadMapUpdate(value).value()));
  }
  EXPECT_EQ(ToStored(read.tablets()), ToStored(map().tablets()));
}

TEST_F(PlannedStop, LogMembersAreReadFromAfterTheEndOfAnUpdateOfFormat7) {
  MapUpdate disguised = map().Snapshot();
  std::vector<Tablet> true_ones;
  for (Tablet& tablet : disguised.tablets) {
    if (tablet.members.size() == kCopies) continue;
    true_ones.push_back(tablet);
    tablet.cause = Cause::kBalancer;
    tablet.absentees = {tablet.members.back()};
  }
  ASSERT_FALSE(true_ones.empty());
  std::string stored;
  Encode(StoredPrefix{.format = 7}, stored);
  Encode(disguised, stored);
  Encode(true_ones, stored);
  EXPECT_EQ(ToStored(ReadMapUpdate(stored).value().tablets), ToStored(map().tablets()));
}

TEST_F(Machines, OneThatOnlyTheCoordinatorCannotHearGetsEveryWrite) {
  FormOn("aabbcc");
  server("s5").heard = false;
  Run(3s);
  Kill("s6");
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(10s));
  EXPECT_TRUE(ServesWithout({"s6"}));
  EXPECT_EQ(SlotsRefusingWrites(), 0);
}

TEST_F(Machines, AServerWithOnlyLogsToTakeIsVouchedForByItsPeers) {
  FormOn("aabbc");
  for (const char* peer : {"s1", "s2", "s3", "s4"}) Cut(peer, "s5");
  Run(3s);
  MendCuts();
  Run(1s);
  ASSERT_EQ(SlotsSharing(), kSlotCount);
  server("s5").heard = false;
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(10s));
  EXPECT_EQ(StatusOf("s5").info.state, ServerState::kUp);
}

TEST_F(Machines, AnUnheardServersRoomDoesNotExcuseWritesOnTwo) {
  FormOn("aaabbbccc");
  server("s7").heard = false;
  server("s8").bytes_of_logs = memory_budget_;
  Run(3s);
  Kill("s9");
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(10s));
}

TEST_F(Machines, APausedMoveDoesNotKeepCopiesFromBeingParted) {
  FormOn("aabb");
  ASSERT_TRUE(StartMove({.slots = {0, 99}, .to = Outsider(0), .waves = 2, .paused = true}).ok());
  AddServer("s5");
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(10s));
  EXPECT_EQ(SlotsSharing(), 0);
}

TEST_F(PlannedStop, CostsWritesIfTheServerStaysAway) {
  EXPECT_FALSE(RefusesWithin(9min));
  EXPECT_TRUE(RefusesWithin(1min));
}

TEST_F(Machines, WritesGoOnOnceAFullThirdIsDown) {
  FillTo(0.6);
  FormOn("aabbcc");
  Kill("s6");
  ASSERT_TRUE(RunUntil([&] { return SlotsRefusingWrites() > 0; }, 10s));
  Kill("s5");
  EXPECT_TRUE(RunUntil([&] { return SlotsRefusingWrites() == 0; }, 2s));
}

TEST_F(Machines, WritesGoOnOnceAFullThirdIsGivenUp) {
  FillTo(0.6);
  FormOn("aabbcc");
  Kill("s6");
  Run(10s);
  ASSERT_GT(SlotsRefusingWrites(), 0);
  memory_budget_ *= 4;
  AddBeside("s1", "s7");
  AddBeside("s3", "s8");
  ASSERT_TRUE(Drain("s5", /*force=*/true).ok());
  EXPECT_TRUE(RunUntil([&] { return SlotsRefusingWrites() == 0; }, 2s));
}

TEST_F(Machines, NoWriteIsRefusedWhileOneReboots) {
  FormOn("aabbcc");
  const auto refuses = [&] { return SlotsRefusingWrites() > 0; };
  Kill("s5");
  Kill("s6");
  EXPECT_FALSE(RunUntil(refuses, 5s));
  AddServer("s5");
  AddServer("s6");
  EXPECT_FALSE(RunUntil(refuses, 10s));
}

}  // namespace
}  // namespace gimbal::coordination
