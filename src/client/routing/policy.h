#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "client/link/remote.h"
#include "client/request.h"
#include "client/routing/repeat_budget.h"
#include "client/routing/slot_routes.h"

namespace gimbal::client {

// A server that is silent for this long may be gone. It is several times the longest request that a
// ping may wait behind.
inline constexpr Duration kSilenceMax = 200ms;
// Between retries, or requests for the map, that the RepeatBudget cannot pay for. A failover can
// take a client this much longer.
inline constexpr Duration kUnpaidPause = 100ms;

// The decisions in which Gimbal's client, its tools and a stock client differ. The router carries
// them out.
class RoutingPolicy {
 public:
  virtual ~RoutingPolicy() = default;

  virtual void Configure(RemoteSettings& settings) const = 0;
  // Encodes a new request.
  virtual void Prepare(const Operation& operation, const SlotRoutes& routes, WallMs cluster_time,
                       Request& request) = 0;
  // Encodes a request for the map.
  virtual void AskForMap(const Remote& source, const SlotRoutes& routes,
                         std::string& out) const = 0;
  // See SlotRoutes::LoadGimbalMap().
  virtual bool LoadMap(const RespValue& reply, SlotRoutes& routes, bool may_start_afresh) const = 0;
  // How soon to load the map again though nothing went wrong.
  virtual Duration MapLifetime(const SlotRoutes& routes) = 0;
  // See MapPace.
  virtual bool paces_maps() const { return false; }
  // Whether it asks its seeds in their order, and never lets one lead it to another cluster.
  virtual bool keeps_to_first_cluster() const { return false; }

  // Whom to ask now, if anyone, beside those that the request already awaits.
  virtual Remote* Choose(const Request& request, std::span<const RouteMember> route,
                         Instant now) = 0;
  // Whom to ask in place of an owner that seems dead, while the next map is slow to come.
  virtual Remote* ChooseStandIn(const Request& /*request*/, std::span<const RouteMember> /*route*/,
                                Instant /*now*/) {
    return nullptr;
  }
  // If true, new reads wait until the next flush, and then go to ChooseTogether() instead.
  virtual bool chooses_together() const { return false; }
  // For the first attempts of at most CopyChooser::kReadsMax reads, of which the oldest `began`
  // then. The result lasts until the next call.
  virtual std::span<Remote* const> ChooseTogether(std::span<const Slot> /*reads*/,
                                                  Instant /*began*/, SlotRoutes& /*routes*/,
                                                  Instant /*now*/) {
    return {};
  }
  // Whom to ask after `from` answered that the slot belongs to `owner`.
  virtual Remote* Follow(const Request& request, Remote& from, Remote& owner, SlotRoutes& routes,
                         Instant now) = 0;
  // How long to await a reply before choosing again.
  virtual Duration Patience(const Request& request) const = 0;
  // How long to wait after a failed attempt. There is a `hint`, perhaps of zero, if a server has
  // refused it.
  virtual Duration Backoff(const Request& request, std::optional<Duration> hint) = 0;
  virtual void OnAnswered(const Request& /*request*/, Remote& /*from*/, Duration /*round_trip*/) {}
  virtual void OnWriteEnded(const Request& /*write*/) {}
  // Null if repeats have no limit.
  virtual RepeatBudget* budget() { return nullptr; }

  // Whether the servers recognise a write that is sent again, and give it a version.
  virtual bool names_writes() const = 0;
};

std::unique_ptr<RoutingPolicy> MakeStockPolicy();
std::unique_ptr<RoutingPolicy> MakeGimbalPolicy(Environment& environment, const Options& options);
// For backup, restore, import and flush. Everything goes to the owner, and writes settle: see
// Request::settles.
std::unique_ptr<RoutingPolicy> MakeBulkPolicy(Environment& environment);

// `first`, doubled `times` times, up to `most`.
inline Duration Doubled(Duration first, int times, Duration most) {
  return std::min(first * (1 << std::min(times, 20)), most);
}

inline Remote* OwnerUnlessAwaited(const Request& request, std::span<const RouteMember> route) {
  Remote* owner = route.empty() ? nullptr : route[0].remote;
  return request.Awaits(owner) ? nullptr : owner;
}

}  // namespace gimbal::client
