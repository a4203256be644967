// Many servers that fall silent at once, and machines that are crowded.

#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "coordinator/tests/rig.h"

namespace gimbal::coordination {
namespace {

class Crowd : public Rig {
 protected:
  using Names = std::vector<std::string>;

  // s1 and up, of which `each` in a row are on one machine.
  void FormOnMachines(size_t machines, size_t each) {
    for (size_t i = 0; i < machines * each; ++i) {
      hosts_[fmt::format("s{}", i + 1)] = fmt::format("m{}", i / each);
    }
    Form(machines * each);
  }

  static Names Range(size_t first, size_t last, size_t step = 1) {
    Names names;
    for (size_t i = first; i <= last; i += step) names.push_back(fmt::format("s{}", i));
    return names;
  }

  void SetRunning(const Names& names, bool running) {
    for (const std::string& name : names) server(name).running = running;
  }

  void ExpectReplacedWithin(const Names& names, Duration limit) {
    SetRunning(names, false);
    EXPECT_TRUE(RunUntil([&] { return ServesWithout(names); }, limit));
  }

  void CutApart(const Names& some, const Names& others) {
    for (const std::string& one : some) {
      for (const std::string& other : others) Cut(one, other);
    }
  }

  bool NoTabletSpans(const Names& some, const Names& others) {
    return std::ranges::all_of(map().tablets(), [&](const Tablet& tablet) {
      const auto is_at = [&](const std::string& name) {
        return std::ranges::count(tablet.members, server(name).info.id, &NodeId::server) > 0;
      };
      return tablet.started &&
             !(std::ranges::any_of(some, is_at) && std::ranges::any_of(others, is_at));
    });
  }

