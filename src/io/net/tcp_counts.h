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
  uint64_t bytes_delivered = 0;
  // For so long it had output, and the other end no room for it.
  uint64_t reader_full_us = 0;
  // At this moment.
  uint32_t bytes_unsent = 0;
  bool is_repeating = false;
  Duration unheard_for{};
};

TcpCounts TcpCountsOf(const Socket& socket);

// How the output of a connection fares at present. The kernel measures it, also while this
// program is kept off its CPU.
struct TcpProgress {
  uint64_t bytes_delivered = 0;
  size_t bytes_in_flight = 0;
  // Averaged over the last few acknowledgements.
  Duration round_trip{};
  size_t packet_bytes = 0;
  size_t bytes_unsent = 0;
};

TcpProgress TcpProgressOf(const Socket& socket);

}  // namespace gimbal
