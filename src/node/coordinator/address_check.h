#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "base/time.h"
#include "coordinator/coordinator.h"
#include "io/net/resolver.h"
#include "io/peer/peer_link.h"

namespace gimbal {

// Dials each server at the address that it announces, until it has got through once. Nothing else
// would show a wrong address, since a server dials its peers and the coordinators itself. The dial
// shakes hands as a peer would, and only the server that is meant answers that.
class AddressCheck final : private PeerLink::Owner {
 public:
  AddressCheck(EventLoop& loop, PeerSecurity security)
      : loop_(loop), security_(std::move(security)) {}

  // Call it in each turn. It never blocks.
  void Advance(Coordinator& coordinator, Instant now);
  // One look at these servers. `on_dialled` is told whether each attempt that has ended got
  // through.
  void Look(const ClusterMap& map, Instant now, absl::FunctionRef<void(ServerId, bool)> on_dialled);

 private:
  struct Dial {
    // These four are of the present attempt, if there is one.
    std::unique_ptr<PeerLink> link;
    std::optional<Instant> began_at;
    std::optional<Address> address;
    Instant redial_at;
    bool reached = false;
    std::optional<Instant> last_ended_at;
  };

  // Nothing until the attempt has ended.
  std::optional<bool> Try(const ServerInfo& server, Dial& dial, Instant now);
  void Flush();

  bool IsForUs(const Hello& /*hello*/) const override { return false; }
  void OnHello(PeerLink& /*link*/, const Hello& /*hello*/) override {}
  void OnRefused(const PeerLink& /*link*/, std::string_view /*why*/) override {}
  void OnMessage(PeerLink& /*link*/, const Message& /*message*/) override {}
  bool HasTimeForBulkData() const override { return false; }
  void OnOutput(PeerLink& /*link*/) override { has_output_ = true; }
  void OnClosed(PeerLink& /*link*/) override {}

  EventLoop& loop_;
  const PeerSecurity security_;
  Resolver resolver_;
  std::map<ServerId, Dial> dials_;
  Instant next_look_;
  bool has_output_ = false;
};

}  // namespace gimbal
