#pragma once

#include <absl/status/status.h>

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/time.h"
#include "tools/transfer/cluster/link.h"

namespace gimbal::transfer {

struct BatchSenderOptions {
  std::vector<Endpoint> seeds;
  client::Login login;
  // Bytes a second, both ways together; 0 for no limit but the pacing.
  uint64_t rate_max = 0;
};

// Takes bulk commands to their slots' owners, through moves and failovers, in order within a slot.
// It goes in rounds: each shard gets a small batch, and then as long a rest as the round took. So a
// request waits behind one batch at most, and the busier the cluster the slower this goes.
class BatchSender {
 public:
  struct Job {
    std::string command;
    // The job's bytes, including the reply that is expected.
    size_t cost = 0;
    // It does no harm to run the job again when the first outcome is not known.
    bool repeatable = true;
  };
  // Gets each reply that is no error, and may add jobs.
  using OnReply = std::function<absl::Status(Slot slot, const RespValue& reply)>;

  BatchSender(BatchSenderOptions options, OnReply on_reply);

  void Add(Slot slot, Job job);
  // For the callback: this job goes straight after the one that has been answered.
  void AddNext(Slot slot, Job job);
  // Sends jobs until none is left, one fails, or the cluster has made no progress for a long time.
  absl::Status Deliver();

  const std::vector<Endpoint>& seeds() const { return options_.seeds; }

 private:
  using Batches = std::map<Endpoint, std::vector<Slot>>;

  absl::Status RunRound();
  Batches PickBatches();
  absl::Status Collect(const Endpoint& from, const std::vector<Slot>& slots, absl::Status sent);
  absl::Status LearnOwners();
  void AddSeed(const Endpoint& endpoint);
  absl::StatusOr<Link*> LinkTo(const Endpoint& endpoint);

  BatchSenderOptions options_;
  OnReply on_reply_;
  std::map<Endpoint, Link> links_;
  // The owner of each slot, as an index into `owners_`.
  std::vector<size_t> owner_of_;
  std::vector<Endpoint> owners_;

  std::map<Slot, std::deque<Job>> jobs_;
  // By owner, the slots that have jobs and are not in this round.
  std::vector<std::deque<Slot>> waiting_;

  // The bytes that this round has done, and why something in it was not done.
  size_t done_bytes_ = 0;
  absl::Status setback_;
};

}  // namespace gimbal::transfer
