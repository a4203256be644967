#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

#include "base/time.h"
#include "io/net/stream.h"

namespace gimbal {

// Decides how much of a client's input is set aside while its replies cannot be sent. One that
// reads them slowly is slowed down. But some send a whole pipeline before they read any reply, and
// would wait for us while we wait for them. Only the clients' budget of memory limits those, since
// that ends a connection instead of hanging it.
class ReadAhead {
 public:
  // No event tells that a client has stopped reading, so ask again this often after a refusal.
  static constexpr Duration kReviewInterval = 250ms;

  bool Allows(const Stream& stream, Instant now) {
    if (std::exchange(bytes_sent_, stream.BytesSent()) != stream.BytesSent()) taken_at_ = now;
    return stream.BytesAhead() < kBytesForAReader || now - taken_at_ >= kPatience;
  }

 private:
  static constexpr size_t kBytesForAReader = size_t{32} * 1024 * 1024;
  static constexpr Duration kPatience = 1s;

  uint64_t bytes_sent_ = 0;
  Instant taken_at_;
};

}  // namespace gimbal
