#include "tablet/fill/link_window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <deque>
#include <random>
#include <utility>
#include <vector>

#include "wire/timing.h"

namespace gimbal {
namespace {

constexpr NodeId kDonor{ServerId{1}};

// A link with a noisy round trip, whose queue is whatever the windows hold beyond its capacity.
class Link {
 public:
  explicit Link(size_t shards = 1) : shards_(shards) {}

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
      for (Shard& shard : shards_) windows += static_cast<double>(shard.window.bytes());
      const double queue = std::max(windows - capacity, 0.0) / bytes_per_second;
      for (Shard& shard : shards_) {
        const double turnovers = Seconds(kStep) / (Seconds(kRoundTrip) + queue);
        const double received = static_cast<double>(shard.window.bytes()) * turnovers;
        shard.window.NoteReceived(static_cast<size_t>(received));
        Probe(shard, queue);
      }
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
    LinkWindow window;
    Instant probe_sent_at;
    Instant echo_at = Instant::max();
  };

  void Probe(Shard& shard, double queue_seconds) {
    if (now_ >= shard.echo_at) {
      shard.echo_at = Instant::max();
      shard.window.OnEcho(kDonor, {shard.probe_sent_at}, now_);
    }
    if (shard.echo_at != Instant::max() || !shard.window.TakeProbe(kDonor, now_)) return;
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

TEST(LinkWindow, FillsALinkWithoutAQueue) {
  const auto result = Link().Run(10s, 200e6);
  EXPECT_GT(result.bytes_per_second, 150e6);
  EXPECT_LT(result.mean_queue, Link::kRoundTrip / 2);
}

TEST(LinkWindow, FollowsALinkThatSlowsDownAndRecovers) {
  Link link;
  link.Run(3s, 200e6);
  link.Run(200ms, 20e6);
  const auto slow = link.Run(5s, 20e6);
  EXPECT_GT(slow.bytes_per_second, 15e6);
  EXPECT_LT(slow.mean_queue, Link::kRoundTrip / 2);

  link.Run(1s, 200e6);
  EXPECT_GT(link.Run(5s, 200e6).bytes_per_second, 150e6);
}

TEST(LinkWindow, ShardsDoNotTakeEachOthersQueueForNormal) {
  Link link(2);
  link.Run(2s, 200e6);
  link.Run(20s, 20e6);
  const auto slow = link.Run(10s, 20e6);
  EXPECT_GT(slow.bytes_per_second, 15e6);
  EXPECT_LT(slow.mean_queue, Link::kRoundTrip / 2);
}

TEST(LinkWindow, NeverStopsAltogether) { EXPECT_GT(Link().Run(10s, 1e6).bytes_per_second, 0.9e6); }

TEST(LinkWindow, DoesNotTakeAnOverloadedPeersDelayForTheLinks) {
  Link link;
  link.peer_overloaded = true;
  EXPECT_LT(link.Run(10s, 200e6).mean_queue, Link::kRoundTrip / 2);
}

// Two shards pull through one link, which carries whole pulls in turn. A probe waits behind those
// that were sent before it, as a request would.
class SharedLink {
 public:
  static constexpr double kBytesPerSecond = 140e6;

  struct Result {
    double bytes_per_second = 0;
    Duration queue_p95{};
  };

  void Rest(int probes = 200, Duration queue = {}) {
    for (Shard& shard : shards_) {
      for (int i = 0; i < probes; ++i) {
        const Exchange probe = Probe(queue);
        shard.window.OnEchoAtRest(probe.trip, probe.ends_at);
        now_ += kPingInterval;
      }
    }
  }

  Result Pull(Duration time) {
    Result result;
    queues_.clear();
    for (const Instant end = now_ + time; now_ < end; now_ += 10us) {
      for (Shard& shard : shards_) result.bytes_per_second += Turn(shard) / Seconds(time);
    }
    std::ranges::sort(queues_);
    result.queue_p95 = queues_[queues_.size() * 95 / 100];
    return result;
  }

  Duration round_trip = 50us;
  Duration mean_noise = 10us;
  // Of the shards' turns, which they own up to.
  Duration mean_held{};
  bool has_requests = true;
  bool repairs = false;

 private:
  struct Exchange {
    LinkWindow::RoundTrip trip;
    Instant ends_at;
    size_t bytes = 0;
  };
  struct Shard {
    LinkWindow window;
    std::deque<Exchange> probes;
    std::deque<Exchange> pulls;
    size_t in_flight = 0;
  };

  Duration Draw(Duration mean) { return std::chrono::round<Duration>(mean * noise_(random_)); }

  Exchange Probe(Duration queue) {
    const Duration held = Draw(mean_held);
    return {{.sent_at = now_, .held = held, .met_requests = has_requests},
            now_ + round_trip + queue + Draw(mean_noise) + held};
  }

  double Turn(Shard& shard) {
    auto& [window, probes, pulls, in_flight] = shard;
    size_t received = 0;
    window.SetRepairing(repairs);
    for (; !probes.empty() && probes.front().ends_at <= now_; probes.pop_front()) {
      window.OnEcho(kDonor, probes.front().trip, now_);
    }
    for (; !pulls.empty() && pulls.front().ends_at <= now_; pulls.pop_front()) {
      window.OnPullWaited(now_ - pulls.front().trip.sent_at, now_);
      received += pulls.front().bytes;
    }
    window.NoteReceived(received);
    in_flight -= received;
    link_free_at_ = std::max(link_free_at_, now_);
    while (const size_t bytes = window.NextPullBytes(in_flight)) {
      link_free_at_ += std::chrono::round<Duration>(1s * (bytes / kBytesPerSecond));
      // The relays take some time too.
      pulls.push_back({{now_}, link_free_at_ + round_trip + 300us, bytes});
      in_flight += bytes;
    }
    if (window.TakeProbe(kDonor, now_)) {
      probes.push_back(Probe(queues_.emplace_back(link_free_at_ - now_)));
    }
    return static_cast<double>(received);
  }

  Instant now_;
  Instant link_free_at_;
  std::array<Shard, 2> shards_;
  std::vector<Duration> queues_;
  std::mt19937 random_{1};
  std::exponential_distribution<double> noise_{1};
};

TEST(LinkWindow, KeepsTheTailOfANearLinkShort) {
  SharedLink link;
  link.Rest();
  const auto result = link.Pull(10s);
  EXPECT_LT(result.queue_p95, 150us);
  EXPECT_GT(result.bytes_per_second, SharedLink::kBytesPerSecond / 2);
}

TEST(LinkWindow, DoesNotTakeTheQueueOfALoadingJobForRest) {
  SharedLink link;
  link.Rest(100, 5ms);
  link.Rest(10);
  EXPECT_LT(link.Pull(5s).queue_p95, 300us);
}

TEST(LinkWindow, UsesHalfOfAFarAndNoisyLink) {
  SharedLink link;
  link.round_trip = 2ms;
  link.mean_noise = 500us;
  link.Rest();
  const auto result = link.Pull(10s);
  EXPECT_LT(result.queue_p95, link.round_trip);
  EXPECT_GT(result.bytes_per_second, SharedLink::kBytesPerSecond / 2);
}

TEST(LinkWindow, DoesNotBlameTheLinkForShardsThatHaveGotBusier) {
  SharedLink link;
  link.Rest();
  const double before = link.Pull(5s).bytes_per_second;
  link.mean_held = 100us;
  EXPECT_GT(link.Pull(5s).bytes_per_second, 0.8 * before);
}

TEST(LinkWindow, GoesOnWhenTheTailHasGrownForAnotherReason) {
  SharedLink link;
  link.Rest();
  link.round_trip = 5ms;
  EXPECT_GT(link.Pull(5s).bytes_per_second, 12e6);
}

TEST(LinkWindow, FillsTheLinkForARepairOrWithoutRequests) {
  for (const bool repairs : {false, true}) {
    SharedLink link;
    link.repairs = link.has_requests = repairs;
    link.Rest();
    EXPECT_GT(link.Pull(5s).bytes_per_second, 0.9 * SharedLink::kBytesPerSecond) << repairs;
  }
}

// A filler and a donor that are each kept off their CPU for part of every cycle, and a link between
// them. Their cycles differ a little, so they run now together and now in turn.
class Throttled {
 public:
  explicit Throttled(double bytes_per_second) : link_rate_(bytes_per_second) {}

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
      if (runs(stopped)) result.bytes_per_second += Fill(stopped) / Seconds(time);
      if (runs(stopped + stopped / 16)) Donate();
      result.longest_queue = std::max(result.longest_queue, link_free_at_ - now_);
    }
    return result;
  }

