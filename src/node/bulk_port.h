#pragma once

#include <cstdint>
#include <string_view>

#include "io/mesh.h"
#include "node/bulk_relay.h"

namespace gimbal {

// A shard's end of the BulkRelay. It gathers small chunks into parcels worth a system call, and
// hands over those that arrive one message at a time.
class BulkPort final : private Watcher {
 public:
  BulkPort(EventLoop& loop, BulkRelay& relay, uint16_t shard);

  void Send(NodeId to, const Endpoint& port, const Message& message);

  bool HasMessage();
  // Requires HasMessage().
  void DeliverOne(Mesh::Node& node);

 private:
  void OnReady(Readiness /*ready*/) override { dock_.inbound.Hush(); }
  void Dispatch();

  BulkRelay::Dock& dock_;
  Parcel* filling_ = nullptr;
  Parcel* emptying_ = nullptr;
  std::string_view unread_;
};

}  // namespace gimbal
