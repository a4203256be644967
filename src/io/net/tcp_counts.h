#pragma once

#include <cstdint>

#include "io/net/socket.h"

namespace gimbal {

// What the kernel has counted since a connection opened. A kernel that lacks a count leaves it 0.
struct TcpCounts {
  // In both directions.
  uint64_t bytes = 0;
  // Segments of data sent, and those that had to be sent again. Both wrap around.
  uint32_t segments = 0;
  uint32_t segments_lost = 0;
};

TcpCounts TcpCountsOf(const Socket& socket);

// How the output of a connection fares at present. The kernels at both ends measure it, so it
// includes no wait for either program.
struct TcpProgress {
  uint64_t bytes_delivered = 0;
  // Averaged over the last few acknowledgements.
  Duration round_trip{};
  size_t packet_bytes = 0;
  uint64_t in_flight = 0, unsent = 0, cwnd = 0, min_rtt = 0, rwnd = 0;  // TRIAL
};

TcpProgress TcpProgressOf(const Socket& socket);

}  // namespace gimbal
