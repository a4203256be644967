#pragma once

#include <algorithm>
#include <exception>
#include <memory>
#include <string>
#include <vector>

#include "client/environment.h"
#include "client/link/remote.h"
#include "client/object_pool.h"
#include "client/request.h"
#include "client/routing/batch_reader.h"
#include "client/routing/map_loader.h"
#include "client/routing/policy.h"
#include "client/routing/slot_routes.h"

namespace gimbal::client {

// Sees each request through redirects, retries and second attempts until it has an outcome.
// It has its own map and connections, like one client process.
class Router final : Request::Owner, Environment::Flushable {
 public:
  // Throws std::invalid_argument if there is no seed, or one is not "host:port".
  // A `policy` takes the place of the one in `options`.
  Router(Environment& environment, Options options, std::unique_ptr<RoutingPolicy> policy = {});

  // False if there is no room; `done` is then never called.
  bool Submit(const Operation& operation, Client::Callback done, Client::HasRoom has_room = {});
  bool Submit(std::shared_ptr<ReadBatch> batch, std::optional<Duration> timeout);
  // What is submitted from now on need not share connections with what came before.
  void StartBatch() { ++batch_; }
  void SetLeastGap(Duration gap) { remotes_.SetLeastGap(gap); }
  void AfterFork() {
    ++generation_;
    remotes_.AfterFork();
  }
  // It changes only in the child of a fork().
  uint64_t generation() const { return generation_; }
  // Every callback runs through this, since an exception must not leave replies half read.
  void Tell(const Client::Callback& done, const Result& result);
  // The first that a callback has thrown since the last call.
  void RethrowAny();

  bool ready() const { return routes_.loaded(); }
  size_t unfinished() const { return unfinished_ + batches_.unfinished(); }
  size_t load() const { return unfinished_ + batches_.unfinished() / ReadBatch::kReadsPerRequest; }
  size_t room() const { return options_.requests_max - std::min(load(), options_.requests_max); }
  const Counters& counters() const { return troubles_.counters; }
  // Of every request that has finished.
  Writes& writes() { return writes_; }
  const ClusterTime& time() const { return remotes_.time(); }
  // The latest reason to retry anything.
  const std::string& last_trouble() const { return troubles_.latest; }
  // The request whose callback is running. It means nothing outside of one.
  const Request* finishing() const { return finishing_; }
  const SlotRoutes& routes() const { return routes_; }
  Environment& environment() const { return environment_; }

 private:
  friend BatchReader;

  void CountAnswer(Duration took) {
    // A lost packet takes this long, and so does a queue of several auctions' time.
    constexpr Duration kSlowAnswer = 200ms;
    ++troubles_.counters.answers;
    troubles_.counters.slow_answers += took > kSlowAnswer;
  }

  void OnAlarm(Request& request) override;
  void OnReply(Request& request, Remote& from, const RespValue& reply,
               Duration round_trip) override;
  void OnBroken(Request& request, Remote& from, bool sent) override;
  // Sends the new reads.
  void Flush() override;

  Request& Start(const Operation& operation, Instant now);
  // For a read that escalates.
  Request& Continue(const FirstAttempt& read, Instant began, Instant deadline);
  void FlushSoon();
  void Dispatch(Request& request, Instant now);
  Remote* Choose(const Request& request, Instant now);
  void SendTo(Request& request, Remote* remote, bool asking, Instant now);
  bool HandleError(Request& request, Remote& from, std::string_view error);
  void Redirect(Request& request, Remote& from, std::string_view error);
  void NoteForks(Request& request) const;
  // For one that has had no error of its own.
  std::string WhatHeldUp(const Request& request) const;
  void NoteTrouble(Request& request, std::string_view trouble);
  void Retry(Request& request, Remote* failed_at, std::optional<Duration> hint = {});
  void TimeOut(Request& request, Instant now);
  void Finish(Request& request, Result result);

  Environment& environment_;
  Options options_;
  std::unique_ptr<RoutingPolicy> policy_;
  Remotes remotes_;
  SlotRoutes routes_;
  Troubles troubles_;
  MapLoader maps_;
  ObjectPool<Request> requests_;
  uint64_t generation_ = 0;
  std::exception_ptr thrown_;
  const Request* finishing_ = nullptr;
  // Submitted since the last flush, for the policy to place together.
  std::vector<Request*> new_reads_;
  BatchReader batches_{environment_, *this};
  bool flush_due_ = false;
  size_t unfinished_ = 0;
  uint64_t batch_ = 1;
  Writes writes_;
};

}  // namespace gimbal::client
