#include <gmock/gmock.h>

#include <algorithm>
#include <set>

#include "coordinator/tests/rig.h"
#include "wire/timing.h"

namespace gimbal::coordination {
namespace {

using namespace testing;

// Five servers of one shard, each of which owns about 3,300 slots.
class Ways : public Rig {
 protected:
  static constexpr SlotRange kRange{0, 799};

  // Stock clients keep every server this busy, and the target never fills.
  void FormAtLoad(double load, size_t coordinators = 1) {
    bytes_per_slot_ = 50'000;
    clients_.reads_per_slot = 10;
    clients_.load_of_a_read = load / (10 * kSlotCount / 5.0);
    Form(5, coordinators);
    before_ = TabletAt(0);
    target_ = Outsider(0);
    server(target_).fills = false;
  }

  OperationId Start(Way way = Way::kAuto) {
    const OperationId id = *StartMove({.slots = kRange, .to = target_, .way = way});
    Run(50ms);
    return id;
  }

  OperationStatus Progress(OperationId id) { return *admin().MoveProgress(id); }

  std::set<std::string> Owners(SlotRange slots = kRange) {
    std::set<std::string> owners;
    for (const TabletStatus& tablet : admin().Status().tablets) {
      if (tablet.slots.Overlaps(slots)) owners.insert(tablet.owner);
    }
    return owners;
  }

