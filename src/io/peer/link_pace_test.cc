#include "io/peer/link_pace.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>
#include <vector>

#include "tablet/fill/pull_window.h"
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
    Duration median_queue{};
    Duration queue_p95{};
    Duration queue_p99{};
    Duration longest_queue{};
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
    return {delivered / (bytes_per_second * Seconds(open)),
            sum / std::ssize(queues),
            queues[queues.size() / 2],
            queues[queues.size() * 95 / 100],
            queues[queues.size() * 99 / 100],
            queues.back()};
  }

  void UsePacketsOf(size_t bytes) {
    for (Connection& connection : connections_) connection.progress.packet_bytes = bytes;
  }
  // Anyone's.
  void Carry(size_t bytes) {
    free_at_ = std::max(free_at_, now_) + Span(static_cast<double>(bytes) / bytes_per_second);
  }
  void AddConnection() { connections_.emplace_back(); }

  size_t bursts_sent() const { return bursts_sent_; }

  double bytes_per_second;
  Duration round_trip = 50us;
  Duration mean_noise = 10us;
  // The link stands still for a fifth of the time, as one through a busy host's CPUs does.
  Duration mean_stall{};
  // The senders do so by turns, and their kernels run all the time.
  Duration running = 25ms;
  Duration stopped{};
  size_t in_flight_max = SIZE_MAX;
  // The senders have a thread for it, and look between their writes too.
  bool polls = true;
  bool is_thrifty = false;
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
    PullWindow window;
    Instant next_send_at;
    Instant next_poll_at;
  };

  Duration Draw(Duration mean) { return Span(Seconds(mean) * exponential_(random_)); }

  void Stall() {
    const Duration stall = Draw(mean_stall);
    free_at_ = std::max(free_at_, now_) + stall;
    stalled_until_ = now_ + stall;
    next_stall_at_ = stalled_until_ + Draw(4 * mean_stall);
  }

  double Step(Connection& connection) {
    const size_t delivered = Acknowledge(connection);
    if (now_.time_since_epoch() % (stopped + running) >= stopped) Write(connection);
    Send(connection);
    return static_cast<double>(delivered);
  }

  size_t Acknowledge(Connection& connection) {
    TcpProgress& progress = connection.progress;
    std::deque<Burst>& in_flight = connection.in_flight;
    size_t delivered = 0;
    const bool reads = now_ >= next_read_at_;
    while (reads && !in_flight.empty() && in_flight.front().acknowledged_at <= now_) {
      const Duration error = now_ - in_flight.front().sent_at - progress.round_trip;
      if (delivered == 0) progress.round_trip += error / (progress.round_trip == 0s ? 1 : 8);
      delivered += in_flight.front().bytes;
      in_flight.pop_front();
    }
    progress.bytes_delivered += delivered;
    progress.bytes_in_flight -= delivered;
    connection.window.NoteReceived(delivered, /*was_paced=*/true);
    if (now_.time_since_epoch() % 10ms == 0s) connection.window.Tick(now_);
    return delivered;
  }

  void Write(Connection& connection) {
    LinkPace& pace = connection.pace;
    pace.SetThrifty(is_thrifty);
    size_t& unsent = connection.progress.bytes_unsent;
    const size_t in_flight = connection.progress.bytes_in_flight;
    const bool writes =
        2 * unsent <= pace.UnsentBytes() && connection.window.NextPullBytes(in_flight + unsent) > 0;
    const bool looks = polls && now_ >= connection.next_poll_at;
    if (looks) connection.next_poll_at = now_ + 100us + Draw(60us);
    if ((writes || looks) && pace.WantsSample(now_)) pace.OnSample(connection.progress, true, now_);
    if (writes) unsent = std::min(pace.UnsentBytes(), connection.window.bytes() - in_flight);
  }

  void Send(Connection& connection) {
    TcpProgress& progress = connection.progress;
    const LinkPace& pace = connection.pace;
    while (progress.bytes_unsent > 0 && now_ >= connection.next_send_at) {
      // TCP's own window lets a queue stand without growing.
      if (progress.bytes_in_flight >= in_flight_max) return;
      const size_t bytes = std::min(progress.bytes_unsent, pace.BurstBytes());
      const Duration gap = Span(static_cast<double>(bytes) / pace.bytes_per_second());
      connection.next_send_at = std::max(connection.next_send_at, now_ - kStep) + gap;
      Carry(bytes);
      ++bursts_sent_;
      const Duration held = acknowledges_late ? std::min<Duration>(gap, 40ms) : 0s;
      connection.in_flight.push_back(
          {now_, free_at_ + round_trip + Draw(mean_noise) + held, bytes});
      progress.bytes_in_flight += bytes;
      progress.bytes_unsent -= bytes;
    }
  }

  size_t bursts_sent_ = 0;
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

