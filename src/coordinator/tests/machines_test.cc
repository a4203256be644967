#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <array>

#include "coordinator/tests/machines_rig.h"

namespace gimbal::coordination {
namespace {

using namespace testing;

TEST_F(Machines, OneOrTwoAreHealthy) {
  FormOn("aaaa");
  hosts_["s5"] = "b";
  AddServer("s5");
  Run(2s);
  EXPECT_TRUE(Healthy());
}

TEST_F(Machines, ARebootedOneIsMissedAndGetsItsCopiesBackWithTheBalancerOff) {
  FormOn("aabbcc");
  Kill("s5");
  Kill("s6");
  Run(5s);
  EXPECT_TRUE(admin().Status().replicated);
  EXPECT_FALSE(admin().Status().healthy);
  EXPECT_TRUE(TabletAt(0).shares_a_machine);

  server("s1").scanned = true;
  AddServer("s5");
  AddServer("s6");
  ExpectNeverHealthyWhileSharing(10s);
  EXPECT_EQ(SlotsSharing(), 0);
  EXPECT_TRUE(Healthy());
}

TEST_F(Machines, ABrokenLinkCostsNoMachineIfEitherEndHasANeighbour) {
  FormOn("aabbc");
  Cut("s1", "s5");
  Run(10s);
  EXPECT_EQ(SlotsSharing(), 0);
}

TEST_F(Machines, CopiesAreNotApartUntilTheNewOneIsComplete) {
  FormOn("aabb");
  AddServer("s5").fills = false;
  Run(5s);
  EXPECT_FALSE(admin().Status().healthy);
  EXPECT_TRUE(std::ranges::none_of(
      map().tablets(), [&](const Tablet& tablet) { return map().IsOnThreeMachines(tablet); }));
}

TEST_F(Machines, ARepairPutsAnotherMachineBeforeRoomToServe) {
  shards_ = 8;
  FillTo(0.89);
  FormOn("aabbcc");
  hosts_["s7"] = "c";
  FillTo(0.92);
  AddServer("s7");
  Run(1s);
  Kill("s6");
  EXPECT_FALSE(RunUntil([&] { return SlotsSharing() > 0; }, 3s));
  EXPECT_TRUE(Healthy());
}

TEST_F(Machines, WhatDoesNotFitApartIsToldAndIsPartedWhenThereIsRoom) {
  FillTo(0.6);
  FormOn("aabbcc");
  Kill("s6");
  Run(1s);
  ExpectNeverHealthyWhileSharing(10s);
  EXPECT_GT(SlotsSharing(), 0);
  const MapVersion version = map().version();
  Run(3s);
  EXPECT_EQ(map().version(), version);
  AddServer("s6");
  EXPECT_TRUE(Heals());
  EXPECT_EQ(SlotsSharing(), 0);
}

class FilledNeighbour : public Machines {
 protected:
  void SetUp() override {
    FillTo(0.49);
    FormOn("aabbcc");
    Run(2s);
    Kill("s6");
    ASSERT_TRUE(RunUntil([&] { return Fullness() > 0.97 && SlotsSharing() == 0; }, 30s));
  }

  double Fullness() {
    size_t slots = 0;
    for (const Tablet& tablet : map().tablets()) {
      slots += tablet.slots.Size() *
               std::ranges::count(tablet.members, server("s5").info.id, &NodeId::server);
    }
    return static_cast<double>(slots * bytes_per_slot_) / static_cast<double>(memory_budget_);
  }

  void HandEveryTabletTo(const std::function<std::string(const TabletStatus&)>& choose) {
    ASSERT_TRUE(Heals());
    for (const Tablet& tablet : std::vector(map().tablets())) {
      const TabletStatus old = TabletAt(tablet.slots.first);
      if (choose(old) == old.owner) continue;
      ASSERT_EQ(EndOf(*StartMove({.slots = tablet.slots, .to = choose(old)})).state,
                OperationState::kDone);
    }
  }

