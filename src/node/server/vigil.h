#pragma once

#include <cstdint>

#include "base/time.h"

namespace gimbal {

// Decides when a shard polls rather than sleeps. A request that needs a priority pull wakes three
// threads in turn instead of one, and waking is most of a short request's time; so a shard that is
// pulling, or being pulled from, stays awake. See journal/staying-awake.md.
//
// Polling takes a whole core, so it stops whenever some other thread turns out to want that core.
class Vigil {
 public:
  // Without a spare core, the background threads run only while a shard sleeps.
  explicit Vigil(bool has_spare_core) : has_spare_core_(has_spare_core) {}

  void NotePull() { pulled_ = true; }

  // To be asked by the shard's own thread, once a turn.
  bool StaysAwake(const Clock& clock);

 private:
  const bool has_spare_core_;
  bool pulled_ = false;
  bool awake_ = false;
  Instant awake_until_;
  Instant next_check_;
  Instant resting_until_;
  int64_t preemptions_ = 0;
};

}  // namespace gimbal
