#pragma once

#include <absl/status/status.h>

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "transfer/cluster/link.h"

namespace gimbal::transfer {

struct CourierOptions {
  std::vector<Endpoint> seeds;
  client::Login login;
  // Bytes a second, both ways together; 0 for no limit but the pacing.
  uint64_t rate_max = 0;
};

// Takes bulk commands to their slots' owners, through moves and failovers, in order within a slot.
// It goes in rounds: each shard gets a small batch, and then as long a rest as the round took. So a
// request waits behind one batch at most, and the busier the cluster the slower this goes.
//
// Writes carry a deadline. If they go unanswered, nothing more is done until it has passed, so that
// they cannot undo anything later.
class Courier {
 public:
  struct Job {
    std::string command;
    // With what is expected back.
    size_t cost = 0;
    // It does no harm to run it again, when the first outcome is not known.
    bool repeatable = true;
    // The same for all the jobs of a courier.
    bool writes = true;
    // It is under ONCE, so it may be run again only while the servers remember its outcome.
    bool named = false;
    // When it was first sent with an outcome that is not known.
    std::optional<Instant> in_doubt_since;
  };
  // Gets each reply that is no error, and may add jobs.
  using OnReply = std::function<absl::Status(Slot slot, const RespValue& reply)>;

  Courier(CourierOptions options, OnReply on_reply);

  void Add(Slot slot, Job job);
  // Until none is left, one fails, or the cluster has been no use for long.
  absl::Status Deliver();

 private:
  using Batches = std::map<Endpoint, std::vector<Slot>>;

  absl::Status RunRound();
  Batches PickBatches();
  absl::Status Collect(const Endpoint& from, const std::vector<Slot>& slots, absl::Status sent);
  absl::Status LearnOwners();
  void AddSeed(const Endpoint& endpoint);
  absl::Status CheckCluster(const Endpoint& endpoint, Link& link);
  absl::StatusOr<Link*> LinkTo(const Endpoint& endpoint);

  CourierOptions options_;
  OnReply on_reply_;
  // The tag of the first server that gave one.
  int64_t cluster_ = 0;
  std::map<Endpoint, Link> links_;
  // By slot, as indexes into `owners_`.
  std::vector<size_t> owner_of_;
  std::vector<Endpoint> owners_;

  std::map<Slot, std::deque<Job>> jobs_;
  // By owner, the slots that have jobs and are not in this round.
  std::vector<std::deque<Slot>> waiting_;

  // Of this round: the bytes of what was done, and why something was not.
  size_t done_bytes_ = 0;
  absl::Status setback_;
  // An owner has said that a slot is on its way to it. That takes as long as the move does.
  bool awaits_fill_ = false;
  Instant round_began_at_;
};

}  // namespace gimbal::transfer