  void ExpectWaitedFor(const Names& names, Duration duration) {
    const MapVersion version = map().version();
    SetRunning(names, false);
    Run(duration);
    EXPECT_EQ(map().version(), version);
  }
};

TEST_F(Crowd, TwoMachinesAreTwoFaults) {
  FormOnMachines(6, 10);
  ExpectReplacedWithin(Range(1, 20), 800ms);
}

TEST_F(Crowd, EvenIfTheyHaveMostOfTheServers) {
  FormOnMachines(3, 10);
  ExpectReplacedWithin(Range(1, 20), 1100ms);
}

TEST_F(Crowd, AZoneIsOneFault) {
  zones_ = 3;
  Form(30);
  Names lost = Range(1, 30, 3);
  lost.push_back("s2");
  ExpectReplacedWithin(lost, 800ms);
}

TEST_F(Crowd, ACutBetweenTwoZonesIsOneFault) {
  zones_ = 3;
  Form(9);
  CutApart(Range(1, 9, 3), Range(2, 9, 3));
  EXPECT_TRUE(RunUntil([&] { return NoTabletSpans(Range(1, 9, 3), Range(2, 9, 3)); }, 1s));
}

TEST_F(Crowd, EvenAmongManyAndBesideALostMachine) {
  zones_ = 3;
  Form(60);
  server("s3").running = false;
  CutApart(Range(1, 60, 3), Range(2, 60, 3));
  const auto is_repaired = [&] {
    return ServesWithout({"s3"}) && NoTabletSpans(Range(1, 60, 3), Range(2, 60, 3));
  };
  EXPECT_TRUE(RunUntil(is_repaired, 1300ms));
}

TEST_F(Crowd, SoIsACutBetweenTwoMachines) {
  FormOnMachines(5, 3);
  CutApart(Range(1, 3), Range(4, 6));
  EXPECT_TRUE(RunUntil([&] { return NoTabletSpans(Range(1, 3), Range(4, 6)); }, 1s));
}

TEST_F(Crowd, SilentLinksAmongAllMachinesAreWaitedFor) {
  FormOnMachines(3, 3);
  CutApart(Range(1, 3), Range(4, 9));
  CutApart(Range(4, 6), Range(7, 9));
  ExpectWaitedFor({}, 4s);
}

TEST_F(Crowd, ThreeMachinesAreWaitedFor) {
  FormOnMachines(6, 10);
  ExpectWaitedFor(Range(1, 30), 10s);
}

TEST_F(Crowd, TheOnlyMachineExplainsNothing) {
  FormOnMachines(1, 20);
  ExpectWaitedFor(Range(1, 12), 10s);
}

TEST_F(Crowd, ACrashJustAfterAStallIsNotWaitedFor) {
  Form(12);
  ExpectWaitedFor(Range(1, 10), 700ms);
  SetRunning(Range(1, 10), true);
  Run(100ms);
  ExpectReplacedWithin({"s12"}, 800ms);
}

TEST_F(Crowd, TheLastToComeBackGetASecondMore) {
  Form(20);
  ExpectWaitedFor(Range(1, 12), 1500ms);
  SetRunning(Range(1, 10), true);
  ExpectWaitedFor({"s11", "s12"}, 900ms);
  ExpectReplacedWithin({"s11", "s12"}, 300ms);
}

class ScaleIn : public Crowd, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(ProcessesEnd, ScaleIn, testing::Bool());

TEST_P(ScaleIn, ByHalfLeavesFailoversAndDrainsAsTheyWere) {
  Form(20);
  const auto drain = [&](const Names& names) {
    for (const std::string& name : names) {
      ASSERT_TRUE(Call([&](auto done) { admin().Drain(name, /*force=*/false, done); }).ok());
    }
    ASSERT_TRUE(RunUntil([&] { return ServesWithout(names) && Healthy(); }, 30s));
  };
  drain(Range(11, 20));
  SetRunning(Range(11, 20), false);
  if (GetParam()) std::ranges::for_each(Range(11, 20), [&](const auto& name) { Kill(name); });
  Run(5s);
  EXPECT_EQ(StatusOf("s20").info.state, ServerState::kDown);
  drain({"s3"});
  ExpectReplacedWithin({"s2"}, 400ms);
}

// A new owner would hold every request for as long as it could not reach its recruit.
TEST_F(Crowd, ALimpersHeirOwnsItsTabletBeforeItTriesAStranger) {
  pings_ = true;
  Form(3);
  AddServer("s4");
  Run(1s);
  server("s1").limps = true;
  const auto tries_as_a_new_owner = [](const Tablet& tablet) {
    return !tablet.started && !tablet.filling.empty() &&
           tablet.Owner() != tablet.history.back().members.front();
  };
  const auto is_seated = [&] { return StatusOf("s4").copies > 0; };
  ASSERT_TRUE(RunUntil(is_seated, 5s));
  EXPECT_TRUE(std::ranges::none_of(map().tablets(), tries_as_a_new_owner));
  EXPECT_TRUE(RunUntil([&] { return ServesWithout({"s1"}); }, 500ms));
}

TEST_F(Crowd, AShardThatHasLostItsCoreIsWaitedForWhileAnotherReports) {
  shards_ = 2;
  Form(5);
  const MapVersion before = map().version();
  server("s1").stalled_shard = 0;
  Run(550ms);
  server("s1").stalled_shard.reset();
  Run(2s);
  EXPECT_EQ(map().version(), before);
}

TEST_F(Crowd, AShardThatIsStuckGetsItsServerReplacedInTime) {
  shards_ = 2;
  Form(5);
  server("s1").stalled_shard = 1;
  EXPECT_TRUE(RunUntil([&] { return ServesWithout({"s1"}); }, 800ms));
}

// A known issue: see journal/bugs/bug-a-sound-server-is-declared-down.md.
TEST_F(Crowd, AServerThatLosesAllItsCoresForAMomentIsExpectedToFailToStayUp) {
  Form(5);
  const MapVersion before = map().version();
  server("s1").running = false;
  Run(450ms);
  server("s1").running = true;
  Run(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(map().version(), before), "");
}

}  // namespace
}  // namespace gimbal::coordination
