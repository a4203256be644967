#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/net/reactor.h"
#include "client/net/remote.h"
#include "client/object_pool.h"
#include "client/request.h"
#include "client/routing/map_pace.h"
#include "client/routing/policy.h"
#include "client/routing/slot_routes.h"

namespace gimbal::client {

// Sees each request through redirects, retries and second attempts until it has an outcome, and
// keeps the map up to date. It has its own map and connections, like one client process.
class Router final : Request::Owner, Reactor::Socket {
 public:
  Router(Reactor& reactor, Options options);

  // False if there is no room; `done` is then never called.
  bool Submit(const Operation& operation, Client::Callback done);
  // What is submitted from now on need not share connections with what came before.
  void StartBatch() { ++batch_; }
  void AfterFork() { remotes_.AfterFork(); }

  bool ready() const { return routes_.loaded(); }
  size_t unfinished() const { return unfinished_; }
  size_t room() const { return options_.requests_max - unfinished_; }
  const Counters& counters() const { return counters_; }
  // The latest reason to retry anything.
  const std::string& last_trouble() const { return last_trouble_; }

 private:
  void OnAlarm(Request& request) override;
  void OnReply(Request& request, Remote& from, const RespValue& reply,
               Duration round_trip) override;
  void OnBroken(Request& request, Remote& from, bool sent) override;
  // Sends the new reads.
  void Flush() override;
  void OnReady(uint32_t /*epoll_events*/) override {}

  Request& Start(const Operation& operation, Instant now);
  void Dispatch(Request& request, Instant now);
  Remote* Choose(const Request& request, Instant now);
  void SendTo(Request& request, Remote* remote, bool asking, Instant now);
  bool HandleError(Request& request, Remote& from, std::string_view error);
  void Redirect(Request& request, Remote& from, std::string_view error);
  void NoteTrouble(Request& request, std::string_view trouble);
  void Retry(Request& request, Remote* failed_at, Duration hint);
  bool StillWanted(Request& request, Remote& answered);
  void Finish(Request& request, Result result);

  void NoteMapReply(const RespValue& reply, const Remote& from);
  void LoadMapWithin(Duration of_last_load);
  void LoadMap();
  bool TakeMap(const RespValue& reply, Remote& from);
  Remote* ChooseMapSource(const Request& request, Instant now);

  Reactor& reactor_;
  Options options_;
  std::unique_ptr<RoutingPolicy> policy_;
  Remotes remotes_;
  SlotRoutes routes_;
  ObjectPool<Request> requests_;
  // Submitted since the last flush, for the policy to place together.
  std::vector<Request*> new_reads_;
  bool flush_due_ = false;
  size_t unfinished_ = 0;
  uint64_t batch_ = 1;
  Counters counters_;
  std::string last_trouble_;

  Reactor::Alarm map_alarm_;
  MapPace map_pace_;
  bool loading_map_ = false;
  // These two are of the latest load. They begin again when a server of the cluster puts it off.
  Instant map_asked_at_;
  int map_attempts_ = 0;
};

}  // namespace gimbal::client
