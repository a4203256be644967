#pragma once

// How hard a tool presses one shard. See journal/bulk-data-by-slots.md.

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/time.h"

namespace gimbal::transfer {

// Costs are as in errand.h.
struct Gear {
  size_t job_cost = 0;
  // The cost that may be in flight.
  size_t window = 0;
  Duration time_per_cost{};
};

// A job is about as long as a slice of a move, and there is one in a millisecond.
inline constexpr Gear kBesideClients{16 << 10, 64 << 10, 60ns};
inline constexpr Gear kWritingAlone{128 << 10, 1 << 20, 0ns};
// The window has 8 steps of snapshots, of which a shard keeps 32 open.
inline constexpr Gear kReadingAlone{128 << 10, 256 << 10, 0ns};
// The servers may be far away, so the window has a small request for every slot.
inline constexpr Gear kKeepingUp{128 << 10, 32 << 20, 0ns};

class LanePace {
 public:
  // When the next job may go: Instant::max() if not before a reply.
  Instant DueAt(const Gear& gear) const {
    return in_flight_ < gear.window ? due_at_ : Instant::max();
  }

  void NoteSent(size_t cost, const Gear& gear, Instant now) {
    // It makes up for waking late, but saves nothing up for a burst.
    constexpr Duration kSlack = 250us;
    in_flight_ += cost;
    due_at_ = std::max(due_at_, now - kSlack) + static_cast<int64_t>(cost) * gear.time_per_cost;
  }
  void NoteDone(size_t cost, size_t unspent, const Gear& gear) {
    in_flight_ -= cost;
    due_at_ -= static_cast<int64_t>(unspent) * gear.time_per_cost;
  }

 private:
  size_t in_flight_ = 0;
  Instant due_at_ = Instant::min();
};

// Tells whether a server has clients, by readings of how many requests they have made.
class ClientWatch {
 public:
  static constexpr Duration kGapMax = 160ms;

  bool WantsAReading(Instant now) const { return !read_at_ || now >= *read_at_ + gap_; }
  // There is no count if the server does not tell.
  void Note(std::optional<uint64_t> requests, Instant now) {
    // Probes and people at a prompt are no reason to go slowly.
    constexpr double kIdleRateMax = 20;
    is_idle_ =
        requests && requests_ &&
        static_cast<double>(*requests - *requests_) <= kIdleRateMax * Seconds(now - *read_at_);
    has_clients_ = read_at_ && !is_idle_;
    requests_ = requests;
    read_at_ = now;
    gap_ = std::min(2 * gap_, kGapMax);
  }

  bool has_a_reading() const { return read_at_.has_value(); }
  // Neither holds before the second reading.
  bool is_idle() const { return is_idle_; }
  bool has_clients() const { return has_clients_; }
  // Until the next reading.
  Duration gap() const { return gap_; }

 private:
  std::optional<uint64_t> requests_;
  std::optional<Instant> read_at_;
  Duration gap_ = 5ms;
  bool is_idle_ = false;
  bool has_clients_ = false;
};

}  // namespace gimbal::transfer
