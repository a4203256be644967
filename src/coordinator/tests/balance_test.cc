#include <gmock/gmock.h>

#include <algorithm>
#include <random>

#include "coordinator/decide/placement.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/tests/balance_rig.h"

namespace gimbal::coordination {
namespace {

using namespace testing;

class Layout : public Balance, public WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(Servers, Layout, Values(3, 4, 5, 8, 60));

TEST_P(Layout, IsEvenWithFewPeersAndTheBalancerLeavesItAlone) {
  shards_ = 2;
  Form(GetParam());
  EXPECT_LT(PeakSlots(), 1.03);
  EXPECT_LT(PeakMemory(), 1.03);
  EXPECT_LE(MostPeers(), 8);
  SwitchOn();
  const MapVersion version = map().version();
  Run(15s);
  EXPECT_EQ(map().version(), version);
}

TEST_F(Balance, FollowsAHotRangeAndThenRests) {
  Form(8);
  SwitchOn();
  for (const Slot hot : {1000, 9000}) {
    requests_ = [=](Slot slot) { return slot >= hot && slot < hot + 200 ? 500 : 2; };
    Run(2s);
    EXPECT_GT(PeakRequests(), 2);
    Run(18s);
    EXPECT_LT(PeakRequests(), 1.2);
    Run(10s);
    ExpectRest();
  }
}

TEST_F(Balance, NoSlotChangesOwnerDuringAScanUnlessThatGoesOnTooLong) {
  ScanDuringAStep();
  const uint32_t owned = StatusOf("s5").slots_owned;
  const ClusterMap before = map();
  Run(1min);
  for (const Slot slot : kAllSlots.Each()) {
    ASSERT_EQ(map().FindTablet(slot)->Owner(), before.FindTablet(slot)->Owner());
  }
  EXPECT_TRUE(admin().Status().healthy);
  Run(10min);
  EXPECT_GT(StatusOf("s5").slots_owned, owned);
}

TEST_F(Balance, OnlyAnOverloadedShardIsRelievedDuringAScan) {
  Form(8);
  server("s2").scanned = true;
  SwitchOn();
  requests_ = [](Slot slot) { return slot < 200 ? 500 : 2; };
  Run(2s);
  EXPECT_GT(PeakRequests(), 2);
  Run(20s);
  EXPECT_LT(PeakRequests(), 2);
  const ClusterMap relieved = map();
  std::map<ServerId, size_t> owned;
  for (const Tablet& tablet : relieved.tablets())
    owned[tablet.Owner().server] += tablet.slots.Size();
  requests_ = [&](Slot slot) {
    const ServerId owner = relieved.FindTablet(slot)->Owner().server;
    return (owner == server("s3").info.id ? 180'000 : 100'000) / owned.at(owner);
  };
  ExpectRest();
  EXPECT_GT(PeakRequests(), 1.5);
  server("s2").scanned = false;
  Run(20s);
  EXPECT_LT(PeakRequests(), 1.2);
}

TEST_F(Balance, AStepThatWaitsForAScanDoesNotKeepItsSlotsFromBeingRelieved) {
  requests_ = [](Slot) { return 2; };
  const SlotRange hot = ScanDuringAStep();
  const uint32_t owned = StatusOf("s5").slots_owned;
  Run(20s);
  ASSERT_EQ(StatusOf("s5").slots_owned, owned);

  requests_ = [=](Slot slot) { return hot.Contains(slot) ? 500 : 2; };
  Run(30s);
  EXPECT_LT(PeakRequests(), 2);
}

TEST_F(Balance, ADrainDoesNotWaitForAScan) {
  Form(4);
  server("s2").scanned = true;
  ASSERT_TRUE(Drain("s1").ok());
  EXPECT_TRUE(RunUntil([&] { return StatusOf("s1").copies == 0; }, 1min));
}

TEST_F(Balance, ADrainThatIsOverDoesNotKeepItFromWaitingForAScan) {
  Form(4);
  ASSERT_TRUE(Drain("s1").ok());
  ASSERT_TRUE(RunUntil([&] { return StatusOf("s1").copies == 0; }, 1min));
  server("s2").scanned = true;
  Run(200ms);
  AddServer("s5");
  SwitchOn();
  ExpectRest();
}

TEST_F(Balance, NeitherADrainNorItsCancellingUndoesAShutdown) {
  Form(4);
  ASSERT_TRUE(Call([&](auto done) { admin().ShutDown(/*force=*/true, done); }).ok());
  EXPECT_THAT(Drain("s1").ToString(), HasSubstr("s1 is stopping"));
  ASSERT_TRUE(Call([&](auto done) { admin().CancelDrain("s1", done); }).ok());
  EXPECT_EQ(StatusOf("s1").info.state, ServerState::kStopping);
}

TEST_F(Balance, ShiftAfterShiftDoesNotGrowTheMapAndEachEndsAtRest) {
  shards_ = 2;
  bytes_per_slot_ = 30'000;
  Form(8);
  SwitchOn();
  const size_t first_tablets = map().tablets().size();
  for (size_t shift = 0; shift < 8; ++shift) {
    const SlotRange hot = PartOf(PartOf(kAllSlots, shift * 3 % 8, 8), 0, 1 + shift % 4 * 6);
    requests_ = [=](Slot slot) { return 10 + (hot.Contains(slot) ? 160'000 / hot.Size() : 0); };
    Run(30s);
    EXPECT_LT(PeakRequests(), 1.2);
    Run(10s);
    ExpectRest();
    EXPECT_LE(map().tablets().size(), 2 * first_tablets);
  }
}

TEST_F(Balance, AHotRangeIsSpreadWithinTheBoundOnPeers) {
  bytes_per_slot_ = 30'000;
  Form(30);
  SwitchOn();
  for (const Slot hot : {1000, 9000, 5000, 14000}) {
    requests_ = [=](Slot slot) { return slot >= hot && slot < hot + 400 ? 410 : 10; };
    Run(30s);
    EXPECT_LT(PeakRequests(), 1.2);
    Run(30s);
    EXPECT_LE(MostPeers(), kPeersMax);
  }
  Run(60s);
  EXPECT_LT(PeakMemory(), 1.25);
  ExpectRest();
}

TEST_F(Balance, ANewServerAmongManyTakesItsShareWithinTheBoundOnPeers) {
  bytes_per_slot_ = 30'000;
  Form(60);
  SwitchOn();
  AddServer("new");
  Run(20s);
  EXPECT_LE(MostPeers(), kPeersMax);
  EXPECT_GT(StatusOf("new").memory_used, 0.8 * kCopies * kSlotCount * bytes_per_slot_ / 61);
  ExpectRest();
}

// Going through the slots in order, so many times.
class BulkLoad : public Balance, public WithParamInterface<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Passes, BulkLoad, Values(1, 4, 20));

TEST_P(BulkLoad, IsNotChased) {
  constexpr uint32_t kSeconds = 64;
  uint32_t visits = 0;
  records_ = [&](Slot slot) {
    return (visits + kSlotCount - 1 - slot) / kSlotCount * kRecordsPerSlot / GetParam();
  };
  bytes_per_slot_ = 100'000;
  Form(12);
  SwitchOn();
  const MapVersion version = map().version();
  for (uint32_t second = 0; second < kSeconds; ++second) {
    visits += kSlotCount * GetParam() / kSeconds;
    Run(1s);
  }
  Run(10s);
  EXPECT_EQ(map().version(), version);
}

TEST_F(Balance, ANewServerTakesItsShareWhileTheDataGrows) {
  uint32_t records = 0;
  records_ = [&](Slot) { return records; };
  Form(4);
  SwitchOn();
  AddServer("new");
  for (; records < kRecordsPerSlot; records += kRecordsPerSlot / 20) Run(1s);
  EXPECT_LT(PeakMemory(), 1.1);
}

TEST_F(Balance, ADrainSpreadsWhatItsServerOwned) {
  shards_ = 4;
  requests_ = [](Slot) { return 5; };
  Form(6);
  ASSERT_TRUE(Drain("s1").ok());
  Run(30s);
  EXPECT_LT(PeakRequests(), 1.1);
}

TEST_F(Balance, DoesNotFollowABurstThatIsOver) {
  Form(5);
  SwitchOn();
  requests_ = [](Slot slot) { return slot < 500 ? 1000 : 0; };
  Run(2s);
  requests_ = [](Slot) { return 0; };
  ExpectRest();
}

TEST_F(Balance, HandsOverToBackupsRatherThanCopy) {
  Form(5);
  SwitchOn();
  const SlotRange warm = TabletAt(0).slots;
  requests_ = [=](Slot slot) { return warm.Contains(slot) ? 20 : 10; };
  Run(20s);
  EXPECT_LT(PeakRequests(), 1.1);
  EXPECT_EQ(slots_copied_, 0);
}

TEST_F(Balance, RelievesOneHotShardOfAServerThatIsNotHot) {
  shards_ = 8;
  Form(5);
  SwitchOn();
  const SlotRange hot = TabletAt(0).slots;
  requests_ = [=](Slot slot) { return hot.Contains(slot) ? 40 : 10; };
  Run(20s);
  EXPECT_LT(PeakWork().shard, 1.12);
  ExpectRest();
}

TEST_F(Balance, AHotRangesWritesAreSpreadAtItsBackupsToo) {
  shards_ = 2;
  bytes_per_slot_ = 30'000;
  Form(12);
  SwitchOn();
  overwrites_ = [](Slot slot) { return slot < 800 ? 200 : 10; };
  Run(60s);
  EXPECT_LT(PeakWork().server, 1.15);
  ExpectRest();
}

TEST_F(Balance, NoServerFillsItsShareOfAHotRangeByBackingItUp) {
  shards_ = 2;
  Form(5);
  SwitchOn();
  requests_ = overwrites_ = [](Slot slot) { return slot >= 100 && slot < 200 ? 100 : 0; };
  Run(40s);
  EXPECT_LT(PeakRequests(), 1.2);
  ExpectRest();
}

TEST_F(Balance, MovesTheOtherSlotsAwayFromOneHotKeyAndDoesNotChaseIt) {
  Form(5);
  SwitchOn();
  const Nodes members = map().FindTablet(77)->members;
  requests_ = [](Slot slot) { return slot == 77 ? 100000 : 1; };
  EXPECT_FALSE(RunUntil([&] { return map().FindTablet(77)->members != members; }, 20s));
  EXPECT_LT(StatusOf(TabletAt(77).owner).slots_owned, 100);
  ExpectRest();
}

TEST_F(Balance, LeavesAnOperatorsRangeAloneForTenMinutes) {
  Form(3);
  SwitchOn();
  EndOf(*StartMove({kAllSlots, "s1"}));
  Run(9min);
  EXPECT_EQ(StatusOf("s1").slots_owned, kSlotCount);
  Run(90s);
  EXPECT_LT(PeakSlots(), 1.1);
}

TEST_F(Balance, GrowsAndDrainsBackCopyingLittleMoreThanItMust) {
  requests_ = [](Slot) { return 5; };
  Form(5);
  SwitchOn();
  const std::vector<std::string> added = {"n1", "n2", "n3", "n4", "n5"};
  for (const std::string& name : added) AddServer(name);
  Run(30s);
  const double least = kCopies * kSlotCount / 2.0;
  EXPECT_LT(PeakMemory(), 1.1);
  EXPECT_LT(PeakRequests(), 1.1);
  EXPECT_LT(std::exchange(slots_copied_, 0), 1.1 * least);

  for (const std::string& name : added) ASSERT_TRUE(Drain(name).ok());
  Run(30s);
  for (const std::string& name : added) EXPECT_EQ(StatusOf(name).copies, 0);
  EXPECT_LT(PeakMemory(), 1.15);
  EXPECT_LT(PeakRequests(), 1.15);
  EXPECT_LT(slots_copied_, 1.2 * least);
}

TEST_F(Balance, ADryRunChangesNothingAndARealOneWorksWithTheBalancerOff) {
  Form(4);
  AddServer("new");
  Run(5s);
  const auto rebalance = [&](bool dry_run) {
    return *Ask<std::vector<PlannedMove>>([&](auto reply) { admin().Rebalance(dry_run, reply); });
  };
  EXPECT_THAT(rebalance(true), Contains(Field(&PlannedMove::reason, HasSubstr("new holds 0.00"))));
  ExpectRest();
  rebalance(false);
  Run(15s);
  EXPECT_LT(PeakMemory(), 1.1);
  EXPECT_LT(PeakSlots(), 1.1);
  EXPECT_THAT(rebalance(true), IsEmpty());
}

// Each server serves a share of its requests that changes every second, as on starved cores.
// See journal/bugs/bug-recoveries-and-rebalancing-crawl-on-starved-cores.md.
TEST_F(Balance, ARebalanceEndsThoughServersAreStarvedInTurn) {
  Form(5);
  std::mt19937 random(1);
  std::map<ServerId, uint32_t> served;
  requests_ = [&](Slot slot) { return served[map().FindTablet(slot)->Owner().server]; };
  // Returns how many rounds `gimbal rebalance` takes.
  const auto rebalance = [&](uint32_t least, uint32_t most) {
    const auto run_a_second = [&] {
      for (const auto& [id, server] : servers_) served[id] = least + random() % (most - least + 1);
      Run(1s);
    };
    const auto order = [&](auto reply) { admin().Rebalance(/*dry_run=*/false, reply); };
    for (int i = 0; i < 20; ++i) run_a_second();
    int rounds = 0;
    for (; rounds < 100 && !Ask<std::vector<PlannedMove>>(order)->empty(); ++rounds) run_a_second();
    return rounds;
  };
  EXPECT_LT(rebalance(6, 6), 5);
  EXPECT_LT(rebalance(2, 10), 5);
}

TEST_F(Balance, YieldsToRepair) {
  Form(5);
  SwitchOn();
  for (auto& [id, server] : servers_) server.fills = false;
  server("s1").running = false;
  Run(1s);
  AddServer("new");
  ExpectRest();
}

TEST_F(Balance, ADrainOutlastsAPauseAndACoordinatorAndCanBeCancelled) {
  Form(5, 2);
  ASSERT_TRUE(Drain("s1").ok());
  Active()->running = server("s1").running = false;
  Run(2s);
  server("s1").running = true;
  Run(1s);
  EXPECT_EQ(StatusOf("s1").info.state, ServerState::kDraining);
  ASSERT_TRUE(Call([&](auto done) { admin().CancelDrain("s1", done); }).ok());
  SwitchOn();
  Run(20s);
  EXPECT_LT(PeakMemory(), 1.1);
}

TEST_F(Balance, ADrainThatCannotFitIsRefused) {
  memory_budget_ = kSlotCount * bytes_per_slot_;
  Form(4);
  EXPECT_THAT(Drain("s1").ToString(), HasSubstr("memory"));
  server("s4").running = false;
  Run(1s);
  EXPECT_THAT(Drain("s1").ToString(), HasSubstr("three servers"));
  EXPECT_EQ(StatusOf("s1").info.state, ServerState::kUp);
}

TEST_F(Balance, CopiesAreInThreeZonesAgainAfterOneReturns) {
  zones_ = 3;
  Form(7);
  SwitchOn();
  EXPECT_TRUE(ZonesAreApart());
  for (auto& [id, server] : servers_) server.running = server.info.zone != "z0";
  Run(2s);
  EXPECT_TRUE(Healthy());
  for (auto& [id, server] : servers_) server.running = true;
  Run(30s);
  EXPECT_TRUE(ZonesAreApart());
  ExpectRest();
}

}  // namespace
}  // namespace gimbal::coordination
