#pragma once

#include <deque>
#include <optional>
#include <string>
#include <thread>

#include "io/conveyor.h"
#include "io/mesh.h"
#include "io/resolver.h"

namespace gimbal {

// Bulk messages between one shard and one peer, each encoded as a string.
struct Parcel {
  NodeId peer;
  Endpoint peer_port;  // Only on the way out.
  std::string messages;
};

// The thread that does a server's bulk I/O. System calls and checksums are most of what bulk data
// costs, and cannot be cut into slices of a few microseconds; what is left for the shards, copying
// records out of and into their slots, can. See journal/slices-or-threads.md.
class BulkRelay final : private Mesh::Node, private Watcher {
 public:
  // Several pacers' largest windows. Beyond that parcels are dropped, and pulled again.
  static constexpr size_t kParcelsMax = 256;

  struct Dock {
    Conveyor<Parcel> outbound{kParcelsMax};
    Conveyor<Parcel> inbound{kParcelsMax};
  };

  BulkRelay(const ServerInfo& server, Socket listener, PeerSecurity security, Resolver& resolver);
  ~BulkRelay() override;

  Dock& DockOf(uint16_t shard) { return docks_[shard]; }

 private:
  void Run();
  // Returns whether there was anything to send.
  bool SendParcels();

  void OnReady(Readiness ready) override;
  void OnMessage(NodeId from, const Message& message) override;
  std::optional<Address> Locate(NodeId peer) override;

  Resolver& resolver_;
  std::deque<Dock> docks_;
  EventLoop loop_;
  Mesh mesh_;
  const Parcel* sending_ = nullptr;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace gimbal
