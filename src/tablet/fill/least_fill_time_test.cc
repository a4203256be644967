#include "tablet/fill/least_fill_time.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

Duration LeastTimeOf(uint64_t megabytes, Cause cause) {
  Tablet tablet;
  tablet.slots = {0, 63};
  tablet.cause = cause;
  tablet.bytes_expected = megabytes * 1'000'000;
  return LeastFillTime(tablet);
}

TEST(LeastFillTime, AStallOfTenMillisecondsIsUnderAHundredthOfAnOperatorsMove) {
  EXPECT_GT(LeastTimeOf(100, Cause::kOperator), 100 * 10ms);
}

TEST(LeastFillTime, SlowsNeitherATrifleNorALargeTabletNorEachStepOfADrain) {
  EXPECT_LE(LeastTimeOf(1, Cause::kOperator), 20ms);
  EXPECT_LE(LeastTimeOf(20'000, Cause::kOperator), 2s);
  EXPECT_LE(LeastTimeOf(100, Cause::kDrain), 200ms);
}

}  // namespace
}  // namespace gimbal
