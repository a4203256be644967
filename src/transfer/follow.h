#pragma once

#include <functional>
#include <string>
#include <vector>

#include "transfer/transfer.h"

namespace gimbal::transfer {

struct FollowOrder {
  // Only one, unless they are Gimbal's.
  std::vector<Endpoint> sources;
  client::Login login;
  // The cluster may have keys. Those that the source lacks are deleted.
  bool overwrite = false;
  // Whether the cut-over has been asked for.
  std::function<bool()> should_finish;
  // Gets sentences for the operator.
  std::function<void(const std::string&)> on_notice;
};

// Makes the cluster a copy of database 0 of a Redis or a Redis Cluster, and keeps it so. At the
// cut-over it stops the source's writes for good, and returns when the cluster has the last of
// them. The tally has whatever Gimbal cannot hold. After a failure the source takes writes.
absl::StatusOr<Tally> FollowRedis(const Options& options, const FollowOrder& order);

// Whether the source is a cluster of Gimbal. One that does not answer is taken for that if it may
// have been followed before.
bool IsGimbal(const Options& options, const FollowOrder& order);

// Makes the cluster a standby of another, or goes on from where it is. At the cut-over the source
// becomes the standby, and it returns when the cluster takes writes. See docs/standby.md.
absl::StatusOr<Tally> FollowGimbal(const Options& options, const FollowOrder& order);

// Has a standby take writes, with what it has got. Returns whether it was one.
absl::StatusOr<bool> Promote(const CourierOptions& cluster, bool force);

// What both kinds of following ask of a cluster without `overwrite`.
absl::Status CheckIsEmpty(const Options& options);

}  // namespace gimbal::transfer
