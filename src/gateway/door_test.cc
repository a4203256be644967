#include "gateway/door.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

namespace gimbal::gateway {
namespace {

// Serves requests in their order, also those that nobody waits for any more.
class Cluster {
 public:
  static constexpr int kCapacityInAStep = 10;

  explicit Cluster(Duration distance = {}) : distance_(distance) {}

  struct Tally {
    // Of the capacity.
    double served = 0;
    int refused = 0;
  };

  // One request in `lost_one_in` is for a server that does not answer.
  Tally Offer(double times_capacity, Duration length, int lost_one_in = 0) {
    Tally tally;
    for (const Instant end = now_ + length; now_ < end; now_ += kStep) {
      for (int i = 0; i < times_capacity * kCapacityInAStep; ++i) {
        if (!door_.Admits(now_)) {
          ++tally.refused;
          continue;
        }
        door_.NoteSent(1, now_);
        if (lost_one_in > 0 && i % lost_one_in == 0) {
          awaited_.emplace(now_ + kTimeout, now_);
        } else {
          free_at_ = std::max(free_at_, now_) + kStep / kCapacityInAStep;
          awaited_.emplace(std::min(free_at_ + distance_, now_ + kTimeout), now_);
        }
      }
      for (; !awaited_.empty() && awaited_.begin()->first <= now_;
           awaited_.erase(awaited_.begin())) {
        const auto [ended, arrived] = *awaited_.begin();
        const bool is_served = ended < arrived + kTimeout;
        door_.NoteResults(1, is_served, arrived, now_);
        tally.served += is_served;
      }
    }
    tally.served /= static_cast<double>(length / kStep * kCapacityInAStep);
    return tally;
  }

 private:
  static constexpr Duration kStep = 1ms;
  static constexpr Duration kTimeout = 1800ms;

  const Duration distance_;
  Door door_;
  Instant now_{1h};
  Instant free_at_;
  // When each ends, and when it arrived.
  std::multimap<Instant, Instant> awaited_;
};

TEST(DoorTest, MostOfTheCapacityIsServedInASurgeAndAllAfterIt) {
  for (const Duration distance : {0ms, 150ms}) {
    for (const double times : {1.2, 5.0}) {
      Cluster cluster(distance);
      EXPECT_GT(cluster.Offer(times, 60s).served, 0.8) << times;
      cluster.Offer(0.5, 3s);
      EXPECT_EQ(cluster.Offer(0.9, 3s).refused, 0) << times;
    }
  }
}

TEST(DoorTest, AFaultThatFollowsASurgeDoesNotKeepItClosed) {
  Cluster cluster;
  ASSERT_GT(cluster.Offer(5, 15s).refused, 0);
  cluster.Offer(0.9, 6s, /*lost_one_in=*/3);
  EXPECT_EQ(cluster.Offer(0.9, 5s, /*lost_one_in=*/3).refused, 0);
}

TEST(DoorTest, NeitherAFaultNorASlowClusterClosesIt) {
  EXPECT_EQ(Cluster().Offer(0.9, 10s, /*lost_one_in=*/3).refused, 0);
  EXPECT_EQ(Cluster(1s).Offer(0.9, 10s).refused, 0);
}

}  // namespace
}  // namespace gimbal::gateway
