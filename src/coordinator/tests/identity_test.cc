// Copies of the cluster's servers, and of its etcd.

#include <gmock/gmock.h>

#include "coordinator/tests/rig.h"

namespace gimbal::coordination {
namespace {

using testing::HasSubstr;

class Copies : public Rig {
 protected:
  // Its map has this cluster's number, and a version that this cluster has never had.
  Server& AddServerOfACopy(const std::string& name) {
    MapUpdate theirs = map().Snapshot();
    theirs.to += 1'000'000;
    Server& stray = AddServer(name);
    EXPECT_TRUE(stray.map.Apply(theirs));
    return stray;
  }

  void ReplaceTheCoordinator(int64_t log_lead) {
    Active()->running = false;
    AddCoordinator().log_lead = {log_lead, log_lead};
    Run(3s);
  }

  void Silence(const std::vector<std::string>& names) {
    for (const std::string& name : names) server(name).running = false;
  }

  bool FailsOver(const std::vector<std::string>& names) {
    return RunUntil([&] { return ServesWithout(names); }, 2s);
  }
};

TEST_F(Copies, AServerOfACopyIsNotAdmittedAndStopsNoFailover) {
  Form(5);
  const ServerId stray = AddServerOfACopy("other").info.id;
  ReplaceTheCoordinator(3);
  Kill("s1");
  EXPECT_TRUE(FailsOver({"s1"}));
  EXPECT_EQ(map().FindServer(stray), nullptr);
}

TEST_F(Copies, ItDoesNotTakeThePlaceOfItsNamesake) {
  Form(5);
  Run(1s);
  Server& own = server("s1");
  const ServerId stray = AddServerOfACopy("s1").info.id;
  Run(1s);
  own.running = false;
  Run(2s);
  EXPECT_FALSE(map().IsLive(own.info.id));
  EXPECT_EQ(map().FindServer(stray), nullptr);
}

TEST_F(Copies, TheNextCoordinatorKnowsAStrayToo) {
  Form(5, 2);
  Run(1s);
  AddServerOfACopy("other");
  Run(1s);
  Active()->running = false;
  Kill("s1");
  EXPECT_TRUE(FailsOver({"s1"}));
}

TEST_F(Copies, ARestoredEtcdChangesNothingWhileThreeServersMayServeElsewhere) {
  Form(7);
  ReplaceTheCoordinator(3);
  const MapVersion version = map().version();
  Silence({"s1", "s2", "s3"});
  for (int terms = 0; terms < 2; ++terms) {
    ReplaceTheCoordinator(-500);
    Run(10s);
    EXPECT_EQ(map().version(), version);
    EXPECT_THAT(Active()->coordinator->admin().status().ToString(), HasSubstr("restored"));
  }
  for (const char* name : {"s1", "s2", "s3"}) server(name).running = true;
  Run(1s);
  EXPECT_TRUE(Heals());
  // A coordinator of the old etcd stops when it hears of this map.
  EXPECT_GT(map().version(), version);
  EXPECT_FALSE(map().DescendsFrom(version + 1));

  Silence({"s1", "s2", "s3"});
  ReplaceTheCoordinator(-500);
  Run(10s);
  EXPECT_FALSE(map().IsLive(server("s1").info.id));
}

TEST_F(Copies, ARestoreThatATermOutlivesIsNotNewsToTheNext) {
  Form(7);
  ReplaceTheCoordinator(3);
  Active()->log_lead = {-500, -500};
  Run(1s);
  Silence({"s1", "s2", "s3"});
  ReplaceTheCoordinator(-500);
  Run(10s);
  EXPECT_FALSE(map().IsLive(server("s1").info.id));
}

TEST_F(Copies, ARestoredEtcdFailsTwoCrashesOver) {
  Form(5);
  ReplaceTheCoordinator(3);
  Silence({"s1", "s2"});
  ReplaceTheCoordinator(-500);
  EXPECT_TRUE(FailsOver({"s1", "s2"}));
}

TEST_F(Copies, ARestoredEtcdAwaitsNoServerThatHasBeenRestarted) {
  Form(7);
  ReplaceTheCoordinator(3);
  Silence({"s1", "s2", "s3"});
  ReplaceTheCoordinator(-500);
  AddServer("s1");
  Run(10s);
  EXPECT_FALSE(map().IsLive(server("s2").info.id));
}

// To a clone's coordinator the original's servers are ones that it has never heard.
TEST_F(Copies, ACloneNeverRedirectsToAServerOfTheOriginal) {
  Form(5);
  Silence({"s1", "s2", "s3", "s4", "s5"});
  ReplaceTheCoordinator(3);
  const Server& first = AddServer("s1");
  const auto shows_the_original = [&] {
    return std::ranges::any_of(first.map.Primaries(), [&](ServerId id) {
      return id != first.info.id && first.map.IsShown(id);
    });
  };
  EXPECT_FALSE(RunUntil(shows_the_original, 3s));
  EXPECT_THAT(first.map.Primaries(), testing::Not(testing::IsEmpty()));
}

TEST_F(Copies, OneServerThatIsHeardAgainProvesThemAll) {
  Form(5);
  Silence({"s1", "s2", "s3", "s4", "s5"});
  ReplaceTheCoordinator(3);
  AddServer("s6");
  Run(200ms);
  const auto is_dialled = [&] { return map().FindDialable(server("s2").info.id) != nullptr; };
  EXPECT_FALSE(is_dialled());
  server("s1").running = true;
  EXPECT_TRUE(RunUntil(is_dialled, 200ms));
}

}  // namespace
}  // namespace gimbal::coordination
