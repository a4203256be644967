#include "base/latency_window.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

TEST(LatencyWindow, FindsTheTailOfAnyLatencyToWithinASixteenth) {
  LatencyWindow window;
  for (Duration tail = 2us; tail < 1s; tail += tail / 7 / 1us * 1us + 1us) {
    window.Record(1us, 980);
    window.Record(tail, 11);
    window.Record(1h, 9);
    const Duration found = window.TakeP99().value();
    EXPECT_LE(found, tail);
    EXPECT_GE(found, tail - tail / 16);
    EXPECT_FALSE(window.TakeP99());
  }
}

}  // namespace
}  // namespace gimbal
