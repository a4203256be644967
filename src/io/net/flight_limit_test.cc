#include "io/net/flight_limit.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/bytes.h"

namespace gimbal {
namespace {

// A connection that always has more to send.
class FlightLimitTest : public testing::Test {
 protected:
  void Send(double bytes_per_second, Duration round_trip, Duration time) {
    constexpr Duration kStep = 25ms;
    counts_.round_trip_min = round_trip;
    for (const Instant end = now_ + time; now_ < end; now_ += kStep) {
      bytes_ = static_cast<double>(limit_.Review(counts_, /*backlogged=*/true, now_));
      // The kernel asks for more only when a third of its buffer is free.
      rate_ = std::min(bytes_per_second, bytes_ * 2 / 3 / Seconds(round_trip));
      counts_.bytes_delivered += static_cast<uint64_t>(rate_ * Seconds(kStep));
      counts_.busy += kStep;
    }
  }

  FlightLimit limit_;
  FlightLimit::Counts counts_{.packet_bytes_max = 1500};
  Instant now_{1h};
  double bytes_ = 0;
  double rate_ = 0;
};

TEST_F(FlightLimitTest, ALinkThatTurnsSlowSoonHasAShortQueue) {
  Send(1e9, 100us, 300ms);
  EXPECT_EQ(rate_, 1e9);
  Send(2e6, 100us, 150ms);
  EXPECT_EQ(rate_, 2e6);
  EXPECT_LT(bytes_ / rate_, 0.075);
}

TEST_F(FlightLimitTest, ALongFatLinkIsFilled) {
  Send(100e6, 20ms, 750ms);
  EXPECT_EQ(rate_, 100e6);
}

TEST_F(FlightLimitTest, AThreadWithLongTurnsIsNotTakenForASlowLink) {
  for (int turn = 0; turn < 6; ++turn, now_ += 100ms) {
    counts_.bytes_delivered += limit_.Review(counts_, /*backlogged=*/true, now_);
    counts_.busy += 1ms;
  }
  EXPECT_EQ(limit_.Review(counts_, /*backlogged=*/true, now_), 4 * kMiB);
}

TEST_F(FlightLimitTest, DelayedAcknowledgementsAreNotTakenForASlowLink) {
  for (int turn = 0; turn < 40; ++turn, now_ += 40ms) {
    counts_.bytes_delivered += limit_.Review(counts_, /*backlogged=*/true, now_);
    counts_.busy += 40ms;
  }
  EXPECT_EQ(limit_.Review(counts_, /*backlogged=*/true, now_), 4 * kMiB);
}

TEST_F(FlightLimitTest, ThereIsAlwaysRoomForTwoPackets) {
  counts_.packet_bytes_max = 64 * kKiB;
  Send(0, 100us, 1s);
  EXPECT_EQ(bytes_, 128 * kKiB);
}

}  // namespace
}  // namespace gimbal
