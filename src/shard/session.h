#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>

#include "command/command.h"
#include "shard/executor.h"
#include "shard/forwarded_request.h"
#include "shard/lookahead.h"
#include "shard/meters.h"
#include "shard/multiplexer.h"
#include "shard/reply_queue.h"
#include "shard/request.h"
#include "shard/request_deadlines.h"
#include "shard/run_queue.h"
#include "shard/shard_group.h"
#include "shard/waitlist.h"

namespace gimbal {

// The transport's side of one client connection.
class ClientLink {
 public:
  virtual ~ClientLink() = default;

  // Replies are appended here, and the transport takes them off the front.
  virtual std::string& Output() = 0;

  // Output has grown, or Session::Ready() or Finished() may have changed, outside a call to
  // Session::Receive(). Must only take note, and never call back.
  virtual void Wake() = 0;

  // Calls Session::Receive() now with the input that it left last time, if there is any.
  virtual void Reoffer() = 0;

  // The same for all connections from one address.
  virtual uint64_t PeerHost() { return 0; }
};

class SessionPool;

// What the sessions of one shard share.
struct SessionServices {
  NodeId self;
  const Clock& clock;
  const ClusterMap& map;
  Commands& commands;
  Executor& executor;
  Waitlist& waitlist;
  RunQueue& run_queue;
  Meters& meters;
  SessionPool& pool;
  ShardGroup& group;
  Lookahead lookahead;
  size_t sessions = 0;
  uint64_t sessions_opened = 0;
  uint64_t requests = 0;
  // Of all its multiplexed connections together.
  size_t forwarded_unanswered = 0;
};

// The shard's side of one client connection. Destroying it disconnects, at any moment.
//
// Replies go out in order, but a request that must wait does not stop later ones from running, so
// a pipeline's misses are pulled together. Two requests run in the order sent if they may share a
// key, or if they are for one slot and either of them writes. After GIMBAL MULTIPLEX the session
// only reads the requests, and its Multiplexer does the rest.
class Session final : private Waiter, private RunQueue::Task, private Multiplexer::Owner {
 public:
  Session(SessionServices& services, ClientLink& link, Role role);
  // One for the SessionPool, which is not counted as a connection.
  Session(SessionServices& services, ClientLink& link) : services_(services), link_(link) {}
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() override;

  // Runs the whole requests at the front of `input`, while Ready(), and returns how many bytes they
  // took. The transport keeps the rest, and offers it again with what follows.
  size_t Receive(std::string_view input);

  // Runs a request that a multiplexed connection has sent. The session must be idle.
  void RunForwarded(const ForwardedRequest& forwarded);

  size_t BytesAwaitingCommit() const { return awaiting_commit_ > 0 ? replies_.bytes() : 0; }

  // A hint that this will soon be given to Receive().
  void Expect(std::string_view input) { services_.lookahead.Note(input); }

  // False while too many replies are unanswered or unsent, or while it waits for its next slice.
  // Once it has left some input for that reason, stop reading the socket.
  bool Ready() const;

  bool Authenticated() const { return client_.rights != Rights::kNone; }

  // Every request received has its reply in the output.
  bool Idle() const {
    return replies_.empty() && !client_.procedure && (!multiplexer_ || multiplexer_->IsIdle());
  }

  // It is in the run queue, or has a request that waits.
  bool AwaitsTheShard() const { return yielded_ || !Idle(); }

  // More replies are due within a round trip to the backups or to a donor.
  bool ExpectsRepliesSoon() const {
    return !replies_.empty() &&
           (held_ == 0 || replies_.places().front().wait.what == Wait::For::kKey) && Ready();
  }

  // Close the connection once the output is sent.
  bool Finished() const { return client_.quit && Idle(); }

  // All that it has allocated, but for the link's output.
  size_t MemoryBytes() const {
    return parser_.MemoryBytes() + client_.MemoryBytes() + replies_.MemoryBytes() +
           (multiplexer_ ? multiplexer_->MemoryBytes() : 0);
  }
  void ReleaseSpareMemory() { parser_.ReleaseMemory(); }
  bool HasOpenTransaction() const { return client_.multi.bytes > 0; }

 private:
  using Lane = RunQueue::Lane;

  void OnWaitEnded(Request& request, End end) override;
  void RunSlice() override;
  std::string& Output() override { return link_.Output(); }
  void OnLateReply() override;
  // Reads no more input until the run queue gives it a slice.
  void Yield(Lane lane);
  void PaceLargeRequest(size_t bytes);
  // Brings the deadline rule and the waitlist's count up to date.
  void Settle();

  void Dispatch(Args args);
  // Runs a new request. If it must wait, it is given a place in the queue and false is returned.
  bool Start(const Call& call, Args args, std::string& out);
  // Takes whatever `reply` has written out of the output, until the request is complete.
  void Queue(const Call& call, Args args, const Executor::Result& result, Reply& reply);
  Executor::Result Run(const Call& call, Args args, bool may_wait, std::string& out) {
    return call.route.slot ? RunOnSlot(call, args, may_wait, out)
                           : RunOnNode(call, args, may_wait, out);
  }
  Executor::Result RunOnSlot(const Call& call, Args args, bool may_wait, std::string& out);
  Executor::Result RunOnNode(const Call& call, Args args, bool may_wait, std::string& out);
  Instant DeadlineAt(Instant now) const;
  WorkBudget Budget() const;
  bool MayWait(Args args) const;
  bool MustFollowHeld(const Call& call, Args args, const Request* self) const;
  void RunHeldRequests();
  void RunAgain(Request& request);
  // Runs the rounds of the client's procedure, if it has one, for as long as nothing is waiting.
  void AdvanceProcedure();
  void NoteAnsweredAtOnce();

  void Advance(Request& request, const Executor::Result& result);
  void SetState(Request& request, Request::State state);
  void Complete(Request& request);
  // With UNCERTAIN if it may have been applied, and otherwise with TRYAGAIN.
  void GiveUp(Request& request, std::string_view why);

  SessionServices& services_;
  ClientLink& link_;
  RequestParser parser_;
  ClientState client_;
  ReplyQueue replies_;
  RequestDeadlines deadlines_;
  std::unique_ptr<Multiplexer> multiplexer_;
  // In a session of the pool, the request that it is running. Not to be used while it is idle.
  const ForwardedRequest* forwarded_ = nullptr;
  // A procedure's steps share one deadline, so that it is answered as soon as any request is.
  Instant procedure_deadline_;
  Procedure::RoundOutcome round_;
  // How many of the queue's places are in each state.
  size_t held_ = 0;
  size_t awaiting_commit_ = 0;
  // The queue's bytes, as the waitlist has them.
  size_t counted_bytes_ = 0;
  // If set, it is in the run queue.
  bool yielded_ = false;
  // The last Receive() left input that it was not ready for.
  bool input_waits_ = false;
};

}  // namespace gimbal
