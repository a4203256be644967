#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <list>
#include <optional>
#include <string>
#include <string_view>

#include "base/latency_counts.h"
#include "base/passed_request.h"
#include "base/time.h"
#include "command/command.h"
#include "gateway/catch_up.h"
#include "gateway/key_order.h"
#include "gateway/key_stops.h"
#include "gateway/order_across_slots.h"
#include "gateway/pauses.h"
#include "gateway/relayed_request.h"
#include "gateway/run.h"
#include "gateway/split_request.h"
#include "gateway/split_transaction.h"
#include "gateway/terms.h"
#include "gimbal/client.h"

namespace gimbal::gateway {

struct Traffic {
  uint64_t commands = 0;
  uint64_t sessions_opened = 0;
  // Requests that were given up with TRYAGAIN, and with UNCERTAIN.
  uint64_t late = 0;
  uint64_t uncertain = 0;
  LatencyCounts reads;
  LatencyCounts writes;
};

class Session;

// What the sessions of one thread share.
struct SessionServices {
  const Clock& clock;
  Commands& commands;
  Lanes& lanes;
  // For a client that has asked for no others.
  Timeouts timeouts;
  // As in the library's options.
  size_t requests_max = 0;
  Traffic traffic;
  // Of the requests that the library still holds for connections that have closed.
  size_t orphaned_bytes = 0;
  Pauses pauses;
  // Of all the large replies that have come.
  uint64_t large_reply_bytes = 0;
  // Those that wait for RunCostlyCommand(), in order.
  std::deque<Session*> costly;
  // Once the proxy is stopping, no deadline is later than this, whatever time was excused. The
  // replies to writes that ran ahead must still get out.
  Instant answer_by = Instant::max();

  bool IsStopping() const { return answer_by != Instant::max(); }
  // With the time that the proxy's clock has missed, so that a freeze shows as a pause once a
  // server has been heard. Input is dated on this clock.
  Instant FullTime(Instant now) const { return now + lanes.time_missed(); }
};

// One client's conversation with the proxy. Commands without keys are answered here, by the code
// that a server uses, and the others are relayed through the client library.
//
// - Replies leave in the order of the requests.
// - Requests on the same slot take effect in their order. A request that has no one slot, such
//   as SCAN, runs alone: after all earlier requests, and before any later one is read.
// - Once a request gets TRYAGAIN, so do those behind it that depend on it: see PipelineStops.
// - The keys of an MGET, or of a pipeline of GETs, go as a KeyRow.
// - A command that spans slots is split, if it can be. All that is read from the connection
//   together reaches the library before its next Poll(), and so is one batch.
// - The requests and the replies that it holds are bounded, whatever the client sends or reads.
// - It gets a fair share of the cluster: a bounded number of bytes in flight, and in a crowd no
//   more requests than any other. The library keeps large requests out of the way of small ones.
// - A command that is answered here and needs more than a turn's work, such as a long script with
//   no keys, waits in its thread's queue of costly commands.
// - It must not be destroyed while HasRequestsInFlight().
class Session {
 public:
  class Link {
   public:
    virtual std::string& Output() = 0;
    virtual size_t Unsent() const = 0;
    // There is new output, or MemoryBytes() has changed. It may call Close().
    virtual void Wake() = 0;
    virtual std::string PeerAddress() = 0;
    // It calls Close().
    virtual void Disconnect() = 0;

   protected:
    ~Link() = default;
  };

  Session(SessionServices& services, Link& link);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session();

  // Goes on with what had to wait for room, and then reads requests from `input` for as long as it
  // is Ready(), or for one turn's worth of work. Returns how many bytes it has finished with.
  size_t Receive(std::string_view input);
  // Before Receive(): for how long that input has lain in its socket.
  void NoteInputAge(Duration age) { input_age_ = age; }
  // A refusal costs the same packets as an answer. So while they come often, its socket is best
  // left unread for a moment, and many then share a packet.
  Instant RestsUntil() const;
  // Some output has been sent, or the client has taken none.
  void NoteFlushed();
  Backlog& backlog() { return backlog_; }
  InputDates& dates() { return dates_; }
  // Whether the last Receive() stopped for another reason than the end of the whole requests.
  bool stalled() const { return stalled_; }
  // Whether Receive() would take a request.
  bool Ready() const;
  // Whether Receive() has something to do, even with no input.
  bool CanResume() const;
  // For the session that has just been taken off that queue. Returns false if the command had
  // waited too long, and was refused.
  bool RunCostlyCommand();

