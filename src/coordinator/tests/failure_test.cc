#include <gmock/gmock.h>

#include <algorithm>

#include "coordinator/tests/rig.h"
#include "coordinator/watch/failure_detector.h"

namespace gimbal::coordination {
namespace {

using namespace testing;

class Failure : public Rig {
 protected:
  void ExpectNoChangeFor(Duration duration) {
    const MapVersion version = map().version();
    Run(duration);
    EXPECT_EQ(map().version(), version);
  }

  // The network loses all that it sends, for a while.
  void Silence(const std::string& name, Duration duration) {
    server(name).heard = false;
    for (const auto& [id, other] : servers_) {
      if (other.info.name != name) Cut(name, other.info.name);
    }
    ExpectNoChangeFor(duration);
    server(name).heard = true;
    MendCuts();
    ExpectNoChangeFor(1s);
  }

  // Silent links between servers that have little to do with each other.
  void Congest() {
    Cut("s1", "s2");
    Cut("s3", "s4");
    Cut("s5", "s6");
  }
};

TEST_F(Failure, ACrashPromotesBackupsAndKeepsTheLineageUntilTheCopiesAreComplete) {
  shards_ = 2;
  Form(5);
  const Tablet old = *map().FindTablet(0);
  const std::string owner = TabletAt(0).owner;
  for (auto& [id, server] : servers_) server.fills = false;
  server(owner).running = false;
  ASSERT_TRUE(RunUntil([&] { return ServesWithout({owner}); }, 400ms));

  const Tablet now = *map().FindTablet(0);
  EXPECT_THAT(now.Owner(), AnyOf(old.members[1], old.members[2]));
  EXPECT_THAT(now.members, IsSupersetOf({old.members[1], old.members[2]}));
  EXPECT_THAT(now.filling, ElementsAre(now.members[2]));
  EXPECT_THAT(now.donors, ElementsAre(old.Owner()));
  EXPECT_EQ(TabletAt(0).state, TabletState::kRepairing);
  ExpectNoChangeFor(5s);

  for (auto& [id, server] : servers_) server.fills = true;
  ASSERT_TRUE(Heals());
  EXPECT_THAT(TabletAt(0).donors, IsEmpty());
  EXPECT_EQ(StatusOf(owner).info.state, ServerState::kDown);
}

TEST_F(Failure, AServerAndTheActiveCoordinatorTogether) {
  Form(5, 3);
  Active()->running = server("s1").running = false;
  EXPECT_TRUE(RunUntil([&] { return ServesWithout({"s1"}); }, 800ms));
}

TEST_F(Failure, ASecondCrashOvertakesTheFirstRepairAndKeepsItsHistory) {
  Form(5);
  for (auto& [id, server] : servers_) server.starts = false;
  server("s1").running = false;
  Run(500ms);
  server("s2").running = false;
  Run(500ms);
  EXPECT_THAT(map().FindTablet(0)->history, ElementsAre(Field(&Membership::epoch, Epoch{2}),
                                                        Field(&Membership::epoch, Epoch{1})));
  EXPECT_THAT(TabletAt(0).donors, UnorderedElementsAre("s1", "s2"));
  EXPECT_EQ(TabletAt(0).owner, "s3");
}

TEST_F(Failure, AStalledProposalIsOvertakenEverMoreRarely) {
  Form(5);
  for (auto& [id, server] : servers_) server.starts = false;
  server("s1").running = false;
  Run(60s);
  EXPECT_THAT(TabletAt(0).epoch, AllOf(Gt(Epoch{2}), Lt(Epoch{8})));
}

TEST_F(Failure, ARestartedServerReplacesItsOldSelf) {
  Form(3);
  server("s1").running = false;
  const ServerId reborn = AddServer("s1").info.id;
  Run(2s);
  EXPECT_TRUE(Healthy());
  EXPECT_EQ(map().servers().size(), 3);
  EXPECT_TRUE(map().IsLive(reborn));
}

TEST_F(Failure, ASecondLiveProcessDoesNotTakeTheName) {
  Form(4);
  AddServer("s1");
  ExpectNoChangeFor(5s);
  EXPECT_TRUE(marks_.contains("coordinator.name_taken"));
}

TEST_F(Failure, WithTwoServersLeftTheTabletsWaitForTheThird) {
  Form(3);
  server("s1").running = false;
  Run(3s);
  EXPECT_FALSE(Healthy());
  server("s1").running = true;
  ASSERT_TRUE(Heals());
  EXPECT_EQ(TabletAt(0).epoch, Epoch{1});
}

TEST_F(Failure, APausedOrCutOffCoordinatorEjectsNobody) {
  Form(5);
  const MapVersion version = map().version();
  for (bool Process::*fault : {&Process::running, &Process::hears}) {
    *processes_[0].*fault = false;
    Run(5s);
    *processes_[0].*fault = true;
    Run(5s);
    EXPECT_EQ(map().version(), version);
  }
}

TEST_F(Failure, AServerThatOnlyTheCoordinatorCannotHearKeepsItsTabletsAndGetsNoMore) {
  Form(6);
  const uint32_t copies = StatusOf("s1").copies;
  server("s1").heard = false;
  ExpectNoChangeFor(5s);
  server("s4").running = false;
  ASSERT_TRUE(RunUntil([&] { return ServesWithout({"s4"}); }));
  EXPECT_EQ(StatusOf("s1").copies, copies);
}

TEST_F(Failure, OfUnheardServersThatAreApartTheOneWithMoreBrokenLinksIsAccused) {
  Form(5);
  std::vector<ServerId> ids;
  for (const auto& [id, info] : map().servers()) ids.push_back(id);
  Reports reports(*this);
  EventLog events(*this);
  FailureDetector detector(*this, reports, events, {});
  Run(1s);
  Report report{.sequence = 1, .server = *map().FindServer(ids[4])};
  for (size_t other = 1; other <= 3; ++other) report.apart.push_back({ids[0], ids[other]});
  ASSERT_TRUE(reports.Take({ids[4]}, report));
  detector.Review(map());
  for (const ServerId id : ids) EXPECT_EQ(detector.IsAccused(id), id == ids[0]);
}

TEST_F(Failure, AnUnheardMemberThatKeepsARepairFromEndingIsReplaced) {
  Form(5);
  server("s1").heard = false;
  server("s2").running = false;
  EXPECT_TRUE(Heals());
}

TEST_F(Failure, AFillerWithNoMemoryIsReplacedOnceThereIsABetterOne) {
  memory_budget_ = kSlotCount * bytes_per_slot_;
  Form(4);
  for (auto& [id, server] : servers_) server.fills = false;
  server("s4").running = false;
  Run(1s);
  ExpectNoChangeFor(10s);
  AddServer("s4");
  EXPECT_TRUE(Heals());
  EXPECT_TRUE(marks_.contains("coordinator.replaced_a_full_member"));
}

TEST_F(Failure, AFillerWithNoMemoryIsReplacedThoughItCompletesASlotNowAndThen) {
  memory_budget_ = kSlotCount * bytes_per_slot_;
  Form(4);
  for (auto& [id, server] : servers_) server.fills = false;
  server("s4").running = false;
  Run(1s);
  AddServer("s4");
  for (int second = 0; second < 5; ++second) {
    for (auto& [id, server] : servers_) ++server.slots_filled;
    Run(1s);
  }
  EXPECT_TRUE(Healthy());
}

TEST_F(Failure, TheStatusSaysHowManyCrashesThereIsMemoryToRepair) {
  // Each of seven servers is 52% full. Five would be at 72%, four at 91%.
  memory_budget_ = kSlotCount * bytes_per_slot_ * 100 / 121;
  Form(7);
  Run(2s);
  EXPECT_EQ(admin().Status().repairable_crashes, 2);
  Kill("s1");
  Run(1s);
  EXPECT_EQ(admin().Status().repairable_crashes, 1);

  // One large server adds little: it may be the one that crashes, and it holds only one copy.
  memory_budget_ *= 100;
  AddServer("large");
  Run(1s);
  EXPECT_EQ(admin().Status().repairable_crashes, 2);

  // With next to no data, it only takes three servers.
  bytes_per_slot_ = 1;
  Run(2s);
  EXPECT_EQ(admin().Status().repairable_crashes, 4);
}

TEST_F(Failure, ABrokenLinkSeparatesItsEndsOnce) {
  Form(5);
  Cut("s1", "s2");
  Run(1s);
  EXPECT_TRUE(Healthy());
  for (const Tablet& tablet : map().tablets()) {
    EXPECT_THAT(tablet.members, Not(IsSupersetOf({NodeId{ServerId{1}}, NodeId{ServerId{2}}})));
    EXPECT_LE(tablet.epoch, Epoch{2});
  }
  ExpectNoChangeFor(20s);
}

TEST_F(Failure, AServerCutOffFromItsPeersIsTheEndThatGoes) {
  Form(5);
  for (const char* peer : {"s2", "s3", "s4", "s5"}) Cut("s1", peer);
  EXPECT_TRUE(RunUntil([&] { return ServesWithout({"s1"}); }, 1s));
}

TEST_F(Failure, AGraceSitsOutAStallAndDelaysAFailoverByNoMore) {
  grace_ = 1s;
  Form(5);
  server("s1").running = false;
  ExpectNoChangeFor(1100ms);
  server("s1").running = true;
  ExpectNoChangeFor(2s);

  server("s1").running = false;
  EXPECT_TRUE(RunUntil([&] { return ServesWithout({"s1"}); }, 1400ms));
}

TEST_F(Failure, AGraceAppliesToLinksToo) {
  grace_ = 1s;
  Form(5);
  for (const char* peer : {"s2", "s3", "s4", "s5"}) Cut("s1", peer);
  ExpectNoChangeFor(1100ms);
  EXPECT_TRUE(RunUntil([&] { return ServesWithout({"s1"}); }, 900ms));
}

TEST_F(Failure, ANearMissMakesItSitOutLongerSilencesUntilTheNetworkHasBeenSteady) {
  Form(6);
  Silence("s1", 190ms);
  Silence("s2", 550ms);
  server("s3").running = false;
  EXPECT_TRUE(RunUntil([&] { return ServesWithout({"s3"}); }, 800ms));

  Run(10min);
  server("s4").running = false;
  EXPECT_TRUE(RunUntil([&] { return ServesWithout({"s4"}); }, 400ms));
}

class TwoCrashes : public Failure, public WithParamInterface<size_t> {};

TEST_P(TwoCrashes, AreRepairedWithin800MsOnADoubtedNetworkBesideALateServer) {
  Form(GetParam());
  Silence("s1", 190ms);
  server("s2").running = server("s3").running = server("s5").heard = false;
  EXPECT_TRUE(RunUntil([&] { return ServesWithout({"s2", "s3"}); }, 800ms));
}

INSTANTIATE_TEST_SUITE_P(Servers, TwoCrashes, Values(7, 60));

TEST_F(Failure, RestartsDoNotMakeASmallClusterALargeOne) {
  Form(5);
  for (int i = 0; i < 20; ++i) {
    Kill("s1");
    AddServer("s1");
    Run(1s);
  }
  for (const char* peer : {"s1", "s3", "s4", "s5"}) Cut("s2", peer);
  EXPECT_TRUE(RunUntil([&] { return ServesWithout({"s2"}); }, 600ms));
}

TEST_F(Failure, TheLastOfSeveralSilentServersIsWaitedForAsLongAsTheFirst) {
  Form(30);
  for (const char* name : {"s1", "s8", "s20"}) server(name).running = false;
  ExpectNoChangeFor(500ms);
  server("s1").running = server("s8").running = true;
  ExpectNoChangeFor(600ms);
  server("s20").running = true;
  ExpectNoChangeFor(2s);
}

TEST_F(Failure, APauseSaysNothingOfTheNetwork) {
  Form(5);
  server("s1").running = false;
  Run(600ms);
  server("s1").running = true;
  Run(2s);
  server("s2").running = false;
  EXPECT_TRUE(RunUntil([&] { return ServesWithout({"s2"}); }, 400ms));
}

TEST_F(Failure, AProcessThatHasEndedGetsNoGrace) {
  shards_ = 2;
  Form(5);
  Silence("s1", 190ms);
  Kill("s2");
  EXPECT_TRUE(RunUntil([&] { return ServesWithout({"s2"}); }, 400ms));
}

TEST_F(Failure, ARepairWaitsForASilentServerButNotForOneThatHasEnded) {
  const auto any_waits = [&] {
    return std::ranges::any_of(map().tablets(), &Tablet::AwaitsAnAbsentee);
  };
  Form(6);
  for (auto& [id, server] : servers_) server.fills = false;
  Kill("s1");
  ASSERT_TRUE(RunUntil([&] { return ServesWithout({"s1"}); }));
  EXPECT_FALSE(any_waits());

  server("s4").running = false;
  ASSERT_TRUE(RunUntil([&] { return ServesWithout({"s4"}); }));
  EXPECT_TRUE(any_waits());
  // This is also what the end of a cut looks like.
  Kill("s4");
  Run(1s);
  EXPECT_TRUE(any_waits());
  AddServer("s4");
  Run(1s);
  EXPECT_FALSE(any_waits());
}

TEST_F(Failure, StatusMissesTheCopiesOfAProcessAsSoonAsItHasEnded) {
  Form(5);
  Kill(TabletAt(0).owner);
  EXPECT_FALSE(Healthy());
  EXPECT_EQ(TabletAt(0).copies_missing, 1);
}

TEST_F(Failure, ThreeServersThatFallSilentTogetherAreWaitedFor) {
  Form(12);
  const std::vector<std::string> names = {"s1", "s3", "s8"};
  for (const std::string& name : names) server(name).running = false;
  ExpectNoChangeFor(1100ms);
  EXPECT_TRUE(RunUntil([&] { return ServesWithout(names); }, 300ms));
}

TEST_F(Failure, WhenMostServersFallSilentTheRestAreNotGivenTheirTablets) {
  Form(20);
  for (auto& [id, server] : servers_) server.running = server.info.name.size() == 2;
  ExpectNoChangeFor(20s);
}

TEST_F(Failure, SilenceIsToldThoughNobodyIsDeclaredDown) {
  Form(12);
  for (auto& [id, server] : servers_)
    server.running = server.info.name.size() == 3 && server.info.name != "s12";
  ExpectNoChangeFor(400ms);
  EXPECT_FALSE(admin().Status().healthy);
  EXPECT_TRUE(StatusOf("s1").silent);
  ExpectNoChangeFor(3s);
  EXPECT_THAT(admin().Status().tablets,
              Contains(AllOf(Field(&TabletStatus::state, TabletState::kUnavailable),
                             Field(&TabletStatus::copies_missing, kCopies))));
}

TEST_F(Failure, AServerThatOnlyItsPeersHearIsHealthyUntilTheyDoNot) {
  Form(5);
  server("s1").heard = false;
  Run(2s);
  EXPECT_TRUE(StatusOf("s1").silent);
  EXPECT_TRUE(admin().Status().healthy);
  EXPECT_THAT(admin().Status().unheard, AllOf(Ge(1500ms), Lt(1800ms)));
  server("s1").running = false;
  EXPECT_TRUE(RunUntil([&] { return !admin().Status().healthy; }, 300ms));
}

TEST_F(Failure, NobodyVouchesForTwoUnheardMembersOfOneTablet) {
  Form(5);
  const TabletStatus tablet = TabletAt(0);
  server(tablet.owner).heard = server(tablet.backups[0]).heard = false;
  Run(2s);
  EXPECT_FALSE(admin().Status().healthy);
}

TEST_F(Failure, CongestionIsNotRepairedButLinksThatStaySilentAre) {
  Form(8);
  for (int i = 0; i < 3; ++i) {
    Congest();
    ExpectNoChangeFor(4s);
    MendCuts();
    ExpectNoChangeFor(200ms);
  }
  Congest();
  const MapVersion version = map().version();
  Run(6s);
  EXPECT_GT(map().version(), version);
  EXPECT_TRUE(Healthy());
  ExpectNoChangeFor(20s);
}

TEST_F(Failure, ACutThatComesJustAfterCongestionIsNotSatOutAmongFewServers) {
  Form(8);
  Congest();
  ExpectNoChangeFor(1s);
  MendCuts();
  ExpectNoChangeFor(200ms);
  for (const char* peer : {"s1", "s2", "s3", "s4", "s5", "s6", "s8"}) Cut("s7", peer);
  EXPECT_TRUE(RunUntil([&] { return ServesWithout({"s7"}); }, 800ms));
}

TEST_F(Failure, WhileServerAfterServerComesBackOnlyOneThatHasEndedIsReplaced) {
  Form(30);
  const auto name = [](int number) { return "s" + std::to_string(number); };
  // One more falls silent every 100 ms, each for a second.
  const auto congest = [&](int from, int to) {
    for (int turn = from; turn < to; ++turn) {
      server(name(1 + turn % 25)).heard = false;
      server(name(1 + (turn + 15) % 25)).heard = true;
      Run(100ms);
    }
  };
  congest(0, 20);
  server("s27").running = false;
  Kill("s30");
  congest(20, 25);
  EXPECT_EQ(StatusOf("s30").info.state, ServerState::kDown);
  congest(25, 80);
  EXPECT_EQ(StatusOf("s27").info.state, ServerState::kUp);

  for (auto& [id, server] : servers_) server.heard = true;
  EXPECT_TRUE(RunUntil([&] { return ServesWithout({"s27", "s30"}); }, 3s));
}

TEST_F(Failure, ThreeLostCopiesWaitForAnOperator) {
  Form(7);
  for (const NodeId member : map().FindTablet(0)->members) servers_[member.server].running = false;
  Run(5s);
  EXPECT_EQ(TabletAt(0).state, TabletState::kUnavailable);
  EXPECT_EQ(TabletAt(0).epoch, Epoch{1});
  EXPECT_EQ(TabletAt(TabletAt(0).slots.last + 1).state, TabletState::kOk);

  const auto accept = [&] {
    return Ask<RecoveryPlan>([&](auto reply) { admin().Recover({.accept_loss = true}, reply); });
  };
  EXPECT_TRUE(absl::IsUnavailable(accept().status())) << "they may still hold their leases";
  Run(kMembershipLease);
  EXPECT_THAT(accept()->slots, Contains(TabletAt(0).slots));
  EXPECT_TRUE(map().FindTablet(0)->IsRecovering());
  ASSERT_TRUE(Heals());
  EXPECT_FALSE(map().FindTablet(0)->IsRecovering());
  EXPECT_FALSE(accept().ok());
}

TEST_F(Failure, AWornEpochIsRenewed) {
  Form(3);
  const Nodes members = map().FindTablet(0)->members;
  server(TabletAt(0).owner).worn = true;
  ASSERT_TRUE(RunUntil([&] { return map().FindTablet(0)->epoch == Epoch{2}; }));
  EXPECT_EQ(map().FindTablet(0)->members, members);
}

}  // namespace
}  // namespace gimbal::coordination
