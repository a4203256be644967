#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>

#include "base/time.h"
#include "command/node/delay_notes.h"
#include "command/node/map_replies.h"
#include "command/node/rate_limits.h"
#include "command/node/slow_log.h"
#include "command/script/script_cache.h"

namespace gimbal {

// A value that any thread may raise.
template <typename T>
class SharedMaximum {
 public:
  explicit SharedMaximum(T least) : value_(least) {}

  T Get() const { return value_; }
  void RaiseTo(T value) {
    for (T seen = value_; seen < value && !value_.compare_exchange_weak(seen, value);) {
    }
  }

 private:
  std::atomic<T> value_;
};

struct ProcessUsage {
  uint64_t resident_bytes = 0;
  Duration user_time{};
  Duration system_time{};
};

// What the threads of a server or a gateway share, so that clients see one node. What changes with
// every request stays with each thread, and is gathered by a survey.
struct SharedNodeState {
  // A real process sets it before it starts its threads.
  ProcessUsage (*measure_process)() = [] { return ProcessUsage{}; };
  ScriptCache scripts;
  SlowLog slow_log;
  // A standby has every write that its source acknowledged before this, as its follower last said.
  std::atomic<Instant> standby_current_at = Instant::min();
  // A server's gateway has the same, so a user gains nothing by using both ports.
  std::shared_ptr<RateLimits> rate_limits = std::make_shared<RateLimits>();
  // A server's gateway has the same too, since only shards report.
  std::shared_ptr<DelayNotes> delay_notes = std::make_shared<DelayNotes>();
  // For GIMBAL CHALLENGE. Only a server has it, and it is set before the threads start.
  std::string peer_secret;
  LatestMapReplies map_replies;
  std::atomic<uint64_t> last_client_id = 0;
  // The newest map by which any thread has swept.
  SharedMaximum<MapVersion> swept_by_map{0};
  // When a client's FLUSHALL last began.
  SharedMaximum<Instant> flushed_at{Instant::min()};
  // For how long the monotonic clock has stood still in all, as far as any thread has noticed.
  SharedMaximum<Duration> stood_still{Duration{}};
};

}  // namespace gimbal
