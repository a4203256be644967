#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <vector>

#include "base/slot.h"
#include "base/time.h"
#include "client/resp_reader.h"
#include "gimbal/client.h"
#include "io/net/blocking_stream.h"

namespace gimbal::transfer {

// A blocking connection, for reading from one Redis or Gimbal server. After an error it is of no
// more use.
class Link {
 public:
  // At the first of the host's addresses that answers.
  static absl::StatusOr<Link> Open(const Endpoint& to, const client::Login& login);

  absl::Status Send(std::string_view commands);
  // The reply lasts until the next call.
  absl::StatusOr<const RespValue*> Receive();
  absl::StatusOr<const RespValue*> Call(std::initializer_list<std::string_view> command);

  // For input that is not replies. Waiting in vain is no failure.
  absl::Status AwaitInput(Duration patience);
  std::string_view unread() { return std::string_view(stream_.input()).substr(consumed_); }
  void Skip(size_t bytes) { consumed_ += bytes; }

  const Endpoint& to() const { return to_; }

  struct Holders {
    SlotRange slots;
    std::vector<Endpoint> nodes;  // The owner, then any replicas.
  };
  // Empty if the server is not part of a cluster, has no map yet, or will not tell.
  absl::StatusOr<std::vector<Holders>> AskForHolders();

 private:
  Link(Endpoint to, BlockingStream stream) : to_(std::move(to)), stream_(std::move(stream)) {}

  static absl::StatusOr<Link> OpenAt(const Address& address, const Endpoint& to,
                                     const client::Login& login);
  absl::Status Broken() const;

  Endpoint to_;
  BlockingStream stream_;
  // From the last sending or arrival, so that waits for several silent links do not add up.
  Instant due_;
  size_t consumed_ = 0;
  RespValue reply_;
};

// An answer about a time is of an unknown moment between the question and the reply. So this calls
// `ask` until that is over promptly, or returns false because the answer had no time in it.
// It allows 100 ms at first, and more with each try, for a link that is far or slow for `bytes`.
absl::Status AskPromptly(size_t bytes, absl::FunctionRef<absl::StatusOr<bool>()> ask);

}  // namespace gimbal::transfer
