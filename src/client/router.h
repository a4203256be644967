#pragma once

#include <memory>
#include <string>

#include "client/endpoint.h"
#include "client/object_pool.h"
#include "client/policy.h"
#include "client/reactor.h"
#include "client/request.h"
#include "client/slot_routes.h"

namespace gimbal {

// Sees each request through redirects, retries and second attempts until it has an outcome, and
// keeps the map up to date. It has its own map and connections, like one client process.
class Router final : ClientRequest::Owner {
 public:
  Router(Reactor& reactor, ClientOptions options);

  // False if there is no room; `done` is then never called.
  bool Submit(const Operation& operation, Client::Callback done);
  // What is submitted from now on need not share connections with what came before.
  void StartBatch() { ++batch_; }

  bool ready() const { return routes_.loaded(); }
  size_t unfinished() const { return unfinished_; }
  size_t room() const { return options_.requests_max - unfinished_; }
  const ClientCounters& counters() const { return counters_; }
  // The latest reason to retry, which is what explains a timeout.
  const std::string& last_trouble() const { return last_trouble_; }

 private:
  void OnAlarm(ClientRequest& request) override;
  void OnReply(ClientRequest& request, Endpoint& from, const RespValue& reply,
               Duration round_trip) override;
  void OnBroken(ClientRequest& request, Endpoint& from, bool sent) override;

  ClientRequest& Start(const Operation& operation, Instant now);
  void Dispatch(ClientRequest& request, Instant now);
  void SendTo(ClientRequest& request, Endpoint* endpoint, bool asking, Instant now);
  bool HandleError(ClientRequest& request, Endpoint& from, std::string_view error);
  void Redirect(ClientRequest& request, Endpoint& from, std::string_view error);
  void Retry(ClientRequest& request, Endpoint* failed_at, Duration hint);
  bool StillWanted(ClientRequest& request, Endpoint& answered);
  void Finish(ClientRequest& request, ClientResult result);

  void LoadMapWithin(Duration of_last_load);
  void LoadMap();
  Endpoint* ChooseMapSource(const ClientRequest& request, Instant now);

  Reactor& reactor_;
  ClientOptions options_;
  std::unique_ptr<RoutingPolicy> policy_;
  Endpoints endpoints_;
  SlotRoutes routes_;
  ObjectPool<ClientRequest> requests_;
  size_t unfinished_ = 0;
  uint64_t batch_ = 1;
  ClientCounters counters_;
  std::string last_trouble_;

  Reactor::Alarm map_alarm_;
  bool loading_map_ = false;
  Instant map_asked_at_;
};

}  // namespace gimbal
