#include "client/routing/hedging.h"

#include <gtest/gtest.h>

namespace gimbal::client {
namespace {

TEST(Hedging, WaitsLongerOnlyWhenMostAnswersAreSlow) {
  Hedging hedging(0.05);
  for (int i = 0; i < 1000; ++i) hedging.NoteAnswer(i % 3 == 0 ? 8ms : 100us);
  EXPECT_LE(hedging.delay(), 3ms);
  for (int i = 0; i < 1000; ++i) hedging.NoteAnswer(8ms);
  EXPECT_GT(hedging.delay(), 7ms);
  for (int i = 0; i < 200; ++i) hedging.NoteAnswer(100us);
  EXPECT_LE(hedging.delay(), 3ms);
}

TEST(Hedging, FindsThe99thPercentileAndKeepsToItsShare) {
  Hedging hedging(0.05);
  int hedges = 0;
  for (int i = 0; i < 100'000; ++i) {
    hedging.NoteAnswer(i * 617 % 1000 * 2us);
    hedges += hedging.TakeCredit();
  }
  EXPECT_NEAR(hedging.delay() / 1us, 1980, 200);
  EXPECT_NEAR(hedges, 5000, 110);
}

}  // namespace
}  // namespace gimbal::client
