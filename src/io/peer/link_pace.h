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
// seconds: a link is full only for moments.
//
// On a quiet path, the queue that a spell lets grow would be many times a request's whole latency.
// But there is no noise to wait out either. So the pace grows there in small steps, each after a
// glance at the bytes in flight. See journal/a-pace-for-each-link.md.
class LinkPace {
 public:
  bool WantsSample(Instant now) const;
  // Glances need more samples than a sender's writes bring. One that has the time should go on
  // taking them while this is true.
  bool WantsWatching() const { return has_output_ && IsQuiet(); }
  void NoteOutput() { has_output_ = true; }
  // A thrifty sender saves CPU time with larger bursts, which may queue on a slow link.
  void SetThrifty(bool is_thrifty) { is_thrifty_ = is_thrifty; }
  // Returns whether the three figures below may have changed. With a backlog, the sender has had
  // more than the kernel took.
  bool OnSample(const TcpProgress& progress, bool has_backlog, Instant now);

  double bytes_per_second() const;
  // What may leave back to back. A request can wait behind that much.
  size_t BurstBytes() const;
  // What the kernel should hold. The sender is woken for more, and so samples often enough.
  size_t UnsentBytes() const;

 private:
  // Or a glance.
  struct Spell {
    Instant began_at;
    uint64_t delivered_before = 0;
    int samples = 0;
    Duration quickest = Duration::max();
    Duration slowest{};
    size_t least_in_flight = SIZE_MAX;
  };

  bool IsQuiet() const;
  void NoteWhatStood(const TcpProgress& progress, bool has_backlog, Duration gap);
  bool AddToGlance(Instant now);
  bool AddToSpell(Instant now);
  double DeliveredIn(const Spell& spell, Instant now) const;
  Duration AllowedDelay() const;
  void EndSpell(Instant now);
  void LearnThePath(Instant now);
  void Cut(double delivered, Duration delay, size_t evidence);
  void Grow(double delivered, Duration length);

  double rate_ = 0;
  // Far too much has been in flight ever since.
  std::optional<Instant> braked_at_;
  // Each cut makes it surer that the link carries no more, and so slower to try again.
  size_t stage_ = 0;
  // The most that has been delivered with no queue, since the link was last found to carry less.
  double proven_ = 0;
  double proven_at_cut_ = 0;
  // The most that has ever been proven.
  double best_ = 0;
  // Since the last late spell.
  Duration calm_for_{};
  int calm_spells_ = 0;
  // The round trip when it was last cut, while spells have been late ever since.
  Duration cut_at_{};

  // The quickest round trips of this period and the one before; 0 until one is known.
  Duration path_{};
  Duration path_lately_{};
  Instant period_ends_at_ = Instant::min();
  Duration spread_{};
  // By how much a calm spell's quickest exceeds the path's. Unlike the spread, a few late
  // acknowledgements do not raise it.
  Duration lift_{};
  // How long the receiver seemed to hold its acknowledgements in the last spell.
  Duration held_{};

  Spell spell_;
  Spell glance_;
  // In a row.
  int late_glances_ = 0;
  TcpProgress latest_;
  bool has_output_ = false;
  bool is_thrifty_ = false;
  Instant sampled_at_ = Instant::min();
};

}  // namespace gimbal
