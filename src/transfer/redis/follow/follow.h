#pragma once

#include <functional>
#include <string>

#include "transfer/transfer.h"

namespace gimbal::transfer {

struct FollowOrder {
  enum class Wish : uint8_t { kFollow, kCutOver, kStop };

  Endpoint source;
  client::Login login;
  // The cluster may have keys, which are deleted.
  bool overwrite = false;
  // A source that uses less memory is compared while its writes are stopped, and a larger one
  // just before they are.
  uint64_t compared_paused_below = uint64_t{1} << 30;
  // What the operator wants by now, and how to ask for the cut-over.
  std::function<Wish()> wish;
  std::string how_to_cut_over;
  // Gets sentences for the operator.
  std::function<void(const std::string&)> on_notice;
};

// Makes the cluster a copy of database 0 of a Redis or a Redis Cluster, and keeps it so. The
// cut-over compares the two, stops the source's writes for good, and returns when the cluster has
// the last of them. The tally has whatever Gimbal cannot hold. After a failure the source takes
// writes. See journal/following-redis.md.
absl::StatusOr<Tally> FollowRedis(const Options& options, const FollowOrder& order);

}  // namespace gimbal::transfer
