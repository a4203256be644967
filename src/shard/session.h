#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "command/command.h"
#include "shard/passage.h"
#include "shard/redirect_guard.h"
#include "shard/redirect_targets.h"
#include "shard/reply_queue.h"
#include "shard/request.h"
#include "shard/request_deadlines.h"
#include "shard/requests_in_flight.h"
#include "shard/run_queue.h"
#include "shard/session_services.h"
#include "shard/shard_group.h"
#include "shard/write_pace.h"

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

  // The client's, as host:port.
  virtual std::string PeerAddress() { return {}; }
  // Empty unless TLS has told it.
  virtual std::string DialledHost() { return {}; }
  // Ends the connection. Must only take note, like Wake().
  virtual void Disconnect() {}
  // Null if there is no way to the server's gateway.
  virtual std::unique_ptr<GatewayLink> DialGateway(ClientState&& /*client*/,
                                                   GatewayLink::Listener& /*listener*/) {
    return nullptr;
  }
};

// One client connection, on the thread that reads it. It reaches every slot that the server holds.
// Destroying it disconnects, at any moment. See journal/one-request-path.md.
//
// A request runs on this thread if its slot is this shard's, or if the SharedReader answers it.
// Any other is forwarded to the shard that holds its slot. One that waits does not stop later ones
// from running; HeldOrder and RequestsInFlight keep the order of those that may share a key, and
// PipelineStops keeps them from running behind one that was refused. A request for another server's
// slot gets MOVED, or goes through the Passage if the RedirectGuard says so.
//
// After GIMBAL MULTIPLEX, replies are numbered and requests keep no order. Those that would change
// the connection's state are then refused.
class Session final : private Requester, private RunQueue::Task {
 public:
  Session(SessionServices& services, ClientLink& link, PortOffset port);
  // One for RunProcedure(). It is not counted as a connection, and reaches only this shard.
  Session(SessionServices& services, ClientLink& link) : services_(services), link_(link) {}
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() override;

  // Runs the whole requests at the front of `input`, while Ready(), and returns how many bytes they
  // took. The transport keeps the rest, and offers it again with what follows.
  // It may also be told to stop after so many.
  size_t Receive(std::string_view input, uint64_t requests_max = UINT64_MAX);

  // Before Receive(): the transport has left that input unread for this long, to serve others.
  void NotePutOff(Duration time) { deadlines_.NotePutOff(time); }
  // While this is not empty, requests on keys get that error and are not run.
  void SetRefusal(std::string_view error) { refusal_ = error; }
  // Not if its input is overdue already. Nor in the midst of a client's greeting, or its several
  // round trips would each wait a second.
  bool MayBePutOff() const;
  bool IsBatch() const { return client_.IsBatch(); }
  bool IsMultiplexed() const { return client_.multiplexed; }
  Duration ReplyGap() const { return client_.multiplexed ? client_.reply_gap_ms * 1ms : 0ms; }
  uint64_t requests() const { return client_.requests; }
  uint64_t writes() const { return writes_; }
  size_t RequestsUnanswered() const { return in_flight_.size(); }
  // Of replies that wait for earlier ones.
  size_t BytesQueued() const { return replies_.bytes(); }

  // Its reply should wait a moment, to show whether the library sends more without it.
  bool IsProbingItsLibrary() const {
    return !has_named_a_key_ && client_.library_version.empty() && client_.requests == named_at_ &&
           LibraryOf(client_) == Library::kRedisPy;
  }
  // For one that has a passage. Returns whether it has none any more.
  bool ClosePassageIfIdle(Instant now);

  bool HasNamedAKey() const { return has_named_a_key_; }
  // Another thread can take a connection over in two cases, in which no order of its requests
  // rests on this session: it has only greeted, and `input` begins its work; or it is multiplexed,
  // and has nothing in flight.
  bool BeginsItsWork(std::string_view input) const;
  bool IsMultiplexedAndAtRest() const;
  struct Belongings {
    ClientState client;
    // Of its next reply, once those are numbered.
    std::optional<uint64_t> next_number;
    bool has_named_a_key = false;
  };
  // Destroy it next.
  Belongings TakeBelongings();
  // For a new session.
  void TakeOver(Belongings belongings);

  // The transport has taken replies from the output.
  void NoteOutputTaken();

  // Runs a request that no client has sent, from the run queue. The session must be idle.
  void RunProcedure(std::unique_ptr<Procedure> procedure);
  // What a WAITAOF would have to cover, for its writes and for all earlier ones to `slots`.
  const WrittenSlots& WrittenThrough(SlotRange slots);

  // A hint that this will soon be given to Receive().
  void Expect(std::string_view input) { services_.lookahead.Note(input); }

  // False while too many replies are unanswered or unsent, or while it waits for its next slice.
  // Once it has left some input for that reason, stop reading the socket.
  bool Ready() const;

  // The client has closed the connection, or its sending half.
  void NoteEndOfInput() { client_.input_ended = true; }

  bool Authenticated() const { return client_.rights != Rights::kNone; }

  // Every request received has its reply in the output.
  bool Idle() const { return in_flight_.IsIdle() && !client_.procedure; }

  // It is in the run queue, or has a request that waits.
  bool AwaitsTheShard() const {
    return yielded_ || in_flight_.size() > 0 || (in_flight_.HasUnsent() ? MayResend() : !Idle());
  }

  // More replies are likely within a round trip to the backups or to a donor.
  bool ExpectsRepliesSoon() const { return !replies_.empty() && Ready(); }

