#pragma once

#include <optional>
#include <span>
#include <string>

#include "client/environment.h"
#include "client/link/remote.h"
#include "client/object_pool.h"
#include "client/request.h"
#include "client/routing/map_pace.h"
#include "client/routing/policy.h"
#include "client/routing/slot_routes.h"

namespace gimbal::client {

// What a client tells its caller of the trouble that it has hidden.
struct Troubles {
  Counters counters;
  // The latest reason to retry anything.
  std::string latest;
};

// Keeps a client's routes up to date: when to ask for the map, whom, and whose answer to believe.
// One load runs at a time, and goes on until it succeeds.
class MapLoader final : Request::Owner {
 public:
  MapLoader(Environment& environment, RoutingPolicy& policy, Remotes& remotes, SlotRoutes& routes,
            Troubles& troubles);

  void Load();
  void LoadWithin(Duration of_last_load);
  // For a request in trouble.
  void LoadSoon();
  void NoteUnanswered(const Request& request, Instant now);

  // Whether a request should look for a new owner by itself, rather than wait for the next map.
  bool IsSlow() const { return pace_.IsSlow(); }

 private:
  void OnAlarm(Request& request) override;
  void OnReply(Request& request, Remote& from, const RespValue& reply,
               Duration round_trip) override;
  void OnBroken(Request& request, Remote& from, bool sent) override;

  bool TakeFromBudget();
  void BeginToWait(Instant now);
  void Ask(Request& request, Instant now);
  Remote* ChooseSource(const Request& request, Instant now);
  void Retry(Request& request, std::optional<Duration> hint);
  bool Take(const RespValue& reply, const Remote& from);
  void Finish(Request& request, Duration until_next);

  Environment& environment_;
  RoutingPolicy& policy_;
  Remotes& remotes_;
  SlotRoutes& routes_;
  Troubles& troubles_;
  ObjectPool<Request> requests_;
  Environment::Alarm next_load_;
  MapPace pace_;
  bool is_loading_ = false;
  // The first and the latest of a run of calls to LoadSoon().
  Instant trouble_began_at_;
  Instant troubled_at_;
  // These are of the latest load. They begin again when a server of the cluster puts it off.
  Instant asked_at_;
  int attempts_ = 0;
  // The time until `attended_at_` in which the cluster's answer could have been heard.
  Duration waited_{};
  Instant attended_at_;
  // Whose turn it is among the servers of the map, and among the seeds.
  size_t server_turn_;
  size_t seed_turn_;
};

}  // namespace gimbal::client
