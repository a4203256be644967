#include "base/histogram.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

TEST(Histogram, QuantilesOfMergedHalvesAreWithinOnePercent) {
  Histogram halves[2];
  for (int i = 1; i <= 100'000; ++i) halves[i > 50'000].Record(i * 1us);
  halves[0].Merge(halves[1]);
  for (const double fraction : {0.01, 0.5, 0.99, 0.999}) {
    EXPECT_NEAR(halves[0].Quantile(fraction) / 1.0us, fraction * 100'000, fraction * 1000);
  }
  EXPECT_EQ(halves[0].Quantile(1), 100ms);
}

TEST(Histogram, WhatNeverFinishedRanksLast) {
  Histogram histogram;
  EXPECT_EQ(histogram.Quantile(0.99), 0ns);
  for (int i = 0; i < 100; ++i) histogram.Record(i < 98 ? 1ms : Histogram::kForever);
  EXPECT_EQ(histogram.Quantile(0.98), 1ms);
  EXPECT_EQ(histogram.Quantile(0.99), Histogram::kForever);
  EXPECT_EQ(histogram.max(), Histogram::kForever);
  EXPECT_EQ(histogram.finite_max(), 1ms);
}

}  // namespace
}  // namespace gimbal
