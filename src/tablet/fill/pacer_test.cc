#include "tablet/fill/pacer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>

namespace gimbal {
namespace {

// A link with a noisy round trip, whose queue is whatever the windows hold beyond its capacity.
class PacedLink : public Clock {
 public:
  explicit PacedLink(size_t shards = 1) {
    while (shards_.size() < shards) shards_.push_back({Pacer(*this)});
  }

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
    for (const Instant end = now_ + time; now_ < end; now_ += kStep) {
      double windows = 0;
      for (Shard& shard : shards_) windows += static_cast<double>(shard.pacer.Window());
      const double queue = std::max(windows - capacity, 0.0) / bytes_per_second;
      for (Shard& shard : shards_) Probe(shard, queue);
      bytes += std::min(windows, capacity) / Seconds(kRoundTrip) * Seconds(kStep);
      queue_seconds += queue * Seconds(kStep);
    }
    return {bytes / Seconds(time),
            Duration(static_cast<int64_t>(queue_seconds / Seconds(time) * 1e9))};
  }

  static constexpr Duration kRoundTrip = 1ms;

 private:
  static constexpr Duration kStep = 20us;

  struct Shard {
    Pacer pacer;
    Instant probe_sent_at;
    Instant echo_at = Instant::max();
  };

  void Probe(Shard& shard, double queue_seconds) {
    shard.pacer.NoteLimited();
    if (now_ >= shard.echo_at) {
      shard.echo_at = Instant::max();
      shard.pacer.OnEcho(shard.probe_sent_at, now_);
    }
    if (!shard.pacer.TakeProbe(now_, shard.pacer.Window())) return;
    shard.probe_sent_at = now_;
    shard.echo_at =
        now_ + kRoundTrip + Duration(static_cast<int64_t>((queue_seconds + noise_(random_)) * 1e9));
  }

  Instant now_;
  std::deque<Shard> shards_;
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

TEST(Pacer, ShardsDoNotTakeEachOthersQueueForNormal) {
  PacedLink link(2);
  link.Run(2s, 200e6);
  link.Run(20s, 20e6);
  const auto slow = link.Run(10s, 20e6);
  EXPECT_GT(slow.bytes_per_second, 15e6);
  EXPECT_LT(slow.mean_queue, PacedLink::kRoundTrip / 2);
}

TEST(Pacer, NeverStopsAltogether) { EXPECT_GT(PacedLink().Run(10s, 1e6).bytes_per_second, 0.9e6); }

}  // namespace
}  // namespace gimbal