  bool Idle() const {
    return requests_.empty() && !IsSpreading() && costly_ == nullptr && !IsSurveying();
  }
  // The connection should be closed once its output has been sent.
  bool Finished() const { return client_.quit && Idle(); }
  bool Authenticated() const { return client_.rights != Rights::kNone; }
  // From its WATCH or MULTI to its EXEC.
  bool IsInATransaction() const {
    return client_.multi.open || !client_.multi.watched.empty() ||
           !client_.multi.failed_slots.empty();
  }
  bool HasOpenTransaction() const { return client_.multi.bytes > 0; }

  // Whether a proxy that is stopping must wait for its EXEC. Some libraries would send that on a
  // new connection, without the watch.
  bool HoldsUpTheStop() const;
  bool FollowsMoving() const {
    return client_.follows_moving && client_.protocol == Protocol::kResp3;
  }
  // Puts a MOVING push behind the replies so far. Returns false if one is only partly there.
  bool TellToMove(const ClientAddress& successor);

  // What a client would miss in a new session.
  struct Belongings {
    ClientState client;
    client::Writes writes;
  };
  // Whether nothing else is left of its requests, so that another thread could take over.
  bool IsPortable() const {
    return Idle() && !header_ && stops_.empty() && !backlog_.IsBehind() && !client_.quit;
  }
  // Close it next.
  Belongings TakeBelongings() { return {std::move(client_), std::move(writes_)}; }
  // For a new session.
  void TakeOver(Belongings belongings);
  // It grows by about one for each key.
  uint64_t work_done() const { return work_done_; }
  bool IsBatch() const { return client_.IsBatch(); }
  // Its client is a shard of the own server, which ends the connection when it can do without.
  bool IsAPassage() const { return client_.is_passed_on; }

  // The client has closed the connection, or its sending half.
  void NoteEndOfInput();
  // The connection is over. Requests that have not been sent never will be.
  void Close();
  bool HasRequestsInFlight() const { return in_flight_ > 0; }

  size_t MemoryBytes() const;
  void ReleaseSpareMemory();

 private:
  friend KeyRow;
  using Form = RelayedRequest::Form;

  // Of a request, or a reply.
  static constexpr size_t kSmallBytesMax = 4096;
  // Of replies that wait for an earlier one, before their connection counts them against its
  // memory.
  static constexpr size_t kUncountedBytesMax = size_t{32} * 1024;

  // When some input was read, and `excused_` then. It may be parsed much later.
  struct Arrival {
    Instant at;
    Instant earliest;
    Duration excused_before{};
  };

  // As the library does, for a count that includes `keys_in_rows_`.
  size_t Weigh(size_t requests) const {
    return requests - keys_in_rows_ + keys_in_rows_ / KeyRow::kReadsPerRequest;
  }
  bool HasRoom() const;
  bool IsSpreading() const {
    return split_.HasMore() || (!split_multis_.empty() && split_multis_.back().HasMore());
  }
  bool IsSpreadingKeys() const {
    return split_.HasMore() && split_.command().split == Split::kOneForEachKey;
  }
  bool MaySpread() const;
  bool MustAwaitEarlierOnes(const Route& route) {
    return terms_.is_ordered() && across_slots_.MustAwaitEarlierOnes(route) && !requests_.empty();
  }
  bool CanResendFirst() const;
  // It waits for what the other threads have to say to INFO or the like.
  bool IsSurveying() const { return client_.procedure != nullptr; }

