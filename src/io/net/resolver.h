#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "io/net/address.h"

namespace gimbal {

// Turns host names into addresses without ever blocking the caller. Thread-safe. The client
// library is built with it too, so it links no other library.
class Resolver {
 public:
  // Told once when a name stops resolving, on another thread, and perhaps after this is gone.
  using Complain = void (*)(const std::string& why);

  explicit Resolver(Complain complain = nullptr);

  // The last known addresses. Unless they are fresh, the name is looked up in the background.
  std::vector<Address> FindAll(const Endpoint& endpoint);
  // One of those, if any. A caller that counts its failures gets each in turn.
  std::optional<Address> Find(const Endpoint& endpoint, size_t failures = 0);
  // For callers that do not: a dial to that address has failed, so a name that has it first puts it
  // last. IPv4 stays ahead of IPv6, as it is for listeners.
  void PassOver(const Address& failed);

  // How long the name's look-up has been running, if one is.
  std::optional<Duration> LookingUpFor(const Endpoint& endpoint) const;

  // Looks a name up ahead of need, unless it has been asked for before.
  void Prefetch(const Endpoint& endpoint);

 private:
  struct Cache;

  // Shared with look-ups, which cannot be cancelled and so may outlive this.
  std::shared_ptr<Cache> cache_;
};

}  // namespace gimbal
