// A move that a fault has set back: what it waits for, and what ends it.

#include <gmock/gmock.h>

#include "coordinator/tests/rig.h"

namespace gimbal::coordination {
namespace {

using namespace testing;

// The move's target has crashed, and the repair has ended.
class WaitingMove : public Rig {
 protected:
  static constexpr SlotRange kRange{100, 199};

  void SetUp() override {
    Form(6, 2);
    target_ = Outsider(100);
    server(target_).fills = false;
    id_ = *StartMove({.slots = kRange, .to = target_, .waves = 4});
    Run(200ms);
    Kill(target_);
    Run(1s);
    ASSERT_TRUE(Heals());
  }

  OperationStatus Progress() { return *admin().MoveProgress(id_); }
  void ExpectItStaysAway() {
    AddServer(target_);
    Run(5s);
    EXPECT_EQ(StatusOf(target_).slots_owned, 0);
  }

  std::string target_;
  OperationId id_{};
};

TEST_F(WaitingMove, SaysWhyEvenOnceItsTargetIsForgottenAndGoesOnInItsWaves) {
  Run(11min);
  EXPECT_EQ(Progress().phase, Phase::kWaiting);
  EXPECT_EQ(Progress().waits_for, target_ + " is down");
  EXPECT_EQ(Progress().waves_done, 0);
  EXPECT_EQ(Progress().bytes_total - Progress().filled.bytes, kRange.Size() * bytes_per_slot_);

  AddServer(target_).fills = false;
  Run(1s);
  EXPECT_EQ(StatusOf(target_).slots_owned, kRange.Size() / 4);
  EXPECT_EQ(Progress().waits_for, "");
  server(target_).fills = true;
  EXPECT_EQ(EndOf(id_).state, OperationState::kDone);
  EXPECT_EQ(EndOf(id_).waves_done, 4);
  EXPECT_EQ(StatusOf(target_).slots_owned, kRange.Size());
}

TEST_F(WaitingMove, SaysSoIfItsTargetComesBackTooSmall) {
  memory_budget_ = 10 * bytes_per_slot_;
  ExpectItStaysAway();
  EXPECT_THAT(Progress().waits_for, HasSubstr("too full"));
}

TEST_F(WaitingMove, CanBeCancelled) {
  ASSERT_TRUE(Call([&](auto done) { admin().CancelMove(id_, done); }).ok());
  EXPECT_EQ(EndOf(id_).state, OperationState::kCancelled);
  ExpectItStaysAway();
}

TEST_F(WaitingMove, GoesBackIfItIsCancelledOnItsSecondAttempt) {
  const std::string owner = TabletAt(kRange.last).owner;
  ASSERT_TRUE(Call([&](auto done) { admin().AllowWaves(id_, 3, done); }).ok());
  AddServer(target_);
  ASSERT_TRUE(RunUntil([&] { return Progress().waves_done == 3 && Healthy(); }));
  ASSERT_TRUE(Call([&](auto done) { admin().CancelMove(id_, done); }).ok());
  EXPECT_EQ(EndOf(id_).state, OperationState::kCancelled);
  EXPECT_EQ(StatusOf(target_).copies, 0);
  EXPECT_EQ(TabletAt(kRange.first).owner, owner);
}

TEST_F(WaitingMove, YieldsToALaterOrderThatMovesNothing) {
  EXPECT_EQ(EndOf(*StartMove({{199, 199}, TabletAt(199).owner})).state, OperationState::kDone);
  EXPECT_EQ(EndOf(id_).state, OperationState::kOvertaken);
  ExpectItStaysAway();
}

TEST_F(WaitingMove, YieldsToADrainOfItsTarget) {
  ASSERT_TRUE(Call([&](auto done) { admin().AllowWaves(id_, 0, done); }).ok());
  AddServer(target_);
  Run(1s);
  ASSERT_TRUE(Call([&](auto done) { admin().Drain(target_, /*force=*/false, done); }).ok());
  EXPECT_EQ(EndOf(id_).state, OperationState::kOvertaken);
  EXPECT_EQ(EndOf(id_).why, target_ + " is draining");
}

TEST_F(WaitingMove, TriesATargetThatKeepsCrashingEverMoreRarely) {
  for (int crashes = 0; crashes < 30; ++crashes) {
    AddServer(target_).fills = false;
    Run(1s);
    Kill(target_);
    Run(1s);
  }
  EXPECT_THAT(marks_.count("move.resumed"), AllOf(Ge(4), Le(7)));
}

}  // namespace
}  // namespace gimbal::coordination
