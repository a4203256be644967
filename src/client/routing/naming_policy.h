#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "base/marks.h"
#include "base/once.h"
#include "client/environment.h"
#include "client/resp_writer.h"
#include "client/routing/policy.h"
#include "client/routing/write_tracks.h"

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
      if (routes.all_know_tracks()) PutOnATrack(*name, request);
    }
    request.progress.is_named = EncodeOperation(operation, name, request.encoded);
  }

  void OnWriteEnded(const Request& write) override {
    if (write.progress.track) tracks_.GiveBack(write.slot, *write.progress.track);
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
  // Each track is a client of its own to the servers.
  void PutOnATrack(WriteName& name, Request& write) {
    write.progress.track = tracks_.Take(write.slot);
    if (!write.progress.track) return;
    // Dates on a track never fall. The estimate of the time wavers, but a clock may be set back
    // too.
    if (name.born < latest_on_tracks_ - once::kTimeErrorMax / 2ms) {
      client_ = environment_.Entropy();
      latest_on_tracks_ = name.born;
    }
    name.born = latest_on_tracks_ = std::max(latest_on_tracks_, name.born);
    name.client = client_ + (Planted("client.shares_a_track") ? 0 : *write.progress.track);
    name.is_on_a_track = true;
  }

  Environment& environment_;
  uint64_t client_ = 0;
  uint64_t sequence_ = once::kPrivateSequencesFrom;
  // Environment::forks() when `client_` was drawn.
  std::optional<uint64_t> named_at_forks_;
  WriteTracks tracks_;
  WallMs latest_on_tracks_ = 0;
};

}  // namespace gimbal::client