  TabletStatus before_;
  std::string target_;
};

TEST_F(Ways, ASourceThatCanWaitKeepsTheRangeAndTheTabletMovesUntilTheEnd) {
  FormAtLoad(0.3);
  const OperationId id = Start(Way::kCopyFirst);
  Run(1s);
  EXPECT_EQ(Progress(id).way, Way::kCopyFirst);
  EXPECT_THAT(Owners(), ElementsAre(before_.owner));
  server(target_).fills = true;
  ASSERT_TRUE(RunUntil([&] { return TabletAt(0).state != TabletState::kMoving; }));
  EXPECT_EQ(TabletAt(0).owner, target_);
  EXPECT_EQ(TabletAt(0).backups, before_.backups);
}

TEST_F(Ways, AnOverloadedSourceSharesTheRangeAmongItsBackupsAtOnce) {
  FormAtLoad(0.5);
  server(before_.owner).load = 0.5;
  server(before_.owner).read_latency = 30ms;
  Run(1s);
  const OperationId id = Start(Way::kThroughBackups);
  EXPECT_EQ(Progress(id).way, Way::kThroughBackups);
  EXPECT_THAT(Owners(), UnorderedElementsAreArray(before_.backups));
}

TEST_F(Ways, TheBusierBackupGetsNothingIfTheOtherHasRoom) {
  FormAtLoad(0.5);
  server(before_.backups[0]).load = 0.3;
  Run(1s);
  Start(Way::kThroughBackups);
  EXPECT_THAT(Owners(), ElementsAre(before_.backups[1]));
}

TEST_F(Ways, AllTabletsPassToTheTargetInOneMap) {
  FormAtLoad(0.3);
  const SlotRange two_tablets{0, static_cast<Slot>(before_.slots.last + 1)};
  AddServer(target_ = "s6");
  Run(200ms);
  server(target_).never_fills = two_tablets.last;
  ASSERT_TRUE(StartMove({.slots = two_tablets, .to = target_, .way = Way::kCopyFirst}).ok());
  Run(1s);
  EXPECT_THAT(TabletAt(0).filling, IsEmpty());
  EXPECT_THAT(Owners(two_tablets), Not(Contains(target_)));
  server(target_).never_fills.reset();
  ASSERT_TRUE(RunUntil([&] { return Owners(two_tablets).contains(target_); }));
  EXPECT_THAT(Owners(two_tablets), ElementsAre(target_));
}

TEST_F(Ways, AMoveKeepsItsWayAndMeasuresLatencyAlsoUnderTheNextCoordinator) {
  FormAtLoad(0.5, 2);
  server(before_.owner).read_latency = 1ms;
  Run(1500ms);
  const OperationId id = Start(Way::kOwnershipFirst);
  Active()->running = false;
  server(target_).pull_latency = 5ms;
  Run(4s);
  EXPECT_THAT(Owners(), ElementsAre(target_));

  server(target_).fills = true;
  const OperationStatus move = EndOf(id);
  EXPECT_EQ(move.way, Way::kOwnershipFirst);
  EXPECT_NEAR(move.p99.before / 1us, 1000, 10);
  EXPECT_GT(move.p99.during, 5ms);
  EXPECT_NEAR(move.p99.after / 1us, 100, 1);
}

TEST_F(Ways, NewBackupsLeaveTheOldOnesToFallBackOn) {
  clients_.skip_filling = true;
  FormAtLoad(0.5);
  AddServer("s6");
  Run(1500ms);
  const OperationId id = *StartMove({.slots = kRange, .to = target_, .new_backups = true});
  Run(500ms);
  ASSERT_THAT(Owners(), ElementsAre(target_));
  ASSERT_TRUE(Call([&](auto done) { admin().SetWay(id, Way::kThroughBackups, done); }).ok());
  Run(250ms);
  EXPECT_THAT(Owners(), UnorderedElementsAreArray(before_.backups));
  server(target_).fills = true;
  ASSERT_TRUE(Heals());
  EXPECT_THAT(TabletAt(0).backups, Each(Not(AnyOfArray(before_.backups))));
}

TEST_F(Ways, ACapOutlastsAChangeOfWayButNotACancel) {
  FormAtLoad(0.5);
  const auto cap = [&] {
    uint64_t sum = 0;
    for (const Tablet& tablet : map().Overlapping(kRange)) sum += tablet.rate_max;
    return sum;
  };
  const OperationId id =
      *StartMove({.slots = kRange, .to = target_, .way = Way::kCopyFirst, .rate_max = 3000});
  Run(50ms);
  ASSERT_TRUE(Call([&](auto done) { admin().SetWay(id, Way::kThroughBackups, done); }).ok());
  ASSERT_THAT(Owners(), SizeIs(2));
  EXPECT_NEAR(cap(), 3000, 2);
  Run(50ms);
  ASSERT_TRUE(Call([&](auto done) { admin().CancelMove(id, done); }).ok());
  EXPECT_EQ(cap(), 0);
}

TEST_F(Ways, ACancelOutlivesItsCoordinatorAndCanBeRepeated) {
  FormAtLoad(0.3, 2);
  const OperationId id = Start(Way::kOwnershipFirst);
  server(before_.owner).fills = false;
  ASSERT_TRUE(Call([&](auto done) { admin().CancelMove(id, done); }).ok());
  Active()->running = false;
  Run(2s);
  EXPECT_THAT(Owners(), Each(AnyOfArray(before_.backups)));
  EXPECT_EQ(Progress(id).state, OperationState::kRunning);
  EXPECT_TRUE(Call([&](auto done) { admin().CancelMove(id, done); }).ok());

  server(before_.owner).fills = true;
  EXPECT_EQ(EndOf(id).state, OperationState::kCancelled);
  EXPECT_THAT(Owners(), ElementsAre(before_.owner));
  EXPECT_EQ(TabletAt(0).backups, before_.backups);
}

TEST_F(Ways, AMoveThatHasEndedCannotBeCancelledOrSteered) {
  FormAtLoad(0.3);
  server(target_).fills = true;
  const OperationId id = Start();
  ASSERT_EQ(EndOf(id).state, OperationState::kDone);
  EXPECT_FALSE(Call([&](auto done) { admin().CancelMove(id, done); }).ok());
  EXPECT_FALSE(Call([&](auto done) { admin().SetWay(id, Way::kCopyFirst, done); }).ok());
  EXPECT_EQ(Progress(id).state, OperationState::kDone);
}

}  // namespace
}  // namespace gimbal::coordination
