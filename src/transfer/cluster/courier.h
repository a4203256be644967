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
#include "transfer/cluster/outcome_budget.h"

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
//
// A write that sets values goes under ONCE, since a repeat with no name would undo what clients
// have written since the first attempt. The outcomes take memory. So while their budget is spent,
// and from the first OOM on, writes go with no name and are never repeated. OOM is final only when
// the outcomes have expired.
class Courier {
 public:
  struct Job {
    std::string command;
    // With what is expected back.
    size_t cost = 0;
    // It may be run again with no name, when the first outcome is not known. If it wants a name,
    // that holds only for servers that lack ONCE.
    bool repeatable = true;
    // The same for all the jobs of a courier.
    bool writes = true;
    bool wants_name = false;

    // The rest is the courier's own. This is the number under which it was last sent, or 0.
    uint64_t sequence = 0;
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
  void AppendAttempt(Job& job, std::string& out);
  // Whether the job may be sent again after this error.
  bool Outlasts(std::string_view error, Job& job);
  absl::Status Collect(const Endpoint& from, const std::vector<Slot>& slots, absl::Status sent);
  absl::Status LearnOwners();
  void AddSeed(const Endpoint& endpoint);
  absl::Status CheckCluster(const Endpoint& endpoint, Link& link);
  absl::Status CheckForOnce(Link& link);
  absl::Status PrepareForWrites(const Endpoint& endpoint, Link& link);
  absl::StatusOr<Link*> LinkTo(const Endpoint& endpoint);

  CourierOptions options_;
  OnReply on_reply_;
  // The tag of the first server that gave one.
  int64_t cluster_ = 0;
  std::map<Endpoint, Link> links_;
  // By slot, as indexes into `owners_`.
  std::vector<size_t> owner_of_;
  std::vector<Endpoint> owners_;

  // For ONCE.
  const std::string client_;
  uint64_t sequence_ = 0;
  bool servers_lack_once_ = false;
  bool met_oom_ = false;
  OutcomeBudget outcomes_;
  Instant outcomes_gone_at_ = Instant::min();

  std::map<Slot, std::deque<Job>> jobs_;
  // By owner, the slots that have jobs and are not in this round.
  std::vector<std::deque<Slot>> waiting_;

  // Of this round: the bytes of what was done, and why something was not.
  size_t done_bytes_ = 0;
  absl::Status setback_;
  // A slot is on its way to its owner, or outcomes have yet to expire. Either can take long.
  bool awaits_servers_ = false;
  Instant round_began_at_;
};

}  // namespace gimbal::transfer
