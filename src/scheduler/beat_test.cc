#include "scheduler/beat.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

class BeatTest : public testing::Test {
 protected:
  // Returns the beat after the thread has waited for its CPU for that share of the time.
  Duration After(Duration time, double share, bool has_company = true) {
    for (const Instant end = now_ + time; now_ < end; now_ += 1ms) {
      waited_ += std::chrono::duration_cast<Duration>(share * 1ms);
      if (has_company) beat_.NoteCompany();
      if (beat_.WantsCpuWait(now_)) beat_.NoteCpuWait(waited_, now_);
    }
    return beat_.length();
  }

  Beat beat_ = Beat::OfAGateway();
  Instant now_{1h};
  Duration waited_{};
};

TEST_F(BeatTest, BeginsOnlyOnASaturatedCpuAndEndsWhenThatHasRoom) {
  EXPECT_EQ(After(5s, 0.5), 0ms);
  EXPECT_EQ(After(300ms, 0.8), 1ms);
  EXPECT_EQ(After(5s, 0.2), 1ms) << "it is the beat that has cut the wait";
  EXPECT_EQ(After(500ms, 0.05), 0ms);
}

TEST_F(BeatTest, ALoneClientHasNone) {
  EXPECT_EQ(After(1s, 0.9, /*has_company=*/false), 0ms);
  EXPECT_EQ(After(1s, 0.9), 1ms);
  EXPECT_EQ(After(50ms, 0.9, /*has_company=*/false), 0ms);
}

TEST_F(BeatTest, OneStallLeavesNone) {
  After(1s, 0.1);
  EXPECT_LE(After(20ms, 1), 250us);
  EXPECT_EQ(After(40ms, 0.1), 0ms);
}

}  // namespace
}  // namespace gimbal
