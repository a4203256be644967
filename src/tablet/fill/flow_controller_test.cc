#include "tablet/fill/flow_controller.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <random>
#include <utility>

#include "wire/timing.h"

namespace gimbal {
namespace {

using Purpose = FlowController::Purpose;

// A link with a noisy round trip, whose queue is whatever the windows hold beyond its capacity.
class Link : public Clock {
 public:
  explicit Link(size_t shards = 1) {
    while (shards_.size() < shards) shards_.push_back({FlowController(*this)});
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
      for (Shard& shard : shards_) windows += static_cast<double>(Window(shard));
      const double queue = std::max(windows - capacity, 0.0) / bytes_per_second;
      for (Shard& shard : shards_) Probe(shard, queue);
      bytes += std::min(windows, capacity) / Seconds(kRoundTrip) * Seconds(kStep);
      queue_seconds += queue * Seconds(kStep);
    }
    return {bytes / Seconds(time),
            Duration(static_cast<int64_t>(queue_seconds / Seconds(time) * 1e9))};
  }

  static constexpr Duration kRoundTrip = 1ms;
  // An overloaded peer takes 50 ms to answer a probe.
  bool peer_overloaded = false;

 private:
  static constexpr Duration kStep = 20us;

  struct Shard {
    FlowController flow;
    Instant probe_sent_at;
    Instant echo_at = Instant::max();
  };

  // The shard always wants more than its window, and has no requests of its own.
  size_t Window(Shard& shard) {
    LatencyWindow no_requests;
    shard.flow.Advance(now_, no_requests, false);
    shard.flow.NextPullBytes(Purpose::kMove, shard.flow.window_bytes());
    return shard.flow.NextPullBytes(Purpose::kMove, 0) == 0 ? 0 : shard.flow.window_bytes();
  }

  void Probe(Shard& shard, double queue_seconds) {
    if (now_ >= shard.echo_at) {
      shard.echo_at = Instant::max();
      shard.flow.OnEcho(shard.probe_sent_at, peer_overloaded, now_);
    }
    if (!shard.flow.TakeProbe(now_, Window(shard))) return;
    if (peer_overloaded) queue_seconds += 0.05;
    shard.probe_sent_at = now_;
    shard.echo_at =
        now_ + kRoundTrip + Duration(static_cast<int64_t>((queue_seconds + noise_(random_)) * 1e9));
  }

  Instant now_;
  std::deque<Shard> shards_;
  std::mt19937 random_{1};
  std::exponential_distribution<double> noise_{1 / 300e-6};
};

TEST(FlowController, FillsALinkWithoutAQueue) {
  const auto result = Link().Run(10s, 200e6);
  EXPECT_GT(result.bytes_per_second, 150e6);
  EXPECT_LT(result.mean_queue, Link::kRoundTrip / 2);
}

TEST(FlowController, FollowsALinkThatSlowsDownAndRecovers) {
  Link link;
  link.Run(3s, 200e6);
  link.Run(200ms, 20e6);
  const auto slow = link.Run(5s, 20e6);
  EXPECT_GT(slow.bytes_per_second, 15e6);
  EXPECT_LT(slow.mean_queue, Link::kRoundTrip / 2);

  link.Run(1s, 200e6);
  EXPECT_GT(link.Run(5s, 200e6).bytes_per_second, 150e6);
}

TEST(FlowController, ShardsDoNotTakeEachOthersQueueForNormal) {
  Link link(2);
  link.Run(2s, 200e6);
  link.Run(20s, 20e6);
  const auto slow = link.Run(10s, 20e6);
  EXPECT_GT(slow.bytes_per_second, 15e6);
  EXPECT_LT(slow.mean_queue, Link::kRoundTrip / 2);
}

TEST(FlowController, NeverStopsAltogether) {
  EXPECT_GT(Link().Run(10s, 1e6).bytes_per_second, 0.9e6);
}

TEST(FlowController, DoesNotTakeAnOverloadedPeersDelayForTheLinks) {
  Link link;
  link.peer_overloaded = true;
  EXPECT_LT(link.Run(10s, 200e6).mean_queue, Link::kRoundTrip / 2);
}

// A filler and a donor that are each kept off their CPU for part of every cycle, and a link between
// them. Their cycles differ a little, so they run now together and now in turn.
class Throttled : public Clock {
 public:
  explicit Throttled(double bytes_per_second) : link_rate_(bytes_per_second) {}

