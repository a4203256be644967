#include "base/latency_counts.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

TEST(LatencyCounts, QuantilesFallInsideTheirBuckets) {
  LatencyCounts counts;
  EXPECT_EQ(counts.Quantile(0.99), 0ns);
  counts.Record(100us, 90);
  counts.Record(4ms, 9);
  counts.Record(1h);
  EXPECT_EQ(counts.Quantile(0.45), 80us);
  EXPECT_EQ(counts.Quantile(0.945), 4ms);
  EXPECT_EQ(counts.Quantile(1), 2s);
}

TEST(LatencyCounts, DifferencesAddUpAgain) {
  LatencyCounts earlier;
  earlier.Record(1ms, 3);
  LatencyCounts later = earlier;
  later.Record(20us, 2);

  const LatencyCounts recent = later.Since(earlier);
  EXPECT_EQ(recent.Count(), 2);
  EXPECT_EQ(recent.sum(), 40us);
  earlier.Add(recent);
  EXPECT_EQ(earlier.Fields(), later.Fields());
}

}  // namespace
}  // namespace gimbal
