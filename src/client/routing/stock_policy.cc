// What redis-py, ioredis and go-redis have in common: everything goes to the owner, and the map is
// loaded again only when it has proved wrong.

#include "client/resp_writer.h"
#include "client/routing/policy.h"

namespace gimbal::client {
namespace {

// Jedis's timeout, and about go-redis's first backoff and ioredis's constant one.
constexpr Duration kPatience = 2s;
constexpr Duration kStockBackoffFirst = 10ms;
constexpr Duration kStockBackoffMax = 100ms;
constexpr Duration kStockMapLifetime = 60s;

class StockPolicy final : public RoutingPolicy {
 public:
  void Configure(RemoteSettings& /*settings*/) const override {}

  void Prepare(const Operation& operation, const SlotRoutes& /*routes*/, WallMs /*cluster_time*/,
               Request& request) override {
    EncodeOperation(operation, std::nullopt, request.encoded);
  }

  void AskForMap(const Remote& /*source*/, const SlotRoutes& /*routes*/,
                 std::string& out) const override {
    AppendCommand({"CLUSTER", "SLOTS"}, out);
  }

  bool LoadMap(const RespValue& reply, SlotRoutes& routes,
               bool /*may_start_afresh*/) const override {
    return routes.LoadClusterSlots(reply);
  }

  Duration MapLifetime(const SlotRoutes& /*routes*/) override { return kStockMapLifetime; }

  Remote* Choose(const Request& request, std::span<const RouteMember> route,
                 Instant /*now*/) override {
    return OwnerUnlessAwaited(request, route);
  }

  Remote* Follow(const Request& request, Remote& /*from*/, Remote& owner, SlotRoutes& routes,
                 Instant /*now*/) override {
    routes.SetOwner(request.slot, owner);
    return &owner;
  }

  Duration Patience(const Request& request) const override {
    return request.progress.times_late == 0 ? kPatience : kStockBackoffMax;
  }

  Duration Backoff(const Request& request, std::optional<Duration> /*hint*/) override {
    return Doubled(kStockBackoffFirst, request.progress.retries, kStockBackoffMax);
  }

  bool names_writes() const override { return false; }
};

}  // namespace

std::unique_ptr<RoutingPolicy> MakeStockPolicy() { return std::make_unique<StockPolicy>(); }

}  // namespace gimbal::client
