#pragma once

// What a Redis or a Valkey sends to a replica: a snapshot, and then a stream of its writes.

#include <absl/status/statusor.h>

#include <stop_token>
#include <string>

#include "transfer/cluster/link.h"
#include "transfer/file/input.h"

namespace gimbal::transfer {

// Redis's own default, for a replica that hears nothing.
inline constexpr Duration kStreamSilenceMax = 60s;
// Each takes a fork at its server, and room in the temporary folder until it has been used.
inline constexpr size_t kSnapshotsAtOnceMax = 4;

struct StreamPosition {
  // The server's replication id, which changes when it restarts or takes another role.
  std::string history;
  int64_t offset = 0;
};

absl::StatusOr<StreamPosition> AskForStreamEnd(Link& link);

// Fills `snapshot` with an RDB file, and returns where the stream that follows on the link begins.
// A server that does not allow this gives FailedPrecondition.
absl::StatusOr<StreamPosition> BeginStream(Link& link, Input& snapshot, std::stop_token stop);
// Only the file, which has every write from before the call. The link is then of no more use.
absl::Status ReceiveSnapshot(Link& link, Input& snapshot, std::stop_token stop);

// Fails with Aborted if the server no longer has all that follows the position.
absl::Status ResumeStream(Link& link, const StreamPosition& position, std::stop_token stop);

}  // namespace gimbal::transfer
