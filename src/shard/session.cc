#include "shard/session.h"

#include <fmt/format.h>

#include <mutex>
#include <utility>

#include "base/marks.h"
#include "shard/session_pool.h"

namespace gimbal {
namespace {

using State = Request::State;

// Deep enough for a pipeline of writes to fill a round trip to the backups.
constexpr size_t kQueuedRequestsMax = 512;
// No more requests are read while this much is unsent. One reply of any size is let past.
constexpr size_t kBufferedBytesMax = size_t{1} * 1024 * 1024;
// Requests that were already read and held may go further, but not without end.
constexpr size_t kBufferedBytesHardMax = kReplyBytesMax;

constexpr size_t kSmallRequestBytes = 4096;
constexpr size_t kLargeRequestBytes = size_t{256} * 1024;

// Most replies fit, and would otherwise grow to their size in two steps.
constexpr size_t kUsualReplyBytes = 319;

// For a procedure's last round to commit.
constexpr Duration kLastRoundTime = 100ms;

constexpr Duration kCommitTimeUnderLoad = kHoldMax / 3;
constexpr std::string_view kOverloaded = "too many requests are ahead of this one";

std::string_view WhyTimedOut(const Request& request) {
  if (request.wait.what == Wait::For::kKey) return "the key has not arrived yet";
  if (request.awaits_fill) return kSlotIsFilling;
  if (request.wait.what == Wait::For::kNothing && request.costly) return kOverloaded;
  return "the tablet's members are not all reachable";
}

bool MayShareASlot(const Route& one, const Route& other) {
  return one.slot == other.slot ||
         (one.slot && other.slot && (one.spans_slots || other.spans_slots));
}

// An EXEC has used up its watches, so a client that did as these errors say would send it again
// without them. Both mean that it was not applied. Told of a change, the client starts over.
bool InvitesARepeatWithoutWatches(const Route& route, std::string_view reply) {
  return route.watches && (reply.starts_with("-TRYAGAIN") || reply.starts_with("-CLUSTERDOWN"));
}

void NoteIfExecFailed(const Route& route, std::string_view reply, MultiState& multi) {
  if (reply.starts_with('-') && route.command != nullptr && NameOf(*route.command) == "exec") {
    multi.exec_failed = true;
  }
}

// A count waits only for the last of the entries that it read. In their own epoch that commits them
// all, but a handover that splits the tablet decides on each part's log by itself.
bool OutlivedItsEpoch(const Request& request, const SlotTable& slots) {
  if (!request.call.route.spans_slots) return false;
  const Replica* replica = slots[request.wait.slot].replica;
  return replica == nullptr || replica->ref().epoch != EpochOf(Version{request.wait.value});
}

}  // namespace

Session::Session(SessionServices& services, ClientLink& link, Role role)
    : services_(services), link_(link) {
  client_.role = role;
  client_.id = ++services_.sessions_opened;
  client_.rights = services_.commands.FirstRights();
  client_.known_losses = services_.commands.sweep_guard().KnownToANewConnection(link.PeerHost());
  ++services_.sessions;
}

Session::~Session() {
  for (Request& request : replies_.places()) {
    if (request.state != State::kAnswered) services_.waitlist.Leave(request);
  }
  services_.waitlist.AddBytes(-static_cast<ptrdiff_t>(counted_bytes_));
  services_.run_queue.Remove(*this);
  if (client_.id != 0) --services_.sessions;
}

bool Session::Ready() const {
  // Numbered replies must not pass the ordered ones from before the switch.
  if (multiplexer_ && (!replies_.empty() || multiplexer_->IsFull())) return false;
  return !client_.quit && !client_.procedure && !yielded_ &&
         replies_.replies() < kQueuedRequestsMax &&
         replies_.bytes() + link_.Output().size() < kBufferedBytesMax;
}

size_t Session::Receive(std::string_view input) {
  // A multiplexer locks a shard for each read, so that two threads can read each other's records.
  std::unique_lock lock(services_.group.lock(services_.self.shard), std::defer_lock);
  multiplexer_ ? multiplexer_->BeginInput() : lock.lock();
  const size_t offered = input.size();
  size_t unforeseen = offered;
  if (const std::optional<Instant> arrived = services_.meters.input_arrived) {
    const Instant now = services_.clock.Now();
    if (!input_waits_) deadlines_.NoteInput(*arrived, now);
    deadlines_.NoteOffered(now);
  }
  if (Ready() && !services_.run_queue.BeginSlice()) Yield(Lane::kReady);
  while (!input.empty() && Ready()) {
    if (services_.run_queue.SliceIsSpent()) {
      Yield(Lane::kPipelines);
      break;
    }
    if (input.size() <= unforeseen) {
      unforeseen = input.size() - services_.lookahead.Note(input);
      if (multiplexer_) services_.group.Prefetch(services_.self.shard, services_.lookahead.noted());
      services_.lookahead.Fetch();
    }
    const auto status = parser_.Parse(input);
    if (status == RequestParser::Status::kNeedMore) {
      if (input.size() >= kLargeRequestBytes) PaceLargeRequest(input.size());
      break;
    }
    if (status == RequestParser::Status::kError) {
      Reply(replies_.Tail(link_.Output()), client_.protocol).Error(parser_.error());
      NoteAnsweredAtOnce();
      client_.quit = true;
      input = {};
    } else {
      Dispatch(parser_.args());
    }
  }
  input_waits_ = !input.empty() && !Ready();
  Settle();
  return offered - input.size();
}

// Growing a buffer of megabytes is work too. So each further piece is read only after a slice in
// the lane of pipelines, and a turn takes a few such pieces at most.
void Session::PaceLargeRequest(size_t bytes) {
  if (!services_.run_queue.IsServing()) return Yield(Lane::kPipelines);
  WorkMeter meter;
  meter.ChargeRead(bytes);
  services_.run_queue.Charge(meter.used());
}

void Session::Yield(Lane lane) {
  yielded_ = true;
  services_.run_queue.Enqueue(*this, lane);
}

void Session::Settle() {
  // A client that does not read its replies is not kept waiting by the shard.
  deadlines_.SetBlocked(input_waits_ && !Ready() && AwaitsTheShard(), services_.clock);
  const size_t before = std::exchange(counted_bytes_, replies_.bytes());
  services_.waitlist.AddBytes(static_cast<ptrdiff_t>(counted_bytes_ - before));
}

void Session::Dispatch(Args args) {
  if (args.empty()) return services_.run_queue.Charge({});
  if (multiplexer_) return multiplexer_->Dispatch(args, client_);
  ++services_.requests;
  std::string& out = replies_.Tail(link_.Output());
  Reply reply(out, client_.protocol);
  const Call call{services_.commands.Resolve(args, client_, reply), client_.protocol,
                  client_.read_only, client_.skips_filling};
  if (call.route.command == nullptr) {
    services_.run_queue.Charge({});
  } else if (!Start(call, args, out)) {
    return;
  }
  if (InvitesARepeatWithoutWatches(call.route, reply.Written())) {
    reply.Discard();
    reply.NilArray();
  }
  NoteIfExecFailed(call.route, reply.Written(), client_.multi);
  if (!client_.procedure) return NoteAnsweredAtOnce();
  procedure_deadline_ = DeadlineAt(services_.clock.Now());
  AdvanceProcedure();
}

void Session::RunForwarded(const ForwardedRequest& forwarded) {
  ++services_.requests;
  client_.protocol = forwarded.call.protocol;
  forwarded_ = &forwarded;
  ShareTurnsWith(forwarded.from.get());
  if (Start(forwarded.call, forwarded.args.args(), link_.Output())) NoteAnsweredAtOnce();
  Settle();
}

void Session::OnLateReply() {
  Settle();
  link_.Wake();
}

bool Session::Start(const Call& call, Args args, std::string& out) {
  Reply reply(out, call.protocol);
  const bool is_step = call.route.procedure != nullptr;
  const bool may_wait = MayWait(args);
  if (call.route.slot && deadlines_.HavePassed(services_.clock)) {
    Mark("request.refused_behind_a_time_out");
    services_.run_queue.Charge({});
    ReplyTryAgain(reply, "earlier requests on this connection have timed out");
    return true;
  }
  if (is_step && services_.run_queue.SliceIsSpent()) {
    Yield(Lane::kPipelines);
    Queue(call, args, {}, reply);
  } else if (held_ > 0 && MustFollowHeld(call, args, nullptr)) {
    Mark("request.followed_a_held_one");
    services_.run_queue.Charge({});
    if (!may_wait) return Executor::ReplyOverloaded(reply).IsAnswered();
    Queue(call, args, {}, reply);
  } else {
    const Executor::Result result = Run(call, args, may_wait, out);
    if (result.IsAnswered()) return true;
    Queue(call, args, result, reply);
  }
  return false;
}

void Session::Queue(const Call& call, Args args, const Executor::Result& result, Reply& reply) {
  const bool is_step = call.route.procedure != nullptr;
  Request& request = replies_.Reserve();
  request.waiter = this;
  request.call = call;
  request.reply = reply.Written();
  reply.Discard();
  request.was_held = result.wait.what != Wait::For::kCommit;
  if (request.was_held) request.args.Assign(args);
  ++held_;
  const Instant now = services_.clock.Now();
  request.arrived = services_.meters.input_arrived.value_or(now);
  const Instant deadline = is_step ? procedure_deadline_ : DeadlineAt(now);
  services_.waitlist.Enter(request, forwarded_ != nullptr ? forwarded_->deadline : deadline);
  Advance(request, result);
}

Instant Session::DeadlineAt(Instant now) const {
  return deadlines_.ForNewRequest(now, services_.executor.CutOffFor(now));
}

WorkBudget Session::Budget() const {
  WorkBudget budget = services_.run_queue.RequestBudget();
  if (forwarded_ != nullptr) services_.pool.LimitReply(*forwarded_, budget);
  return budget;
}

Executor::Result Session::RunOnSlot(const Call& call, Args args, bool may_wait, std::string& out) {
  const Executor::Attempt attempt{Budget(), awaiting_commit_ > 0, may_wait};
  const Executor::Result result = services_.executor.Run(call, args, attempt, out);
  services_.run_queue.Charge(services_.executor.work());
  return result;
}

Executor::Result Session::RunOnNode(const Call& call, Args args, bool may_wait, std::string& out) {
  Reply reply(out, call.protocol);
  const MeteredRun run =
      services_.commands.RunOnNode(*call.route.command, args, client_, out, Budget());
  services_.run_queue.Charge(run.work);
  if (client_.multiplexed && !multiplexer_) {
    multiplexer_ = std::make_unique<Multiplexer>(services_, static_cast<Multiplexer::Owner&>(*this),
                                                 deadlines_);
  }
  if (run.stopped && !may_wait) return Executor::ReplyOverloaded(reply);
  return {.costly = run.stopped};
}

// Other connections cannot fill the waitlist so far that one small request at a time is refused.
bool Session::MayWait(Args args) const {
  if (!services_.waitlist.IsFull()) return true;
  if (forwarded_ != nullptr ? !forwarded_->is_alone : !replies_.empty()) return false;
  size_t bytes = 0;
  for (const std::string_view arg : args) bytes += sizeof arg + arg.size();
  return bytes <= kSmallRequestBytes;
}

bool Session::MustFollowHeld(const Call& call, Args args, const Request* self) const {
  for (const Request& earlier : replies_.places()) {
    if (&earlier == self) break;
    if (earlier.state != State::kHeld || !MayShareASlot(earlier.call.route, call.route)) continue;
    if (earlier.call.route.writes || call.route.writes) return true;
    if (MayShareAKey(earlier.call.route, earlier.args.args(), call.route, args) &&
        !Planted("read.overtakes_a_held_read")) {
      return true;
    }
  }
  return false;
}

void Session::RunSlice() {
  const bool had_yielded = std::exchange(yielded_, false);
  const bool had_procedure = client_.procedure != nullptr;
  if (held_ > 0) RunHeldRequests();
  // The transport must count large replies, also those that cannot be sent yet.
  const bool grew = replies_.bytes() > counted_bytes_ + kSmallRequestBytes;
  const bool flushed = replies_.Flush(link_.Output());
  AdvanceProcedure();
  Settle();
  if (had_yielded && Ready()) link_.Reoffer();
  if (had_yielded || had_procedure || flushed || grew) link_.Wake();
}

void Session::RunHeldRequests() {
  RunQueue& run_queue = services_.run_queue;
  bool any_still_held = false;
  for (Request& request : replies_.places()) {
    if (request.state != State::kHeld) continue;
    if (request.wait.what == Wait::For::kNothing &&
        !(any_still_held && MustFollowHeld(request.call, request.args.args(), &request))) {
      if (request.costly && !run_queue.IsServingCostly()) return Yield(Lane::kCostly);
      if (run_queue.SliceIsSpent()) return Yield(Lane::kPipelines);
      RunAgain(request);
    }
    any_still_held |= request.state == State::kHeld;
  }
}

void Session::RunAgain(Request& request) {
  if (replies_.bytes() - request.bytes + link_.Output().size() > kBufferedBytesHardMax) {
    return GiveUp(request, "too many replies are unread");
  }
  // Under overload every write is run near its deadline, and would end as UNCERTAIN. A
  // procedure decides for itself when to stop, since refusing a step does not undo the others.
  if (request.delayed_by_load && request.call.route.writes &&
      request.call.route.procedure == nullptr &&
      services_.clock.Now() > request.deadline - kCommitTimeUnderLoad) {
    return GiveUp(request, kOverloaded);
  }
  request.reply.reserve(kUsualReplyBytes);
  const auto result = Run(request.call, request.args.args(), /*may_wait=*/true, request.reply);
  result.IsAnswered() ? Complete(request) : Advance(request, result);
}

void Session::AdvanceProcedure() {
  while (client_.procedure && replies_.empty()) {
    const Instant now = services_.clock.Now();
    services_.run_queue.NoteTime(now);
    if (services_.run_queue.SliceIsSpent()) return Yield(Lane::kPipelines);
    services_.run_queue.Charge({});
    round_.late = now >= procedure_deadline_ - kLastRoundTime;
    for (const Slot slot :
         Commands::NextRound(client_, std::exchange(round_, {}), link_.Output())) {
      const Call step{{.slot = slot, .writes = true, .procedure = client_.procedure.get()}};
      std::string error;
      round_.waited |= !Start(step, {}, error);
      if (!error.empty()) round_.error = std::move(error);
    }
  }
}

void Session::NoteAnsweredAtOnce() {
  ++services_.meters.answered_this_turn;
  replies_.NoteAppended();
}

void Session::Advance(Request& request, const Executor::Result& result) {
  request.ordered = result.ordered;
  request.awaits_fill = result.awaits_fill;
  if (result.read_as_of != 0) request.call.reads_as_of = result.read_as_of;
  request.costly |= result.costly;
  request.delayed_by_load |= result.costly || result.lacks_room;
  services_.waitlist.Await(request, result.wait);
  if (result.wait.what == Wait::For::kCommit) SetState(request, State::kAwaitingCommit);
  if (result.costly) Yield(Lane::kCostly);
  replies_.Recount(request);
}

void Session::SetState(Request& request, State state) {
  --(request.state == State::kHeld ? held_ : awaiting_commit_);
  request.state = state;
  request.args.Clear();
  if (state == State::kAwaitingCommit) ++awaiting_commit_;
}

void Session::Complete(Request& request) {
  SetState(request, State::kAnswered);
  services_.waitlist.Leave(request);
  const Route& route = request.call.route;
  if (InvitesARepeatWithoutWatches(route, request.reply)) {
    request.reply.clear();
    Reply(request.reply, request.call.protocol).NilArray();
  }
  NoteIfExecFailed(route, request.reply, client_.multi);
  if (route.procedure != nullptr) {
    // A step has no reply of its own. What it wrote is an error, for its procedure.
    if (!request.reply.empty()) round_.error = std::exchange(request.reply, {});
  } else {
    const Duration waited = services_.clock.Now() - request.arrived;
    services_.meters.NoteWaited(waited, request.was_held);
    if (waited >= SlowLog::kThreshold && route.slot) {
      services_.commands.slow_log().Add(
          {services_.clock.WallNow(), waited, NameOf(*route.command), *route.slot, client_.name});
    }
  }
  replies_.Recount(request);
}

void Session::GiveUp(Request& request, std::string_view why) {
  request.reply.clear();
  Reply reply(request.reply, request.call.protocol);
  if (request.ordered && request.call.route.writes && !Planted("write.refused_after_ordering")) {
    reply.Error(fmt::format("UNCERTAIN the write may or may not be applied: {}", why));
  } else {
    ReplyTryAgain(reply, why);
  }
  Complete(request);
}

void Session::OnWaitEnded(Request& request, End end) {
  RunQueue& run_queue = services_.run_queue;
  if (end == End::kWoken) return run_queue.Enqueue(*this, Lane::kReady);
  if (end == End::kTimedOut) {
    deadlines_.NoteTimeOut();
    // The session may have been queued for this request, behind many others.
    run_queue.Remove(*this);
    GiveUp(request, WhyTimedOut(request));
    run_queue.Enqueue(*this, Lane::kOverdue);
  } else {
    const bool holds =
        end == End::kCommitted && !OutlivedItsEpoch(request, services_.executor.slots());
    holds ? Complete(request) : GiveUp(request, "the tablet changed hands");
  }
  const bool flushed = replies_.Flush(link_.Output());
  if (client_.procedure && replies_.empty()) run_queue.Enqueue(*this, Lane::kReady);
  Settle();
  if (flushed) link_.Wake();
}

}  // namespace gimbal
