#include "gateway/door.h"

#include <gtest/gtest.h>

#include <array>
#include <functional>
#include <map>

namespace gimbal::gateway {
namespace {

// A cluster that works off keys in the order of their arrival, whether or not anybody still waits.
class DoorTest : public testing::Test {
 protected:
  static constexpr int kKeys = 40;
  static constexpr int kCapacity = 100'000;
  static constexpr Duration kTimeout = 1800ms;

  struct Shares {
    // Of the capacity: auctions all of whose keys were answered in time.
    double whole = 0;
    int refused = 0;
  };

  Shares Offer(double times, Duration length) {
    Shares shares;
    const Duration interval =
        std::chrono::duration_cast<Duration>(1s * kKeys / (times * kCapacity));
    for (const Instant end = now_ + length; now_ < end; now_ += interval) {
      for (auto due = events_.begin(); due != events_.end() && due->first <= now_;) {
        due->second();
        due = events_.erase(due);
      }
      if (door_.Admits(cluster_, {}, now_)) {
        shares.whole += SendAuction() ? kKeys / (kCapacity * Seconds(length)) : 0;
      } else {
        ++shares.refused;
      }
    }
    return shares;
  }

  bool SendAuction() {
    busy_until_ = std::max(busy_until_, now_) + Duration(1s) * kKeys / kCapacity;
    const Duration took = busy_until_ - now_ + round_trip_;
    Send(kKeys - troubled_keys_, took);
    if (troubled_keys_ > 0) Send(troubled_keys_, std::max(took, answer_time_(now_)));
    return took < kTimeout && troubled_keys_ == 0;
  }

  void Send(int keys, Duration took) {
    cluster_.unfinished += keys;
    events_.emplace(now_ + std::min(took, kTimeout), [=, this] {
      cluster_.unfinished -= keys;
      for (int key = 0; key < keys && took >= kTimeout; ++key) door_.NoteTimeOut();
    });
    events_.emplace(now_ + took, [=, this] {
      cluster_.answers += keys;
      cluster_.slow_answers += took > 200ms ? keys : 0;
    });
  }

  Door door_;
  Door::Cluster cluster_;
  Instant now_{1h};
  Instant busy_until_;
  Duration round_trip_ = 1ms;
  int troubled_keys_ = 0;
  std::function<Duration(Instant)> answer_time_ = [](Instant) { return 1h; };
  std::multimap<Instant, std::function<void()>> events_;
};

TEST_F(DoorTest, ServesMostOfTheCapacityWholeAndOpensAfterTheOverload) {
  EXPECT_EQ(Offer(0.95, 5s).refused, 0);
  EXPECT_GE(Offer(5, 60s).whole, 0.8);
  Offer(0.5, 1s);
  EXPECT_EQ(Offer(0.95, 5s).refused, 0);
}

TEST_F(DoorTest, RefusesNothingWhileSlowRequestsAllSucceed) {
  round_trip_ = 1s;
  EXPECT_EQ(Offer(0.95, 20s).refused, 0);
}

TEST_F(DoorTest, RefusesNothingWhileAThirdOfTheSlotsIsDead) {
  troubled_keys_ = kKeys / 3;
  EXPECT_EQ(Offer(0.9, 20s).refused, 0);
}

TEST_F(DoorTest, RefusesNothingWhenWhatALongFailoverHasHeldIsAnsweredAtOnce) {
  troubled_keys_ = kKeys / 2;
  answer_time_ = [ends_at = now_ + 5s](Instant now) { return ends_at - now; };
  EXPECT_EQ(Offer(0.9, 20s).refused, 0);
}

TEST_F(DoorTest, AFaultThatFollowsAnOverloadDoesNotKeepItShut) {
  Offer(5, 20s);
  troubled_keys_ = kKeys / 3;
  Offer(0.5, 10s);
  EXPECT_EQ(Offer(0.5, 20s).refused, 0);
}

TEST_F(DoorTest, OpensIfSlownessIsNotOfItsOwnMaking) {
  Offer(5, 20s);
  round_trip_ = 400ms;
  Offer(0.5, 10s);
  EXPECT_EQ(Offer(0.5, 30s).refused, 0);
}

TEST_F(DoorTest, ShedsTheBacklogOfManyConnectionsButNotOfAFew) {
  std::array<Instant, 8> connections{};
  for (int again = 0; again < 10; ++again) {
    for (size_t i = 1; i < connections.size(); ++i) door_.NoteOldAuction(5s, connections[i], now_);
  }
  EXPECT_TRUE(door_.Admits(cluster_, 5s, now_));
  door_.NoteOldAuction(5s, connections[0], now_);
  EXPECT_FALSE(door_.Admits(cluster_, 1s, now_));
  EXPECT_TRUE(door_.Admits(cluster_, 10ms, now_));
  EXPECT_TRUE(door_.Admits(cluster_, 1s, now_ + 2s));
}

}  // namespace
}  // namespace gimbal::gateway
