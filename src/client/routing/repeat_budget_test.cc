#include "client/routing/repeat_budget.h"

#include <gtest/gtest.h>

namespace gimbal::client {
namespace {

int TakeAll(RepeatBudget& budget, bool (RepeatBudget::*take)()) {
  int taken = 0;
  while ((budget.*take)()) ++taken;
  return taken;
}

TEST(RepeatBudget, SecondAttemptsShareItAndLeaveSomeForTheMap) {
  RepeatBudget budget(0.05);
  EXPECT_GE(TakeAll(budget, &RepeatBudget::TakeForEvacuation), 40) << "a whole auction";
  EXPECT_FALSE(budget.TakeForHedge());
  EXPECT_GE(TakeAll(budget, &RepeatBudget::TakeForRetry), 10);
  EXPECT_TRUE(budget.IsSpent());
}

TEST(RepeatBudget, RunsDryWhileAFifthOfTheReadsAreLateAndFillsAgain) {
  RepeatBudget budget(0.05);
  for (int i = 0; i < 2000; ++i) i % 5 == 0 ? budget.NoteLate() : budget.NoteTimely();
  EXPECT_TRUE(budget.IsSpent());
  for (int i = 0; i < 2000; ++i) i % 100 == 0 ? budget.NoteLate() : budget.NoteTimely();
  EXPECT_GE(TakeAll(budget, &RepeatBudget::TakeForHedge), 40);
}

TEST(RepeatBudget, AShareOfZeroStopsOnlyHedges) {
  RepeatBudget budget(0);
  EXPECT_FALSE(budget.TakeForHedge());
  TakeAll(budget, &RepeatBudget::TakeForRetry);
  for (int i = 0; i < 2000; ++i) budget.NoteTimely();
  EXPECT_FALSE(budget.TakeForHedge());
  EXPECT_TRUE(budget.TakeForEvacuation());
}

}  // namespace
}  // namespace gimbal::client
