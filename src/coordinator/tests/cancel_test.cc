// Cancelling a move that was repeated, sent on or overtaken.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "coordinator/decide/operations.h"
#include "coordinator/ledger/schema.h"
#include "coordinator/tests/rig.h"

namespace gimbal::coordination {
namespace {

using namespace testing;

class Cancels : public Rig {
 protected:
  static constexpr SlotRange kRange{100, 199};

  void SetUp() override {
    Form(6, 2);
    before_ = TabletAt(100);
    target_ = Outsider(100);
    other_ = Outsider(100, 1);
    server(target_).fills = server(other_).fills = false;
  }

  OperationId Start(SlotRange slots, const std::string& to, Way way = Way::kOwnershipFirst) {
    const OperationId id = *StartMove({.slots = slots, .to = to, .way = way, .rate_max = 3000});
    Run(200ms);
    return id;
  }

  absl::Status Cancel(OperationId id) {
    return Call([&](auto done) { admin().CancelMove(id, done); });
  }

  void ExpectBack(Slot slot) {
    EXPECT_EQ(TabletAt(slot).owner, before_.owner);
    EXPECT_THAT(TabletAt(slot).backups, UnorderedElementsAreArray(before_.backups));
    EXPECT_EQ(TabletAt(slot).state, TabletState::kOk);
  }

  static auto NamesMove(OperationId id) {
    return HasSubstr(fmt::format("gimbal cancel {}", static_cast<uint64_t>(id)));
  }

  // The next coordinator finds the move's record as an older one may have left it.
  void TakeOverWithoutTheLegsOf(OperationId id) {
    Active()->running = false;
    const Keys keys{CoordinatorConfig().key_prefix};
    std::string& note =
        stored_.at(keys.NoteKey(fmt::format("operation/{}", static_cast<uint64_t>(id))));
    Operation record = FromStored<Operation>(note).value();
    record.legs.clear();
    note = ToStored(record);
    Run(2s);
  }

  // A move of two tablets, of which a crash touches only the first.
  OperationId StartAndSetBack() {
    for (Slot slot = 0; slot < kSlotCount - 1; slot = TabletAt(slot).slots.last + 1) {
      const Slot last = TabletAt(slot).slots.last;
      const Nodes second = map().FindTablet(last + 1)->members;
      for (const std::string& backup : TabletAt(slot).backups) {
        const auto has = [&](const std::string& name) {
          return std::ranges::count(second, server(name).info.id, &NodeId::server) > 0;
        };
        if (has(backup) || has(target_) || backup == target_) continue;
        untouched_ = last + 1;
        before_ = TabletAt(untouched_);
        const OperationId id = Start({last, untouched_}, target_);
        Kill(backup);
        EXPECT_TRUE(RunUntil([&] { return map().FindTablet(last)->cause == Cause::kRepair; }));
        EXPECT_EQ(admin().MoveProgress(id)->state, OperationState::kRunning);
        EXPECT_EQ(TabletAt(untouched_).state, TabletState::kMoving);
        return id;
      }
    }
    ADD_FAILURE() << "no such tablets";
    return {};
  }

