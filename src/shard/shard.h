#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/time.h"
#include "store/memory_pool.h"
#include "wire/cluster_map.h"
#include "wire/message.h"

namespace gimbal {

// The transport's side of one client connection.
class ClientLink {
 public:
  virtual ~ClientLink() = default;

  // Replies are appended here, and the transport takes them off the front.
  virtual std::string& Output() = 0;

  // Output has grown, or Session::Ready() or Finished() may have changed, outside a call to
  // Session::Receive(). Must only take note, and never call back.
  virtual void Wake() = 0;
};

// The shard's side of one client connection. Destroying it disconnects, at any moment.
class Session {
 public:
  // Runs the whole requests at the front of `input`, while Ready(), and returns how many bytes they
  // took. The transport keeps the rest, and offers it again with what follows.
  size_t Receive(std::string_view input);

  // False while too many replies are unanswered or unsent: stop reading the socket.
  bool Ready() const;

  // Every request received has its reply in the output.
  bool Idle() const;

  // Close the connection once the output is sent.
  bool Finished() const;
};

struct ShardOptions {
  ServerInfo server;
  uint16_t index = 0;
  // Reports go to NodeId::Coordinator(0) and up.
  uint16_t coordinators = 1;
  // Of records in a bulk chunk: small enough to make or merge in one slice.
  size_t chunk_bytes = 32 * 1024;
};

// Everything that one thread of a server does, without the I/O. A turn of its loop is: any number
// of OnMessage() and Session::Receive() calls; EndTurn(); sending what is in the outbox; and then,
// if HasWork(), one Work() and another EndTurn(). With no work it may sleep until NextDeadline().
class Shard {
 public:
  Shard(const ShardOptions& options, Clock& clock, Outbox& outbox, MemoryPool& pool);

  std::unique_ptr<Session> Connect(ClientLink& link);
  void OnMessage(NodeId from, const Message& message);

  // Runs timers and requests that can go on, and sends the batches that the turn gathered.
  void EndTurn();
  Instant NextDeadline() const;

  // Background work, in slices of tens of microseconds.
  bool HasWork() const;
  void Work();

  const ClusterMap& map() const;
};

}  // namespace gimbal
