#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/latency_window.h"
#include "base/time.h"
#include "base/token_bucket.h"
#include "wire/cluster_map.h"

namespace gimbal {

// Decides how fast bulk data may pass through one shard, as a filler or as a donor, from what that
// data costs requests. It keeps two limits, because the data can hurt in two ways.
//
// - The rate protects this shard's own requests, from whatever bulk data takes of its CPU, caches
//   and memory. Every 10 ms the p99 of those requests, from their arrival in the kernel to their
//   reply, is compared with what it is without bulk data, and the rate rises or falls. Fillers and
//   donors each have their own, so a donor that suffers gives less and the others give more.
//   While the shard has requests, a move also stays under a fixed ceiling. A repair has none.
// - The window, of bytes asked for and not received, protects the links. The filler sends probes on
//   the connections that writes use, and the window shrinks when their round trips grow.
//   Probes do not see a queue that only bulk data stands in, so the time that pulls wait sets a
//   ceiling. And they mistake a shard that is kept off its CPU for a full link, so there that time
//   also sets a floor.
//
// What is normal is measured, before the data flows and in short pauses while it does. All shards
// pause at the same wall-clock moments, so that none takes the harm of another's data for normal.
// Nothing that is measured on an overloaded shard is ever taken for normal.
// See journal/one-flow-controller.md.
class FlowController {
 public:
  // Neither stops altogether, but a repair is slowed down less, since a tablet lacks a copy.
  enum class Purpose : uint8_t { kMove, kRepair };

  explicit FlowController(const Clock& clock);

  // To be called in every turn. At the end of a period it empties `latencies`.
  void Advance(Instant now, LatencyWindow& latencies, bool never_idle);
  // In the last period the shard was never idle, and its requests stood in a long queue.
  bool overloaded() const { return overloaded_; }

  // A timer of the shard has fired so much too late.
  void NoteLateness(Duration lateness, Instant now);
  // The shard is often kept off its CPU, as under a container's quota.
  bool throttled() const { return throttled_; }
  void NoteThrottledPeer(Instant now) { saw_throttling_at_ = now; }

  // When bulk data may next be asked for or sent. It may turn out later, when that time comes.
  Instant ReadyAt(Purpose purpose, Instant now);
  // Bytes have been asked for or sent. A negative number gives back what did not come.
  void Spend(int64_t bytes);
  // Bytes that were paid for earlier have been received.
  void NoteReceived(size_t bytes);

  // How much the next pull may ask for. 0 means to wait for a pull to end, or for an echo.
  size_t NextPullBytes(Purpose purpose, size_t bytes_in_flight);

  // A pull has waited so long for its first chunk, or until it timed out.
  void OnPullWaited(Duration wait, Instant now);

  // Whether a probe should go now; if so, it is taken as sent.
  bool TakeProbe(Instant now, size_t bytes_in_flight);
  void OnEcho(Instant sent_at, bool peer_overloaded, Instant now);
  Instant NextProbeAt() const { return next_probe_at_; }
  // There is nothing more to pull, and the next fill may use other links.
  void ForgetLinks();

  // For the kind of data that last wanted to pass.
  double rate() const { return RateFor(purpose_); }
  size_t window_bytes() const { return static_cast<size_t>(window_); }
  // The highest p99 of requests, and round trip of probes, that count as unharmed; 0 if not known.
  Duration latency_target() const { return latency_target_; }
  Duration round_trip_target() const { return round_trip_target_; }

 private:
  // The latest N measurements that were taken while no bulk data flowed.
  template <size_t N>
  class Baseline {
   public:
    void Add(Duration sample) { samples_[taken_++ % N] = sample; }
    size_t size() const { return std::min(taken_, N); }
    bool IsFull() const { return taken_ >= N; }

    // The 75th percentile, which a few stalls among the samples do not move. There must be some.
    Duration Usual() const {
      auto samples = samples_;
      const auto usual = samples.begin() + (size() - 1) * 3 / 4;
      std::nth_element(samples.begin(), usual, samples.begin() + size());
      return *usual;
    }

   private:
    std::array<Duration, N> samples_{};
    size_t taken_ = 0;
  };

  double RateFor(Purpose purpose) const;
  void EndPeriod(Instant now, std::optional<Duration> p99);
  void EndPause(Duration p99);
  void LearnLatency(Duration p99, size_t weight);
  void SteerRate(Duration length, bool harmed);
  void BeginPeriod(Instant now);
  void LearnRoundTrip(Duration round_trip);
  void SteerWindow(Duration round_trip);
  void SteerFloor(Duration wait, Instant now);
  void ForgetFloor();

  const Clock& clock_;

  // The present period, and what has happened in it.
  Instant period_began_at_;
  Instant period_ends_at_;
  WallMs period_began_at_wall_ = 0;
  bool flowed_ = false;
  double bytes_spent_ = 0;
  bool overloaded_ = false;
  Instant flowed_at_ = Instant::min();
  // While this is positive no data may flow.
  int pause_periods_left_ = 0;
  // Since the last pause began.
  bool had_requests_ = false;
  Instant had_requests_at_ = Instant::min();

  // For repairs, and for moves through a shard that has no requests.
  double rate_;
  // For other moves. It takes the same steps, but under a low ceiling.
  double rate_beside_requests_;
  // What has really flowed in the last few periods, in bytes a second.
  double rate_used_;
  Purpose purpose_ = Purpose::kMove;
  TokenBucket bucket_;
  Baseline<64> normal_latency_;
  Duration latency_target_{};

  // The time that the shard has lately been kept off its CPU, as of the last call that noted any.
  Duration time_lost_{};
  Instant lateness_noted_at_;
  bool throttled_ = false;
  // Of this shard or of a donor.
  Instant saw_throttling_at_ = Instant::min();

  double window_ = 0;
  double window_ceiling_ = 0;
  double window_floor_ = 0;
  bool floor_may_rise_ = false;
  Baseline<8> wait_without_floor_;
  // When the window, or its floor, was last seen to be wide.
  Instant wide_at_ = Instant::min();
  // How many echoes in a row have taken nearly as long as makes a peer a suspect.
  int slow_echoes_ = 0;
  Baseline<32> normal_round_trip_;
  Duration round_trip_target_{};
  // While this is positive nothing is asked for.
  size_t quiet_probes_due_ = 0;
  // The window grows quickly until two probes in a row are late.
  bool window_is_starting_ = true;
  // The window, and not a lack of work, has held a pull back since it last grew.
  bool window_was_full_ = false;
  Duration last_round_trip_{};
  std::optional<Instant> probe_sent_at_;
  bool probe_is_quiet_ = false;
  Instant next_probe_at_;
};

inline FlowController::Purpose PurposeOf(const ClusterMap& map, const Tablet& tablet) {
  return map.IsRestoring(tablet) ? FlowController::Purpose::kRepair
                                 : FlowController::Purpose::kMove;
}

}  // namespace gimbal
