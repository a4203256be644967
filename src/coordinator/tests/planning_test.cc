// Decisions that get in each other's way.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <algorithm>

#include "coordinator/ledger/schema.h"
#include "coordinator/tests/rig.h"

namespace gimbal::coordination {
namespace {

using namespace testing;

class Planning : public Rig {
 protected:
  void SwitchOn() {
    ASSERT_TRUE(Call([&](auto done) { admin().SetBalancer(true, done); }).ok());
  }
  void Drain(const std::string& name) {
    ASSERT_TRUE(Call([&](auto done) { admin().Drain(name, /*force=*/false, done); }).ok());
  }
  void Limp(const std::string& name) {
    pings_ = server(name).limps = true;
    ASSERT_TRUE(RunUntil([&] { return StatusOf(name).limping && ServesWithout({name}); }));
    ASSERT_TRUE(RunUntil([&] { return StatusOf(name).copies == 0; }, 25s));
  }
  // The coordinator has dialled every server, and got through to all but these.
  void Dial(const std::set<std::string>& in_vain) {
    for (const auto& [id, server] : servers_) {
      Active()->coordinator->OnDialled(id, !in_vain.contains(server.info.name));
    }
    Run(100ms);
  }
};

TEST_F(Planning, ADrainLeavesATabletThatAnotherGoalHasTakenInThatRound) {
  hosts_ = {{"s1", "a"}, {"s2", "a"}, {"s3", "b"}, {"s4", "b"}};
  Form(4);
  AddServer("s5").fills = false;
  Run(1s);
  Drain("s1");
  const auto steps =
      *Ask<std::vector<PlannedMove>>([&](auto reply) { admin().Rebalance(true, reply); });
  ASSERT_THAT(steps, Contains(Field(&PlannedMove::reason, "copies share a host")));
  for (size_t i = 0; i < steps.size(); ++i) {
    for (size_t j = 0; j < i; ++j) ASSERT_FALSE(steps[i].slots.Overlaps(steps[j].slots));
  }
}

TEST_F(Planning, AMovesRecordIsNotSavedOnceForEachTablet) {
  shards_ = 32;
  Form(4);
  AddServer("new");
  Run(1s);
  ASSERT_GE(map().tablets().size(), 256);
  const OperationId id = *StartMove({.slots = kAllSlots, .to = "new", .way = Way::kCopyFirst});
  EXPECT_EQ(EndOf(id).state, OperationState::kDone);
  EXPECT_THAT(marks_.count("coordinator.saved_a_move"), AllOf(Gt(0), Lt(10)));
}

TEST_F(Planning, CappedMovesDoNotHoldUpADrain) {
  Form(5);
  size_t moves = 0;
  for (const TabletStatus& tablet : admin().Status().tablets) {
    if (tablet.owner == "s1" || std::ranges::count(tablet.backups, "s1") > 0) continue;
    // It is a server of its own, so that its fill never ends.
    const std::string target = "slow" + std::to_string(++moves);
    AddServer(target).never_fills = tablet.slots.first;
    Run(200ms);
    ASSERT_TRUE(StartMove({.slots = tablet.slots, .to = target, .rate_max = 1000}).ok());
  }
  ASSERT_GE(moves, 3);
  Drain("s1");
  EXPECT_TRUE(RunUntil([&] { return StatusOf("s1").copies == 0; }, 30s));
}

TEST_F(Planning, ALimpingServerIsNotSeatedForTheSakeOfItsZone) {
  zones_ = 3;
  Form(4);
  SwitchOn();
  Limp("s3");
  slots_copied_ = 0;
  Run(12s);
  EXPECT_EQ(slots_copied_, 0);
}

TEST_F(Planning, NorAsANewBackup) {
  Form(6);
  Limp("s6");
  EXPECT_THAT(
      StartMove({.slots = {0, 9}, .to = Outsider(0), .new_backups = true}).status().ToString(),
      HasSubstr("limping"));
}

TEST_F(Planning, AServerThatCannotBeDialledIsGivenNothingUntilItCan) {
  Form(5);
  SwitchOn();
  AddServer("s6");
  Run(1s);
  Dial({"s6"});
  EXPECT_TRUE(StatusOf("s6").unreachable);
  EXPECT_THAT(StartMove({{0, 9}, "s6"}).status().ToString(), HasSubstr("cannot be reached"));
  Kill("s1");
  Run(20s);
  EXPECT_TRUE(Healthy());
  EXPECT_EQ(StatusOf("s6").copies, 0);
  Dial({});
  EXPECT_TRUE(RunUntil([&] { return StatusOf("s6").copies > 0; }));
}

TEST_F(Planning, ACoordinatorThatCanDialFewServersBlamesNone) {
  Form(6);
  Dial({"s3", "s4", "s5", "s6"});
  EXPECT_THAT(admin().Status().servers, Each(Field(&ServerStatus::unreachable, false)));
}

// A known issue: see journal/bugs/bug-an-unreachable-server-was-given-slots.md.
TEST_F(Planning, AThirdOfTheServersWithWrongAddressesAreExpectedToFailToBeNoticed) {
  Form(6);
  Dial({"s5", "s6"});
  Dial({"s5", "s6"});
  Run(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(StatusOf("s6").slots_owned, 0), "");
}

TEST_F(Planning, SeveralNewServersWithWrongAddressesAreAllBlamed) {
  Form(4);
  AddServer("s5");
  AddServer("s6");
  Run(1s);
  Dial({"s5", "s6"});
  EXPECT_TRUE(StatusOf("s5").unreachable && StatusOf("s6").unreachable);
}

TEST_F(Planning, ANewServerOnAMachineThatServesIsNotBlamed) {
  hosts_["s5"] = hosts_["s6"] = "behind-a-firewall";
  Form(5);
  AddServer("s6");
  Run(1s);
  Dial({"s5", "s6"});
  EXPECT_FALSE(StatusOf("s6").unreachable);
}

TEST_F(Planning, InitWaitsForTheAddressesToBeChecked) {
  dials_servers_ = true;
  AddCoordinator();
  for (const char* name : {"s1", "s2", "s3", "s4", "s5"}) AddServer(name);
  Run(2s);
  const auto init = [&](size_t servers) {
    return Call([&](auto done) { admin().Init(servers, done); });
  };
  ASSERT_TRUE(absl::IsUnavailable(init(5)));
  Dial({"s5"});
  EXPECT_THAT(init(5).ToString(), HasSubstr("s5 cannot be reached at host-s5"));
  ASSERT_EQ(init(4), absl::OkStatus());
  EXPECT_EQ(StatusOf("s5").copies, 0);
}

TEST_F(Planning, AServerThatIsBackOwnsNothingUntilADialHasReachedIt) {
  Form(5);
  const auto owner = [&] { return map().FindTablet(0)->Owner().server; };
  Server& absentee = servers_.at(owner());
  for (auto& [id, other] : servers_) {
    other.fills = id == absentee.info.id;
    if (!other.fills) Active()->coordinator->OnDialled(id, true);
  }
  absentee.running = false;
  ASSERT_TRUE(RunUntil([&] { return owner() != absentee.info.id; }));
  absentee.running = true;
  ASSERT_TRUE(Heals());
  Run(1s);
  ASSERT_GT(StatusOf(absentee.info.name).copies, 0);
  EXPECT_NE(owner(), absentee.info.id);
  Dial({});
  EXPECT_TRUE(RunUntil([&] { return owner() == absentee.info.id; }));
}

TEST_F(Planning, TheBalancerGivesAServerNothingUntilADialHasReachedIt) {
  Form(5);
  Dial({});
  SwitchOn();
  AddServer("new");
  Run(20s);
  EXPECT_EQ(StatusOf("new").copies, 0);
  Dial({});
  EXPECT_TRUE(RunUntil([&] { return StatusOf("new").copies > 0; }, 20s));
}

TEST_F(Planning, ANewcomerLosesWhatARepairGaveItBeforeItsDialFailed) {
  Form(3);
  Kill("s1");
  Run(1s);
  AddServer("wrong");
  ASSERT_TRUE(Heals());
  AddServer("s4");
  Run(1s);
  ASSERT_GT(StatusOf("wrong").copies, 0);
  Dial({"wrong"});
  EXPECT_TRUE(RunUntil([&] { return StatusOf("wrong").copies == 0 && Healthy(); }));
}

TEST_F(Planning, ANewcomerIsStillOneAfterATakeover) {
  Form(3);
  Kill("s1");
  Run(1s);
  AddServer("wrong");
  ASSERT_TRUE(Heals());
  Active()->running = false;
  AddCoordinator();
  ASSERT_TRUE(Heals());
  AddServer("s4");
  Run(1s);
  ASSERT_GT(StatusOf("wrong").copies, 0);
  Dial({"wrong"});
  EXPECT_TRUE(RunUntil([&] { return StatusOf("wrong").copies == 0 && Healthy(); }));
}

TEST_F(Planning, AServerThatWasOnceReachedKeepsItsCopiesAfterATakeoverButOwnsNone) {
  Form(4);
  SwitchOn();
  AddServer("s5");
  Run(1s);
  Dial({});
  Run(30s);
  ASSERT_GT(StatusOf("s5").slots_owned, 0);
  ASSERT_EQ(Call([&](auto done) { admin().SetBalancer(false, done); }), absl::OkStatus());
  Active()->running = false;
  AddCoordinator();
  ASSERT_TRUE(Heals());
  slots_copied_ = 0;
  const size_t owned = StatusOf("s5").slots_owned;
  Dial({"s5"});
  Run(1s);
  EXPECT_EQ(StatusOf("s5").slots_owned, owned) << "one dial proves too little";
  Dial({"s5"});
  Run(10s);
  EXPECT_EQ(StatusOf("s5").slots_owned, 0);
  EXPECT_EQ(slots_copied_, 0);
  Dial({});
  EXPECT_TRUE(RunUntil([&] { return StatusOf("s5").slots_owned > 0; }));
}

TEST_F(Planning, TheThirdOfThreeServersOwnsNothingIfItCannotBeDialled) {
  Form(3);
  SwitchOn();
  Dial({"s3"});
  Dial({"s3"});
  Run(5s);
  const MapVersion settled = map().version();
  Run(30s);
  EXPECT_EQ(map().version(), settled);
  EXPECT_TRUE(StatusOf("s3").unreachable);
  EXPECT_EQ(StatusOf("s3").slots_owned, 0);
  EXPECT_TRUE(Healthy());

  for (const char* name : {"s1", "s3"}) {
    Kill(name);
    AddServer(name);
    Run(1s);
    Dial({"s3"});
    Dial({"s3"});
    EXPECT_TRUE(RunUntil([&] { return Healthy() && StatusOf("s3").slots_owned == 0; })) << name;
  }
}

TEST_F(Planning, ABlipGivesAnUnreachableServerNoSlotsBack) {
  Form(3);
  Dial({"s3"});
  Dial({"s3"});
  Run(5s);
  ASSERT_EQ(StatusOf("s3").slots_owned, 0);
  server("s3").running = false;
  Run(500ms);
  server("s3").running = true;
  Run(5s);
  EXPECT_EQ(StatusOf("s3").slots_owned, 0);
}

TEST_F(Planning, ANewcomerThatRestartsWithItsWrongAddressIsStillOne) {
  Form(3);
  Kill("s1");
  Run(1s);
  hosts_["again"] = "host-wrong";
  AddServer("wrong");
  ASSERT_TRUE(Heals());
  Kill("wrong");
  AddServer("again");
  Run(1s);
  ASSERT_TRUE(Heals());
  AddServer("s4");
  Run(1s);
  ASSERT_GT(StatusOf("again").copies, 0);
  Dial({"again"});
  EXPECT_TRUE(RunUntil([&] { return StatusOf("again").copies == 0 && Healthy(); }));
}

TEST_F(Planning, AServerThatAnnouncesAnothersAddressIsGivenNothingEvenWhenThatOneHasGone) {
  port_ = 7000;
  hosts_["s6"] = "host-s1";
  Form(5);
  SwitchOn();
  AddServer("s6");
  Run(1s);
  Dial({});
  Run(20s);
  EXPECT_FALSE(StatusOf("s1").unreachable);
  Kill("s1");
  Run(20s);
  EXPECT_TRUE(StatusOf("s6").unreachable);
  EXPECT_EQ(StatusOf("s6").copies, 0);
}

TEST_F(Planning, AServerMayTakeTheAddressOfOneThatHasJustLostPower) {
  port_ = 7000;
  hosts_["s6"] = "host-s1";
  Form(5);
  server("s1").running = false;
  AddServer("s6");
  Run(1s);
  EXPECT_FALSE(StatusOf("s6").unreachable);
}

TEST_F(Planning, AServerThatALeaverNeedsIsNotBlamed) {
  Form(4);
  Dial({"s4"});
  EXPECT_TRUE(StatusOf("s4").unreachable);
  server("s1").leaving = true;
  EXPECT_TRUE(RunUntil([&] { return StatusOf("s1").copies == 0; }));
}

TEST_F(Planning, AWornEpochIsRenewedInAMoveWhichGoesOn) {
  Form(4);
  Server& target = AddServer("new");
  target.fills = false;
  Run(1s);
  const OperationId id = *StartMove(
      {.slots = TabletAt(0).slots, .to = "new", .way = Way::kCopyFirst, .rate_max = 1000});
  Run(1s);
  const Tablet before = *map().FindTablet(0);
  Server& owner = server(TabletAt(0).owner);
  owner.worn = true;
  ASSERT_TRUE(RunUntil([&] { return map().FindTablet(0)->epoch > before.epoch; }));
  owner.worn = false;
  EXPECT_EQ(map().FindTablet(0)->members, before.members);
  EXPECT_EQ(map().FindTablet(0)->rate_max, before.rate_max);
  target.fills = true;
  EXPECT_EQ(EndOf(id).state, OperationState::kDone);
  EXPECT_EQ(TabletAt(0).owner, "new");
}

class LightLoad : public Planning, public WithParamInterface<std::tuple<size_t, size_t>> {};
INSTANTIATE_TEST_SUITE_P(OnTablet, LightLoad, Combine(Values(0, 9), Values(220, 300, 380, 700)));

// One shard is busy with it, and none once it is spread.
TEST_P(LightLoad, IsNotHandedBackAndForth) {
  Form(4);
  const SlotRange warm = map().tablets()[std::get<0>(GetParam())].slots;
  const size_t rate = std::get<1>(GetParam());
  requests_ = [=](Slot slot) {
    return warm.Contains(slot) && slot * rate % warm.Size() < rate ? 1 : 0;
  };
  SwitchOn();
  Run(60s);
  const MapVersion version = map().version();
  Run(30s);
  EXPECT_EQ(map().version(), version);
}

class LastEpochs : public Rig {
 protected:
  void FormWithEpochsLeft(uint32_t left) {
    Form(4);
    MapUpdate snapshot = map().Snapshot();
    for (Tablet& tablet : snapshot.tablets) {
      tablet.epoch = tablet.settled = Epoch{static_cast<uint32_t>(kEpochMax) - left};
    }
    Active()->running = false;
    const Keys keys{CoordinatorConfig().key_prefix};
    std::erase_if(stored_,
                  [&](const auto& pair) { return pair.first.starts_with(keys.MapPrefix()); });
    stored_[keys.MapKey(snapshot.to)] = ToStored(snapshot);
    for (auto& [id, server] : servers_) server.map = {};
    AddCoordinator();
    ASSERT_TRUE(Heals());
  }
};

TEST_F(LastEpochs, MovesDoNotUseUpThoseThatARepairNeeds) {
  FormWithEpochsLeft(20);
  const SlotRange slots = map().tablets().front().slots;
  for (int i = 0; i < 20; ++i) {
    const auto move = StartMove({slots, TabletAt(0).backups.front()});
    if (move.ok()) EndOf(*move);
  }
  const std::string owner = TabletAt(0).owner;
  Kill(owner);
  EXPECT_TRUE(RunUntil([&] { return ServesWithout({owner}); }));
}

TEST_F(LastEpochs, TheBalancerLeavesThemAlone) {
  FormWithEpochsLeft(20);
  AddServer("s5");
  ASSERT_EQ(Call([&](auto done) { admin().SetBalancer(true, done); }), absl::OkStatus());
  Run(20s);
  EXPECT_EQ(StatusOf("s5").slots_owned, 0);
}

// A known issue: see journal/bugs/bug-a-slot-runs-out-of-epochs.md.
TEST_F(LastEpochs, ATabletInTheVeryLastIsExpectedToFailToBeRepaired) {
  FormWithEpochsLeft(0);
  Kill("s1");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(RunUntil([&] { return ServesWithout({"s1"}); })), "");
}

}  // namespace
}  // namespace gimbal::coordination
