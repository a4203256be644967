#pragma once

#include <absl/status/status.h>

#include <map>
#include <optional>

#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// Knows when a server that was declared down has lost its membership lease, and so has stopped
// serving: kMembershipLease after every server that this coordinator hears has a map which says
// so. Only the servers that it does not hear can renew the lease after that, if they are half of
// all. See shard/membership_lease.h.
class Fencing {
 public:
  explicit Fencing(const Context& context) : context_(context) {}

  void Review();
  // kUnavailable while some epoch of the tablet may still be serving on servers that are all down.
  absl::Status Check(const Tablet& tablet) const;

 private:
  struct Fence {
    // This map, and every later one so far, has the server down.
    MapVersion version = 0;
    std::optional<Instant> known_at;
  };

  MapVersion OldestMapHeard() const;
  bool HasStopped(NodeId node) const;

  const Context& context_;
  std::map<ServerId, Fence> fences_;
};

}  // namespace gimbal::coordination
