// Three machines, between two of which links are broken.

#include <gmock/gmock.h>

#include "coordinator/tests/machines_rig.h"

namespace gimbal::coordination {
namespace {

using namespace testing;

class Hubs : public Machines {
 protected:
  void CutMachines(char one, char other) {
    for (const auto& [a, host] : hosts_) {
      for (const auto& [b, others_host] : hosts_) {
        if (host[0] == one && others_host[0] == other) Cut(a, b);
      }
    }
  }

  bool AllServeFrom(const std::string& host) {
    return std::ranges::all_of(map().tablets(), [&](const Tablet& tablet) {
      return tablet.started && !tablet.third_machine_is_full &&
             map().FindServer(tablet.Owner().server)->host == host;
    });
  }

  void ExpectNoChangeFor(Duration duration) {
    const MapVersion version = map().version();
    Run(duration);
    EXPECT_EQ(map().version(), version);
  }

  void FormAndCut(std::string_view machines, size_t coordinators = 1) {
    FormOn(machines, coordinators);
    slots_copied_ = 0;
    CutMachines('a', 'b');
    EXPECT_FALSE(WritesOnTwoOfThreeWithin(1s));
    EXPECT_TRUE(AllServeFrom("c"));
  }

  // The third machine's links break for a moment, again and again.
  void Flap(int times) {
    for (int time = 0; time < times; ++time) {
      CutMachines('a', 'c');
      CutMachines('b', 'c');
      Run(700ms);
      MendCuts();
      Run(600ms);
    }
  }
};

TEST_F(Hubs, TheThirdMachineOwnsEveryTabletUntilTheLinkIsMended) {
  FormAndCut("aabbcc");
  EXPECT_FALSE(admin().Status().healthy);
  ExpectNoChangeFor(30s);
  MendCuts();
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(2s));
  EXPECT_TRUE(Healthy());
  EXPECT_FALSE(AllServeFrom("c"));
  EXPECT_EQ(slots_copied_, 0);
}

TEST_F(Hubs, EvenOfThreeServers) { FormAndCut("abc"); }

TEST_F(Hubs, AlsoUnderTheNextCoordinator) {
  FormAndCut("aaabbbccc", 2);
  Active()->running = false;
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(10s));
  EXPECT_TRUE(AllServeFrom("c"));
}

TEST_F(Hubs, AFourthMachineTakesTheSeatOfOneEnd) {
  FormAndCut("aabbcc");
  hosts_["s7"] = "d";
  AddServer("s7");
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(5s));
  EXPECT_TRUE(Healthy());
}

TEST_F(Hubs, AWornEpochIsRenewed) {
  FormAndCut("aabbcc");
  const Epoch epoch = map().tablets().front().epoch;
  server("s5").worn = server("s6").worn = true;
  EXPECT_TRUE(RunUntil([&] { return map().tablets().front().epoch > epoch; }, 2s));
}

// The parameter is the server that goes.
class SecondFault : public Hubs, public WithParamInterface<std::string> {};
INSTANTIATE_TEST_SUITE_P(Hubs, SecondFault, Values("s1", "s4", "s5"));

TEST_P(SecondFault, ACrashPutsNoWriteOnTwoMachines) {
  FormAndCut("aabbcc");
  Kill(GetParam());
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(1s));
  EXPECT_TRUE(ServesWithout({GetParam()}) && AllServeFrom("c"));
  ASSERT_TRUE(Call([&](auto done) { admin().SetBalancer(true, done); }).ok());
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(5s));
  ExpectNoChangeFor(20s);
  MendCuts();
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(30s));
  EXPECT_EQ(SlotsSharing(), 0);
}

TEST_P(SecondFault, NorDoesAStop) {
  FormAndCut("aabbcc");
  server(GetParam()).leaving = true;
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(5s));
  EXPECT_EQ(StatusOf(GetParam()).copies, 0);
  EXPECT_TRUE(AllServeFrom("c"));
}

TEST_P(SecondFault, ACrashLeavesEveryCopyOnThreeMachines) {
  FormAndCut("aabbcc");
  Kill(GetParam());
  EXPECT_FALSE(EverSharesWithin(5s));
  EXPECT_TRUE(ServesWithout({GetParam()}) && AllServeFrom("c"));
  AddServer(GetParam());
  CutMachines('a', 'b');
  EXPECT_FALSE(EverSharesWithin(5s));
  ExpectNoChangeFor(20s);
}

TEST_P(SecondFault, SoDoesAStop) {
  FormAndCut("aabbcc");
  server(GetParam()).leaving = true;
  EXPECT_FALSE(EverSharesWithin(5s));
  EXPECT_EQ(StatusOf(GetParam()).copies, 0);
}

TEST_F(Hubs, OneOfThreeServersIsTheHubAgainAfterEachRestart) {
  FormAndCut("abc");
  for (int time = 0; time < 2; ++time) {
    Kill("s3");
    Run(5s);
    AddServer("s3");
    Run(2s);
    EXPECT_TRUE(AllServeFrom("c"));
    for (const Tablet& tablet : map().tablets()) {
      EXPECT_EQ(tablet.Owner().server, server("s3").info.id);
    }
  }
  ExpectNoChangeFor(20s);
}

TEST_F(Hubs, AFourthServerTakesTheSeatOfOneThatIsLost) {
  FormAndCut("abc");
  Kill("s3");
  hosts_["s4"] = "d";
  AddServer("s4");
  Run(2s);
  EXPECT_TRUE(AllServeFrom("d"));
}

TEST_F(Hubs, TheRebootOfTheirMachinePutsNoWriteOnTwo) {
  FormAndCut("aaabbbccc");
  for (const char* name : {"s7", "s8", "s9"}) Kill(name);
  Run(10s);
  AddServer("s7").fills = false;
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(5s));
  EXPECT_TRUE(AllServeFrom("c"));
}

TEST_F(Hubs, CopiesArePartedAgainAfterThatReboot) {
  FormAndCut("aaabbbccc");
  for (const char* name : {"s7", "s8", "s9"}) Kill(name);
  Run(10s);
  AddServer("s7");
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(5s));
  EXPECT_EQ(SlotsSharing(), 0);
  EXPECT_TRUE(AllServeFrom("c"));
  ExpectNoChangeFor(20s);
}

TEST_F(Hubs, AMachineThatWasCutOffIsSeatedAtOnceHoweverOften) {
  FormOn("aabbcc");
  Flap(10);
  EXPECT_FALSE(WritesOnTwoOfThreeWithin(20s));
}

}  // namespace
}  // namespace gimbal::coordination
