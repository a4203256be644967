#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>

#include "base/time.h"
#include "coordinator/coordinator.h"
#include "io/net/resolver.h"
#include "io/net/socket.h"

namespace gimbal {

// Dials each server at the address that it announces, until it has got through once. Nothing else
// would show a wrong address, since a server dials its peers and the coordinators itself.
class AddressCheck {
 public:
  // Call it in each turn. It never blocks.
  void Advance(Coordinator& coordinator, Instant now);
  // One look at these servers. `on_dialled` is told whether each attempt that has ended got
  // through.
  void Look(const ClusterMap& map, Instant now, absl::FunctionRef<void(ServerId, bool)> on_dialled);

 private:
  struct Dial {
    std::optional<Socket> socket;
    // Of the present attempt, if there is one.
    std::optional<Instant> began_at;
    bool reached = false;
    std::optional<Instant> last_ended_at;
  };

  // Nothing until the attempt has ended.
  std::optional<bool> Try(const ServerInfo& server, Dial& dial, Instant now);

  Resolver resolver_;
  std::map<ServerId, Dial> dials_;
  Instant next_look_;
};

}  // namespace gimbal
