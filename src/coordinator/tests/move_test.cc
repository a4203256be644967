#include <gmock/gmock.h>

#include <algorithm>

#include "coordinator/tests/rig.h"

namespace gimbal::coordination {
namespace {

using namespace testing;

class Move : public Rig {
 protected:
  static constexpr SlotRange kRange{100, 199};

  std::string Refusal(const MoveRequest& request) {
    const MapVersion version = map().version();
    const absl::Status status = StartMove(request).status();
    EXPECT_EQ(map().version(), version);
    return status.ToString();
  }
};

TEST_F(Move, SplitsHandsOverAtOnceAndEndsWhenTheSourceHasFreed) {
  Form(5);
  const TabletStatus old = TabletAt(100);
  const std::string target = Outsider(100);
  server(target).fills = false;
  server(old.owner).freeing = true;
  const OperationId id = *StartMove({kRange, target});
  Run(100ms);
  EXPECT_EQ(TabletAt(100).slots, kRange);
  EXPECT_EQ(TabletAt(100).owner, target);
  EXPECT_EQ(TabletAt(100).backups, old.backups);
  EXPECT_THAT(TabletAt(100).donors, ElementsAre(old.owner));
  EXPECT_EQ(TabletAt(100).state, TabletState::kMoving);
  EXPECT_EQ(TabletAt(99).owner, old.owner);
  EXPECT_EQ(TabletAt(200).state, TabletState::kOk);
  EXPECT_TRUE(admin().MoveProgress(id)->handed_over);
  EXPECT_EQ(admin().MoveProgress(id)->bytes_total, 100 * bytes_per_slot_);

  server(target).fills = true;
  Run(1s);
  EXPECT_EQ(admin().MoveProgress(id)->state, OperationState::kRunning);
  server(old.owner).freeing = false;
  EXPECT_EQ(EndOf(id).state, OperationState::kDone);
  EXPECT_EQ(EndOf(id).why, "");
  EXPECT_EQ(EndOf(id).filled.bytes, 100 * bytes_per_slot_);
}

TEST_F(Move, EndsThoughTheSourceIsTooBusyToFreeAndSaysSo) {
  Form(5);
  const std::string source = TabletAt(100).owner;
  server(source).freeing = true;
  const OperationId id = *StartMove({kRange, Outsider(100)});
  Run(4s);
  EXPECT_EQ(admin().MoveProgress(id)->state, OperationState::kRunning);
  Run(4s);
  EXPECT_EQ(admin().MoveProgress(id)->state, OperationState::kDone);

  const std::string why = source + " had not yet given all the memory back";
  EXPECT_EQ(admin().MoveProgress(id)->why, why);
  EXPECT_THAT(Active()->coordinator->EventsAfter(0), Contains(Field(&Event::text, EndsWith(why))));
}

TEST_F(Move, WaitsTwoSecondsLongerForEachGigabyteToBeFreed) {
  bytes_per_slot_ = 100'000'000;
  memory_budget_ = kSlotCount * bytes_per_slot_;
  Form(5);
  server(TabletAt(100).owner).freeing = true;
  const OperationId id = *StartMove({kRange, Outsider(100)});
  Run(24s);
  EXPECT_EQ(admin().MoveProgress(id)->state, OperationState::kRunning);
  Run(2s);
  EXPECT_EQ(admin().MoveProgress(id)->state, OperationState::kDone);
}

TEST_F(Move, ToABackupCopiesNothing) {
  Form(5);
  const TabletStatus old = TabletAt(100);
  EXPECT_EQ(EndOf(*StartMove({kRange, old.backups[1]})).filled.bytes, 0);
  EXPECT_THAT(TabletAt(100).backups, UnorderedElementsAre(old.owner, old.backups[0]));
}

TEST_F(Move, NewBackupsReplacesAllThreeAndSharesTheRate) {
  Form(6);
  for (auto& [id, server] : servers_) server.fills = false;
  ASSERT_TRUE(StartMove({.slots = kRange,
                         .to = Outsider(100),
                         .new_backups = true,
                         .way = Way::kOwnershipFirst,
                         .rate_max = 3000})
                  .ok());
  EXPECT_THAT(TabletAt(100).filling, SizeIs(3));
  EXPECT_THAT(TabletAt(100).donors, SizeIs(3));
  EXPECT_NEAR(map().FindTablet(100)->rate_max, 1000, 1);

  for (const std::string& backup : TabletAt(100).backups) server(backup).fills = true;
  Run(500ms);
  EXPECT_NEAR(map().FindTablet(100)->rate_max, 3000, 1);
}

TEST_F(Move, CopyFirstHandsOverOnlyWhenTheTargetIsComplete) {
  Form(5);
  const TabletStatus old = TabletAt(100);
  const std::string target = Outsider(100);
  server(target).fills = false;
  const OperationId id = *StartMove({.slots = kRange, .to = target, .way = Way::kCopyFirst});
  Run(1s);
  EXPECT_EQ(TabletAt(100).owner, old.owner);
  EXPECT_THAT(TabletAt(100).backups, Contains(target));
  server(target).fills = true;
  EXPECT_EQ(EndOf(id).filled.bytes, 100 * bytes_per_slot_);
  EXPECT_EQ(TabletAt(100).owner, target);
  EXPECT_EQ(TabletAt(100).backups, old.backups);
}

TEST_F(Move, SpreadsOverTheTargetsShards) {
  shards_ = 4;
  Form(5);
  EndOf(*StartMove({kRange, Outsider(100)}));
  std::set<NodeId> owners;
  for (const Tablet& tablet : map().Overlapping(kRange)) owners.insert(tablet.Owner());
  EXPECT_THAT(owners, SizeIs(4));
}

TEST_F(Move, IntoABackupsZoneReplacesThatBackup) {
  zones_ = 3;
  Form(6);
  const TabletStatus old = TabletAt(100);
  const std::string target = Outsider(100, 1);
  ASSERT_EQ(server(target).info.zone, server(old.backups[0]).info.zone);
  EndOf(*StartMove({kRange, target}));
  EXPECT_THAT(TabletAt(100).backups, UnorderedElementsAre(old.owner, old.backups[1]));
}

TEST_F(Move, ThereAndBackBeforeTheFirstHasFinishedAndThenTheTabletIsWholeAgain) {
  Form(5);
  const TabletStatus old = TabletAt(100);
  const std::string target = Outsider(100);
  server(target).fills = server(old.owner).fills = false;
  const OperationId there = *StartMove({kRange, target});
  const OperationId back = *StartMove({kRange, old.owner});
  EXPECT_TRUE(marks_.contains("coordinator.move_waited"));
  EXPECT_THAT(TabletAt(100).filling, ElementsAre(old.owner));
  EXPECT_THAT(TabletAt(100).donors, UnorderedElementsAre(old.owner, target));

  server(old.owner).fills = true;
  EXPECT_EQ(EndOf(back).state, OperationState::kDone);
  EXPECT_EQ(EndOf(there).state, OperationState::kOvertaken);
  EXPECT_THAT(EndOf(there).why, HasSubstr("a later move"));
  EXPECT_TRUE(RunUntil([&] { return TabletAt(100).slots == old.slots; }, 15s));
  EXPECT_EQ(TabletAt(100).epoch, Epoch{4});
}

TEST_F(Move, WaitsForATargetThatHasDied) {
  Form(5);
  const std::string target = Outsider(100);
  server(target).fills = false;
  const OperationId id = *StartMove({kRange, target});
  Run(200ms);
  server(target).running = false;
  Run(1s);
  EXPECT_TRUE(Heals());
  EXPECT_EQ(admin().MoveProgress(id)->state, OperationState::kRunning);
  EXPECT_EQ(admin().MoveProgress(id)->waits_for, target + " is down");
  server(target).running = server(target).fills = true;
  EXPECT_EQ(EndOf(id).state, OperationState::kDone);
  EXPECT_EQ(TabletAt(100).owner, target);
}

TEST_F(Move, ThatWasRepeatedWaitsToo) {
  Form(5);
  const std::string target = Outsider(100);
  server(target).fills = false;
  const OperationId first = *StartMove({kRange, target});
  const OperationId second = *StartMove({kRange, target});
  Kill(target);
  Run(1s);
  for (const OperationId id : {first, second}) {
    EXPECT_EQ(admin().MoveProgress(id)->waits_for, target + " is down");
  }
  AddServer(target);
  ASSERT_TRUE(RunUntil([&] { return TabletAt(100).owner == target; }));
  EXPECT_EQ(TabletAt(100).operation, second);
  for (const OperationId id : {first, second}) EXPECT_EQ(EndOf(id).state, OperationState::kDone);
}

TEST_F(Move, IsNotDoneIfItsRepeatIsCancelledBeforeTheHandover) {
  Form(5);
  const MoveRequest request{.slots = kRange, .to = Outsider(100), .way = Way::kCopyFirst};
  server(request.to).fills = false;
  const OperationId first = *StartMove(request);
  const OperationId second = *StartMove(request);
  ASSERT_TRUE(Call([&](auto done) { admin().CancelMove(second, done); }).ok());
  EXPECT_EQ(EndOf(second).state, OperationState::kCancelled);
  EXPECT_EQ(EndOf(first).state, OperationState::kOvertaken);
}

TEST_F(Move, AnEarlierTargetThatIsIncompleteDoesNotCountAsACopy) {
  Form(6);
  const std::string source = TabletAt(100).owner;
  const std::string first = Outsider(100);
  const std::string second = Outsider(100, 1);
  server(first).fills = server(second).fills = false;
  ASSERT_TRUE(StartMove({kRange, first}).ok());
  ASSERT_TRUE(StartMove({kRange, second}).ok());
  Run(200ms);
  EXPECT_EQ(TabletAt(100).copies_missing, 0);
  Kill(source);
  Run(1s);
  ASSERT_THAT(TabletAt(100).donors, UnorderedElementsAre(source, first));
  EXPECT_EQ(TabletAt(100).copies_missing, 1);
}

TEST_F(Move, OutlivesItsCoordinatorAndItsSource) {
  Form(5, 2);
  const std::string target = Outsider(100);
  const std::string source = TabletAt(100).owner;
  server(target).fills = false;
  const OperationId id = *StartMove({kRange, target});
  Active()->running = server(source).running = false;
  Run(2s);
  server(target).fills = true;
  EXPECT_EQ(EndOf(id).state, OperationState::kDone);
  EXPECT_EQ(EndOf(id).filled.bytes, 100 * bytes_per_slot_);
}

// The handover of a merge carries the pending entries of every part, in one message.
TEST_F(Move, ItsSplitsAreMergedAFewAtATime) {
  Form(5);
  const std::string target = Outsider(kRange.first);
  const Slot last = kRange.first + 3 * kTabletsPerMergeMax;
  for (Slot slot = kRange.first; slot <= last; ++slot) {
    ASSERT_TRUE(StartMove({{slot, slot}, target}).ok());
  }
  size_t most_parts = 0;
  ASSERT_TRUE(RunUntil(
      [&] {
        for (const Tablet& tablet : map().tablets()) {
          most_parts = std::max(most_parts, tablet.history.size());
        }
        return map().FindTablet(kRange.first)->slots.last == last;
      },
      60s));
  EXPECT_EQ(most_parts, kTabletsPerMergeMax);
}

TEST_F(Move, IsRefusedWithTheReasonBeforeAnythingChanges) {
  Form(4);
  memory_budget_ = 50 * bytes_per_slot_;
  AddServer("small");
  AddServer("dead");
  Run(200ms);
  server("dead").running = false;
  Run(3s);
  EXPECT_THAT(Refusal({kRange, "nobody"}), HasSubstr("unknown server"));
  EXPECT_THAT(Refusal({kRange, "dead"}), HasSubstr("dead is down"));
  EXPECT_THAT(Refusal({kRange, "small"}), HasSubstr("too full"));
  EXPECT_THAT(Refusal({.slots = kRange, .to = "s4", .new_backups = true}),
              HasSubstr("six servers"));
  EXPECT_THAT(Refusal({{5, 4}, "s4"}), HasSubstr("slots"));
}

}  // namespace
}  // namespace gimbal::coordination