  void ExpectRoomOnceTheOtherIsBack() {
    AddServer("s6");
    EXPECT_FALSE(EverSharesWithin(6s));
    EXPECT_LT(Fullness(), 0.97);
    const MapVersion version = map().version();
    Run(3s);
    EXPECT_EQ(map().version(), version);
  }
};

TEST_F(FilledNeighbour, AServerThatWasFilledToKeepCopiesApartGetsRoomBackWithTheBalancerOff) {
  ExpectRoomOnceTheOtherIsBack();
}

TEST_F(FilledNeighbour, AServerThatOwnsAllItsTabletsGetsRoomBack) {
  HandEveryTabletTo([](const TabletStatus&) { return "s5"; });
  ExpectRoomOnceTheOtherIsBack();
}

TEST_F(FilledNeighbour, AServerWhoseTabletsHaveAllJustBeenMovedGetsRoomBack) {
  HandEveryTabletTo([](const TabletStatus& old) { return old.backups[old.backups[0] == "s5"]; });
  ExpectRoomOnceTheOtherIsBack();
}

TEST_F(Machines, ATabletThatFitsNowhereIsPartedInPieces) {
  FormOn("aab");
  memory_budget_ = kSlotCount * bytes_per_slot_ / 14;
  for (int i = 0; i < 24; ++i) AddServer(fmt::format("small{}", i));
  Run(1s);
  EXPECT_TRUE(RunUntil([&] { return Healthy(); }, 30s));
  EXPECT_EQ(SlotsSharing(), 0);
}

TEST_F(Machines, NewBackupsThatWouldShareOneAreRefused) {
  FormOn("aaaabc");
  const absl::Status status =
      StartMove({.slots = {0, 99}, .to = Outsider(0), .new_backups = true}).status();
  EXPECT_THAT(status.ToString(), HasSubstr("would share a machine"));
  EXPECT_EQ(SlotsSharing(), 0);
}

TEST_F(Machines, ACancelKeepsCopiesApartIfADonorDrains) {
  FormOn("aabbcc");
  const TabletStatus old = TabletAt(0);
  AddBeside(old.backups[0], "target");
  const OperationId id = *StartMove(
      {.slots = {0, 99}, .to = "target", .new_backups = true, .way = Way::kOwnershipFirst});
  for (auto& [unused, server] : servers_) server.fills = false;
  Run(100ms);
  ASSERT_TRUE(Drain(old.owner).ok());
  ASSERT_TRUE(Call([&](auto done) { admin().CancelMove(id, done); }).ok());
  EXPECT_FALSE(EverSharesWithin(1s));
  for (auto& [unused, server] : servers_) server.fills = true;
  EXPECT_FALSE(EverSharesWithin(3s));
  EXPECT_EQ(EndOf(id).state, OperationState::kCancelled);
}

TEST_F(Machines, ACrashInACopyFirstMoveWithinOneKeepsCopiesApart) {
  FormOn("aabbcc");
  const TabletStatus old = TabletAt(0);
  AddBeside(old.owner, "target");
  ASSERT_TRUE(StartMove({.slots = {0, 99}, .to = "target", .way = Way::kCopyFirst}).ok());
  Run(100ms);
  Kill(old.backups[0]);
  EXPECT_FALSE(EverSharesWithin(3s));
  EXPECT_EQ(TabletAt(0).owner, old.owner);
  EXPECT_THAT(TabletAt(0).backups, Not(Contains(old.backups[0])));
}

TEST_F(Machines, ACrashInACopyFirstMoveToNewBackupsKeepsCopiesApart) {
  FormOn("aabbccdd");
  const TabletStatus old = TabletAt(0);
  AddBeside(old.owner, "target");
  const MoveRequest request{
      .slots = {0, 99}, .to = "target", .new_backups = true, .way = Way::kCopyFirst};
  for (auto& [unused, server] : servers_) server.fills = false;
  ASSERT_TRUE(StartMove(request).ok());
  Run(100ms);
  Kill(old.backups[0]);
  EXPECT_FALSE(EverSharesWithin(3s));
  EXPECT_THAT(TabletAt(0).backups, Not(Contains(old.backups[0])));
}

TEST_F(Machines, AStopInACopyFirstMoveWithinOneKeepsCopiesApart) {
  FormOn("aabbcc");
  const TabletStatus old = TabletAt(0);
  AddBeside(old.owner, "target");
  ASSERT_TRUE(StartMove({.slots = {0, 99}, .to = "target", .way = Way::kCopyFirst}).ok());
  Run(100ms);
  server(old.backups[0]).leaving = true;
  EXPECT_FALSE(EverSharesWithin(3s));
  EXPECT_THAT(TabletAt(0).backups, Not(Contains(old.backups[0])));
}

// The target owns the slots and fills, and its neighbour stays a backup until it is complete.
class MoveBesideABackup : public Machines {
 protected:
  void SetUp() override {
    FormOn("aabbccdd");
    old_ = TabletAt(0);
    AddBeside(old_.backups[0], "target");
    AddServer("elsewhere").fills = false;
    ASSERT_TRUE(StartMove({.slots = old_.slots, .to = "target"}).ok());
    Run(100ms);
    ASSERT_EQ(TabletAt(0).backups.size(), 3);
  }