  Instant Now() const override { return now_; }
  WallMs WallNow() const override { return now_.time_since_epoch() / 1ms; }

  struct Result {
    double bytes_per_second = 0;
    Duration longest_queue{};
  };

  Result Run(Duration time, Duration stopped, Duration running) {
    Result result;
    const auto runs = [&](Duration off) {
      return now_.time_since_epoch() % (off + running) >= off;
    };
    for (const Instant end = now_ + time; now_ < end; now_ += 100us) {
      if (runs(stopped)) result.bytes_per_second += Fill() / Seconds(time);
      if (runs(stopped + stopped / 16)) Donate();
      result.longest_queue = std::max(result.longest_queue, link_free_at_ - now_);
    }
    return result;
  }

  Purpose purpose = Purpose::kMove;
  bool is_overloaded = false;

 private:
  // A probe asks for nothing.
  struct Exchange {
    Instant sent_at;
    int64_t asked = 0;
    Instant arrives_at;
  };

  double Fill() {
    if (is_overloaded) requests_.Record(50ms);
    flow_.Advance(now_, requests_, is_overloaded);
    int64_t bytes = 0;
    for (; !answers_.empty() && answers_.front().arrives_at <= now_; answers_.pop_front()) {
      const Exchange& answer = answers_.front();
      if (answer.asked == 0) {
        flow_.NoteThrottledPeer(now_);
        flow_.OnEcho(answer.sent_at, false, now_);
        continue;
      }
      flow_.OnPullWaited(now_ - answer.sent_at, now_);
      flow_.NoteReceived(answer.asked);
      in_flight_ -= answer.asked;
      bytes += answer.asked;
    }
    if (flow_.TakeProbe(now_, in_flight_)) questions_.push_back({now_});
    while (flow_.ReadyAt(purpose, now_) <= now_) {
      const auto asked = static_cast<int64_t>(flow_.NextPullBytes(purpose, in_flight_));
      if (asked == 0) break;
      flow_.Spend(asked);
      in_flight_ += asked;
      questions_.push_back({now_, asked});
    }
    return static_cast<double>(bytes);
  }

  void Donate() {
    for (Exchange& answer : std::exchange(questions_, {})) {
      const std::chrono::duration<double> on_the_link(static_cast<double>(answer.asked) /
                                                      link_rate_);
      link_free_at_ = std::max(link_free_at_, now_) + std::chrono::round<Duration>(on_the_link);
      answer.arrives_at = link_free_at_ + 200us;
      answers_.push_back(answer);
    }
  }

  const double link_rate_;
  Instant now_;
  FlowController flow_{*this};
  LatencyWindow requests_;
  std::deque<Exchange> questions_;
  std::deque<Exchange> answers_;
  int64_t in_flight_ = 0;
  Instant link_free_at_;
};

TEST(FlowController, KeepsAUsefulPaceBetweenThrottledShards) {
  for (const Purpose purpose : {Purpose::kMove, Purpose::kRepair}) {
    for (const bool is_overloaded : {false, true}) {
      for (const Duration running : {25ms, 5ms}) {
        Throttled shards(1e9);
        shards.purpose = purpose;
        shards.is_overloaded = is_overloaded;
        const double rate = shards.Run(12s, 104ms - running, running).bytes_per_second;
        EXPECT_GT(rate, 1.2e6) << is_overloaded << " with " << Seconds(running);
        // The floor of the window lifts no limit on the rate.
        EXPECT_TRUE(rate < 8e6 || purpose == Purpose::kRepair || !is_overloaded) << rate;
      }
    }
  }
}

TEST(FlowController, BuildsNoLongQueueOnASlowLinkBetweenThrottledShards) {
  for (const double link_rate : {1e6, 2.5e6, 10e6}) {
    for (const Duration stopped : {15ms, 40ms, 75ms}) {
      EXPECT_LT(Throttled(link_rate).Run(30s, stopped, 25ms).longest_queue, kSuspicion)
          << link_rate << " with " << Seconds(stopped);
    }
  }
}

// Shards on one machine, whose requests are slowed by the bulk data of them all.
class Machine : public Clock {
 public:
  explicit Machine(size_t shards = 1) {
    while (shards_.size() < shards) shards_.push_back({FlowController(*this)});
  }

