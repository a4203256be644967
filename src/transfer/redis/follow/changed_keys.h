#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "transfer/redis/replication.h"

namespace gimbal::transfer {

// Receives a Redis server's writes as a replica does, on a thread of its own, and keeps only which
// keys they name. It may name a key that did not change, but fails rather than leave one out.
class ChangedKeys {
 public:
  using Keys = absl::flat_hash_set<std::string>;

  explicit ChangedKeys(client::Login login) : login_(std::move(login)) {}

  // Fills `snapshot`. Every write that this lacks will be seen.
  absl::Status Start(Link link, Input& snapshot, const std::stop_token& stop);
  // Waits until the stream has arrived up to `end`, and gives the keys since the last call.
  absl::StatusOr<Keys> TakeThrough(const StreamPosition& end, const std::stop_token& stop);

 private:
  // Which of a command's words may be keys. A negative `last` counts from the end.
  struct KeyWords {
    int64_t first = 1;
    int64_t last = -1;
    int64_t step = 1;
  };

  absl::Status LearnCommands(Link& link);
  void Run(const std::stop_token& stop, absl::StatusOr<Link> link);
  absl::Status Receive(Link& link, const std::stop_token& stop);
  absl::Status Note(const std::vector<RespValue>& words);

  const client::Login login_;
  // By name, in lower case. It lacks the commands that have no keys.
  absl::flat_hash_map<std::string, KeyWords> key_words_;
  // Whether the stream's last SELECT was of database 0, or there was none.
  bool is_in_database_0_ = true;

  // Guards the rest.
  std::mutex mutex_;
  std::condition_variable_any progressed_;
  StreamPosition position_;
  Keys keys_;
  size_t key_bytes_ = 0;
  absl::Status failure_;

  std::jthread thread_;
};

}  // namespace gimbal::transfer
