#pragma once

// Importing from a Redis that goes on taking writes. See docs/from-redis.md.

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <set>
#include <string>

#include "base/time.h"
#include "tools/transfer/transfer.h"

namespace gimbal::transfer {

// In order. Changes are followed in all of them.
enum class FollowStage : uint8_t { kCopying, kVerifying, kVerified };

struct FollowTally {
  // These count a key each time that it is copied, deleted or compared.
  uint64_t copied = 0;
  uint64_t compared = 0;
  // Keys that differed although Redis had not reported a change to them.
  uint64_t repaired = 0;
  // How often a primary's keys had to be copied again.
  uint64_t restarts = 0;
  // The kinds of keys that Gimbal cannot hold, such as "of type list".
  std::set<std::string> left_out;
};

struct FollowProgress {
  // Of the primary that is least far.
  FollowStage stage = FollowStage::kCopying;
  // Gimbal has every write that Redis made this long ago. It means nothing while copying.
  Duration lag{};
  // It was asked to finish, and clients are still writing to Redis.
  bool awaits_writers = false;
  // Why the last attempt failed. It is being retried.
  absl::Status setback;
};

struct FollowOptions {
  Endpoint source;
  client::Login login;
  // Start even if some keys cannot be carried.
  bool leave_out = false;
  // Start even if the cluster has keys. Those that Redis lacks are deleted.
  bool overwrite = false;

  std::function<bool()> should_finish;
  std::function<void(const std::string& sentence)> on_notice;
  // Called many times a second.
  std::function<void(const FollowProgress&, const FollowTally&)> on_progress;
};

// Makes the cluster equal to database 0 of a Redis or a Redis Cluster, and keeps it so. It returns
// once `should_finish` holds, every key has been verified, and Redis has had no write for a second.
// After it has started, it retries every failure but a refusal of its credentials or of PSYNC.
absl::StatusOr<FollowTally> FollowRedis(const Options& target, const FollowOptions& options);

}  // namespace gimbal::transfer
