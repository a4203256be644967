#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "command/command.h"
#include "gateway/connection.h"
#include "gateway/session.h"
#include "gimbal/client.h"
#include "io/loop/event_loop.h"
#include "shard/client_memory.h"

namespace gimbal::gateway {

// One of the proxy's threads: some of the clients' connections, and a client of the cluster.
// Workers share only the budget of memory and a SharedNodeState. The public calls are for other
// threads.
//
// To its clients it is a cluster of one node, which owns every slot.
class Worker final : private NodeView, private Watcher {
 public:
  struct Setup {
    // The address that clients are told.
    ServerInfo self;
    client::Options cluster;
    Timeouts timeouts;
    Users users;
    bool scripts_are_off = false;
    size_t workers = 1;
    std::shared_ptr<SharedNodeState> shared = std::make_shared<SharedNodeState>();
  };

  struct Vitals {
    Traffic traffic;
    client::Counters cluster;
    ClientMemory::Usage memory;
    size_t connections = 0;
    size_t unfinished = 0;
    // Why it has no map of the cluster yet; nothing once it has.
    std::optional<std::string> trouble;
  };

  Worker(const Setup& setup, MemoryPool& pool);
  ~Worker() override;

  void Adopt(Newcomer newcomer);
  void SetUsers(Users users);
  std::future<Vitals> AskForVitals();
  // It answers the requests that it has read, and closes its connections.
  void Leave();
  bool HasLeft() const { return has_left_; }

  void Start();
  // Returns when its thread has ended.
  void Stop();
  // Only for use while its thread does not run.
  EventLoop& loop() { return loop_; }

 private:
  void Turn();
  void RunOneCostlyCommand();
  void FinishConnectionsTurns();
  void DrainConnections();
  Vitals TakeVitals() const;

  // The library's descriptor only wakes the loop, since every turn polls the library.
  void OnReady(Readiness /*ready*/) override {}

  NodeId Self() const override { return {self_.id, 0}; }
  const ServerInfo& Server() const override { return self_; }
  const ClusterMap& Map() const override { return map_; }
  NodeFacts Facts() const override;
  const Clock& clock() const override { return clock_; }
  Instant MonotonicNow() const override { return clock_.Now(); }
  std::optional<ClusterClock::Time> ClusterTime() const override {
    if (!cluster_.ready()) return std::nullopt;
    const WallMs time = cluster_.ClusterTime();
    return ClusterClock::Time{time, time};
  }
  std::optional<DigestPart> DigestOf(Slot /*slot*/, uint32_t /*hash_from*/) const override {
    return std::nullopt;
  }

  const ServerInfo self_;
  const ClusterMap map_;
  const SystemClock clock_;
  const Instant started_at_ = clock_.Now();
  EventLoop loop_;
  Commands commands_;
  ClientMemory memory_;
  client::Client cluster_;
  SessionServices sessions_;
  Connection::Services services_;
  absl::flat_hash_set<std::unique_ptr<Connection>> connections_;
  std::vector<Connection*> finishing_;
  // The sessions of closed connections, until the library has ended their requests.
  std::vector<std::unique_ptr<Session>> orphans_;

  std::optional<Instant> leave_by_;
  Instant drain_at_ = Instant::max();
  std::atomic<bool> has_left_ = false;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace gimbal::gateway