  TabletStatus before_;
  std::string target_;
  std::string other_;
  Slot untouched_ = 0;
};

TEST_F(Cancels, ARepeatGoesBackToWhereTheFirstMoveBeganWhateverTheirWays) {
  constexpr Way kWays[] = {Way::kOwnershipFirst, Way::kThroughBackups, Way::kCopyFirst};
  for (const Way first_way : kWays) {
    for (const Way way : kWays) {
      SCOPED_TRACE(fmt::format("{}, then {}", NameOf(first_way), NameOf(way)));
      const OperationId first = Start(kRange, target_, first_way);
      Start(kRange, target_, way);
      const OperationId last = Start(kRange, target_, way);
      EXPECT_THAT(Cancel(first).ToString(), NamesMove(last));
      ASSERT_TRUE(Cancel(last).ok());
      ASSERT_EQ(EndOf(last).state, OperationState::kCancelled);
      EXPECT_EQ(EndOf(first).state, OperationState::kOvertaken);
      ExpectBack(100);
    }
  }
}

// The source may still be redirecting a pipeline, and would run the rest of it first.
TEST_F(Cancels, SlotsThatHaveJustLeftStayAwayForAMoment) {
  for (const bool fills : {false, true}) {
    server(target_).fills = false;
    const OperationId id = Start(kRange, target_);
    ASSERT_EQ(TabletAt(100).owner, target_);
    ASSERT_TRUE(Cancel(id).ok());
    server(target_).fills = fills;
    Run(150ms);
    EXPECT_NE(TabletAt(100).owner, before_.owner);
    ASSERT_EQ(EndOf(id).state, OperationState::kCancelled);
    ExpectBack(100);
  }
}

TEST_F(Cancels, TheNextCoordinatorKnowsWhereARepeatCameFrom) {
  Start(kRange, target_);
  const OperationId repeat = Start(kRange, target_);
  Active()->running = false;
  Run(2s);
  ASSERT_TRUE(Cancel(repeat).ok());
  EXPECT_EQ(EndOf(repeat).state, OperationState::kCancelled);
  ExpectBack(100);
}

TEST_F(Cancels, AMoveThatWasPartlyRepeatedGoesBackInTwoSteps) {
  const OperationId first = Start(kRange, target_);
  const OperationId repeat = Start({150, 249}, target_);
  EXPECT_THAT(Cancel(first).ToString(), NamesMove(repeat));
  ASSERT_TRUE(Cancel(repeat).ok());
  ASSERT_TRUE(Cancel(first).ok());
  EXPECT_EQ(EndOf(repeat).state, OperationState::kCancelled);
  EXPECT_EQ(EndOf(first).state, OperationState::kCancelled);
  for (const Slot slot : {100, 150, 249}) ExpectBack(slot);
}

TEST_F(Cancels, ARefusalNamesAWayBackIfTheLaterMoveCannotBeCancelled) {
  const OperationId first = Start(kRange, target_);
  const OperationId repeat = Start({150, 199}, target_);
  TakeOverWithoutTheLegsOf(repeat);
  EXPECT_THAT(Cancel(repeat).ToString(), HasSubstr("`gimbal move`"));
  const std::string refusal = Cancel(first).ToString();
  EXPECT_THAT(refusal, Not(NamesMove(repeat)));
  EXPECT_THAT(refusal, HasSubstr(fmt::format("`gimbal move 150-199 --to {}`", before_.owner)));

  const OperationId back = Start({150, 199}, before_.owner);
  ASSERT_TRUE(Cancel(first).ok());
  server(target_).fills = true;
  EXPECT_EQ(EndOf(back).state, OperationState::kDone);
  EXPECT_EQ(EndOf(first).state, OperationState::kCancelled);
  ExpectBack(100);
  EXPECT_EQ(TabletAt(150).owner, before_.owner);
}

TEST_F(Cancels, AMoveThatWasSentOnNamesTheLaterOneAndIsNotDone) {
  const OperationId first = Start(kRange, target_);
  const OperationId later = Start(kRange, other_);
  EXPECT_THAT(Cancel(first).ToString(), NamesMove(later));
  server(other_).fills = true;
  EXPECT_EQ(EndOf(later).state, OperationState::kDone);
  EXPECT_EQ(EndOf(first).state, OperationState::kOvertaken);
}

TEST_F(Cancels, ACancelDoesNotWaitForWhatALaterMoveHasTaken) {
  const OperationId first = Start(kRange, target_);
  const OperationId later = Start({150, 199}, other_);
  ASSERT_TRUE(Cancel(first).ok());
  EXPECT_EQ(EndOf(first).state, OperationState::kCancelled);
  ExpectBack(100);
  EXPECT_EQ(TabletAt(150).state, TabletState::kMoving);
  server(other_).fills = true;
  EXPECT_EQ(EndOf(later).state, OperationState::kDone);
}

TEST_F(Cancels, ACancelEndsWhenALaterMoveTakesItsSlotsToTheTargetAgain) {
  const OperationId first = Start(kRange, target_);
  server(before_.owner).fills = false;
  ASSERT_TRUE(Cancel(first).ok());
  Run(200ms);
  Start(kRange, target_);
  EXPECT_EQ(EndOf(first).state, OperationState::kOvertaken);
}

TEST_F(Cancels, ARepeatedMoveThatArrivesIsDoneTwice) {
  const OperationId first = Start(kRange, target_);
  const OperationId repeat = Start(kRange, target_);
  server(target_).fills = true;
  EXPECT_EQ(EndOf(repeat).state, OperationState::kDone);
  EXPECT_EQ(EndOf(first).state, OperationState::kDone);
}

TEST_F(Cancels, OneThatARepeatUndoesDoesNotSayThatTheSlotsAreBack) {
  const OperationId first = Start(kRange, target_);
  server(before_.owner).fills = false;
  ASSERT_TRUE(Cancel(first).ok());
  Run(200ms);
  const OperationId repeat = Start(kRange, target_);
  server(target_).fills = server(before_.owner).fills = true;
  EXPECT_EQ(EndOf(repeat).state, OperationState::kDone);
  EXPECT_EQ(EndOf(first).state, OperationState::kOvertaken);
}

TEST_F(Cancels, WhatGoesOnOfAMoveThatWasSetBackGoesBackEvenMuchLater) {
  const OperationId id = StartAndSetBack();
  // The newest record is kept in any case.
  EndOf(*StartMove({{16383, 16383}, TabletAt(16383).owner}));
  Run(11min);
  Active()->running = false;
  Run(2s);
  ASSERT_TRUE(Cancel(id).ok());
  EXPECT_EQ(EndOf(id).state, OperationState::kCancelled);
  EXPECT_THAT(EndOf(id).why, HasSubstr("is down"));
  ExpectBack(untouched_);
}

TEST_F(Cancels, ARepeatOfAMoveThatWasSetBackGoesBack) {
  StartAndSetBack();
  const OperationId repeat = Start({untouched_, untouched_}, target_);
  ASSERT_TRUE(Cancel(repeat).ok());
  EXPECT_EQ(EndOf(repeat).state, OperationState::kCancelled);
  ExpectBack(untouched_);
}

TEST_F(Cancels, OneThatWasOvertakenDoesNotTurnRoundWhenItIsGivenAgain) {
  const OperationId id = Start(kRange, target_);
  server(before_.owner).fills = false;
  ASSERT_TRUE(Cancel(id).ok());
  Run(200ms);
  Start({100, 109}, other_);
  ASSERT_EQ(EndOf(id).state, OperationState::kOvertaken);
  ASSERT_TRUE(Cancel(id).ok());
  server(before_.owner).fills = true;
  EXPECT_EQ(EndOf(id).state, OperationState::kCancelled);
  ExpectBack(199);
}

}  // namespace
}  // namespace gimbal::coordination
