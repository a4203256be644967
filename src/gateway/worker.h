#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <deque>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "command/command.h"
#include "gateway/connection.h"
#include "gateway/inside.h"
#include "gateway/session.h"
#include "gateway/socket_lane.h"
#include "gimbal/client.h"
#include "io/loop/event_loop.h"
#include "io/net/acceptor.h"
#include "scheduler/beat.h"
#include "scheduler/load_spread.h"
#include "shard/client_memory.h"

namespace gimbal::gateway {

// One of a gateway's threads: some of the clients' connections, and its lanes to the cluster.
// Workers share only the budget of memory and a SharedNodeState. The public calls are for other
// threads, unless they say otherwise.
//
// To its clients it is a cluster of one node, which owns every slot.
class Worker final : private NodeView {
 public:
  struct Setup {
    // The address that clients are told.
    ServerInfo self;
    client::Options cluster;
    Timeouts timeouts;
    Users users;
    bool scripts_are_off = false;
    size_t workers = 1;
    // Then each is the guest of a shard's thread, and has none of its own. Two threads on one CPU
    // would wait for each other's time slices. See journal/one-loop-for-gateway-and-shard.md.
    bool are_guests = false;
    // Each worker is assured of one of this many parts of the memory for clients.
    size_t memory_shares = 1;
    // Nothing in a proxy, all of whose lanes have the login in `cluster`.
    std::optional<Inside> inside;
    // How long the calling thread has been ready to run, but waiting for a CPU.
    std::function<Duration()> cpu_wait;
    std::shared_ptr<LoadSpread> spread = std::make_shared<LoadSpread>(workers);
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

  using Team = std::vector<std::unique_ptr<Worker>>;

  // It is to be the next of `team`, which must be complete before any of them starts.
  Worker(const Setup& setup, const Team& team, MemoryPool& pool);
  ~Worker() override;

  // Until it leaves. `take` is called on its thread.
  void AcceptFrom(Socket listener, std::function<void(Socket)> take);
  void Adopt(Connection::Parcel parcel);
  // Inside a server it opens no lane before the first call.
  void SetPeers(Peers peers);
  void SetUsers(Users users);
  std::future<Vitals> AskForVitals();
  // It answers the requests that it has read, and closes its connections.
  void Leave();
  // The same, after a Handover.
  void HandOver();
  bool HasLeft() const { return has_left_; }

  void Start();
  // Returns when its thread has ended.
  void Stop();

  // What it needs of its thread before the next FinishTurn().
  struct Needs {
    // Instant{} if it has work now.
    Instant wake_at = Instant::max();
    // See Beat.
    Duration beat{};
    // Input gets as much time as replies took, or large replies would starve it.
    Duration input_time{};
  };
  // These are for the thread that runs it, which must poll that loop between any two turns.
  const std::shared_ptr<EventLoop>& loop() const { return shared_loop_; }
  Needs FinishTurn();
  void NoteHost(bool has_backlog) { services_.unread.NoteHost(has_backlog); }

 private:
  std::shared_ptr<Lane> OpenLane(const Lane::Key& key);
  void PollLanes();
  void FollowCpuWait(Instant now);
  void RunOneCostlyCommand();
  void FinishConnectionsTurns();
  void SpreadLoad();
  bool GiveAway(Connection& connection);
  void FollowHandover();
  void BeginLeaving();
  void DrainConnections();
  Vitals TakeVitals() const;

  NodeId Self() const override { return {self_.id, 0}; }
  const ServerInfo& Server() const override { return self_; }
  const ClusterMap& Map() const override { return map_; }
  NodeFacts Facts() const override;
  const Clock& clock() const override { return clock_; }
  Instant MonotonicNow() const override { return clock_.Now(); }
  std::optional<ClusterClock::Time> ClusterTime() const override;
  uint16_t CountThreads() const override { return team_.size(); }
  uint16_t OwnThread() const override { return index_; }
  bool PostTo(uint16_t thread, std::function<void(Commands&)> task) override;
  std::optional<DigestPart> DigestOf(Slot /*slot*/, uint32_t /*hash_from*/) const override {
    return std::nullopt;
  }

  const ServerInfo self_;
  const Team& team_;
  const uint16_t index_;
  const client::Options lane_options_;
  const bool has_users_;
  std::optional<Inside> inside_;
  const MemoryPool& pool_;
  const ClusterMap map_;
  const SystemClock clock_;
  const Instant started_at_ = clock_.Now();
  const std::shared_ptr<EventLoop> shared_loop_ = std::make_shared<EventLoop>();
  EventLoop& loop_ = *shared_loop_;
  Commands commands_;
  ClientMemory memory_;
  std::vector<SocketLane*> socket_lanes_;
  // What the lanes that have been closed had counted.
  client::Counters closed_lanes_;
  Lanes lanes_{std::bind_front(&Worker::OpenLane, this)};
  Instant close_lanes_at_ = Instant::max();
  std::deque<Acceptor> acceptors_;
  SessionServices sessions_;
  Connection::Services services_;
  absl::flat_hash_set<std::unique_ptr<Connection>> connections_;
  std::vector<Connection*> finishing_;
  // The sessions of closed connections, until the library has ended their requests.
  std::vector<std::unique_ptr<Session>> orphans_;

  const std::function<Duration()> cpu_wait_;
  Beat beat_ = Beat::OfAGateway();

  const std::shared_ptr<LoadSpread> spread_;
  // As much of Traffic::late as the DelayNotes have been told.
  uint64_t late_noted_ = 0;
  Instant spread_at_;
  // Each goes to that thread when it is next between two requests.
  absl::flat_hash_map<Connection*, size_t> outbound_;

  std::optional<Instant> leave_by_;
  Instant drain_at_ = Instant::max();
  std::atomic<bool> has_left_ = false;
  bool has_taken_all_ = false;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace gimbal::gateway
