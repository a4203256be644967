#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "io/net/socket.h"

namespace gimbal {

// Keeps what the kernel holds of one connection's output, sent or not, to what the connection
// delivers in kDelay and two round trips. Left to itself TCP puts megabytes in the queue of a slow
// link, and whatever is sent next waits behind them.
//
// While the link has room, a limit's worth arrives in one round trip, so the limit multiplies. Once
// the link is full, its queue settles at that time, however many connections share it.
// See journal/bug-legal-requests-made-a-link-look-broken.md.
class FlightLimit {
 public:
  // Well under the time after which a peer is called silent. But a kernel whose reader is busy may
  // keep its acknowledgement for 40 ms, and the limit must grow even then.
  static constexpr Duration kDelay = 70ms;

  // What the kernel has counted since the connection opened.
  struct Counts {
    uint64_t bytes_delivered = 0;
    uint32_t segments = 0;
    // The time in which it had output, and only the link held that up.
    Duration busy{};
    Duration round_trip_min{};
    size_t packet_bytes_max = 0;
  };

  // The socket has taken less than it was offered.
  void NoteReached() { reached_ = true; }
  // To be called when the connection opens, and then several times in kDelay. It is `backlogged` if
  // some output waits for the socket.
  void Review(Socket& socket, bool backlogged, Instant now);
  // The same without a socket. It returns the limit.
  size_t Review(const Counts& counts, bool backlogged, Instant now);

 private:
  Counts counted_;
  Instant counted_at_;
  size_t bytes_ = 0;
  bool was_backlogged_ = false;
  bool reached_ = false;
};

}  // namespace gimbal
