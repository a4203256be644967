#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "base/marks.h"
#include "base/proven_commit.h"
#include "base/time.h"
#include "command/command.h"
#include "command/table.h"
#include "shard/earlier_runs.h"
#include "shard/held_args.h"
#include "shard/pipeline_stops.h"
#include "shard/run_queue.h"
#include "wire/log_messages.h"

namespace gimbal {

inline constexpr std::string_view kEarlierTimedOut =
    "earlier requests on this connection have timed out";

// What stands between a request and its reply.
struct Wait {
  enum class For : uint8_t {
    kNothing,
    // Any change to the slot's membership, promises or map entry. The request has not run.
    kChange,
    // A priority pull, or at a backup the deletion, of the key whose hash is `value`. The request
    // has not run.
    kKey,
    // Fewer long replies awaiting a commit. The request has not run.
    kRoomForReplies,
    // Another server's reply to the read whose id is `value`: see ReadRelay.
    kRelay,
    // Its connection's Passage, since another server owns the slot. The request has not run.
    kPassage,
    // The commit of the entry whose version is `value`. The reply is ready.
    kCommit,
  };

  For what = For::kNothing;
  Slot slot = 0;
  uint64_t value = 0;

  bool operator==(const Wait&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Wait& wait) {
    return Hash::combine(std::move(hash), wait.value, wait.slot);
  }
};

// How a request is to be run, as settled when it arrived.
struct Call {
  Route route;
  Protocol protocol = Protocol::kResp2;
  bool backups_may_read = false;
  bool skips_filling = false;
  // It is a read that another server is asked for, where it would otherwise get MOVED.
  bool may_be_relayed = false;
  // Where it would get MOVED it goes back to its session instead, which asks its RedirectGuard.
  bool may_be_passed_on = false;
  bool was_found_elsewhere = false;
  // With `may_be_passed_on`: more input had come along with it.
  bool has_successor = false;
  // It is refused if it turns out to be costly or to have a long reply.
  bool small_only = false;
  // It is a write whose client is in no hurry; see WritePace.
  bool can_wait = false;
  EarlierRuns earlier;
  // Set once it has been held for guarded entries: where the log then ended.
  Version log_end{};
  // Its connection is not multiplexed.
  bool keeps_order = true;
  // An earlier request that it may have to follow was unanswered when it was sent to its shard.
  bool follows = false;
  // One of those was not a read of keys.
  bool follows_a_write = false;
  // How many others its connection had in flight then.
  uint32_t ahead = 0;

  // It is no write, scan, count or snapshot. A script or a transaction can carry none of the last
  // three.
  bool ReadsKeys() const {
    return !route.writes && route.procedure == nullptr &&
           (!route.command->reads_whole_slot || route.command->carries != Carries::kNothing);
  }

  // A step's errors go to its procedure, and not to the client.
  bool MayBeStopped() const { return keeps_order && route.slot && route.procedure == nullptr; }
  // An EXEC after WATCH gets nil instead, and is not repeated.
  bool StopsItsPipeline(std::string_view reply) const {
    return PipelineStops::InvitesARepeat(reply) && MayBeStopped() && !route.watches;
  }
  PipelineStops::Asked AsAsked(const InputPlace& place, Args args) const {
    return {{uint64_t{*route.slot}}, route.writes, place, args};
  }

  // Whether WAITAOF must cover its slot's earlier writes if it logs nothing. For a step, ask only
  // while it may run.
  bool StandsForEarlierWrites() const {
    if (route.procedure == nullptr) return route.writes;
    return route.procedure->WhatStepsDo() == Procedure::Steps::kWrite &&
           !Planted("waitaof.overlooks_a_repeated_flush");
  }

  WorkBudget Limit(WorkBudget budget) const {
    constexpr size_t kSmallReplyBytesMax = size_t{64} * 1024;
    if (small_only) budget.reply_bytes = std::min(budget.reply_bytes, kSmallReplyBytesMax);
    budget.small_only = small_only;
    return budget;
  }
};

struct Request;
class RequestRunner;

// Gets its requests back, on its own thread.
class Requester {
 public:
  // The request's state is kAnswered or kUnsent.
  virtual void OnReturned(std::unique_ptr<Request> request) = 0;
  // The connection's own shard has run a costly request, which now awaits its commit.
  virtual void OnCostlyRequestRan(Request& request) = 0;

