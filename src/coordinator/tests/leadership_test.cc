#include <gmock/gmock.h>

#include <algorithm>

#include "coordinator/tests/rig.h"

namespace gimbal::coordination {
namespace {

using namespace testing;

using Leadership = Rig;

TEST_F(Leadership, AStandbyTakesOverWithTheSameMap) {
  Form(5, 2);
  const MapVersion version = map().version();
  Process* first = Active();
  first->running = false;
  ASSERT_TRUE(RunUntil([&] { return Active() != nullptr; }, 800ms));
  Run(1s);
  EXPECT_EQ(map().version(), version);
  EXPECT_TRUE(Healthy());
}

TEST_F(Leadership, ADeposedCoordinatorRecordsNothing) {
  Form(5, 2);
  Process* first = Active();
  first->running = false;
  ASSERT_TRUE(RunUntil([&] { return Active() != nullptr; }));
  first->running = true;
  const absl::Status status =
      Call([&](auto done) { (*first->coordinator->admin())->SetBalancer(true, done); });
  EXPECT_TRUE(absl::IsUnavailable(status));
  Run(1s);
  EXPECT_NE(Active(), first);
  EXPECT_FALSE(server("s1").map.balancer_on());
  EXPECT_EQ(first->coordinator->leader().name, admin().Status().coordinator);
}

TEST_F(Leadership, ADeposedCoordinatorDoesNotBlameTheStore) {
  Form(5, 2);
  Process* first = Active();
  first->reaches_store = false;
  ASSERT_TRUE(RunUntil([&] {
    return processes_[0]->coordinator->leader().is_self &&
           processes_[1]->coordinator->leader().is_self;
  }));
  Process& second = *processes_[processes_[0].get() == first ? 1 : 0];
  ASSERT_TRUE(
      Call([&](auto done) { (*second.coordinator->admin())->SetBalancer(true, done); }).ok());
  ASSERT_TRUE(RunUntil([&] { return marks_.contains("coordinator.store_behind"); }));
  EXPECT_TRUE(absl::IsUnavailable(first->coordinator->admin().status()));

  first->reaches_store = true;
  Run(1s);
  EXPECT_EQ(Active(), &second);
  for (const Event& event : first->coordinator->EventsAfter(0)) {
    EXPECT_THAT(event.text, Not(HasSubstr("rolled back")));
  }
}

TEST_F(Leadership, FindsOutThatAWriteWithNoAnswerWasApplied) {
  Form(5);
  Active()->answers_to_lose = 2;
  EXPECT_TRUE(Call([&](auto done) { admin().SetBalancer(true, done); }).ok());
  EXPECT_TRUE(server("s1").map.balancer_on());
  EXPECT_TRUE(marks_.contains("coordinator.doubtful_write_had_committed"));
}

TEST_F(Leadership, PublishesNothingWhileTheStoreIsAwayAndRecoversAfterwards) {
  Form(5);
  const MapVersion version = map().version();
  processes_[0]->reaches_store = false;
  server("s1").running = false;
  Run(3s);
  EXPECT_EQ(server("s2").map.version(), version);
  EXPECT_THAT(processes_[0]->coordinator->admin().status().ToString(), HasSubstr("etcd"));
  processes_[0]->reaches_store = true;
  ASSERT_TRUE(Heals());
  EXPECT_EQ(StatusOf("s1").copies, 0);
}

TEST_F(Leadership, TheStatusShowsOnlyWhatIsRecorded) {
  Form(5);
  const std::string owner = TabletAt(0).owner;
  processes_[0]->reaches_store = false;
  admin().StartMove({{0, 99}, Outsider(0)}, [](auto) {});
  Run(500ms);
  EXPECT_EQ(TabletAt(0).owner, owner);
  EXPECT_EQ(admin().Status().map_version, map().version());
  processes_[0]->reaches_store = true;
  EXPECT_TRUE(RunUntil([&] { return TabletAt(0).owner != owner; }));
}

TEST_F(Leadership, OneThatHearsTheServersReplacesOneThatDoesNot) {
  Form(5, 2);
  const MapVersion version = map().version();
  Process* first = Active();
  first->hears = false;
  ASSERT_TRUE(RunUntil([&] { return Active() != nullptr && Active() != first; }, 1200ms));
  Run(3s);
  EXPECT_EQ(marks_.count("coordinator.stepped_down"), 1);
  EXPECT_EQ(map().version(), version);
}

TEST_F(Leadership, AServerThatEachHearsOnlyAtTimesDeposesNobody) {
  Form(6, 2);
  const auto lose_reports = [&](int times) {
    for (int i = 0; i < times; ++i) {
      processes_[i % 2]->deaf_to = {"s3"};
      Run(1500ms);
      processes_[i % 2]->deaf_to.clear();
      Run(1s);
    }
  };
  lose_reports(4);
  marks_.clear();
  lose_reports(24);
  EXPECT_EQ(marks_.count("coordinator.stepped_down"), 0);

  Process* holder = Active();
  holder->deaf_to = {"s4"};
  EXPECT_TRUE(RunUntil([&] { return Active() != nullptr && Active() != holder; }, 1min));
}

TEST_F(Leadership, TheWaitOfAStandInGoesOnUnderTheNextCoordinator) {
  pings_ = true;
  Form(6, 2);
  for (auto& [id, each] : servers_) each.fills = false;
  server("s3").limps = true;
  const auto has_stand_ins = [&] {
    return std::ranges::any_of(map().tablets(), [](auto& one) { return !one.stand_ins.empty(); });
  };
  ASSERT_TRUE(RunUntil(has_stand_ins));
  for (int terms = 0; terms < 4; ++terms) {
    Run(7s);
    Process* holder = Active();
    holder->reaches_store = false;
    Run(3s);
    holder->reaches_store = true;
    ASSERT_NE(Active(), holder);
  }
  EXPECT_TRUE(marks_.contains("coordinator.gave_up_an_absentee"));
  EXPECT_FALSE(has_stand_ins());
}

TEST_F(Leadership, AStandbyStillNamesTheActiveOneAfterAReadHasFailed) {
  Form(5, 2);
  Process& standby = *processes_[Active() == processes_[0].get() ? 1 : 0];
  standby.reaches_store = false;
  Run(500ms);
  EXPECT_EQ(standby.coordinator->leader().name, Active()->coordinator->leader().name);
  Run(2s);
  EXPECT_EQ(standby.coordinator->leader().name, "");
}

TEST_F(Leadership, SlowWritesDeposeNobodyForLong) {
  Form(5, 3);
  write_time_ = 700ms;
  Run(10s);
  marks_.clear();
  Kill("s1");
  EXPECT_TRUE(RunUntil([&] { return ServesWithout({"s1"}); }, 4s));
  Run(20s);
  EXPECT_FALSE(marks_.contains("coordinator.stepped_down"));
}

TEST_F(Leadership, AHolderThatSlowsDownByDegreesIsTakenOver) {
  Form(5, 3);
  marks_.clear();
  for (write_time_ = 200ms; write_time_ < 900ms; write_time_ += write_time_ / 5) Run(2s);
  EXPECT_TRUE(marks_.contains("coordinator.stepped_down"));
}

TEST_F(Leadership, ASuccessorGetsTheTimeToLoadALargeMap) {
  Form(5, 4);
  load_time_ = 1200ms;
  Active()->running = false;
  Kill("s1");
  EXPECT_TRUE(RunUntil([&] { return ServesWithout({"s1"}); }, 6s));
}

TEST_F(Leadership, NoSuccessorIsDeposedWhileItReadsALargeMap) {
  Form(5, 3);
  load_time_ = 600ms;
  marks_.clear();
  Active()->running = false;
  EXPECT_TRUE(RunUntil([&] { return Active() != nullptr; }, 1100ms));
  Run(3s);
  EXPECT_FALSE(marks_.contains("coordinator.stepped_down"));
}

TEST_F(Leadership, WhatWasReadAheadIsDroppedIfTheHolderGoesOn) {
  Form(5, 2);
  Process* first = Active();
  first->running = false;
  Run(350ms);
  first->running = true;
  ASSERT_TRUE(Call([&](auto done) { admin().SetBalancer(true, done); }).ok());
  ASSERT_EQ(Active(), first);
  first->running = false;
  ASSERT_TRUE(RunUntil([&] { return Active() != nullptr; }));
  EXPECT_TRUE(map().balancer_on());
}

TEST_F(Leadership, AStandbyIsQuickAgainOnceTheBeatsAre) {
  Form(5, 3);
  write_time_ = 700ms;
  Run(10s);
  write_time_ = {};
  Run(3s);
  for (int crashes = 0; crashes < 2; ++crashes) {
    Active()->running = false;
    ASSERT_TRUE(RunUntil([&] { return Active() != nullptr; }, 700ms));
  }
}

TEST_F(Leadership, TheStoreStaysSmallAndALaggardCatchesUp) {
  Form(5, 2);
  for (int i = 0; i < 300; ++i) {
    server("s1").running = i % 10 == 0;
    ASSERT_TRUE(Call([&](auto done) { admin().SetBalancer(i % 2 == 0, done); }).ok());
  }
  server("s1").running = true;
  const MapVersion version = map().version();
  EXPECT_LT(stored_.size(), 140);
  Active()->running = false;
  ASSERT_TRUE(Heals());
  EXPECT_EQ(map().version(), version);
  EXPECT_EQ(server("s1").map.version(), version);
}

TEST_F(Leadership, WritesItsMapAndItsNotesBackIntoAnEmptiedStore) {
  Form(5, 2);
  const OperationId move = EndOf(*StartMove({{0, 99}, Outsider(0)})).id;
  const ClusterMap before = map();
  Process* first = Active();
  // The standby is the first to find the store empty.
  first->reaches_store = false;
  stored_.clear();
  Run(3s);
  first->reaches_store = true;
  Run(2s);
  ASSERT_EQ(Active(), first);
  first->running = false;
  server("s1").running = false;
  Run(2s);
  ASSERT_TRUE(Heals());
  EXPECT_EQ(map().cluster(), before.cluster());
  EXPECT_TRUE(map().DescendsFrom(before.version()));
  EXPECT_FALSE(map().DescendsFrom(before.version() + 1));
  EXPECT_TRUE(admin().MoveProgress(move).ok());
}

TEST_F(Leadership, RefusesEverythingWithAnEmptiedStoreWhileAServerMayKnowMore) {
  Form(5);
  server("s1").heard = false;
  stored_.clear();
  ASSERT_TRUE(RunUntil([&] { return marks_.contains("coordinator.stepped_down"); }, 200ms));
  AddServer("s6");
  Run(3s);
  EXPECT_THAT(stored_, ElementsAre(testing::Key("gimbal/head")));
  EXPECT_THAT(Active()->coordinator->admin().status().ToString(), HasSubstr("emptied"));
  EXPECT_EQ(server("s6").map.version(), 0);
}

TEST_F(Leadership, WritesItsMapAndItsNotesBackIntoARolledBackStore) {
  Form(5, 2);
  ASSERT_TRUE(Call([&](auto done) { admin().Drain("s5", false, done); }).ok());
  const auto earlier = stored_;
  ASSERT_TRUE(Call([&](auto done) { admin().CancelDrain("s5", done); }).ok());
  ASSERT_TRUE(Heals());
  const OperationId move = EndOf(*StartMove({{0, 99}, Outsider(0)})).id;
  const ClusterMap before = map();
  const auto later = stored_;
  Process* first = Active();
  // The standby is the first to find the old map.
  first->reaches_store = false;
  stored_ = earlier;
  stored_["gimbal/note/deleted-since"] = "x";
  Run(3s);
  first->reaches_store = true;
  Run(2s);
  ASSERT_EQ(Active(), first);
  EXPECT_FALSE(stored_.contains("gimbal/note/deleted-since"));
  EXPECT_EQ(stored_.at("gimbal/note/draining"), later.at("gimbal/note/draining"));
  first->running = false;
  server("s1").running = false;
  Run(2s);
  ASSERT_TRUE(Heals());
  EXPECT_EQ(StatusOf("s1").copies, 0);
  EXPECT_TRUE(map().DescendsFrom(before.version()));
  EXPECT_FALSE(map().DescendsFrom(before.version() + 1));
  EXPECT_TRUE(admin().MoveProgress(move).ok());
}

TEST_F(Leadership, RefusesEverythingWithARolledBackStore) {
  Form(5);
  const auto earlier = stored_;
  EndOf(*StartMove({{0, 99}, Outsider(0)}));
  const MapVersion version = map().version();
  stored_ = earlier;
  server("s1").running = false;
  Run(5s);
  EXPECT_THAT(Active()->coordinator->admin().status().ToString(), HasSubstr("rolled back"));
  EXPECT_LT(map().version(), version);
}

}  // namespace
}  // namespace gimbal::coordination
