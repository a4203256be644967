// Bulk work is in no hurry, and must see its own writes in order. So there are no second attempts,
// and no READONLY: only an owner has a snapshot.

#include <algorithm>

#include "client/routing/naming_policy.h"

namespace gimbal::client {
namespace {

constexpr Duration kBulkPatience = 1s;
constexpr Duration kBulkBackoff = 50ms;
constexpr Duration kBulkMapLifetime = 10s;

class BulkPolicy final : public NamingPolicy {
 public:
  using NamingPolicy::NamingPolicy;

  void Configure(RemoteSettings& settings) const override {
    AppendCommand({"CLIENT", "CAPA", "MAP-CHANGES"}, settings.greeting.emplace_back());
    settings.sets_deadlines = true;
  }

  void Prepare(const Operation& operation, const SlotRoutes& routes, WallMs cluster_time,
               Request& request) override {
    NamingPolicy::Prepare(operation, routes, cluster_time, request);
    request.settles = request.IsWrite();
  }

  Duration MapLifetime(const SlotRoutes& /*routes*/) override { return kBulkMapLifetime; }
  bool keeps_to_first_cluster() const override { return true; }

  Remote* Choose(const Request& request, std::span<const RouteMember> route,
                 Instant /*now*/) override {
    return OwnerUnlessAwaited(request, route);
  }

  Remote* Follow(const Request& /*request*/, Remote& /*from*/, Remote& owner,
                 SlotRoutes& /*routes*/, Instant /*now*/) override {
    return &owner;
  }

  Duration Patience(const Request& /*request*/) const override { return kBulkPatience; }

  Duration Backoff(const Request& /*request*/, std::optional<Duration> hint) override {
    return std::max(hint.value_or(0ns), kBulkBackoff);
  }
};

}  // namespace

std::unique_ptr<RoutingPolicy> MakeBulkPolicy(Environment& environment) {
  return std::make_unique<BulkPolicy>(environment);
}

}  // namespace gimbal::client
