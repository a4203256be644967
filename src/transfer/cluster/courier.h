#pragma once

#include <absl/status/status.h>

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "client/net/reactor.h"
#include "client/routing/router.h"
#include "transfer/cluster/lane_pace.h"
#include "transfer/cluster/link.h"
#include "transfer/cluster/outcome_budget.h"

namespace gimbal::transfer {

struct CourierOptions {
  std::vector<Endpoint> seeds;
  client::Login login;
  // Bytes a second, both ways together; 0 for no limit but the pacing.
  uint64_t rate_max = 0;
  // How many couriers are at work on the same shards, and together keep the pace of one.
  size_t sharers = 1;
  // For a copy of live writes, which must not fall behind: their source sets the pace.
  bool keeps_up = false;
  // In place of real sockets and time.
  client::Environment* environment = nullptr;
};

// Paces bulk commands, and keeps them in order within a slot. The client library takes them to
// their owners, through moves and failovers, and sees that no late attempt undoes anything.
//
// Every shard has a lane of its own, and none waits for another. While the cluster has clients, a
// lane sends small jobs at intervals, which the shard reads when no short request waits. While it
// has none, a lane keeps its shard busy.
//
// A write that sets values goes under ONCE, since a repeat with no name would undo what clients
// have written since the first attempt. The outcomes take memory. So while their budget is spent,
// and from the first OOM on, writes go with no name and are never repeated. OOM is final only when
// the outcomes have expired.
class Courier {
 public:
  struct Job {
    // In RESP; or else its words, which must last until the reply.
    std::string command;
    std::vector<std::string_view> words;
    // With what is expected back.
    size_t cost = 0;
    // The same for all the jobs of a courier.
    bool writes = true;
    client::Repeats repeats = client::Repeats::kHarmlessly;
    // A server's final refusal then counts as a reply, unless it is OOM.
    bool takes_refusals = false;
  };
  // Gets each reply that is no error, and may add jobs.
  using OnReply = std::function<absl::Status(Slot slot, const RespValue& reply)>;

  // Makes a slot's next job, of about that cost, if it has one.
  using Supply = std::function<absl::StatusOr<std::optional<Job>>(Slot slot, size_t cost)>;

  Courier(CourierOptions options, OnReply on_reply, Supply supply = nullptr);

  void Add(Slot slot, Job job);
  // Has it ask the supply for the slot's jobs, each when it is due.
  void Open(Slot slot);
  // For OnReply, if the job turns out to have cost only this.
  void NoteCost(size_t cost) { true_cost_ = cost; }
  // Until none is left, one fails, or the cluster has been no use for long.
  absl::Status Deliver();
  // Sends a command without keys to each owner, briefly, and ignores the replies.
  void TellOwners(std::span<const std::string_view> words);

 private:
  // The work for one owner.
  struct Lane {
    // The slots that have jobs, and none in flight.
    std::deque<Slot> waiting;
    LanePace pace;
    ClientWatch clients;
    bool awaits_info = false;
  };

  uint32_t OwnerOf(Slot slot) const;
  absl::Status AwaitMap();
  void FollowMap();
  void RunTurn();
  Gear GearOf(const Lane& lane) const;
  // Sends what is due, and returns when more will be.
  Instant Feed(uint32_t owner, Lane& lane);
  void AskForInfo(uint32_t owner, Lane& lane);
  // Null if the slot has none left, and is therefore closed.
  Job* NextJobOf(Slot slot, size_t cost);
  void Send(Slot slot, Lane& lane, const Gear& gear);
  void OnResult(Slot slot, client::Repeats repeats, const client::Result& result);
  // Whether a job that has failed so may be sent afresh.
  bool Outlasts(const client::Result& result, client::Repeats repeats);
  void Pay(size_t bytes);
  void PollUntil(Instant end, const std::function<bool()>& is_done);

  const CourierOptions options_;
  const OnReply on_reply_;
  const Supply supply_;
  std::optional<client::Reactor> reactor_;
  client::Environment& environment_;
  client::Router router_;

  bool met_oom_ = false;
  OutcomeBudget outcomes_;
  Instant outcomes_gone_at_ = Instant::min();

  std::map<Slot, std::list<Job>> jobs_;
  // By OwnerOf(), as of that version of the map.
  std::map<uint32_t, Lane> lanes_;
  int64_t lanes_version_ = 0;

  // Why it is giving up.
  absl::Status failure_;
  Instant progressed_at_;
  Instant turn_at_;
  // A write to an idle server also has copies on others, so any server's clients slow every lane.
  Instant has_clients_until_ = Instant::min();
  bool has_sent_transactions_ = false;
  // When `rate_max` allows the bytes so far.
  Instant paid_at_ = Instant::min();
  size_t true_cost_ = 0;
};

}  // namespace gimbal::transfer
