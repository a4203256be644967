#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <optional>
#include <vector>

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
//
// That fills the link, and a full link delays some requests even with no standing queue. So among
// requests a move's window also shrinks whenever a round's slowest probe is well beyond the tail at
// rest. A repair's does not. See journal/the-tail-sets-the-pace.md.
class LinkWindow {
 public:
  // Of a probe. The last three are as in an Echo, for both shards together.
  struct RoundTrip {
    Instant sent_at;
    Duration lag{};
    Duration held{};
    bool met_requests = false;
  };

  LinkWindow();

  // How much the next pull may ask for. 0 means to wait for a pull to end.
  size_t NextPullBytes(size_t bytes_in_flight) const;
  void NoteReceived(size_t bytes) { received_ += bytes; }
  // A pull has waited so long for its first chunk, or until it timed out.
  void OnPullWaited(Duration wait, Instant now);

  // Whom to probe now, if anyone. A new round goes to `donor`.
  std::optional<NodeId> TakeProbe(NodeId donor, Instant now);
  Instant NextProbeAt() const;
  void OnEcho(NodeId donor, const RoundTrip& trip, Instant now);
  // From any peer, while no bulk data flows through this server.
  void OnEchoAtRest(const RoundTrip& trip, Instant now);
  bool KnowsTheTailAtRest() const;
  // This shard or a peer has lately had some.
  bool IsAmongRequests(Instant now) const;
  void SetRepairing(bool repairing) { repairing_ = repairing; }
  bool repairing() const { return repairing_; }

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
    Duration longest_on_the_links{};
  };
  struct Path {
    Round current;
    // Oldest first.
    std::deque<Round> ended;
  };

  void EndRound(Path& path, Instant now);
  Duration TailAtRest() const;
  size_t FloorOfTheTailsCuts() const;
  bool LengthensTheTail(const Round& round, Instant now) const;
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

  // What probes spent on the links, oldest first.
  std::vector<Duration> at_rest_;
  Instant met_requests_at_ = Instant::min();
  bool repairing_ = false;
  Duration mean_pull_wait_{};
};

}  // namespace gimbal
