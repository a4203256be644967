#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "base/token_bucket.h"
#include "client/resp_reader.h"

namespace gimbal::client {

// Holds the maps that a client fetches to a rate of bytes. A failover makes every client want each
// new map, and the servers need their links for the failover itself.
class MapPace {
 public:
  // For every reply to a request for the map, also one that came too late to be used.
  void NoteReply(const RespValue& reply, Instant now) {
    const size_t bytes = BytesOf(reply);
    if (reply.elements.size() > 1) map_bytes_ = static_cast<int64_t>(bytes);
    was_refused_ = reply.type == RespValue::Type::kError;
    bucket_.ReadyAt(kBytesPerSecond, now);
    bucket_.Spend(static_cast<double>(bytes));
    ready_at_ = bucket_.ReadyAt(kBytesPerSecond, now);
  }

  // The next map must not be asked for sooner.
  Instant ready_at() const { return ready_at_; }
  // How long a map may be on its way before a second copy is worth its bytes.
  Duration Patience() const { return Duration(1s) * map_bytes_ / (2 * kBytesPerSecond); }
  // Whether a request should look for a new owner by itself, rather than wait for the next map.
  bool IsSlow() const { return was_refused_ || Patience() > 20ms; }

 private:
  static constexpr int64_t kBytesPerSecond = 1'000'000;

  // Roughly, as it was sent.
  static size_t BytesOf(const RespValue& value) {
    size_t bytes = 5 + value.text.size();
    for (const RespValue& element : value.elements) bytes += BytesOf(element);
    return bytes;
  }

  TokenBucket bucket_{100ms};
  Instant ready_at_;
  int64_t map_bytes_ = 0;
  bool was_refused_ = false;
};

}  // namespace gimbal::client