TEST(LinkPace, FillsALinkWithoutAQueue) {
  const auto result = FarLink(200e6, 1).Run(10s);
  EXPECT_GT(result.share, 0.75);
  EXPECT_LT(result.mean_queue, 500us);
}

TEST(LinkPace, KeepsTheTailOfANearLinkShort) {
  for (const double rate : {140e6, 1250e6}) {
    for (const size_t connections : {1, 2}) {
      const auto result = Link(rate, connections).Run(10s);
      EXPECT_GT(result.share, 0.8) << connections << " on " << rate;
      EXPECT_LT(result.queue_p95, 150us) << connections << " on " << rate;
      EXPECT_LT(result.queue_p99, 300us) << connections << " on " << rate;
    }
  }
}

// Requests take about 400 µs at their p99 on such a link.
TEST(LinkPace, KeepsTheTailOfShortMovesOnANearLinkShort) {
  for (const size_t packet_bytes : {1448, 8948}) {
    for (const size_t connections : {1, 2, 3}) {
      Link link(140e6, connections);
      link.UsePacketsOf(packet_bytes);
      link.in_flight_max = 150'000;
      for (int move = 0; move < 6; ++move) {
        SCOPED_TRACE(testing::Message() << move << ": " << connections << " of " << packet_bytes);
        const auto result = link.Run(500ms);
        EXPECT_GT(result.share, move == 0 ? 0.5 : 0.75);
        EXPECT_LT(result.queue_p99, 350us);
        EXPECT_LT(result.longest_queue, 500us);
      }
    }
  }
}

