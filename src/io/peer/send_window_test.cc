#include "io/peer/send_window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace gimbal {
namespace {

// A sender that always has more, on a link with a queue of no limit.
class SendWindowTest : public testing::Test, protected Clock {
 protected:
  struct Seen {
    double bytes_per_second = 0;
    Duration longest_round_trip{};
  };

  Seen Run(double bytes_per_second, Duration round_trip, int steps) {
    const auto each = std::chrono::ceil<Duration>(SendWindow::kStepBytes / bytes_per_second * 1.0s);
    const Instant began = now_;
    Seen seen;
    for (int step = 0; step < steps; ++step) {
      while (!window_.IsFull()) {
        window_.OnSent(SendWindow::kStepBytes, /*paced=*/true, *this);
        link_free_at_ = std::max(link_free_at_, now_) + each;
        receipts_.push_back(link_free_at_ + round_trip);
        seen.longest_round_trip = std::max(seen.longest_round_trip, receipts_.back() - now_);
      }
      now_ = receipts_.front();
      receipts_.pop_front();
      window_.OnReceipt(++received_, now_);
    }
    seen.bytes_per_second =
        static_cast<double>(steps * SendWindow::kStepBytes) / Seconds(now_ - began);
    return seen;
  }

 private:
  Instant Now() const override { return now_; }
  WallMs WallNow() const override { return 0; }

  SendWindow window_;
  Instant now_;
  Instant link_free_at_;
  std::deque<Instant> receipts_;
  uint64_t received_ = 0;
};

TEST_F(SendWindowTest, LongPingsDoNotKeepOtherMessagesWaiting) {
  SendWindow window;
  window.OnSent(100 * SendWindow::kStepBytes, /*paced=*/false, *this);
  EXPECT_FALSE(window.IsFull());
}

TEST_F(SendWindowTest, FillsAFastLink) { EXPECT_GT(Run(1e9, 2ms, 10'000).bytes_per_second, 0.9e9); }

TEST_F(SendWindowTest, FillsADistantLink) {
  EXPECT_GT(Run(20e6, 80ms, 10'000).bytes_per_second, 18e6);
}

TEST_F(SendWindowTest, KeepsTheQueueShortOnALinkThatHasBecomeSlow) {
  Run(1e9, 1ms, 1000);
  Run(5e6, 1ms, 500);
  const Seen seen = Run(5e6, 1ms, 1000);
  EXPECT_LT(seen.longest_round_trip, 50ms);
  EXPECT_GT(seen.bytes_per_second, 4.5e6);
}

}  // namespace
}  // namespace gimbal
