#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "io/loop/conveyor.h"
#include "io/net/resolver.h"
#include "io/peer/mesh.h"
#include "node/server/cpus.h"
#include "node/server/delivery.h"
#include "store/index/index_build.h"

namespace gimbal {

// Makes `out` the list of one string that Relayed carries.
void PackForRelay(const Message& message, std::string& out);

// A bulk message from one shard to one peer.
struct Parcel {
  NodeId peer;
  Endpoint peer_port;
  // With a pin, the relay gathers and packs the chunk.
  std::optional<Pin> pin;
  ListedChunk chunk;
  std::string messages;
  // If set, the parcel is no message but only this work for the relay.
  std::shared_ptr<IndexBuild> index;
};

// Does a server's bulk I/O. System calls, checksums and copies are most of what bulk data costs, so
// with a core to spare they get a thread of their own. Without one, such a thread would either
// starve or hold a shard up for a whole time slice, and the shards take turns to call Step() as
// background work. They do the same while they have to compete for their CPUs, since the core that
// seemed spare is then not. See journal/slices-or-threads.md.
class BulkRelay final : private Mesh::Node {
 public:
  // Several shards' largest windows. Beyond that parcels are dropped, and pulled again.
  static constexpr size_t kParcelsMax = 256;

  struct Dock {
    Conveyor<Parcel> outbound{kParcelsMax};
    Conveyor<Delivery> inbound{kParcelsMax};
    // They come from `inbound`, and go back there.
    Chute<Delivery> to_fill{kParcelsMax};
    // The shard has to compete for its CPU.
    std::atomic<bool> is_crowded = false;
    // Requests take a fair part of its time.
    std::atomic<bool> is_busy = false;
  };

  BulkRelay(const ServerInfo& server, Socket listener, PeerSecurity security, Resolver& resolver,
            SpareCore spare);
  ~BulkRelay() override;

  // Its thread then no longer touches any shard's memory.
  void StopThread();

  Dock& DockOf(uint16_t shard) { return docks_[shard]; }

  // Whether its thread does the work at present. It may change at any moment: whatever is sent
  // meanwhile is dealt with either way.
  bool has_own_thread() const { return has_own_thread_.load(std::memory_order_relaxed); }
  // Readable when Step() has something to do.
  int fd() const { return loop_.fd(); }
  // Does a little, unless another thread is doing so. Returns whether there may be more.
  bool Step();

 private:
  void Run();
  bool IsCrowded() const;
  bool Turn(Instant deadline);
  // All return whether there was anything to do.
  bool SendParcels();
  bool FillDeliveries();
  bool BuildIndexes();

  void OnMessage(NodeId from, const Message& message) override;
  std::optional<Address> Locate(NodeId peer) override;
  void OnDialFailed(const Address& address) override { resolver_.PassOver(address); }
  bool HasTimeForBulkData() const override { return has_own_thread(); }
  bool IsShortOfCpuTime() const override;

  std::atomic<bool> has_own_thread_;
  const Duration polling_time_;
  Resolver& resolver_;
  std::deque<Dock> docks_;
  EventLoop loop_;
  Mesh mesh_;
  const Parcel* sending_ = nullptr;
  // These serve every chunk, and so stay in the cache.
  std::string gathered_;
  std::string packed_;
  // Each with the dock of its shard. A shard has only so many slots that wait for this.
  std::deque<std::pair<std::shared_ptr<IndexBuild>, Dock*>> indexes_;
  // Until then its thread looks for work at short intervals, so that shards need not wake it.
  Instant polls_until_;
  bool polls_ = false;
  // Some link wants samples for its pace.
  bool watches_ = false;
  std::atomic<bool> stopping_ = false;
  std::mutex stepping_;
  std::thread thread_;
};

}  // namespace gimbal