  Instant Now() const override { return now_; }
  WallMs WallNow() const override { return now_.time_since_epoch() / 1ms; }

  struct Result {
    double bytes_per_second = 0;
    Duration p99{};
  };

  Result Run(Duration time, std::optional<Purpose> purpose) {
    LatencyWindow all;
    double bytes = 0;
    for (const Instant end = now_ + time; now_ < end; now_ += kStep) {
      double step_bytes = 0;
      const bool has_data = random_() % steps_per_burst == 0;
      for (Shard& shard : shards_) {
        shard.flow.Advance(now_, shard.requests, never_idle);
        for (int i = 0; i < kChunksPerStepMax; ++i) {
          if (!purpose || !has_data || shard.flow.ReadyAt(*purpose, now_) > now_) break;
          shard.flow.Spend(kChunkBytes);
          step_bytes += kChunkBytes;
        }
      }
      bytes += step_bytes;
      recent_rate_ += (step_bytes / Seconds(kStep) - recent_rate_) / 10;
      const double slowness = 1 + recent_rate_ / rate_that_doubles_latency;
      if ((bytes_since_stall_ += step_bytes) >= bytes_per_stall) {
        bytes_since_stall_ = 0;
        stalled_until_ = now_ + stall_length;
      }
      for (Shard& shard : shards_) {
        const Duration stall = (random_() % 1000 < stalls_per_1000_steps ? 5ms : 0ms) +
                               std::max(stalled_until_ - now_, Duration{});
        for (int i = 0; i < 10; ++i) {
          const auto latency =
              stall + std::chrono::round<Duration>(mean_latency * slowness * spread_(random_));
          if (has_requests) shard.requests.Record(latency);
          all.Record(latency);
        }
      }
    }
    return {bytes / Seconds(time), *all.TakeP99()};
  }

  static constexpr double kRateMax = 2.6e9;
  static constexpr double kRateMaxForMoves = 32e6;

  // Data comes to the shard in bursts of at most 256 KB, one in this many steps.
  unsigned steps_per_burst = 1;
  Duration mean_latency = 100us;
  double rate_that_doubles_latency = 1e9;
  unsigned stalls_per_1000_steps = 0;
  // The data itself stops the shards, as fresh memory does, once in this many bytes.
  double bytes_per_stall = 1e18;
  Duration stall_length{};
  bool never_idle = false;
  bool has_requests = true;

 private:
  static constexpr Duration kStep = 100us;
  static constexpr int kChunkBytes = 32 * 1024;
  static constexpr int kChunksPerStepMax = 8;

  struct Shard {
    FlowController flow;
    LatencyWindow requests;
  };

  Instant now_;
  std::deque<Shard> shards_;
  double recent_rate_ = 0;
  double bytes_since_stall_ = 0;
  Instant stalled_until_;
  std::mt19937 random_{1};
  std::exponential_distribution<double> spread_;
};

TEST(FlowController, FindsTheRateThatRequestsCanBear) {
  for (const double harmful_rate : {50e6, 100e6, 1e9, 5e9}) {
    for (const size_t shards : {1, 4}) {
      for (const Purpose purpose : {Purpose::kMove, Purpose::kRepair}) {
        // A repair's floor is more than these requests can bear.
        if (purpose == Purpose::kRepair && harmful_rate < 1e9) continue;
        Machine machine(shards);
        machine.rate_that_doubles_latency = harmful_rate * static_cast<double>(shards);
        const Duration before = machine.Run(1s, std::nullopt).p99;
        const auto during = machine.Run(20s, purpose);
        EXPECT_LT(during.p99, before * 1.4) << harmful_rate << " with " << shards;
        const double least = purpose == Purpose::kMove
                                 ? std::min(harmful_rate / 10, Machine::kRateMaxForMoves / 2)
                                 : harmful_rate / 10;
        EXPECT_GT(during.bytes_per_second, least * static_cast<double>(shards));
      }
    }
  }
}

// Each stall spoils one period, and so few spoiled periods never bring the rate down.
TEST(FlowController, KeepsP99InAMoveWhoseDataCausesRareStalls) {
  Machine machine;
  machine.rate_that_doubles_latency = 1e12;
  machine.bytes_per_stall = 20e6;
  machine.stall_length = 2ms;
  const Duration before = machine.Run(1s, std::nullopt).p99;
  EXPECT_LT(machine.Run(10s, Purpose::kMove).p99, before * 1.5);
}

TEST(FlowController, HoldsAMoveUnderItsCeilingFromTheStartButNotARepair) {
  Machine machine;
  machine.rate_that_doubles_latency = 1e12;
  machine.Run(1s, std::nullopt);
  const auto expect_a_slow_move = [&] {
    for (const Duration time : {50ms, 2000ms}) {
      const double rate = machine.Run(time, Purpose::kMove).bytes_per_second;
      EXPECT_LT(rate, Machine::kRateMaxForMoves * 1.1);
      EXPECT_GT(rate, Machine::kRateMaxForMoves / 2);
    }
  };
  expect_a_slow_move();
  EXPECT_GT(machine.Run(2s, Purpose::kRepair).bytes_per_second, Machine::kRateMax / 2);
  expect_a_slow_move();
}

TEST(FlowController, HasNoCeilingForAShardWithoutRequests) {
  Machine machine;
  machine.Run(1s, Purpose::kMove);
  machine.has_requests = false;
  machine.Run(2s, Purpose::kMove);
  EXPECT_GT(machine.Run(1s, Purpose::kMove).bytes_per_second, Machine::kRateMax / 2);
}

// The tests of this suite run for moves and for repairs.
class FlowControllerFor : public testing::TestWithParam<Purpose> {
 protected:
  FlowControllerFor() { machine_.rate_that_doubles_latency = 1e12; }

