#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "client/net/remote.h"
#include "client/request.h"
#include "client/routing/slot_routes.h"

namespace gimbal::client {

// The decisions in which Gimbal's client differs from a stock one. The router carries them out.
class RoutingPolicy {
 public:
  virtual ~RoutingPolicy() = default;

  virtual void Configure(RemoteSettings& settings) const = 0;
  // Encodes a new request.
  virtual void Prepare(const Operation& operation, const SlotRoutes& routes, Request& request) = 0;
  // Encodes a request for the map, for `source`, which may be null.
  virtual void AskForMap(const Remote* source, const SlotRoutes& routes,
                         std::string& out) const = 0;
  // See SlotRoutes::LoadGimbalMap().
  virtual bool LoadMap(const RespValue& reply, Remotes& remotes, SlotRoutes& routes,
                       bool may_start_afresh) const = 0;
  // How soon to load the map again though nothing went wrong.
  virtual Duration MapLifetime(const SlotRoutes& routes) = 0;
  // See MapPace.
  virtual bool paces_maps() const { return false; }

  // Whom to ask now, if anyone, beside those that the request already awaits.
  virtual Remote* Choose(const Request& request, std::span<RouteMember> route, Instant now) = 0;
  // Whom to ask in place of an owner that seems dead, while the next map is slow to come.
  virtual Remote* ChooseStandIn(const Request& /*request*/, std::span<RouteMember> /*route*/,
                                Instant /*now*/) {
    return nullptr;
  }
  // If true, new reads wait until the next flush, and then go to ChooseTogether() instead.
  virtual bool chooses_together() const { return false; }
  // For at most CopyChooser::kReadsMax reads that await nobody. The result lasts until the next
  // call.
  virtual std::span<Remote* const> ChooseTogether(std::span<Request* const> /*reads*/,
                                                  SlotRoutes& /*routes*/, Instant /*now*/) {
    return {};
  }
  // Whom to ask after `from` answered that the slot belongs to `owner`.
  virtual Remote* Follow(const Request& request, Remote& from, Remote& owner, SlotRoutes& routes,
                         Instant now) = 0;
  // How long to await a reply before choosing again.
  virtual Duration Patience(const Request& request) const = 0;
  // How long to wait after a failed attempt; `hint` is the server's, or zero.
  virtual Duration Backoff(const Request& request, Duration hint) = 0;
  virtual void OnReadAnswered(Duration /*round_trip*/) {}

  // Whether the servers recognise a write that is sent again, and give it a version.
  virtual bool names_writes() const = 0;
};

std::unique_ptr<RoutingPolicy> MakeStockPolicy();
std::unique_ptr<RoutingPolicy> MakeGimbalPolicy(const Reactor& reactor, const Options& options);

// `first`, doubled `times` times, up to `most`.
inline Duration Doubled(Duration first, int times, Duration most) {
  return std::min(first * (1 << std::min(times, 20)), most);
}

inline Remote* OwnerUnlessAwaited(const Request& request, std::span<RouteMember> route) {
  Remote* owner = route.empty() ? nullptr : route[0].RemoteFor(request);
  return request.Awaits(owner) ? nullptr : owner;
}

}  // namespace gimbal::client
