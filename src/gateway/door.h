#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace gimbal::gateway {

// Decides whether a gateway's thread takes more commands. In an overload every command would wait
// behind all others until its time is up, and so the servers would work for nobody. The door then
// lets in only as many as come back quickly, and the rest are refused before they cost anything
// else. See journal/a-budget-for-a-full-link.md.
//
// It closes only once requests are timing out anyway, and those that succeed are slow too. A fault
// does not do that, nor does a crowd that waits for its replies.
class Door {
 public:
  bool Admits(Instant now) { return window_ == 0 || HasRoom(now); }

  // These two count keys. A result need not be noted.
  void NoteSent(size_t count, Instant now) {
    if (window_ > 0) SentAt(now).awaited += count;
  }
  void NoteResults(size_t count, bool were_served, Instant sent, Instant now);

 private:
  static constexpr Duration kPeriod = 100ms;

  // The keys that were sent in one period.
  struct Sent {
    int64_t period = 0;
    size_t awaited = 0;
  };

  Sent& SentAt(Instant now);
  bool HasRoom(Instant now);
  void Review(Instant now);

  // Older ones wait for a fault to end, and must not keep others out.
  std::array<Sent, 8> sent_;
  // How many of those may be awaited. It is 0 while the door is open.
  double window_ = 0;
  bool has_been_cut_ = false;
  Instant closed_at_;
  Instant refused_at_;
  // The mean of the last period in which any were served, and about the least of those.
  Duration wait_{};
  Duration least_wait_{};

  struct Period {
    Instant began;
    uint64_t served = 0;
    // Of those.
    uint64_t slow = 0;
    uint64_t timed_out = 0;
    Duration waited{};
  } period_;
};

}  // namespace gimbal::gateway
