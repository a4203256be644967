#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "transfer/redis/source_layout.h"

namespace gimbal::transfer {

// A place in a Redis server's replication stream.
struct StreamPosition {
  // Its replication id, which changes when it restarts or takes another role.
  std::string history;
  int64_t offset = 0;
};

// Fails unless the server is a primary.
absl::StatusOr<StreamPosition> AskForStreamEnd(Link& link);

// Receives a Redis server's writes as a replica does, on a thread of its own, and keeps only which
// keys they name. It may name a key that did not change, but fails rather than leave one out.
class ChangedKeys {
 public:
  using Keys = absl::flat_hash_set<std::string>;

  ChangedKeys(Endpoint server, client::Login login)
      : server_(std::move(server)), login_(std::move(login)) {}

  // Every write after this has returned will be seen.
  absl::Status Start(const std::stop_token& stop);
  // Waits until the stream has arrived up to `end`, and gives the keys since the last call.
  absl::StatusOr<Keys> TakeThrough(const StreamPosition& end);

 private:
  // Which of a command's words may be keys. A negative `last` counts from the end.
  struct KeyWords {
    int64_t first = 1;
    int64_t last = -1;
    int64_t step = 1;
  };

  absl::Status LearnCommands(Link& link);
  // Returns whether the stream goes on from `position`. If not, that is set to where it begins.
  static absl::StatusOr<bool> Subscribe(Link& link, StreamPosition& position,
                                        const std::stop_token& stop);
  void Run(const std::stop_token& stop, absl::StatusOr<Link> link);
  absl::Status Receive(Link& link, const std::stop_token& stop);
  absl::Status Note(const std::vector<RespValue>& words);

  const Endpoint server_;
  const client::Login login_;
  // By name, in lower case. It lacks the commands that have no keys.
  absl::flat_hash_map<std::string, KeyWords> key_words_;

  // Guards the rest.
  std::mutex mutex_;
  std::condition_variable progressed_;
  StreamPosition position_;
  Keys keys_;
  size_t key_bytes_ = 0;
  absl::Status failure_;

  std::jthread thread_;
};

}  // namespace gimbal::transfer
