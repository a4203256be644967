#pragma once

#include <cstddef>
#include <optional>

#include "base/time.h"
#include "scheduler/input_queue.h"

namespace gimbal {

// Says how long one connection's replies may wait for those that it expects, so as to share a
// packet.
class HeldReplies {
 public:
  // More than this is worth a packet.
  static constexpr size_t kBytesMax = size_t{16} * 1024;

  // For a connection that expects more replies in their order.
  bool Gathers(Duration put_off, Instant now) {
    const bool is_late_anyway = put_off > InputQueue::kShedAfter;
    if (!send_by_) send_by_ = now + (is_late_anyway ? InputQueue::kShedAfter : kGatheringTimeMax);
    return now < *send_by_;
  }

  // For a gateway's. Its writes commit at different moments, and each would get a packet of its
  // own. They go with the answers to its next packet instead, which it sends within about `gap`.
  std::optional<Instant> AwaitsInput(Duration gap, Instant now) {
    if (has_input_ || gap == Duration{}) return std::nullopt;
    if (!send_by_) send_by_ = now + gap;
    // A turn that comes a little early sends too, which spares a wake-up.
    return now < *send_by_ - gap / 6 ? send_by_ : std::nullopt;
  }

  // Long enough for a library to send a second request that needs no reply to the first.
  std::optional<Instant> Probes(Instant now) {
    if (!send_by_) send_by_ = now + kProbingTime;
    return now < *send_by_ ? send_by_ : std::nullopt;
  }

  void NoteInput() { has_input_ = true; }
  void NoteFlush() {
    has_input_ = false;
    send_by_.reset();
  }

 private:
  static constexpr Duration kGatheringTimeMax = 2ms;
  static constexpr Duration kProbingTime = 2ms;

  std::optional<Instant> send_by_;
  bool has_input_ = false;
};

}  // namespace gimbal
