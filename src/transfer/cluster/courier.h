#pragma once

#include <absl/status/status.h>

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "client/net/reactor.h"
#include "client/routing/router.h"
#include "transfer/cluster/link.h"
#include "transfer/cluster/outcome_budget.h"
#include "transfer/cluster/recovery_watch.h"

namespace gimbal::transfer {

struct CourierOptions {
  std::vector<Endpoint> seeds;
  client::Login login;
  // Bytes a second, both ways together; 0 for no limit but the pacing.
  uint64_t rate_max = 0;
  // In place of real sockets and time.
  client::Environment* environment = nullptr;
};

// Paces bulk commands, and keeps them in order within a slot. The client library takes them to
// their owners, through moves and failovers, and sees that no late attempt undoes anything.
//
// It goes in rounds: each shard gets a small batch, and then as long a rest as the round took. So a
// request waits behind one batch at most, and the busier the cluster the slower this goes.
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
    // The same for all the jobs of a courier.
    bool writes = true;
    client::Repeats repeats = client::Repeats::kHarmlessly;
    // If it is refused, or its outcome is unknown, the jobs with lower numbers are still done,
    // even in a later delivery.
    uint64_t number = 0;
  };
  // Gets each reply that is no error, and may add jobs.
  using OnReply = std::function<absl::Status(Slot slot, const RespValue& reply)>;

  Courier(CourierOptions options, OnReply on_reply);

  void Add(Slot slot, Job job);
  // Until none is left, one fails, or the cluster has been no use for long.
  absl::Status Deliver();
  // After the last Deliver(): fails if a recovery may have undone any of the writes.
  absl::Status CheckNoneWasUndone() const { return recoveries_.Check(); }
  // The lowest number of a job that has failed.
  std::optional<uint64_t> failed_job() const { return failed_job_; }

  absl::StatusOr<RecoveryWatch::Answer> AskForLastRecovery(SlotRange slots);

 private:
  // The work for one owner.
  struct Lane {
    // The slots that have jobs, and none in flight.
    std::deque<Slot> waiting;
    size_t in_flight = 0;
  };

  uint32_t OwnerOf(Slot slot) const;
  absl::Status AwaitMap();
  void FollowMap();
  void RunRound();
  void AskForMemory(uint32_t owner, Lane& lane);
  void SendBatch(Lane& lane);
  void Send(Slot slot, Lane& lane);
  void OnResult(Slot slot, client::Repeats repeats, const client::Result& result);
  void Fail(Slot slot, const client::Result& result);
  // Whether a job that has failed so may be sent afresh.
  bool Outlasts(const client::Result& result, client::Repeats repeats);
  void PollUntil(Instant end, const std::function<bool()>& is_done);

  const CourierOptions options_;
  const OnReply on_reply_;
  std::optional<client::Reactor> reactor_;
  client::Environment& environment_;
  client::Router router_;

  RecoveryWatch recoveries_{[this](SlotRange slots) { return AskForLastRecovery(slots); }};

  bool met_oom_ = false;
  OutcomeBudget outcomes_;
  Instant outcomes_gone_at_ = Instant::min();

  std::map<Slot, std::deque<Job>> jobs_;
  // By OwnerOf(), as of that version of the map.
  std::map<uint32_t, Lane> lanes_;
  int64_t lanes_version_ = 0;

  // Why it is giving up.
  absl::Status failure_;
  std::optional<uint64_t> failed_job_;
  absl::Status failure_of_job_;
  Instant progressed_at_;
  // Of this round.
  size_t done_bytes_ = 0;
};

}  // namespace gimbal::transfer
