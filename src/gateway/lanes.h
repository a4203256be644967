#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/time.h"
#include "command/command.h"
#include "gateway/door.h"
#include "gateway/shared_flush.h"
#include "gimbal/client.h"

namespace gimbal::gateway {

// A client of the cluster, with a connection of its own to each server. A server knows a request's
// class of work and its limit of cost only by its connection, so sessions share a lane, and with it
// their packets, if they agree in those. All other guards are applied before a request leaves.
struct Lane {
  struct Key {
    bool is_batch = false;
    uint8_t cost_max_ms = 0;
    // Both are empty unless it logs in as that user.
    std::string user;
    std::string password;

    auto operator<=>(const Key&) const = default;
  };

  explicit Lane(client::Client& client) : cluster(client) {}

  client::Client& cluster;
  SharedFlush flush{cluster};
  Door door;
  // Those that have requests in the library.
  size_t sessions_in_flight = 0;
};

// The lanes of one thread. Each is opened when a session first needs it.
class Lanes {
 public:
  using Opener = std::function<std::shared_ptr<Lane>(const Lane::Key&)>;

  explicit Lanes(Opener open) : open_(std::move(open)) {}

  // Whether each user needs a lane of its own, which logs in with that user's password.
  void SetPassesLoginsOn(bool passes);
  // When it has changed, For() may give a connection another lane.
  uint32_t generation() const { return generation_; }

  // Null for a connection that has not logged in.
  std::shared_ptr<Lane> For(const ClientState& client);
  // Closes those that nobody has held since the last call. But it may keep one open for the users
  // who have no limits, unless logins are passed on.
  void CloseUnused(bool keeps_one = true);

  // How much time the machine's clock has missed, as far as any lane has noticed.
  Duration time_missed() const { return time_missed_; }
  // Call it after polling the lanes.
  void NoteTimeMissed();

 private:
  struct Open {
    std::shared_ptr<Lane> lane;
    // What the clock had missed before this lane began to count.
    Duration missed_before{};
    bool was_unused = false;
  };

  std::shared_ptr<Lane> With(const Lane::Key& key);

  const Opener open_;
  std::map<Lane::Key, Open> lanes_;
  bool passes_logins_on_ = false;
  uint32_t generation_ = 0;
  Duration time_missed_{};
};

}  // namespace gimbal::gateway
