#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

#include "base/time.h"
#include "shard/held_args.h"
#include "shard/request.h"

namespace gimbal {

class Multiplexer;

// What other shards know of a multiplexed connection. It outlives the connection.
struct ReturnAddress {
  const uint16_t shard;
  // Only that shard's thread uses this, and only until `closed` is set.
  Multiplexer& multiplexer;
  std::atomic<bool> closed = false;
  // Of replies that have not reached the multiplexer, and of those that it has not sent.
  std::atomic<size_t> bytes_on_the_way = 0;
  std::atomic<size_t> bytes_unsent = 0;
};

// A request of a multiplexed connection, on its way to the shard that will run it, or on its way
// back with its reply. One thread owns it at a time.
struct ForwardedRequest {
  std::shared_ptr<ReturnAddress> from;
  uint64_t number = 0;
  Call call;
  HeldArgs args;
  Instant arrived;
  Instant deadline;
  // Its connection had no other request unanswered.
  bool is_alone = false;
  // What it counts for in its connection's memory.
  size_t bytes = 0;
  // Empty until it is answered.
  std::string reply;
};

}  // namespace gimbal
