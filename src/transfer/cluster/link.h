#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <vector>

#include "base/slot.h"
#include "base/time.h"
#include "client/net/server_clock.h"
#include "client/resp_reader.h"
#include "gimbal/client.h"
#include "io/net/blocking_stream.h"

namespace gimbal::transfer {

// A blocking connection to a Redis or Gimbal server. After an error it is of no more use.
class Link {
 public:
  static absl::StatusOr<Link> Open(const Endpoint& to, const client::Login& login);

  absl::Status Send(std::string_view commands);
  // The reply lasts until the next call.
  absl::StatusOr<const RespValue*> Receive();
  absl::StatusOr<const RespValue*> Call(std::initializer_list<std::string_view> command);

  // Reads the server's clock, unless a recent reading is known. No reply may be outstanding.
  absl::Status ReadClock();
  // As Send(), after ReadClock(). The server runs none of the writes after WaitUntilSettled() has
  // returned, however long they are delayed. One of an older release takes no such deadline.
  absl::Status SendWrites(std::string_view commands);
  void WaitUntilSettled() const;

  struct Holders {
    SlotRange slots;
    std::vector<Endpoint> nodes;  // The owner, then any replicas.
  };
  // Empty if the server is not part of a cluster, has no map yet, or will not tell.
  absl::StatusOr<std::vector<Holders>> AskForHolders();

 private:
  Link(Endpoint to, BlockingStream stream) : to_(std::move(to)), stream_(std::move(stream)) {}

  absl::Status Broken() const;
  absl::StatusOr<const RespValue*> ReceiveAny();

  Endpoint to_;
  BlockingStream stream_;
  // From the last sending or arrival, so that waits for several silent links do not add up.
  Instant due_;
  size_t consumed_ = 0;
  RespValue reply_;
  client::ServerClock clock_;
  bool lacks_clock_ = false;
  // When a deadline was sent whose reply is the next to come.
  std::optional<Instant> deadline_sent_at_;
  Instant settled_at_;
};

}  // namespace gimbal::transfer
