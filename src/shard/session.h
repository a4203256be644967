#pragma once

#include <cstddef>
#include <list>
#include <string>
#include <string_view>

#include "command/command.h"
#include "shard/executor.h"
#include "shard/lateness.h"
#include "shard/later_replies.h"
#include "shard/lookahead.h"
#include "shard/meters.h"
#include "shard/request.h"
#include "shard/stuck_slots.h"
#include "shard/turn_timer.h"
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
};

// What the sessions of one shard share.
struct SessionServices {
  const Clock& clock;
  Commands& commands;
  Executor& executor;
  Waitlist& waitlist;
  Meters& meters;
  Lookahead lookahead;
  TurnTimer turn_timer;
  size_t sessions = 0;
  uint64_t sessions_opened = 0;
  uint64_t requests = 0;
};

// The shard's side of one client connection. Destroying it disconnects, at any moment.
//
// Replies go out in order, but a request that must wait does not stop later ones from running, so
// a pipeline's misses are pulled together. Two requests run in the order sent if they may share a
// key, or if they are for one slot and either of them writes.
class Session {
 public:
  Session(SessionServices& services, ClientLink& link, Role role);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session();

  // Runs the whole requests at the front of `input`, while Ready(), and returns how many bytes they
  // took. The transport keeps the rest, and offers it again with what follows.
  size_t Receive(std::string_view input);

  // A hint that this will soon be given to Receive().
  void Expect(std::string_view input) { services_.lookahead.Note(input); }

  // False while too many replies are unanswered or unsent, or for the rest of a turn that has taken
  // too long: stop reading the socket.
  bool Ready() const;

  bool Authenticated() const { return client_.rights != Rights::kNone; }

  // Every request received has its reply in the output.
  bool Idle() const { return queue_.empty(); }

  // More replies are due within a round trip to the backups or to a donor.
  bool ExpectsRepliesSoon() const {
    return !queue_.empty() && (held_ == 0 || queue_.front().wait.what == Wait::For::kKey) &&
           Ready();
  }

  // Close the connection once the output is sent.
  bool Finished() const { return client_.quit && Idle(); }

  // All that it has allocated, but for the link's output.
  size_t MemoryBytes() const {
    return parser_.MemoryBytes() + client_.MemoryBytes() + queue_.size() * sizeof(Request) +
           queued_bytes_ + later_replies_.SpareBytes();
  }
  void ReleaseSpareMemory() { parser_.ReleaseMemory(); }
  bool HasOpenTransaction() const { return client_.multi.bytes > 0; }

 private:
  friend class Waitlist;

  // Its entry has committed.
  void Release(Request& request);
  // With UNCERTAIN if it may have been applied, and otherwise with TRYAGAIN.
  void GiveUp(Request& request, std::string_view why);
  void TimeOut(Request& request);
  // Asks for a Resume() at the end of the turn.
  void Wake();
  void Resume();

  void Dispatch(Args args);
  Executor::Result RunFirst(const Call& call, Args args, bool follows_pending, std::string& out);
  Executor::Result RunOnSlot(const Call& call, Args args, bool follows_pending, std::string& out);
  // Runs the rounds of the client's procedure, if it has one, for as long as nothing is waiting.
  void AdvanceProcedure();
  void RunStep(Slot slot);
  // Where the reply of a request that has just arrived should be written.
  std::string& NextReply() { return queue_.empty() ? link_.Output() : later_replies_.Back(); }
  void CountNextReply();
  void QueueWaiting(const Call& call, Args args, const Executor::Result& result, std::string reply);
  void RunHeldRequests();
  void RunAgain(Request& request);
  bool MustFollowHeld(const Call& call, Args args, const Request* self) const;
  void Advance(Request& request, const Executor::Result& result);
  void SetState(Request& request, Request::State state);
  void NoteAnswered(const Request& request);
  void Recount(Request& request);

  SessionServices& services_;
  ClientLink& link_;
  RequestParser parser_;
  ClientState client_;
  // The requests that had to wait, from the oldest that is not in the output yet.
  std::list<Request> queue_;
  LaterReplies later_replies_;
  // Its steps all count their time from then, so that it is answered as soon as any request is.
  Instant procedure_arrived_;
  Procedure::RoundOutcome round_;
  StuckSlots stuck_;
  Lateness lateness_;
  size_t held_ = 0;
  size_t awaiting_commit_ = 0;
  // With those that were answered at once.
  size_t queued_requests_ = 0;
  size_t queued_bytes_ = 0;
  bool woken_ = false;
  // The rest of its input must wait for the next turn.
  bool yielded_ = false;
  // So must the rest of its held requests.
  bool postponed_ = false;
};

}  // namespace gimbal