 protected:
  ~Requester() = default;
};

// What the shards know of a connection that has sent them requests. It outlives the connection.
struct ReturnAddress {
  const uint16_t shard;
  // Only that shard's thread uses this, and only until `closed` is set.
  Requester& requester;
  // If not, its requests are all for its own shard.
  const bool reaches_siblings;
  std::atomic<bool> closed = false;
  // A shard has returned a request without running it. So that none overtakes it, all that have
  // not run must be returned too. The connection clears this once none is in flight.
  std::atomic<bool> recalled = false;
  // Of replies that have not reached the connection, and of those that it has not sent.
  std::atomic<size_t> bytes_on_the_way = 0;
  std::atomic<size_t> bytes_unsent = 0;
  // Held to run a step of the connection's procedure, and to set `closed`.
  std::mutex procedure_mutex;
  PipelineStops stops;
};

// A request whose reply could not be sent at once. One thread owns it at a time: first its
// connection's, then that of the shard which holds its slot, and then the connection's again.
struct Request final : RunQueue::Task {
  // One that is kHurry only has its shard call Executor::Hurry(), and never returns.
  enum class State : uint8_t { kUnsent, kHeld, kAwaitingCommit, kAnswered, kHurry };

  Request(std::shared_ptr<ReturnAddress> address, const Call& call)
      : from(std::move(address)), call(call) {
    ShareTurnsWith(from.get());
  }
  void RunSlice() override;
  // For one that has not run. If so, it now has its reply.
  bool IsStopped(const Clock& clock) {
    was_stopped = !from->stops.empty() && call.MayBeStopped() &&
                  from->stops.Stop(call.AsAsked(place, args.args()), clock.Now(), reply);
    return was_stopped;
  }
  // For one that has just got its reply, before any later one can run.
  void StopOthersIfRefused(const Clock& clock) const {
    if (was_stopped || !call.StopsItsPipeline(reply)) return;
    std::string for_others;
    if (Reply writer(for_others, call.protocol); timed_out) ReplyTryAgain(writer, kEarlierTimedOut);
    from->stops.Add(call.AsAsked(place, args.args()), timed_out ? for_others : reply, clock.Now());
  }

  const std::shared_ptr<ReturnAddress> from;
  Call call;
  State state = State::kUnsent;
  InputPlace place;
  // When it reached this machine.
  Instant arrived;
  Instant deadline;
  // Until it has run, or for a read of keys until it is answered.
  HeldArgs args;
  std::string reply;
  // It needs more than a turn's budget, and so runs only from the run queue's costly lane.
  bool costly = false;
  bool timed_out = false;
  // It was refused because an earlier request was.
  bool was_stopped = false;
  // From its arrival to its reply, if its shard could not answer it at once.
  std::optional<Duration> waited;
  // What a later WAITAOF must cover.
  std::optional<WrittenSlots::Write> written;
  std::unique_ptr<UncertainWrites::Write> uncertain;

  struct AtConnection {
    // Its place among the replies.
    uint64_t number = 0;
    Instant sent_at;
    // It keeps its deadline if it is sent again.
    bool has_waited = false;
    // As counted against the limits.
    size_t bytes = 0;
    SlowLog::KeyExcerpt key;
  } at_connection;

  struct AtShard {
    RequestRunner* runner = nullptr;
    // Nothing while held means that it is in the run queue, or has a `leader`.
    Wait wait;
    // Once the entry that it awaited has committed.
    ProvenCommit committed_at;
    // Its places in the waitlist. Serials are in order of arrival.
    uint64_t serial = 0;
    size_t index = 0;
    struct Ring {
      Request* next = nullptr;
      Request* previous = nullptr;
    } same_wait;
    // Its place among its connection's held requests, the one of those that must run before it,
    // and how many have this one for that.
    std::optional<std::list<Request*>::iterator> among_held;
    Request* leader = nullptr;
    uint32_t followers = 0;
    // Its place among the OverdueReads, unless the number is 0.
    TabletRef read_in;
    uint64_t read_number = 0;
    // It has an entry in the log, so it can no longer be refused.
    bool ordered = false;
    // It could not run when it arrived.
    bool was_held = false;
    // It has waited in the costly lane, or for room in the log.
    bool delayed_by_load = false;
    // It was last held for a whole slot to arrive.
    bool awaits_fill = false;
    // As counted by the waitlist, and the part of that which its connection is not charged for.
    size_t bytes = 0;
    size_t uncharged_bytes = 0;
  } at_shard;
};

}  // namespace gimbal
