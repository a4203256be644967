#pragma once

#include <cstdint>
#include <string>

#include "io/peer/mesh.h"
#include "node/server/bulk_relay.h"
#include "tablet/context.h"

namespace gimbal {

// A shard's end of the BulkRelay.
class BulkPort final {
 public:
  BulkPort(EventLoop& loop, BulkRelay& relay, uint16_t shard);

  // To be called in each turn.
  void FollowRelay(bool is_crowded, bool is_busy);
  ChunkBytes ChunkSizes() const;

  void Send(NodeId to, const Endpoint& port, const Message& message);
  void SendChunk(NodeId to, const Endpoint& port, ListedChunk&& listed, Store& store);
  // See Outbox.
  bool Delegate(const std::shared_ptr<IndexBuild>& index);

  // Unless the shard `polls`, a delivery that comes later wakes it.
  bool HasWork(const Clock& clock, bool polls);
  // One slice: takes a delivery a step further, or else does some of the relay's I/O.
  void Work(Mesh::Node& node, Store& store, const Clock& clock);

 private:
  struct RelayWatcher final : Watcher {
    void OnReady(Readiness /*ready*/) override { step_due = Instant::min(); }
    Instant step_due = Instant::max();
  };

  // Null if too many are under way.
  Parcel* Address(NodeId to, const Endpoint& port);
  void TakeDelivery(Mesh::Node& node, Store& store);

  EventLoop& loop_;
  BulkRelay& relay_;
  bool steps_relay_ = false;
  RelayWatcher relay_watcher_;
  BulkRelay::Dock& dock_;
  std::string gathered_;
  Delivery* arrived_ = nullptr;
};

}  // namespace gimbal
