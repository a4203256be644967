#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <utility>

#include "base/time.h"

namespace gimbal {

// A thread's connections that have yet to finish TLS or to give a password.
template <typename Connection>
class Strangers {
  using ByDeadline = std::multimap<Instant, Connection*>;

 public:
  // All that one gets. Stock clients authenticate at once, and wait for the answer; a pipeline
  // behind a good password is never held to this.
  static constexpr size_t kBytesMax = size_t{16} * 1024;

  // Empty unless its connection is listed.
  using Place = std::optional<typename ByDeadline::iterator>;

  Place Add(Connection& connection, Instant accepted_at) {
    return oldest_first_.emplace_hint(oldest_first_.end(), accepted_at + kTimeMax, &connection);
  }

  void Remove(Place& place) {
    if (place) oldest_first_.erase(*std::exchange(place, std::nullopt));
  }

  // For one that has been a user's, and is a stranger again from when it logs out. Its earlier
  // requests and replies are not held against it. Returns whether it may stay.
  bool Review(Connection& connection, Place& place, bool is_logged_in,
              size_t unfinished_request_bytes, Instant now) {
    if (is_logged_in) {
      Remove(place);
      return true;
    }
    if (!place) place = Add(connection, now);
    return unfinished_request_bytes <= kBytesMax;
  }

  // One that should be turned away and removed, or null.
  Connection* NextUnwelcome(Instant now) const {
    if (oldest_first_.empty()) return nullptr;
    const auto [deadline, connection] = *oldest_first_.begin();
    return oldest_first_.size() > kCountMax || now >= deadline ? connection : nullptr;
  }

  // The same for a process that is short of file descriptors, and keeps only the newest few.
  Connection* NextToMakeRoom() const {
    return oldest_first_.size() > kCountMin ? oldest_first_.begin()->second : nullptr;
  }

  Instant NextDeadline() const {
    return oldest_first_.empty() ? Instant::max() : oldest_first_.begin()->first;
  }

 private:
  static constexpr Duration kTimeMax = 5s;
  // Beyond this the oldest goes, so that strangers cannot keep users out.
  static constexpr size_t kCountMax = 4096;
  static constexpr size_t kCountMin = 32;

  ByDeadline oldest_first_;
};

}  // namespace gimbal
