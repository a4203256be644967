#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <vector>

#include "base/slot.h"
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

  struct Owner {
    SlotRange slots;
    Endpoint endpoint;
  };
  // Empty if the server is not part of a cluster, or has no map yet.
  absl::StatusOr<std::vector<Owner>> AskForOwners();

 private:
  Link(Endpoint to, BlockingStream stream) : to_(std::move(to)), stream_(std::move(stream)) {}

  absl::Status Broken() const;

  Endpoint to_;
  BlockingStream stream_;
  size_t consumed_ = 0;
  RespValue reply_;
};

}  // namespace gimbal::transfer
