#pragma once

#include <optional>
#include <string>
#include <utility>

#include "base/marks.h"
#include "base/once.h"
#include "client/environment.h"
#include "client/resp_writer.h"
#include "client/routing/policy.h"

namespace gimbal::client {

// What the policies for Gimbal's own servers share: they name writes, and load GIMBAL MAP.
class NamingPolicy : public RoutingPolicy {
 public:
  explicit NamingPolicy(Environment& environment) : environment_(environment) {}

  void Prepare(const Operation& operation, const SlotRoutes& routes, WallMs cluster_time,
               Request& request) override {
    std::optional<WriteName> name;
    if (request.IsWrite() && operation.repeats == Repeats::kByName &&
        !Planted("client.names_no_write")) {
      // Parent and child must not give different writes the same name.
      const uint64_t forks = request.progress.forks;
      if (std::exchange(named_at_forks_, forks) != forks) client_ = environment_.Entropy();
      name = {.client = client_,
              .sequence = ++sequence_,
              .since = routes.filling() ? routes.PlaceOf(request.slot).after : 0,
              .born = cluster_time};
    }
    request.progress.is_named = EncodeOperation(operation, name, request.encoded);
  }

  // A seed may be of another cluster, whose versions mean something else.
  void AskForMap(const Remote& source, const SlotRoutes& routes, std::string& out) const override {
    if (source.IsSeed()) return AppendCommand({"GIMBAL", "MAP"}, out);
    AppendCommand({"GIMBAL", "MAP", std::to_string(routes.version())}, out);
  }

  bool LoadMap(const RespValue& reply, SlotRoutes& routes, bool may_start_afresh) const override {
    return routes.LoadGimbalMap(reply, may_start_afresh);
  }

  bool paces_maps() const override { return true; }
  bool names_writes() const override { return true; }

 protected:
  Environment& environment() const { return environment_; }

 private:
  Environment& environment_;
  uint64_t client_ = 0;
  uint64_t sequence_ = once::kPrivateSequencesFrom;
  // Environment::forks() when `client_` was drawn.
  std::optional<uint64_t> named_at_forks_;
};

}  // namespace gimbal::client
