#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace gimbal {

// Limits the bulk bytes that a filler has asked for and not received, so that they build no queue
// on a link that requests use too. What they may take of a shard's time is the Scheduler's affair.
//
// The filler sends probes on the connections that writes use, a round of a few to each donor in
// turn. Noise delays some probes of a round, and a queue delays all of them. So the window shrinks
// if even the quickest of a round took longer than the slowest of a recent good one, and otherwise
// grows. A cut is deep enough to drain the queue, which keeps the good rounds good.
// See journal/pace-by-spare-time.md.
class LinkWindow {
 public:
  LinkWindow();

  // How much the next pull may ask for. 0 means to wait for a pull to end.
  size_t NextPullBytes(size_t bytes_in_flight) const;
  void NoteReceived(size_t bytes) { received_ += bytes; }
  // A pull has waited so long for its first chunk, or until it timed out.
  void OnPullWaited(Duration wait, Instant now);

  // Whom to probe now, if anyone. A new round goes to `donor`.
  std::optional<NodeId> TakeProbe(NodeId donor, Instant now);
  // `lag` is how long the two shards have lately kept their input waiting, together.
  void OnEcho(NodeId donor, Instant sent_at, Duration lag, Instant now);

  // The round trip of a ping, to any peer, while this shard pulls nothing.
  void NoteRoundTripAtRest(Duration round_trip);
  // A repair does not yield to the tail.
  void SetRepairing(bool repairing) { repairing_ = repairing; }

  // To be called now and then while there is nothing to pull.
  void ForgetIfStale(Instant now);

  size_t bytes() const { return bytes_; }
  // The round trip above which the last round would have shown a queue; 0 before the first.
  Duration target() const { return target_; }

 private:
  struct Round {
    int echoes = 0;
    Duration quickest = Duration::max();
    Duration slowest{};
  };
  struct Path {
    Round current;
    // Oldest first.
    std::deque<Round> ended;
  };

  void EndRound(Path& path, Instant now);
  bool LengthensTheTail(const Round& round);
  void Cut(double factor, Instant now);
  void Resize(size_t bytes, Instant now);

  size_t bytes_;
  // It grows quickly until the first cut.
  bool starting_ = true;
  // What was sent before this says nothing of the present window.
  Instant changed_at_ = Instant::min();
  // Since the last round ended.
  size_t received_ = 0;

  std::map<NodeId, Path> paths_;
  NodeId probed_;
  int probes_left_ = 0;
  Instant probed_at_ = Instant::min();
  Duration lag_{};
  Duration target_{};

  // Oldest first.
  std::deque<Duration> round_trips_at_rest_;
  // Of those; worked out when it is first needed.
  std::optional<Duration> tail_at_rest_;
  bool repairing_ = false;
};

}  // namespace gimbal
