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

}  // namespace gimbal
