#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "gateway/worker.h"
#include "io/loop/alarm.h"
#include "io/net/resolver.h"
#include "io/peer/mesh.h"
#include "node/credentials.h"
#include "node/server/bulk_port.h"
#include "node/server/client_port.h"
#include "node/server/coordinator_directory.h"
#include "node/server/disk_thread.h"
#include "node/server/map_log.h"
#include "node/server/witness.h"
#include "shard/shard.h"

namespace gimbal {

// One shard, with its thread and its sockets. Runs from construction until destruction.
class ShardThread final : private Mesh::Node, private Outbox, private KernelCounts {
 public:
  struct Setup {
    ShardOptions shard;
    Credentials credentials;
    ClientPort::Listeners listeners;
    // Their peer ports.
    std::vector<Endpoint> coordinators;
    // May be null.
    std::shared_ptr<Witness> witness;
    // Null for no disk.
    std::unique_ptr<DiskThread> disk;
    // Is told how a step of this shard's start ended, and waits to say whether it went well for
    // every shard. If not, the shard never runs.
    std::function<bool(const absl::Status&)> await_all;
    // May be null. It is called on the shard's thread, with each new map.
    std::function<void(const ClusterMap&)> on_map;
    // May be null. It shares the shard's loop and turns, and must last until the thread has ended.
    gateway::Worker* gateway = nullptr;
  };

  // Returns when the folder is loaded. The shard runs on the calling thread's CPUs.
  ShardThread(Setup setup, MemoryPool& pool, Resolver& resolver, BulkRelay& relay,
              Handshaker& handshaker);
  ~ShardThread() override;

  // The steps of a departure, as in Shard. All are thread-safe.
  void AskToLeave(bool to_restart);
  void ForgoMemory();
  // It says no until it has heard that the server does not keep its memory.
  bool MayStop(bool keeps_memory) const { return keeps_memory_ == keeps_memory && may_stop_; }
  void StopToLeave();
  bool MayExit() const { return may_exit_; }
  bool IsToldToRestart() const { return is_told_to_restart_; }

  // Thread-safe.
  void SetUsers(Users users);

  // It saves its state, and ends; the destructor waits for that.
  void Stop(bool leaves_memory = false);
  // Stops it and waits. Returns whether its disk has all of its last state.
  bool AwaitEnd();
  // After that, what it has left.
  const KeptPages& kept() const { return kept_; }

  // Has the shard copy its figures between two requests. Thread-safe.
  std::future<Vitals> AskForVitals();

 private:
  void Run(uint16_t index, const std::shared_ptr<Witness>& witness);
  void Turn();
  void ReviewLink();
  void NoteCpuWait(Duration total);
  void FollowDeparture();
  void CloseDisk();
  void SendAll();
  void FollowMap();

  void Send(NodeId to, const Message& message) override;
  void SendChunk(NodeId to, ListedChunk&& listed) override;
  bool Delegate(const std::shared_ptr<IndexBuild>& index) override { return bulk_.Delegate(index); }
  void OnMessage(NodeId from, const Message& message) override;
  std::optional<Address> Locate(NodeId peer) override;
  void OnDialFailed(const Address& address) override { resolver_.PassOver(address); }
  Duration CpuTime() override;
  uint64_t BytesSent() override { return Socket::BytesSentByAll(); }
  uint16_t CountCoordinators() override { return mesh_.CountCoordinators(); }
  void TakeLinkCounts(LinkCountsByServer& counts) override {
    mesh_.TakeLinkCounts(counts, shard_.tablets().peers().CongestionTick());
  }
  Instant LogMovedAt() override { return mesh_.LogMovedAt(); }
  bool IsLinkFull() override { return clients_.link_budget().IsLimited(); }

  CoordinatorDirectory coordinators_;
  Resolver& resolver_;
  SystemClock clock_;
  gateway::Worker* const gateway_;
  gateway::Worker::Needs gateway_needs_;
  const std::shared_ptr<EventLoop> shared_loop_;
  EventLoop& loop_ = *shared_loop_;
  Alarm link_tick_{loop_};
  Mesh mesh_;
  BulkPort bulk_;
  const Instant began_ = clock_.Now();
  std::unique_ptr<DiskThread> disk_;
  Shard shard_;
  const bool runs_;
  ClientPort clients_;
  MapLog map_log_;
  const std::function<void(const ClusterMap&)> on_map_;
  uint64_t link_reviews_ = 0;
  MapVersion map_version_ = 0;
  std::optional<Departure::Stage> stage_logged_;
  bool warned_of_contention_ = false;
  std::atomic<bool> may_stop_ = false;
  std::atomic<bool> may_exit_ = false;
  std::atomic<bool> is_told_to_restart_ = false;
  std::atomic<bool> keeps_memory_ = shard_.keeps_memory();
  bool stopping_ = false;
  bool leaves_memory_ = false;
  KeptPages kept_;
  std::thread thread_;
};

}  // namespace gimbal
