#include "transfer/cluster/lane_pace.h"

#include <gtest/gtest.h>

namespace gimbal::transfer {
namespace {

TEST(LanePace, SpacesJobsAndBoundsThoseInFlight) {
  const Gear gear = Gear{1000, 2000, 2us};
  const Instant start = Instant{} + 1h;
  LanePace pace;
  pace.NoteSent(1000, gear, start);
  EXPECT_EQ(pace.DueAt(gear), start + 1750us);
  pace.NoteSent(1000, gear, start + 1s);
  EXPECT_EQ(pace.DueAt(gear), Instant::max());
  pace.NoteDone(1000, /*unspent=*/500, gear);
  EXPECT_EQ(pace.DueAt(gear), start + 1s + 750us);
}

TEST(ClientWatch, TakesAServerForIdleOnlyOnEvidence) {
  Instant now = Instant{} + 1h;
  ClientWatch watch;
  const auto is_idle_after = [&](std::optional<uint64_t> requests) {
    watch.Note(requests, now += 100ms);
    return watch.is_idle();
  };
  EXPECT_FALSE(is_idle_after(500));
  EXPECT_TRUE(is_idle_after(501));
  EXPECT_FALSE(is_idle_after(600));
  EXPECT_FALSE(is_idle_after(0));
  EXPECT_FALSE(is_idle_after(std::nullopt));
  EXPECT_FALSE(is_idle_after(std::nullopt));
}

}  // namespace
}  // namespace gimbal::transfer
