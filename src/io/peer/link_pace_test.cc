#include "io/peer/link_pace.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>
#include <vector>

#include "wire/timing.h"

namespace gimbal {
namespace {

Duration Span(double seconds) { return std::chrono::round<Duration>(1s * seconds); }

// Connections that always have more to send, through one link that carries their bursts in turn.
// Each has a kernel that paces, and averages round trips, as Linux does.
class Link {
 public:
  Link(double rate, size_t connections) : bytes_per_second(rate), connections_(connections) {}

  struct Result {
    // Of what the link could have carried.
    double share = 0;
    // What a request would have waited.
    Duration mean_queue{};
    Duration queue_p95{};
    Duration longest_queue{};
    Duration queue_p99{};
  };

  Result Run(Duration time) {
    std::vector<Duration> queues;
    double delivered = 0;
    Duration open{};
    Duration sum{};
    for (const Instant end = now_ + time; now_ < end; now_ += kStep) {
      if (mean_stall > Duration{} && now_ >= next_stall_at_) Stall();
      if (now_ >= stalled_until_) open += kStep;
      for (Connection& connection : connections_) delivered += Step(connection);
      if (now_ >= next_read_at_) next_read_at_ = now_ + reads_every / 2 + Draw(reads_every / 2);
      sum += queues.emplace_back(std::max(free_at_ - now_, Duration{}));
    }
    std::ranges::sort(queues);
    return {delivered / (bytes_per_second * Seconds(open)), sum / std::ssize(queues),
            queues[queues.size() * 95 / 100], queues.back(), queues[queues.size() * 99 / 100]};
  }

  void Jumbo() { for (auto& c : connections_) c.progress.packet_bytes = 8948; }
  void AddConnection() { connections_.emplace_back(); }

  double bytes_per_second;
  Duration round_trip = 50us;
  Duration mean_noise = 10us;
  // The link stands still for a fifth of the time, as one through a busy host's CPUs does.
  Duration mean_stall{};
  // The senders run for 25 ms at a time, and their kernels all the time.
  Duration stopped{};
  bool acknowledges_late = false;
  // The receivers acknowledge only when they read, which they do about this often.
  Duration reads_every{};

 private:
  static constexpr Duration kStep = 20us;

  struct Burst {
    Instant sent_at;
    Instant acknowledged_at;
    size_t bytes = 0;
  };
  struct Connection {
    LinkPace pace;
    TcpProgress progress{.packet_bytes = 1448};
    std::deque<Burst> in_flight;
    size_t unsent = 0;
    // As a PullWindow has it.
    double window = 0;
    Instant next_send_at;
  };

  Duration Draw(Duration mean) { return Span(Seconds(mean) * exponential_(random_)); }

  void Stall() {
    const Duration stall = Draw(mean_stall);
    free_at_ = std::max(free_at_, now_) + stall;
    stalled_until_ = now_ + stall;
    next_stall_at_ = stalled_until_ + Draw(4 * mean_stall);
  }

  double Step(Connection& connection) {
    auto& [pace, progress, in_flight, unsent, window, next_send_at] = connection;
    size_t& bytes_in_flight = progress.bytes_in_flight;
    size_t delivered = 0;
    const bool reads = now_ >= next_read_at_;
    while (reads && !in_flight.empty() && in_flight.front().acknowledged_at <= now_) {
      const Duration error = now_ - in_flight.front().sent_at - progress.round_trip;
      if (delivered == 0) progress.round_trip += error / (progress.round_trip == 0s ? 1 : 8);
      delivered += in_flight.front().bytes;
      in_flight.pop_front();
    }
    progress.bytes_delivered += delivered;
    bytes_in_flight -= delivered;
    window += static_cast<double>(delivered) - window * Seconds(kStep) / 0.2;

    const bool runs = now_.time_since_epoch() % (stopped + 25ms) >= stopped;
    const size_t most = 16384 + static_cast<size_t>(window);
    if (runs && 2 * unsent <= pace.UnsentBytes() && bytes_in_flight + unsent + most / 4 <= most) {
      if (pace.WantsSample(now_)) pace.OnSample(progress, true, now_);
      unsent = std::min(pace.UnsentBytes(), most - bytes_in_flight);
    }
    while (unsent > 0 && now_ >= next_send_at) {
      const size_t bytes = std::min(unsent, pace.BurstBytes());
      const Duration gap = Span(static_cast<double>(bytes) / pace.bytes_per_second());
      next_send_at = std::max(next_send_at, now_ - kStep) + gap;
      free_at_ = std::max(free_at_, now_) + Span(static_cast<double>(bytes) / bytes_per_second);
      const Duration held = acknowledges_late ? std::min<Duration>(gap, 40ms) : 0s;
      in_flight.push_back({now_, free_at_ + round_trip + Draw(mean_noise) + held, bytes});
      bytes_in_flight += bytes;
      unsent -= bytes;
    }
    return static_cast<double>(delivered);
  }

