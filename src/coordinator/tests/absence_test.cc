// Which planned absences are granted, and what ends them.

#include <gmock/gmock.h>

#include "coordinator/tests/machines_rig.h"

namespace gimbal::coordination {
namespace {

using namespace testing;

class Absences : public Machines {
 protected:
  absl::Status Plan(const std::string& name, PlannedAbsence kind) {
    const AbsenceRequest request{.name = name, .kind = kind, .length = 15min};
    return Ask<std::vector<ServerInfo>>([&](auto reply) { admin().PlanAbsence(request, reply); })
        .status();
  }
  absl::Status Restart(const std::string& name) { return Plan(name, PlannedAbsence::kRestart); }

  void ExpectOnlyMaintenanceOf(const std::string& name) {
    EXPECT_THAT(Restart(name).ToString(), HasSubstr("fewer than three machines"));
    EXPECT_EQ(Plan(name, PlannedAbsence::kMaintenance), absl::OkStatus());
  }
};

TEST_F(Absences, AThirdMachinesOnlyServerIsNotRestarted) {
  FormOn("aabbc");
  ExpectOnlyMaintenanceOf("s5");
}

TEST_F(Absences, ButItKeepsItsCopiesIfItHasBeenToldToRestart) {
  FormOn("aabbc");
  server("s5").leaving = server("s5").restarting = true;
  Run(1s);
  EXPECT_EQ(map().FindServer(server("s5").info.id)->absence, PlannedAbsence::kRestart);
}

TEST_F(Absences, AZoneThatIsAThirdMachineIsNotRestarted) {
  zones_ = 3;
  FormOn("abcabc");
  ExpectOnlyMaintenanceOf("z1");
}

TEST_F(Absences, AThirdMachinesServersRestartOneAtATime) {
  FormOn("aabbcc");
  EXPECT_EQ(Restart("s5"), absl::OkStatus());
  EXPECT_THAT(Restart("s6").ToString(), HasSubstr("fewer than three machines"));
  EXPECT_EQ(Restart("s5"), absl::OkStatus());
}

TEST_F(Absences, NorIsTheSecondMachineWhileTheThirdIsDown) {
  FormOn("aaabc");
  Kill("s5");
  Run(10s);
  EXPECT_THAT(Restart("s4").ToString(), HasSubstr("fewer than three machines"));
  EXPECT_EQ(Restart("s1"), absl::OkStatus());
}

TEST_F(Absences, OrWhileTheThirdIsStopping) {
  FormOn("aaabc");
  server("s5").leaving = true;
  Run(10s);
  EXPECT_THAT(Restart("s4").ToString(), HasSubstr("fewer than three machines"));
}

TEST_F(Absences, ASecondMachineIsRestartedWholeIfThereIsNoThird) {
  FormOn("aaab");
  EXPECT_EQ(Restart("s4"), absl::OkStatus());
}

TEST_F(Absences, AServerIsNotDrainedBetweenItsRunsUntilItIsOverdue) {
  FormOn("abcde");
  ASSERT_EQ(Restart("s3"), absl::OkStatus());
  server("s3").leaving = true;
  Run(1s);
  Kill("s3");
  Run(5s);
  EXPECT_THAT(Drain("s3", /*force=*/true).ToString(), HasSubstr("is being restarted"));
  Run(90s);
  EXPECT_EQ(Drain("s3", /*force=*/true), absl::OkStatus());
}

TEST_F(Absences, AFourthMachineIsRestartedWhole) {
  FormOn("aabbcd");
  EXPECT_EQ(Restart("s6"), absl::OkStatus());
}

TEST_F(Absences, AClusterOnTwoMachinesHasNoThirdToKeep) {
  FormOn("aaabb");
  EXPECT_EQ(Restart("s1"), absl::OkStatus());
}

TEST_F(Absences, AServerIsNotDrainedInItsRestart) {
  FormOn("abcde");
  ASSERT_EQ(Restart("s3"), absl::OkStatus());
  EXPECT_THAT(Drain("s3").ToString(), HasSubstr("is being restarted"));
  server("s3").leaving = true;
  Run(1s);
  EXPECT_THAT(Drain("s3").ToString(), HasSubstr("is being restarted"));
  EXPECT_THAT(Drain("s3", /*force=*/true).ToString(), HasSubstr("is being restarted"));
  EXPECT_EQ(Drain("s1"), absl::OkStatus());
}

TEST_F(Absences, AForcedDrainEndsTheMaintenanceOfAServerThatIsDown) {
  FormOn("abcde");
  ASSERT_EQ(Plan("s3", PlannedAbsence::kMaintenance), absl::OkStatus());
  const auto is_awaited = [&] {
    return std::ranges::any_of(map().tablets(),
                               [](const Tablet& tablet) { return !tablet.stand_ins.empty(); });
  };
  for (auto& [unused, server] : servers_) server.fills = false;
  Kill("s3");
  Run(5s);
  ASSERT_TRUE(is_awaited());
  ASSERT_EQ(Drain("s3", /*force=*/true), absl::OkStatus());
  EXPECT_TRUE(RunUntil([&] { return !is_awaited(); }, 5s));
  for (auto& [unused, server] : servers_) server.fills = true;
  EXPECT_TRUE(Heals());
}

}  // namespace
}  // namespace gimbal::coordination