 private:
  // A probe asks for nothing.
  struct Exchange {
    Instant sent_at;
    int64_t asked = 0;
    Instant arrives_at;
  };

  // A shard's lag fades between its stops, to three quarters of one on average.
  double Fill(Duration stopped) {
    int64_t bytes = 0;
    for (; !answers_.empty() && answers_.front().arrives_at <= now_; answers_.pop_front()) {
      const Exchange& answer = answers_.front();
      if (answer.asked == 0) {
        window_.OnEcho(kDonor, {answer.sent_at, stopped * 3 / 2}, now_);
        continue;
      }
      window_.OnPullWaited(now_ - answer.sent_at, now_);
      window_.NoteReceived(answer.asked);
      in_flight_ -= answer.asked;
      bytes += answer.asked;
    }
    if (window_.TakeProbe(kDonor, now_)) questions_.push_back({now_});
    while (const auto asked = static_cast<int64_t>(window_.NextPullBytes(in_flight_))) {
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
  LinkWindow window_;
  std::deque<Exchange> questions_;
  std::deque<Exchange> answers_;
  int64_t in_flight_ = 0;
  Instant link_free_at_;
};

TEST(LinkWindow, KeepsAUsefulPaceBetweenThrottledShards) {
  for (const Duration running : {25ms, 5ms}) {
    EXPECT_GT(Throttled(1e9).Run(12s, 104ms - running, running).bytes_per_second, 1.2e6)
        << Seconds(running);
  }
}

TEST(LinkWindow, BuildsNoLongQueueOnASlowLinkBetweenThrottledShards) {
  for (const double link_rate : {1e6, 2.5e6, 10e6}) {
    for (const Duration stopped : {15ms, 40ms, 75ms}) {
      EXPECT_LT(Throttled(link_rate).Run(30s, stopped, 25ms).longest_queue, kSuspicion)
          << link_rate << " with " << Seconds(stopped);
    }
  }
}

}  // namespace
}  // namespace gimbal