  // Returns an estimate of the work that it did here.
  Duration Dispatch(Args args, bool is_last);
  Duration NoteHeader(Args words);
  Route Resolve(Args& args, Reply& reply);
  Duration RunLocally(const Command& command, Args args, Duration budget);
  void GoOnSurveying();
  void ReviewTerms();
  // If so, it has been answered.
  bool IsTooLateToWatch(const Command& command, Args args);
  void RelayOnKeys(const Route& route, Args args);
  RelayedRequest& EnqueueAlone(Form form, Args args, bool writes);
  void ResendFirst();
  void NoteThatItOnlyReads(RelayedRequest& request) const;
  void BeginSpreading(const Command& command, Args args);
  void Spread();
  void SpreadCommand();
  void SpreadTransaction();
  void PassOnTransactionIfWhole(Protocol protocol);
  void EnqueueWhole();
  void FinishWhole(RelayedRequest& whole);
  void JoinLastElements();
  void Answer(std::string_view reply);

  bool MayUseRows() const;
  // These three return false if they have not taken the key.
  bool OpenRow(Form form, Slot slot, std::string_view first_key, size_t keys);
  bool AddToRow(Slot slot, std::string_view key, bool is_one_command);
  bool GetInARow(Slot slot, std::string_view key);
  // The next row of an MGET, or else its next key.
  void SpreadKeys();
  // Ends the open row, if there is one.
  void SendRow();
  void TakeUntoldKeys(KeyRow& row, size_t also);
  void OnResultInRow(KeyRow& row, size_t key, const client::Result& result, Instant now);
  void OnLateRow(KeyRow& row);
  template <typename Write>
  void AnswerKey(RelayedRequest& place, size_t key, Write write);
  void FailKey(RelayedRequest& place, size_t key, const client::Result& result);
  // Makes `single` the request that the key would have had by itself.
  void StandIn(RelayedRequest& single, RelayedRequest& place, size_t key);
  // These two are for a row that is first in line.
  void PassOnKeys(RelayedRequest& first);
  void AdvanceRow(RelayedRequest& first);
  // For keys that have been read.
  void CountKeys(const RelayedRequest& place, size_t keys);

  RelayedRequest& Enqueue(Form form, Args args, bool is_read);
  void Admit(RelayedRequest& request);
  Instant DeadlineFor(const RelayedRequest& request, Instant now) const;
  bool MaySend() const;
  void ReviewDeadline(RelayedRequest& request);
  CatchUp::Request Waiting(const RelayedRequest& request) const;
  void Send(RelayedRequest& request);
  void NoteSent(size_t requests);
  Run GatherRun(RelayedRequest& first);
  void FinishRun(RelayedRequest& first, const client::Result& result);
  // If so, it has been answered.
  bool IsStopped(RelayedRequest& request);
  bool IsTurnedAway(RelayedRequest& request);
  // These are about the request that was read last.
  Refusal WhyTurnedAway(Args args, bool is_last);
  bool IsAdmitted(Args args, bool is_last);
  void RefuseKeys(size_t count);
  void StopOthersIfRefused(const RelayedRequest& request, std::string_view reply);
  // Returns false if the library has no room for it.
  bool Submit(RelayedRequest& request);
  Duration TimeLeftUntil(Instant end) const;
  Duration TimeLeftForFlush(Instant too_old_at) const;
  Duration TimeLeftForDisks(Instant began) const;
  void OnResult(RelayedRequest& request, const client::Result& result);
  void NoteReplySize(size_t bytes) {
    last_reply_bytes_ = bytes;
    expected_reply_bytes_ = std::max(bytes, expected_reply_bytes_ / 2);
  }
  void NoteTimeOut(const RelayedRequest& request);
  // Whether a result has changed something that the connection could act on, besides its replies.
  bool HasOtherNews() const {
    return !unblocked_.empty() || stalled_ || IsSpreading() ||
           bytes_ >= bytes_at_wake_ + kUncountedBytesMax;
  }
  void SettleAndWake();
  void AccountForWait(size_t reply_bytes, bool is_sweep);
  bool HasRoomForLargeReply(bool is_next) const;
  bool ReserveReply(RelayedRequest& request);
  bool HasRoomForReply(const RelayedRequest& request, const client::Result& result) const;
  // Returns the next request that may have the same result, if there is one.
  RelayedRequest* Finish(RelayedRequest& request, uint64_t sent_in_round,
                         const client::Result& result);
  void FinishWithTwins(RelayedRequest* request, uint64_t sent_in_round,
                       const client::Result& result);
  void Settle();
  void Count(const RelayedRequest& request, const client::Result& result, std::string_view reply);
  void LogAsSlow(const RelayedRequest& request, std::string_view key);
  void PassOn(const RelayedRequest& request);
  void Recount(RelayedRequest& request);

