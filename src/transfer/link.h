#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <vector>

#include "base/slot.h"
#include "client/resp_reader.h"
#include "io/socket.h"

namespace gimbal::transfer {

// A blocking connection to a Redis or Gimbal server. After an error it is of no more use.
class Link {
 public:
  static absl::StatusOr<Link> Open(const Endpoint& to, const std::string& password);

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
  Link(Endpoint to, Socket socket) : to_(std::move(to)), socket_(std::move(socket)) {}

  bool Await(int16_t events) const;
  absl::Status Broken() const;

  Endpoint to_;
  Socket socket_;
  std::string input_;
  size_t consumed_ = 0;
  RespValue reply_;
};

}  // namespace gimbal::transfer
