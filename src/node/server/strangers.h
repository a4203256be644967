#pragma once

#include <cstddef>
#include <list>
#include <optional>
#include <utility>

#include "base/time.h"

namespace gimbal {

// A shard's connections that have yet to finish TLS or to give a password.
template <typename Connection>
class Strangers {
  struct Stranger;

 public:
  // All that one gets. Stock clients authenticate at once, and wait for the answer; a pipeline
  // behind a good password is never held to this.
  static constexpr size_t kBytesMax = size_t{16} * 1024;

  // Empty unless its connection is listed.
  using Place = std::optional<typename std::list<Stranger>::iterator>;

  Place Add(Connection& connection, Instant now) {
    return oldest_first_.insert(oldest_first_.end(), {&connection, now + kTimeMax});
  }

  void Remove(Place& place) {
    if (place) oldest_first_.erase(*std::exchange(place, std::nullopt));
  }

  // One that should be turned away and removed, or null.
  Connection* NextUnwelcome(Instant now) const {
    if (oldest_first_.empty()) return nullptr;
    const auto [connection, deadline] = oldest_first_.front();
    return oldest_first_.size() > kCountMax || now >= deadline ? connection : nullptr;
  }

  // The same for a process that is short of file descriptors, and keeps only the newest few.
  Connection* NextToMakeRoom() const {
    return oldest_first_.size() > kCountMin ? oldest_first_.front().connection : nullptr;
  }

 private:
  static constexpr Duration kTimeMax = 5s;
  // Beyond this the oldest goes, so that strangers cannot keep users out.
  static constexpr size_t kCountMax = 4096;
  static constexpr size_t kCountMin = 32;

  struct Stranger {
    Connection* connection;
    Instant deadline;
  };

  std::list<Stranger> oldest_first_;
};

}  // namespace gimbal
