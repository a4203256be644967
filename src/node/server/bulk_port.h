#pragma once

#include <cstdint>
#include <string_view>

#include "io/peer/mesh.h"
#include "node/server/bulk_relay.h"

namespace gimbal {

// A shard's end of the BulkRelay. It gathers small chunks into parcels worth a system call, and
// hands over those that arrive one message at a time.
class BulkPort final : private Watcher {
 public:
  BulkPort(EventLoop& loop, BulkRelay& relay, uint16_t shard);

  void Send(NodeId to, const Endpoint& port, const Message& message);

  bool HasWork(Instant now);
  // One slice: delivers a message, or else does some of the relay's I/O.
  void Work(Mesh::Node& node, Instant now);

 private:
  struct RelayWatcher final : Watcher {
    void OnReady(Readiness /*ready*/) override { step_due = Instant::min(); }
    Instant step_due = Instant::max();
  };

  void OnReady(Readiness /*ready*/) override { dock_.inbound.Hush(); }
  void Dispatch();
  bool HasMessage();
  void DeliverOne(Mesh::Node& node);

  BulkRelay& relay_;
  RelayWatcher relay_watcher_;
  BulkRelay::Dock& dock_;
  Parcel* filling_ = nullptr;
  Parcel* emptying_ = nullptr;
  std::string_view unread_;
};

}  // namespace gimbal