TEST(LinkPace, DoesNotTakeTheQueueOfAnEarlierJobForNormal) {
  Link link(140e6, 2);
  link.Carry(700'000);
  const auto result = link.Run(5s);
  EXPECT_GT(result.share, 0.75);
  EXPECT_LT(result.queue_p95, 300us);
}

TEST(LinkPace, KeepsTheTailOfAFarAndNoisyLinkWithinARoundTrip) {
  Link link(140e6, 2);
  link.round_trip = 2ms;
  link.mean_noise = 500us;
  const auto result = link.Run(10s);
  EXPECT_GT(result.share, 0.75);
  EXPECT_LT(result.queue_p95, link.round_trip);
}

TEST(LinkPace, IsNotWornDownByOthersBurstsOnANearLink) {
  for (const Duration every : {5ms, 20ms, 100ms}) {
    Link link(1250e6, 3);
    double share = 0;
    for (Duration passed{}; passed < 4s; passed += every) {
      link.Carry(1'000'000);
      share += link.Run(every).share * Seconds(every) / 4;
    }
    EXPECT_GT(share, 0.6) << Seconds(every);
  }
}

TEST(LinkPace, OneConnectionFollowsALinkClosely) {
  Link link = FarLink(200e6, 1);
  link.Run(3s);
  link.bytes_per_second = 20e6;
  link.Run(200ms);
  const auto slow = link.Run(5s);
  EXPECT_GT(slow.share, 0.75);
  EXPECT_LT(slow.mean_queue, 500us);

  link.bytes_per_second = 200e6;
  link.Run(1s);
  EXPECT_GT(link.Run(5s).share, 0.75);
}

TEST(LinkPace, ConnectionsThatShareALinkKeepNoQueueAfterItSlowsDown) {
  Link link = FarLink(200e6, 2);
  link.Run(2s);
  link.bytes_per_second = 20e6;
  link.Run(20s);
  const auto slow = link.Run(10s);
  EXPECT_GT(slow.share, 0.75);
  EXPECT_LT(slow.mean_queue, 500us);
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

TEST(LinkPace, UsesMostOfALinkWhoseRoundTripKeepsChanging) {
  Link link(140e6, 3);
  std::mt19937 random(1);
  constexpr int kChanges = 2000;
  double share = 0;
  for (int i = 0; i < kChanges; ++i) {
    link.round_trip = random() % 3 == 0 ? 3000us : 500us;
    share += link.Run(5ms).share / kChanges;
  }
  EXPECT_GT(share, 0.7);
}

TEST(LinkPace, GoesOnWhenThePathGetsLonger) {
  Link link(140e6, 3);
  link.Run(3s);
  link.round_trip = 5ms;
  EXPECT_GT(link.Run(5s).share, 0.7);
}

// Glances see what spells overlook, so each would otherwise bring another cut.
TEST(LinkPace, IsCutOnlyOnceWhenANearPathGetsALittleLonger) {
  for (const Duration round_trip : {150us, 250us, 350us, 500us}) {
    for (const Duration before : {500ms, 3000ms}) {
      Link link(140e6, 3);
      link.Run(before);
      link.round_trip = round_trip;
      EXPECT_GT(link.Run(5s).share, 0.64) << Seconds(round_trip) << " after " << Seconds(before);
    }
  }
}

TEST(LinkPace, DoesNotTakeLateAcknowledgementsForAQueue) {
  Link link(2.5e6, 3);
  link.acknowledges_late = true;
  const auto result = link.Run(20s);
  EXPECT_GT(result.share, 0.8);
  EXPECT_LT(result.median_queue, 1ms);
}

TEST(LinkPace, DoesNotTakeAReceiverThatLosesItsCpuForAQueue) {
  for (const bool polls : {false, true}) {
    for (const Duration calm : {10ms, 20ms, 40ms}) {
      for (const Duration reads_every : {500us, 1000us, 3000us}) {
        Link link(1250e6, 1);
        link.polls = polls;
        link.Run(calm);
        link.reads_every = reads_every;
        EXPECT_GT(link.Run(2s).share, 0.5)
            << Seconds(reads_every) << " after " << Seconds(calm) << (polls ? ", polling" : "");
      }
    }
  }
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
      const auto result = link.Run(rate < 1e9 ? 30s : 10s);
      EXPECT_GT(result.share, 0.15) << rate << " with " << Seconds(stopped);
      EXPECT_LT(result.longest_queue, kSuspicion) << rate << " with " << Seconds(stopped);
    }
  }
}

TEST(LinkPace, ThriftySendersSendFewBursts) {
  Link link(30e6, 3);
  link.polls = false;
  link.is_thrifty = true;
  const auto result = link.Run(10s);
  EXPECT_GT(result.share, 0.85);
  EXPECT_LT(link.bursts_sent(), result.share * link.bytes_per_second * 10 / 12'000);
  EXPECT_LT(result.mean_queue, 1500us);
}

TEST(LinkPace, ThriftySendersBuildNoLongQueueOnASlowLink) {
  for (const double rate : {1e6, 2.5e6, 10e6}) {
    for (const Duration stopped : {0ms, 75ms}) {
      Link link(rate, 3);
      link.polls = false;
      link.is_thrifty = true;
      link.stopped = stopped;
      EXPECT_LT(link.Run(10s).longest_queue, kSuspicion) << rate << " with " << Seconds(stopped);
    }
  }
}

TEST(LinkPace, SendersThatHardlyRunKeepAUsefulPace) {
  Link link = FarLink(1e9, 1);
  link.running = 5ms;
  link.stopped = 99ms;
  EXPECT_GT(link.Run(12s).share * link.bytes_per_second, 1.2e6);
}

TEST(PullWindow, HoldsAFifthOfASecondOfPacedDataAndLittleOfAnyOther) {
  constexpr size_t kBytesPerMs = 10'000;
  for (const auto& [was_paced, ms] : {std::pair(true, 200), std::pair(false, 5)}) {
    PullWindow window;
    const size_t least = window.bytes();
    for (Instant now; now < Instant{} + 2s; now += 1ms) {
      window.NoteReceived(kBytesPerMs, was_paced);
      window.Tick(now);
    }
    EXPECT_NEAR(static_cast<double>(window.bytes() - least) / kBytesPerMs, ms, ms / 20.0);
    EXPECT_GT(window.NextPullBytes(window.bytes() / 2), 0);
    EXPECT_EQ(window.NextPullBytes(window.bytes()), 0);
  }
}

}  // namespace
}  // namespace gimbal
