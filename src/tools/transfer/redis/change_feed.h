#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "tools/transfer/cluster/link.h"

namespace gimbal::transfer {

// A place in a Redis server's replication stream.
struct StreamPosition {
  // Redis's replication id. It changes when the server restarts or changes its role.
  std::string history;
  int64_t offset = 0;
};

// Asks where the stream ends at present.
absl::StatusOr<StreamPosition> AskForStreamEnd(Link& link);

// Receives a Redis server's writes as a replica does, and tells only which keys they name. It may
// name a key that did not change, but never leaves one out. After a failure it is of no more use.
class ChangeFeed {
 public:
  // Starts at `from` if the server still has the stream from there, and otherwise at its end.
  static absl::StatusOr<ChangeFeed> Open(const Endpoint& server, const client::Login& login,
                                         const StreamPosition& from);

  const StreamPosition& position() const { return position_; }

  enum class Change : uint8_t {
    kNone,
    // A client may have caused it, or an expiry.
    kDeletion,
    kWrite,
    // Any key may have changed, as with FLUSHALL.
    kEverything,
  };
  // Waits for the next command of the stream.
  absl::StatusOr<Change> Next(absl::FunctionRef<void(std::string_view key)> on_key);

  // Redis drops a replica that has not called this for a minute.
  absl::Status KeepAlive();

 private:
  // Which of a command's words are keys. A negative `last` counts from the end.
  struct KeyWords {
    int64_t first = 1;
    int64_t last = -1;
    int64_t step = 1;
  };

  explicit ChangeFeed(Link link) : link_(std::move(link)) {}

  absl::Status LearnCommands();
  absl::Status Subscribe(const StreamPosition& from);
  absl::StatusOr<std::string> ReceiveLine();
  absl::Status SkipSnapshot();

  Link link_;
  StreamPosition position_;
  // By name in lower case. Every word of a command that is not here is taken for a key.
  absl::flat_hash_map<std::string, KeyWords> key_words_;
};

}  // namespace gimbal::transfer
