#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "wire/cluster_map.h"

namespace gimbal {

// The time by which keys expire: the median of the wall clocks of this server and its peers, so
// that no single wrong clock ends a key early. Servers on one machine have one vote together.
//
// A peer's clock is known only within bounds, which widen as its last reading ages. Wherever the
// bounds allow, it is taken to agree with this server's. So while all is well, the median is
// exactly this server's wall clock. Readings are carried forward on the monotonic clock, which can
// leap with the wall clock, so they count only for a few seconds, and not across a gap between
// votes.
class ClusterClock {
 public:
  // The two differ if only two machines vote, or if nothing but an old or slow reading agrees with
  // this server. Nothing then tells which clock is wrong.
  struct Time {
    // Deadlines up to this one have passed.
    WallMs earliest = 0;
    // A time to live counts from here.
    WallMs latest = 0;
  };

  ClusterClock(const Clock& clock, const ClusterMap& map, ServerId self)
      : clock_(clock), map_(map), self_(self) {}

  // The server's wall clock showed `wall` at some moment since `asked`. Returns true if it is
  // the first reading, and the server must be asked again before it has a vote.
  bool Note(ServerId server, WallMs wall, Instant asked);
  // Takes in the readings that have only narrowed the bounds. Others count at once. Call it at
  // every tick.
  void Vote();
  // Drops the readings of all other servers. The list is sorted.
  void SetPeers(const std::vector<ServerId>& servers);
  // The monotonic clock has stood still, so no reading that was asked for until now holds.
  void ForgetReadings();
  bool HasForgotten(Instant asked) const { return asked <= forgot_at_; }

  // Whether two other servers have votes, and one is on another machine if any peer is.
  bool IsKnown() const { return IsKnownAt(clock_.Now()); }
  // For a moment that has only just passed. Nothing unless IsKnown().
  std::optional<Time> At(Instant now) const;
  std::optional<Time> Now() const { return At(clock_.Now()); }
  // Whether the deadline is surely still to come then. This does not read the wall clock.
  bool IsBefore(WallMs deadline, Instant now) const;
  // By how much this server's wall clock is ahead of the others; negative if it is behind.
  WallMs OwnError() const;

 private:
  using Micros = std::chrono::microseconds;

  // What a wall clock may show at some moment.
  struct Bounds {
    Micros low;
    Micros high;

    Bounds After(Duration time) const;
    WallMs NearestTo(WallMs own) const;
  };

  struct Reading {
    Instant asked;
    Instant answered;
    // As of `answered`.
    Bounds bounds;
    // A slow first answer may only have waited somewhere, and then says little. So the server has
    // no vote until it has answered quickly, or has answered a question from after that answer.
    Instant first_answered;
    bool votes = false;
  };

  bool IsKnownAt(Instant now) const;
  bool MayHaveLeapt(Instant now) const;
  void ForgetReadingsAcrossALeap(Instant now);
  std::string_view HostOf(ServerId server) const;
  static Bounds Ranked(std::vector<Bounds> votes, size_t low_rank, size_t high_rank);
  static Bounds Median(std::vector<Bounds> votes);
  static Bounds MedianAsIfFresh(const std::vector<Bounds>& votes);

  const Clock& clock_;
  const ClusterMap& map_;
  const ServerId self_;
  std::map<ServerId, Reading> readings_;
  std::vector<ServerId> peers_;
  bool has_peers_elsewhere_ = false;
  Instant forgot_at_ = Instant::min();
  // The outcome of the last vote, as of that moment.
  Instant voted_at_;
  bool is_known_ = false;
  Bounds earliest_{};
  Bounds latest_{};
  Bounds as_if_fresh_{};
};

}  // namespace gimbal
