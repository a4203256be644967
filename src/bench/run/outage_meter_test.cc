#include "bench/run/outage_meter.h"

#include <gtest/gtest.h>

namespace gimbal::bench {
namespace {

TEST(OutageMeter, CountsFromTheFirstUnservedRequestThroughFailures) {
  OutageMeter meter;
  const Instant start{100s};
  meter.NoteAsked(1, start);
  meter.NoteAsked(9000, start + 1s);
  EXPECT_EQ(meter.NoteFinished(9000, true, start + 2s), 1s);
  EXPECT_EQ(meter.NoteFinished(1, false, start + 3s), 3s);
  meter.NoteAsked(2, start + 4s);
  meter.NoteAsked(3, start + 4s);
  EXPECT_EQ(meter.NoteFinished(2, true, start + 5s), 5s);
  EXPECT_EQ(meter.NoteFinished(3, true, start + 9s), 0s);
}

}  // namespace
}  // namespace gimbal::bench