  // The rate over that time, as a share of the most that the ceiling and the data allow.
  double SpeedOver(Duration time) {
    const double most =
        GetParam() == Purpose::kMove ? Machine::kRateMaxForMoves : Machine::kRateMax;
    return machine_.Run(time, GetParam()).bytes_per_second / most;
  }

  Machine machine_;
};

INSTANTIATE_TEST_SUITE_P(, FlowControllerFor, testing::Values(Purpose::kMove, Purpose::kRepair));

TEST_P(FlowControllerFor, IsNotHeldDownByStallsThatItDidNotCause) {
  machine_.stalls_per_1000_steps = 10;
  machine_.Run(1s, std::nullopt);
  EXPECT_GT(SpeedOver(5s), 0.5);
}

TEST_P(FlowControllerFor, IsNotHeldDownByStallsWhenDataComesInBursts) {
  machine_.steps_per_burst = 50;
  Machine calm;
  calm.rate_that_doubles_latency = machine_.rate_that_doubles_latency;
  calm.steps_per_burst = machine_.steps_per_burst;
  machine_.stalls_per_1000_steps = 8;
  machine_.Run(1s, std::nullopt);
  // A move cannot save up its allowance between bursts, so it gets less even without stalls.
  const double on_offer = GetParam() == Purpose::kMove
                              ? calm.Run(20s, Purpose::kMove).bytes_per_second
                              : Machine::kRateMax / 50;
  EXPECT_GT(machine_.Run(20s, GetParam()).bytes_per_second, on_offer / 2);
}

TEST_P(FlowControllerFor, LearnsThatTheDataHasChangedWhatIsNormal) {
  machine_.Run(1s, std::nullopt);
  machine_.mean_latency *= 2;
  machine_.Run(500ms, GetParam());
  EXPECT_GT(SpeedOver(400ms), 0.5);
}

TEST_P(FlowControllerFor, DoesNotTakeAShardThatIsNeverIdleButQuickForOverloaded) {
  machine_.never_idle = true;
  machine_.Run(1s, std::nullopt);
  EXPECT_GT(SpeedOver(2s), 0.5);
}

TEST(FlowController, NeverLearnsAnOverloadAndNeverStopsForOne) {
  Machine machine;
  const Duration before = machine.Run(1s, std::nullopt).p99;
  machine.never_idle = true;
  machine.mean_latency = 50ms;
  machine.Run(2s, std::nullopt);
  const double move = machine.Run(5s, Purpose::kMove).bytes_per_second;
  const double repair = machine.Run(5s, Purpose::kRepair).bytes_per_second;
  EXPECT_GT(move, 5e6);
  EXPECT_LT(move, 10e6);
  EXPECT_GT(repair, 4 * move);

  machine.never_idle = false;
  machine.mean_latency = 100us;
  EXPECT_LT(machine.Run(500ms, Purpose::kMove).p99, before * 1.4);
}

}  // namespace
}  // namespace gimbal
