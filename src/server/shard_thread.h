#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "io/net/resolver.h"
#include "io/peer/mesh.h"
#include "server/bulk/bulk_port.h"
#include "server/client_port.h"
#include "server/credentials.h"
#include "server/disk_thread.h"
#include "server/map_log.h"
#include "shard/shard.h"
#include "store/memory/peer_buffer_charge.h"

namespace gimbal {

// One shard, with its thread and its sockets. Runs from construction until destruction.
class ShardThread final : private Mesh::Node, private Outbox, private KernelCounts {
 public:
  struct Setup {
    ShardOptions shard;
    Credentials credentials;
    ClientPort::Listeners listeners;
    // The peer ports of the coordinators.
    std::vector<Endpoint> coordinators;
    // Null for no disk.
    std::unique_ptr<DiskThread> disk;
    // The shard calls this with whether its data fits in memory. It blocks, and returns whether
    // every shard's data does. If not, the shard never runs.
    std::function<bool(bool fits)> await_all_loaded;
  };

  // Returns when the folder is loaded. The shard runs on the calling thread's CPUs.
  ShardThread(Setup setup, MemoryPool& pool, Resolver& resolver, BulkRelay& relay);
  ~ShardThread() override;

  // The steps of a departure, as in Shard. All are thread-safe.
  void AskToLeave();
  bool MayStop() const { return may_stop_; }
  void StopToLeave();
  bool MayExit() const { return may_exit_; }

  // Thread-safe.
  void SetUsers(Users users);

  // Has the shard save its state and end. The destructor waits for that.
  void Stop();

  // Has the shard copy its figures between two requests. Thread-safe.
  std::future<ShardStats> AskForStats();

 private:
  void Run(uint16_t index);
  void Turn();
  void NoteCpuWait(Duration total);
  void FollowDeparture();
  void CloseDisk();
  void SendAll();
  void FollowMap();

  void Send(NodeId to, const Message& message) override;
  bool TakeChunk(NodeId to, ListedChunk& listed) override;
  void OnMessage(NodeId from, const Message& message) override;
  std::optional<Address> Locate(NodeId peer) override;
  Duration CpuTime() override;
  void TakeLinkCounts(LinkCountsByServer& counts) override { mesh_.TakeLinkCounts(counts); }

  const std::vector<Endpoint> coordinators_;
  Resolver& resolver_;
  SystemClock clock_;
  EventLoop loop_;
  PeerBufferCharge peer_buffers_;
  Mesh mesh_;
  BulkPort bulk_;
  const Instant began_ = clock_.Now();
  std::unique_ptr<DiskThread> disk_;
  Shard shard_;
  const bool runs_;
  ClientPort clients_;
  MapLog map_log_;
  MapVersion map_version_ = 0;
  std::optional<Departure::Stage> stage_logged_;
  bool warned_of_contention_ = false;
  std::atomic<bool> may_stop_ = false;
  std::atomic<bool> may_exit_ = false;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace gimbal