  Instant now_;
  Instant free_at_;
  Instant next_read_at_;
  Instant next_stall_at_;
  Instant stalled_until_;
  std::deque<Connection> connections_;
  std::mt19937 random_{1};
  std::exponential_distribution<double> exponential_{1};
};

// A round trip of 1 ms, with noise of 0.3.
Link FarLink(double rate, size_t connections) {
  Link link(rate, connections);
  link.round_trip = 1ms;
  link.mean_noise = 300us;
  return link;
}

TEST(LinkPace, Show) {
  for (int n : {1, 2, 3}) for (int j : {0, 1}) {
    Link link(140e6, n);
    if (j) link.Jumbo();
    for (Duration t : {500ms, 8000ms}) {
      auto r = link.Run(t);
      printf("%.2f %5ld %5ld %s", r.share, r.queue_p99 / 1us, r.longest_queue / 1us, t == 500ms ? "; " : j ? "\n" : " | ");
    }
  }
}

TEST(LinkPace, ShowStarved) {
  for (Duration every : {500us, 1000us, 2000us, 3000us, 6000us}) for (Duration t : {10ms, 20ms, 40ms}) {
    Link link(1250e6, 1);
    link.Run(t);
    link.reads_every = every;
    printf("%.2f | ", link.Run(2s).share);
  }
  puts("");
}

TEST(LinkPace, FillsALinkWithoutAQueue) {
  const auto result = FarLink(200e6, 1).Run(10s);
  EXPECT_GT(result.share, 0.75);
  EXPECT_LT(result.mean_queue, 500us);
}

TEST(LinkPace, KeepsTheTailOfANearLinkShort) {
  for (const double rate : {140e6, 1250e6}) {
    const auto result = Link(rate, 1).Run(10s);
    EXPECT_GT(result.share, 0.8) << rate;
    EXPECT_LT(result.queue_p95, 150us) << rate;
  }
}

TEST(LinkPace, ConnectionsDoNotTakeEachOthersQueueForNormal) {
  Link link(140e6, 1);
  link.Run(3s);
  for (int i = 0; i < 11; ++i) link.AddConnection();
  link.Run(20s);
  const auto result = link.Run(10s);
  EXPECT_GT(result.share, 0.8);
  EXPECT_LT(result.mean_queue, 150us);
  EXPECT_LT(result.queue_p95, 500us);
}

TEST(LinkPace, FollowsALinkThatSlowsDownAndRecovers) {
  Link link = FarLink(200e6, 3);
  link.Run(3s);
  link.bytes_per_second = 20e6;
  EXPECT_LT(link.Run(1s).longest_queue, kSuspicion);
  const auto slow = link.Run(5s);
  EXPECT_GT(slow.share, 0.75);
  EXPECT_LT(slow.mean_queue, 1500us);

  link.bytes_per_second = 200e6;
  link.Run(5s);
  EXPECT_GT(link.Run(5s).share, 0.75);
}

TEST(LinkPace, UsesMostOfALinkThatKeepsStalling) {
  for (const Duration stall : {1ms, 3ms, 10ms}) {
    Link link(300e6, 3);
    link.round_trip = 2ms;
    link.mean_noise = 500us;
    link.mean_stall = stall;
    EXPECT_GT(link.Run(20s).share, 0.8) << Seconds(stall);
  }
}

TEST(LinkPace, GoesOnWhenThePathGetsLonger) {
  Link link(140e6, 3);
  link.Run(3s);
  link.round_trip = 5ms;
  EXPECT_GT(link.Run(5s).share, 0.7);
}

TEST(LinkPace, DoesNotTakeLateAcknowledgementsForAQueue) {
  Link link(2.5e6, 3);
  link.acknowledges_late = true;
  EXPECT_GT(link.Run(20s).share, 0.8);
}

TEST(LinkPace, DoesNotTakeAReceiverThatLosesItsCpuForAQueue) {
  Link link(1250e6, 1);
  link.Run(20ms);
  link.reads_every = 3ms;
  EXPECT_GT(link.Run(2s).share, 0.5);
}

TEST(LinkPace, AShortStallCausesNoLongPause) {
  LinkPace pace;
  Instant now;
  for (; now < Instant{} + 20ms; now += 500us) {
    pace.OnSample({.bytes_in_flight = 4'000'000, .round_trip = 50us, .packet_bytes = 60'000}, false,
                  now);
  }
  const double pause = static_cast<double>(pace.BurstBytes()) / pace.bytes_per_second();
  EXPECT_GT(pause, 0.01);
  EXPECT_LT(pause, 0.021);
}

TEST(LinkPace, BuildsNoLongQueueOnAVerySlowLink) {
  const auto result = Link(1e6, 3).Run(20s);
  EXPECT_GT(result.share, 0.9);
  EXPECT_LT(result.longest_queue, kSuspicion);
}

TEST(LinkPace, SendersThatAreStarvedKeepAPaceAndBuildNoLongQueue) {
  for (const double rate : {1e6, 2.5e6, 10e6, 1e9}) {
    for (const Duration stopped : {15ms, 40ms, 75ms}) {
      Link link = FarLink(rate, 2);
      link.stopped = stopped;
      const auto result = link.Run(10s);
      EXPECT_GT(result.share, 0.15) << rate << " with " << Seconds(stopped);
      EXPECT_LT(result.longest_queue, kSuspicion) << rate << " with " << Seconds(stopped);
    }
  }
}

}  // namespace
}  // namespace gimbal
