#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <map>
#include <optional>

#include "shard/request.h"
#include "shard/session_services.h"
#include "tablet/tablets.h"

namespace gimbal {

// Answers reads whose pending entries are slow to commit, as they are while a member is silent. It
// asks the other members how far anybody can have applied the log. Any one answer will do: the
// reads that came before the question are then run again, past what is still pending. See
// journal/reads-outlast-a-silent-member.md.
class OverdueReads {
 public:
  OverdueReads(SessionServices& services, Tablets& tablets, Outbox& outbox)
      : services_(services), tablets_(tablets), outbox_(outbox) {}

  // For every read that awaits a commit, as soon as it has run.
  void Add(Request& request);
  void Remove(Request& request);

  // For one that Advance() has put in the lane of costly requests, when its turn comes.
  void PassCostly(Request& request);

  void OnReply(NodeId from, const CommitReply& reply);
  // After the replicas have been flushed.
  void Advance(Instant now);
  Instant NextDeadline() const { return next_deadline_; }

 private:
  struct Read {
    Request* request = nullptr;
    Instant ran_at;
    bool may_pass = false;
  };

  // The reads of one replica. A query's id is the number of the last read before it.
  struct Group {
    absl::btree_map<uint64_t, Read> reads;
    // While a query is unanswered.
    std::optional<Instant> asked_at;
    CommitReply answer;
    uint64_t tried_through = 0;
    // The connections that keep order, and have a read which was tried and still waits.
    absl::flat_hash_set<const ReturnAddress*> blocked;
    // Those that keep order, and have had a read put in the costly lane. Later ones go behind it.
    absl::flat_hash_set<const ReturnAddress*> deferred;
  };

  // Returns false if the budget ended first.
  bool PassConfirmed(Group& group, Duration& budget);
  // Returns the work that it took.
  Duration Pass(Group& group, Request& request, Duration time_max);
  void Defer(Group& group, Request& request);
  static void Block(Group& group, const Request& request);
  // Returns when to call it again.
  Instant AskIfDue(const Replica& replica, Group& group, Instant now);

  SessionServices& services_;
  Tablets& tablets_;
  Outbox& outbox_;
  std::map<TabletRef, Group> groups_;
  uint64_t last_number_ = 0;
  Instant next_deadline_ = Instant::max();
};

}  // namespace gimbal