  TabletStatus old_;
};

TEST_F(MoveBesideABackup, KeepsThreeMachinesIfTheOtherBackupStops) {
  server(old_.backups[1]).leaving = true;
  EXPECT_FALSE(EverSharesWithin(3s));
  EXPECT_TRUE(ServesWithout({old_.backups[1]}));
}

TEST_F(MoveBesideABackup, KeepsThreeMachinesIfTheOtherBackupCrashes) {
  Kill(old_.backups[1]);
  EXPECT_FALSE(EverSharesWithin(3s));
  EXPECT_TRUE(ServesWithout({old_.backups[1]}));
}

TEST_F(MoveBesideABackup, KeepsThreeMachinesIfALaterMoveIsCancelled) {
  const OperationId later = *StartMove({.slots = old_.slots, .to = "elsewhere"});
  Run(100ms);
  ASSERT_TRUE(Call([&](auto done) { admin().CancelMove(later, done); }).ok());
  EXPECT_FALSE(EverSharesWithin(3s));
}

TEST_F(MoveBesideABackup, KeepsThreeMachinesThroughAShutdown) {
  ASSERT_TRUE(Call([&](auto done) { admin().ShutDown(/*force=*/true, done); }).ok());
  for (const auto& [id, stopped] : std::map(servers_)) {
    Kill(stopped.info.name);
    Server& heir = AddServer(stopped.info.name);
    heir.heir_of = {id};
    heir.fills = stopped.fills;
  }
  EXPECT_FALSE(EverSharesWithin(5s));
  EXPECT_TRUE(marks_.contains("coordinator.seated_an_heir"));
}

TEST_F(MoveBesideABackup, CanBeGivenAgain) {
  EXPECT_EQ(StartMove({.slots = old_.slots, .to = "target"}).status(), absl::OkStatus());
  EXPECT_FALSE(EverSharesWithin(1s));
}

TEST_F(Machines, StandInsKeepTheirAbsenteesMachineThoughItHasNoRoomForTheirTablets) {
  FillTo(0.6);
  FormOn("aabbcc");
  for (auto& [unused, server] : servers_) server.fills = false;
  ASSERT_TRUE(Ask<std::vector<ServerInfo>>([&](auto reply) {
                admin().PlanAbsence(
                    {.name = "s6", .kind = PlannedAbsence::kMaintenance, .length = 1min}, reply);
              }).ok());
  server("s6").leaving = true;
  EXPECT_FALSE(EverSharesWithin(5s));
  EXPECT_TRUE(ServesWithout({"s6"}));
}

TEST_F(Machines, AnUnheardMemberKeepsItsSeatIfNoOtherIsOnItsMachine) {
  FormOn("aaabbbc");
  for (auto& [unused, server] : servers_) server.fills = false;
  Kill("s1");
  Run(1s);
  server("s7").heard = false;
  Run(1s);
  for (auto& [unused, server] : servers_) server.fills = true;
  EXPECT_FALSE(EverSharesWithin(6s));
  server("s7").heard = true;
  EXPECT_TRUE(Heals());
}

TEST_F(Machines, AMovesCopyThatLacksMemoryDoesNotGoToASharedOne) {
  FormOn("aabbc");
  memory_budget_ = kSlotCount * bytes_per_slot_ * 5 / 4;
  AddBeside("s5", "target");
  ASSERT_TRUE(StartMove({.slots = {0, 799}, .to = "target", .way = Way::kOwnershipFirst}).ok());
  Run(100ms);
  ASSERT_TRUE(Drain("s5").ok());
  // The slots outgrow the target while it copies them, and their donor takes no copy back.
  bytes_per_slot_ *= 30;
  EXPECT_FALSE(EverSharesWithin(5s));
}

TEST_F(Machines, AMoveThatIsSentOnLeavesItsCopiesOnThree) {
  FormOn("abcdef");
  const std::array targets{Outsider(0), Outsider(0, 1)};
  for (const std::string& target : targets) {
    server(target).fills = false;
    ASSERT_TRUE(StartMove({.slots = {0, 99}, .to = target, .way = Way::kOwnershipFirst}).ok());
    Run(100ms);
  }
  ASSERT_EQ(TabletAt(0).donors.size(), 2);
  EXPECT_TRUE(map().IsOnThreeMachines(*map().FindTablet(0)));
}

TEST_F(Machines, AMoveThatIsSentOnDoesNotHideThatCopiesShareOne) {
  FormOn("aabb");
  const std::array targets{"s5", "s6", "s7", "s8"};
  for (const char* target : targets) AddServer(target).fills = false;
  Run(100ms);
  absl::Status last;
  for (const char* target : targets) {
    last = StartMove({.slots = {0, 99}, .to = target, .way = Way::kOwnershipFirst}).status();
    Run(100ms);
    EXPECT_FALSE(map().IsOnThreeMachines(*map().FindTablet(0)));
    EXPECT_TRUE(TabletAt(0).shares_a_machine);
  }
  EXPECT_THAT(last.ToString(), HasSubstr("are still being parted"));
}

TEST_F(Machines, ADrainThatWouldCostOneNeedsForceWhichOutlivesItsCoordinator) {
  FormOn("aabbc", 2);
  EXPECT_THAT(Drain("s5").ToString(), HasSubstr("would share a machine"));
  ASSERT_TRUE(Drain("s5", /*force=*/true).ok());
  Active()->running = false;
  Run(2s);
  EXPECT_TRUE(RunUntil([&] { return StatusOf("s5").copies == 0; }, 30s));
  EXPECT_TRUE(Heals());
  Kill("s5");
  Run(12s);
  EXPECT_TRUE(Healthy());
}

TEST_F(Machines, ADrainWaitsIfItComesToCostOne) {
  FormOn("aabbcc");
  server("s5").fills = false;
  ASSERT_TRUE(Drain("s6").ok());
  Kill("s5");
  Run(10s);
  EXPECT_GT(StatusOf("s6").copies, 0);
}

TEST_F(Machines, OneThatIsDownForGoodCanBeGivenUp) {
  FormOn("aabbc");
  Kill("s5");
  Run(15s);
  EXPECT_FALSE(Healthy());
  ASSERT_TRUE(Drain("s5", /*force=*/true).ok());
  EXPECT_TRUE(Heals());
}

}  // namespace
}  // namespace gimbal::coordination
