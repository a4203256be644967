#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <utility>

#include "base/time.h"
#include "command/command.h"
#include "gateway/lanes.h"

namespace gimbal::gateway {

struct Timeouts {
  // For a request with all its retries, counted from its arrival. It leaves the error time to reach
  // the client within the 2 s that are promised.
  Duration request = 1800ms;
  // For a read of keys, counted from its arrival. Without it, reads have the other one.
  std::optional<Duration> read;

  Duration Longest() const { return std::max(request, read.value_or(Duration{})); }
  bool operator==(const Timeouts&) const = default;
};

// The terms on which one session's requests go to the cluster. They follow from who the client is
// and what it has asked for. A request keeps those under which it was read, so new ones wait until
// the earlier requests have ended.
class Terms {
 public:
  // Call it after a command that may have changed the client's state.
  void Review(Lanes& lanes, const Timeouts& usual, const ClientState& client) {
    generation_ = lanes.generation();
    Set wanted{lanes.For(client), usual, client.gateway.is_ordered};
    if (const std::optional<Duration> own = client.gateway.read_deadline) {
      wanted.timeouts.read = std::min(*own, usual.Longest());
      if (*own == Duration{}) wanted.timeouts.read.reset();
    }
    next_.reset();
    if (wanted != in_force_) next_ = std::move(wanted);
  }
  bool AreOlderThan(const Lanes& lanes) const { return generation_ != lanes.generation(); }

  // No request may be read meanwhile.
  bool AreChanging() const { return next_.has_value(); }
  // For when the session has no request.
  void Change() {
    if (next_) in_force_ = *std::exchange(next_, std::nullopt);
  }

  // False while the client is not logged in.
  bool HaveALane() const { return in_force_.lane != nullptr; }
  Lane& lane() const { return *in_force_.lane; }
  const Timeouts& timeouts() const { return in_force_.timeouts; }
  bool is_ordered() const { return in_force_.is_ordered; }

 private:
  struct Set {
    std::shared_ptr<Lane> lane;
    Timeouts timeouts;
    bool is_ordered = false;

    bool operator==(const Set&) const = default;
  };

  Set in_force_;
  std::optional<Set> next_;
  uint32_t generation_ = 0;
};

}  // namespace gimbal::gateway
