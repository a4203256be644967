#pragma once

#include <cstddef>
#include <list>
#include <optional>
#include <utility>

#include "base/time.h"

namespace gimbal {

// A shard's connections that have yet to finish TLS or to give a password.
template <typename Connection>
class UnauthenticatedConnections {
  struct Entry;

 public:
  // The most that such a connection may buffer. Stock clients authenticate at once, and wait for
  // the answer. A pipeline behind a good password is never held to this limit.
  static constexpr size_t kBytesMax = size_t{16} * 1024;

  // A connection's place in the list, which is empty unless it is listed.
  using Place = std::optional<typename std::list<Entry>::iterator>;

  Place Add(Connection& connection, Instant now) {
    return oldest_first_.insert(oldest_first_.end(), {&connection, now + kTimeMax});
  }

  void Remove(Place& place) {
    if (place) oldest_first_.erase(*std::exchange(place, std::nullopt));
  }

  // Returns a connection that should be turned away and removed, or null.
  Connection* NextUnwelcome(Instant now) const {
    if (oldest_first_.empty()) return nullptr;
    const auto [connection, deadline] = oldest_first_.front();
    return oldest_first_.size() > kCountMax || now >= deadline ? connection : nullptr;
  }

  // Like NextUnwelcome(), for a process that is short of file descriptors and so keeps only the
  // newest few.
  Connection* NextToMakeRoom() const {
    return oldest_first_.size() > kCountMin ? oldest_first_.front().connection : nullptr;
  }

 private:
  static constexpr Duration kTimeMax = 5s;
  // Beyond this the oldest goes, so that unauthenticated connections cannot keep users out.
  static constexpr size_t kCountMax = 4096;
  static constexpr size_t kCountMin = 32;

  struct Entry {
    Connection* connection;
    Instant deadline;
  };

  std::list<Entry> oldest_first_;
};

}  // namespace gimbal
