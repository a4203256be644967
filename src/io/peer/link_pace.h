#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "io/net/tcp_counts.h"

namespace gimbal {

class LinkPace {
 public:
  bool WantsSample(Instant now) const;
  // Returns whether the three figures below may have changed.
  bool OnSample(const TcpProgress& progress, Instant now);

  double bytes_per_second() const { return rate_; }
  size_t BurstBytes() const;
  size_t UnsentBytes() const;
  int fd = -1;

 private:
  void BeginSpell(const TcpProgress& progress, Instant now);
  void EndSpell(double delivered, Duration length, Instant now);

  double rate_ = 16e6;
  bool starting_ = true;
  double capacity_ = 0;
  Duration calm_for_{};
  Duration cut_at_delay_{};
  Duration base_ = 1s, next_base_ = 1s;
  Instant base_ends_at_;
  size_t packet_bytes_ = 0;
  int generation_ = 0;

  Instant sampled_at_ = Instant::min();
  uint64_t bytes_delivered_ = 0;
  Instant began_at_;
  uint64_t delivered_before_ = 0;
  Duration least_ = Duration::max();
  int samples_ = 0;
};

}  // namespace gimbal
