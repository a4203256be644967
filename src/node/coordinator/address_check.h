#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "coordinator/coordinator.h"
#include "io/net/resolver.h"
#include "io/net/socket.h"

namespace gimbal {

// Dials each server at the address that it announces, until it has got through once. Nothing else
// would show a wrong address, since a server dials its peers and the coordinators itself. A
// dial that leads to the same place as another server's shows nothing, and so does not count.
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
    // What the name stood for when it was last dialled, as the bytes of a socket address.
    std::string resolved_to;
    // Where the latest attempt led, in the same form. Empty if it led nowhere.
    std::string led_to;
    bool reached = false;
    std::optional<Instant> last_ended_at;
  };

  // Nothing until the attempt has ended.
  std::optional<bool> Try(const ClusterMap& map, const ServerInfo& server, Dial& dial, Instant now);
  void RedialRivalsThatMoved(const ClusterMap& map, const ServerInfo& server);
  // The other servers whose dials led to the same place.
  std::vector<ServerId> RivalsOf(const ClusterMap& map, const ServerInfo& server) const;

  Resolver resolver_;
  std::map<ServerId, Dial> dials_;
  Instant next_look_;
};

}  // namespace gimbal