  SessionServices& services_;
  // Null once it is closed.
  Link* link_;
  ClientState client_;
  Terms terms_;
  client::Writes writes_;
  RequestParser parser_;
  // Of the request that was read last.
  Route route_;
  // Of the next request, if the client is a shard.
  std::optional<PassedRequest> header_;
  Refusal refusal_ = Refusal::kNone;
  // The round whose reads of single slots the door has judged, and its verdict.
  uint64_t judged_round_ = 0;
  bool is_admitted_ = true;
  bool is_often_refused_ = false;
  Instant refused_at_;
  Instant pipelined_at_;
  Duration input_age_{};
  Instant was_stale_at_;
  Instant output_stuck_at_;
  uint64_t work_done_ = 0;
  bool survey_sleeps_ = false;
  std::string local_reply_;
  bool stalled_ = false;
  // Counts the calls to Receive(). The library sends nothing during one.
  uint64_t round_ = 0;
  Instant now_;
  // Of the input that is being parsed.
  Arrival input_arrival_;
  Backlog backlog_;
  InputDates dates_;
  // The time that does not count against input which waits: that in which the client did not take
  // its replies, or its own large replies and sweeps were under way.
  Duration excused_{};
  std::optional<Instant> output_stuck_since_;
  Instant input_ended_at_;

  std::deque<RelayedRequest> requests_;
  // The last of those, while it is a row that takes more keys. Only within one Receive().
  KeyRow* open_row_ = nullptr;
  KeyOrder order_;
  OrderAcrossSlots across_slots_;
  InputPlaces places_;
  KeyStops stops_;
  CatchUp catch_up_;
  // It is halved when a run is refused as a whole, and then grows back.
  size_t run_size_max_ = Run::kSizeMax;
  size_t last_reply_bytes_ = 0;
  // For Settle() to send, as far as MaySend() allows.
  std::deque<RelayedRequest*> unblocked_;
  // The last of `requests_` must run alone.
  bool last_runs_alone_ = false;
  // Each key of a row counts as a request in these two.
  size_t unanswered_ = 0;
  size_t in_flight_ = 0;
  // Of those in flight.
  size_t keys_in_rows_ = 0;
  // Each wait for the cluster is divided by bytes between the reply that ends it and the large ones
  // that others got meanwhile. This adds up the others' parts, as far as `waiting_since_`.
  Duration lost_to_others_{};
  Instant waiting_since_;
  // SessionServices::large_reply_bytes at that time.
  uint64_t large_bytes_before_ = 0;
  // About the largest of its last few replies. At first it leaves room in flight for one auction.
  size_t expected_reply_bytes_ = size_t{64} * 1024;
  // The sum of the requests' `bytes`.
  size_t bytes_ = 0;
  size_t bytes_at_wake_ = 0;
  // The requests with `has_reserved_reply`.
  size_t reserved_replies_ = 0;

  SplitRequest split_;
  // Of an MGET's reply, until it has a place. Sent ahead, it would take a packet of its own.
  std::string array_header_;
  // Of the parts that have left the front of `requests_`, until the last has.
  PartReplies part_replies_;
  // The last may have parts left to send, and the first is gathering its replies.
  std::list<SplitTransaction> split_multis_;
  Arrival spread_arrival_;
  // The next part may go only when all earlier requests have ended.
  bool spread_waits_ = false;

  // The command that waits in the queue of costly ones, if any.
  const Command* costly_ = nullptr;
  HeldArgs costly_args_;
};

}  // namespace gimbal::gateway
