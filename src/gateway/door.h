#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/time.h"

namespace gimbal::gateway {

// Decides whether a lane takes more commands. In an overload each would wait behind all others
// until its time is up, and so the servers would work for nobody. The door then lets in only what
// the cluster answers soon, and the rest is refused before it costs anything else. It does no I/O.
// See journal/a-door-at-the-gateway.md.
//
// It refuses nothing until requests are failing anyway, in one of two ways:
//
// - They time out, and many answers have been slow for a while. It then keeps a window of
//   unfinished requests. What waits for a dead server is no answer, so a fault does not do this.
// - Many connections' auctions lie in their sockets for longer than the timeout. It then refuses
//   commands that have lain there for long, until the backlog has gone.
class Door {
 public:
  // What the lane's client has counted. All but the first only grow.
  struct Cluster {
    size_t unfinished = 0;
    uint64_t answers = 0;
    uint64_t slow_answers = 0;
  };

  // It is short, since it shares a full link with the answers.
  static constexpr std::string_view kRefusal = "-TRYAGAIN 200 overloaded\r\n";
  static constexpr Duration kAgeMax = 500ms;

  // `age` is how long the command has lain in its socket.
  bool Admits(const Cluster& cluster, Duration age, Instant now) {
    if (now >= period_.began + kPeriod) Review(cluster, now);
    return (!window_ && now >= sheds_until_) || HasRoom(cluster, age, now);
  }

  void NoteTimeOut() { ++period_.timed_out; }
  // For one of at least kAgeMax. `noted_at` is its connection's, so that each counts only once.
  void NoteOldAuction(Duration age, Instant& noted_at, Instant now);

 private:
  static constexpr Duration kPeriod = 100ms;

  struct Period {
    Instant began;
    Cluster before;
    uint64_t timed_out = 0;
    bool was_full = false;
  };

  // A stretch of time in which many answers were slow.
  struct SlowSpell {
    Instant began;
    Instant last_seen;
  };

  struct Window {
    double size = 0;
    double size_before_spell = 0;
    // Until then, answers may be to what was let in before there was a window.
    Instant drains_until;
    // When it was last full, or requests failed.
    Instant needed_at;
  };

  bool HasRoom(const Cluster& cluster, Duration age, Instant now);
  void Review(const Cluster& cluster, Instant now);
  void Resize(bool is_slow, bool fails, bool was_full, Instant now);

  Period period_;
  // In answers a second.
  double rate_ = 0;
  std::optional<SlowSpell> spell_;
  std::optional<Window> window_;

  Instant sheds_until_;
  Instant stale_since_;
  size_t stale_connections_ = 0;
};

}  // namespace gimbal::gateway
