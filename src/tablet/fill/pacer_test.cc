#include "tablet/fill/pacer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace gimbal {
namespace {

// A link with a noisy round trip, whose queue is whatever the window holds beyond its capacity.
class PacedLink : public Clock {
 public:
  Instant Now() const override { return now_; }
  WallMs WallNow() const override { return now_.time_since_epoch() / 1ms; }

  struct Result {
    double bytes_per_second = 0;
    Duration mean_queue{};
  };

  Result Run(Duration time, double bytes_per_second) {
    const double capacity = bytes_per_second * Seconds(kRoundTrip);
    double bytes = 0;
    double queue_seconds = 0;
    for (const Instant end = now_ + time; now_ < end;) {
      const auto window = static_cast<double>(pacer_.Window());
      pacer_.NoteLimited();
      const Instant sent_at = now_;
      EXPECT_TRUE(pacer_.TakeProbe(now_, static_cast<size_t>(window)));
      const double queue = std::max(window - capacity, 0.0) / bytes_per_second;
      now_ += kRoundTrip + Duration(static_cast<int64_t>((queue + noise_(random_)) * 1e9));
      pacer_.OnEcho(sent_at, now_);
      now_ = std::max(now_, pacer_.NextProbeAt());
      bytes += std::min(window, capacity) / Seconds(kRoundTrip) * Seconds(now_ - sent_at);
      queue_seconds += queue * Seconds(now_ - sent_at);
    }
    return {bytes / Seconds(time),
            Duration(static_cast<int64_t>(queue_seconds / Seconds(time) * 1e9))};
  }

  static constexpr Duration kRoundTrip = 1ms;

 private:
  Instant now_;
  Pacer pacer_{*this};
  std::mt19937 random_{1};
  std::exponential_distribution<double> noise_{1 / 300e-6};
};

TEST(Pacer, FillsALinkWithoutAQueue) {
  const auto result = PacedLink().Run(10s, 200e6);
  EXPECT_GT(result.bytes_per_second, 150e6);
  EXPECT_LT(result.mean_queue, PacedLink::kRoundTrip / 2);
}

TEST(Pacer, FollowsALinkThatSlowsDownAndRecovers) {
  PacedLink link;
  link.Run(3s, 200e6);
  link.Run(200ms, 20e6);
  const auto slow = link.Run(5s, 20e6);
  EXPECT_GT(slow.bytes_per_second, 15e6);
  EXPECT_LT(slow.mean_queue, PacedLink::kRoundTrip / 2);

  link.Run(1s, 200e6);
  EXPECT_GT(link.Run(5s, 200e6).bytes_per_second, 150e6);
}

TEST(Pacer, NeverStopsAltogether) { EXPECT_GT(PacedLink().Run(10s, 1e6).bytes_per_second, 0.9e6); }

}  // namespace
}  // namespace gimbal
