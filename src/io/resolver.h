#pragma once

#include <memory>
#include <optional>

#include "io/address.h"

namespace gimbal {

// Turns host names into addresses without ever blocking the caller. Thread-safe.
class Resolver {
 public:
  Resolver();

  // The last known address, if any. Unless that is fresh, the name is looked up in the background.
  std::optional<Address> Find(const Endpoint& endpoint);

  // Looks a name up ahead of need, unless it has been asked for before.
  void Prefetch(const Endpoint& endpoint);

 private:
  struct Cache;

  // Shared with look-ups, which cannot be cancelled and so may outlive this.
  std::shared_ptr<Cache> cache_;
};

}  // namespace gimbal
