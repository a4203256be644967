#pragma once

#include <cstdint>

#include "io/peer/mesh.h"
#include "node/server/bulk_relay.h"

namespace gimbal {

// A shard's end of the BulkRelay. It gathers small chunks into parcels worth a system call, and
// hands over those that arrive.
class BulkPort final {
 public:
  BulkPort(EventLoop& loop, BulkRelay& relay, uint16_t shard);

  void Send(NodeId to, const Endpoint& port, const Message& message);

  bool HasWork(const Clock& clock);
  // One slice: takes a delivery a step further, or else does some of the relay's I/O.
  void Work(Mesh::Node& node, Store& store, const Clock& clock);

 private:
  struct RelayWatcher final : Watcher {
    void OnReady(Readiness /*ready*/) override { step_due = Instant::min(); }
    Instant step_due = Instant::max();
  };

  void Dispatch();
  bool HasDelivery();
  void TakeDelivery(Mesh::Node& node, Store& store);

  BulkRelay& relay_;
  RelayWatcher relay_watcher_;
  BulkRelay::Dock& dock_;
  Parcel* filling_ = nullptr;
  Delivery* arrived_ = nullptr;
};

}  // namespace gimbal
