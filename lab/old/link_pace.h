#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/time.h"
#include "io/net/tcp_counts.h"

namespace gimbal {

// How many bytes a second one bulk connection may send, so that it builds no queue on links that
// requests use too. The kernel keeps that pace, and measures the round trips that steer it.
//
// They are judged in spells of many. Noise spreads a spell's round trips, while a queue lifts them
// all. So a spell is late only if its quickest exceeds the path's own by more than the usual
// spread. The pace then falls below what the link has delivered, and creeps back up over some
// seconds: a link is full only for moments. See journal/a-pace-for-each-link.md.
class LinkPace {
 public:
  bool WantsSample(Instant now) const;
  bool WantsWatching() const { return false; }
  void NoteOutput() {}
  // Returns whether the three figures below may have changed. With a backlog, the sender has had
  // more than the kernel took.
  bool OnSample(const TcpProgress& progress, bool has_backlog, Instant now);

  double bytes_per_second() const;
  // What may leave back to back. A request can wait behind that much.
  size_t BurstBytes() const;
  // What the kernel should hold. The sender is woken for more, and so samples often enough.
  size_t UnsentBytes() const;

 private:
  struct Spell {
    Instant began_at;
    uint64_t delivered_before = 0;
    int samples = 0;
    Duration quickest = Duration::max();
    Duration slowest{};
    size_t least_in_flight = SIZE_MAX;
  };

  bool AddToSpell(Instant now);
  Duration AllowedDelay() const;
  void EndSpell(Instant now);
  void LearnThePath(Instant now);
  void Cut(double delivered);
  void Grow(double delivered, Duration length);

  double rate_ = 0;
  // Far too much has been in flight ever since.
  std::optional<Instant> braked_at_;
  // It doubles until the second cut.
  bool starting_ = true;
  bool has_been_cut_ = false;
  // The most that has been delivered with no queue, since the link was last found to carry less.
  double proven_ = 0;
  // Since the last late spell.
  Duration calm_for_{};
  int calm_spells_ = 0;
  // The quickest round trip when it was last cut, while spells have been late ever since.
  Duration cut_at_{};

  // The quickest round trips of this period and the one before; 0 until one is known.
  Duration path_{};
  Duration path_lately_{};
  Instant period_ends_at_ = Instant::min();
  Duration spread_{};
  // How long the receiver seemed to hold its acknowledgements in the last spell.
  Duration held_{};

  Spell spell_;
  TcpProgress latest_;
  Instant sampled_at_ = Instant::min();
};

}  // namespace gimbal