  // Close the connection once the output is sent.
  bool Finished() const { return client_.quit && Idle(); }

  // All that it has allocated, but for the link's output.
  size_t MemoryBytes() const {
    return parser_.MemoryBytes() + ClientBytes() + replies_.MemoryBytes() +
           in_flight_.MemoryBytes() + redirects_.MemoryBytes() +
           (address_ ? address_->stops.MemoryBytes() : 0);
  }
  void ReleaseSpareMemory();
  bool HasOpenTransaction() const { return client_.multi.bytes > 0; }

 private:
  using Lane = RunQueue::Lane;

  void OnReturned(std::unique_ptr<Request> request) override;
  void OnCostlyRequestRan(Request& request) override;
  void RunSlice() override;
  // Reads no more input until the run queue gives it a slice.
  void Yield(Lane lane);
  void PaceLargeRequest(size_t bytes);
  // Brings the deadline rule and the return address up to date.
  void Settle();
  size_t ClientBytes() const {
    return client_.procedure && has_steps_out_ ? bytes_before_steps_ : client_.MemoryBytes();
  }

  void Dispatch(Args args);
  // These return whether the reply is in `out`. If not, the request has a place among the replies.
  bool StartOnNode(const Call& call, Args args, std::string& out);
  bool IsRefusedForItsRate(const Route& route, Reply& reply);
  void ChargeMatching() {
    if (client_.matching_work == Duration{}) return;
    services_.run_queue.Charge(std::exchange(client_.matching_work, {}));
  }
  bool IsStopped(const Call& call, Args args, std::string& out);
  bool IsRefusedForLateness(const Call& call, std::string& out);
  bool StartOnSlot(Call& call, Args args, std::string& out);
  bool StartHere(const Call& call, Args args, std::string& out);
  // Returns false if it needs more than the present budget.
  bool RunOnNode(const Call& call, Args args, std::string& out);
  const std::shared_ptr<ReturnAddress>& Address();
  bool HasStops() const { return address_ != nullptr && !address_->stops.empty(); }
  std::unique_ptr<Request> Reserve(const Call& call, Args args);
  // Reserve(), with a copy of the arguments.
  std::unique_ptr<Request> ReserveUnrun(const Call& call, Args args);
  uint16_t ShardOf(Slot slot) const;
  // Before each request, until one has named a key.
  void NoteGreeting();
  void NoteForTheGuard(Call& call, Args args);
  bool IsElsewhere(const Call& call) const;
  // A shard, or Passage::kShard. Nothing if the passage must first empty.
  std::optional<uint16_t> Destination(Call& call, const InputPlace& place);
  void OpenPassage(Protocol protocol);
  void PassOn(std::unique_ptr<Request> request);
  // For a command without keys.
  bool IsRefusedForWhatWasPassedOn(const Command& command, Reply& reply);
  void Send(uint16_t shard, std::unique_ptr<Request> request);
  bool MayResend() const;
  void Resend();
  Instant DeadlineAt(Instant now) const;
  // Runs the rounds of the client's procedure, if it has one, for as long as nothing is waiting.
  void AdvanceProcedure();
  void ChooseHaste(Call& write);
  void HurryTheLastWrite();
  // For every reply, before it is final.
  void NoteReply(const Call& call, const InputPlace& place, Args args, std::string& out,
                 size_t begin);
  void Complete(Request& request);
  void LogSlow(const Route& route, const SlowLog::KeyExcerpt& key, Duration waited);
  // For a request that has had to wait, and for one that was answered as soon as it was read.
  void NoteDelay(const Request& request);
  void NoteLateInput(const Route& route, Args args);

  SessionServices& services_;
  ClientLink& link_;
  RequestParser parser_;
  ClientState client_;
  ReplyQueue replies_;
  RequestsInFlight in_flight_;
  RequestDeadlines deadlines_;
  InputPlaces places_;
  RedirectTargets redirects_;
  RedirectGuard guard_{services_.group.hazards()};
  std::unique_ptr<Passage> passage_;
  std::optional<Instant> passing_since_;
  const uint32_t owners_at_first_ = services_.group.directory().owners_seen();
  // Since its last WAITAOF.
  bool has_passed_a_write_ = false;
  // Behind the request that is being dispatched.
  bool has_more_input_ = false;
  // The number of the last request before which its library had no name.
  uint64_t named_at_ = 0;
  Instant received_at_;
  // How long that input had lain in the socket. Zero once the slow log has it.
  Duration input_waited_{};
  WritePace pace_;
  uint64_t writes_ = 0;
  bool has_named_a_key_ = false;
  std::string_view refusal_;
  // That of the last request, if it was a write that can wait, and later replies would wait for it.
  std::optional<Slot> unhurried_slot_;
  // Null until a request has had to wait, or was refused.
  std::shared_ptr<ReturnAddress> address_;
  // As `address_->bytes_unsent` has them.
  size_t published_bytes_ = 0;
  // A procedure's steps share one deadline, so that it is answered as soon as any request is.
  Instant procedure_deadline_;
  Procedure::RoundOutcome round_;
  // Other threads may be running the procedure's steps, so it must not be asked for its size.
  bool has_steps_out_ = false;
  size_t bytes_before_steps_ = 0;
  // If set, it is in the run queue.
  bool yielded_ = false;
  // The last Receive() left input that it was not ready for.
  bool input_waits_ = false;
};

}  // namespace gimbal
