#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace gimbal {

// On a server without a spare core, a bulk stream's packets and page faults take the time that
// requests need, and no smaller window gives it back: it only makes more packets. So while such a
// shard has requests, a move makes one large pull at a time, and rests after each for longer than
// it took. See journal/resting-between-pulls.md.
class Rests {
 public:
  // A smaller pull costs hardly less; a larger one holds requests up by itself.
  static constexpr size_t kPullBytesMin = size_t{32} * 1024;
  static constexpr size_t kPullBytesMax = size_t{256} * 1024;

  void SetHasSpareCore(bool has) { has_spare_core_ = has; }
  // Clients' requests, or writes that the shard backs up.
  void NoteRequests(uint64_t count) { requests_ += count; }
  void Tick(Instant now) {
    if (now < period_end_) return;
    period_end_ = now + kPeriod;
    serving_ = std::exchange(requests_, 0) >= kRequestsMin;
  }
  bool AreNeeded() const { return serving_ && !has_spare_core_; }

  void NotePull(Instant began, Instant ended) {
    until_ = ended + std::min((ended - began) * kRestPerPull, kRestMax);
  }
  Instant until() const { return until_; }

 private:
  static constexpr int kRestPerPull = 2;
  // A pull that took longer was waiting, not working.
  static constexpr Duration kRestMax = 100ms;
  // More than monitoring asks for.
  static constexpr uint64_t kRequestsMin = 10;
  static constexpr Duration kPeriod = 100ms;

  bool has_spare_core_ = true;
  uint64_t requests_ = 0;
  bool serving_ = false;
  Instant period_end_;
  Instant until_;
};

}  // namespace gimbal
