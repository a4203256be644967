#include "shard/session.h"

#include <fmt/format.h>

#include <utility>
#include <vector>

#include "base/marks.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

using State = Request::State;

// Deep enough for a pipeline of writes to fill a round trip to the backups.
constexpr size_t kQueuedRequestsMax = 512;
// No more requests are read while this much is unsent. One reply of any size is let past.
constexpr size_t kBufferedBytesMax = size_t{1} * 1024 * 1024;
// Requests that were already read and held may go further, but not without end.
constexpr size_t kBufferedBytesHardMax = size_t{32} * 1024 * 1024;

// Most replies fit, and would otherwise grow to their size in two steps.
constexpr size_t kUsualReplyBytes = 319;

// Leaves a last round the time to commit.
constexpr Duration kProcedureTimeMax = kHoldMax - 100ms;

}  // namespace

Session::Session(SessionServices& services, ClientLink& link, Role role)
    : services_(services), link_(link) {
  client_.role = role;
  client_.id = ++services_.sessions_opened;
  client_.rights = services_.commands.FirstRights();
  ++services_.sessions;
}

Session::~Session() {
  for (Request& request : queue_) {
    if (request.state != State::kAnswered) services_.waitlist.Leave(request);
  }
  services_.waitlist.AddBytes(-static_cast<ptrdiff_t>(queued_bytes_));
  if (woken_ || postponed_) services_.waitlist.Forget(*this);
  --services_.sessions;
}

bool Session::Ready() const {
  return !client_.quit && !client_.procedure && !yielded_ &&
         queued_requests_ < kQueuedRequestsMax &&
         queued_bytes_ + link_.Output().size() < kBufferedBytesMax;
}

size_t Session::Receive(std::string_view input) {
  const size_t offered = input.size();
  size_t unforeseen = offered;
  while (!input.empty() && Ready()) {
    if (input.size() <= unforeseen) {
      unforeseen = input.size() - services_.lookahead.Note(input);
      services_.lookahead.Fetch();
    }
    const auto status = parser_.Parse(input);
    if (status == RequestParser::Status::kNeedMore) break;
    if (status == RequestParser::Status::kError) {
      Reply(NextReply(), client_.protocol).Error(parser_.error());
      CountNextReply();
      client_.quit = true;
      return offered;
    }
    if (!parser_.args().empty()) Dispatch(parser_.args());
    // Only after a request, so that every connection gets on.
    services_.turn_timer.NoteRequest(services_.clock);
    if (services_.turn_timer.IsUp() && !input.empty()) {
      yielded_ = true;
      Wake();
    }
  }
  return offered - input.size();
}

void Session::Dispatch(Args args) {
  ++services_.requests;
  std::string& out = NextReply();
  const size_t begin = out.size();
  Reply reply(out, client_.protocol);
  const Call call{services_.commands.Resolve(args, client_, reply), client_.protocol,
                  client_.read_only, client_.skips_filling};
  if (call.route.command == nullptr) return CountNextReply();
  if (!call.route.slot) {
    services_.commands.RunOnNode(*call.route.command, args, client_, out);
    if (!client_.procedure) return CountNextReply();
    procedure_arrived_ = lateness_.Arrival(services_.clock.Now());
    return AdvanceProcedure();
  }
  if (held_ > 0 && MustFollowHeld(call, args, nullptr)) {
    Mark("request.followed_a_held_one");
    if (!services_.waitlist.IsFull()) return QueueWaiting(call, args, {}, {});
    Executor::ReplyOverloaded(reply);
    return CountNextReply();
  }
  const auto result = RunFirst(call, args, awaiting_commit_ > 0, out);
  if (result.wait.what == Wait::For::kNothing) return CountNextReply();
  std::string withheld = out.substr(begin);
  out.resize(begin);
  QueueWaiting(call, args, result, std::move(withheld));
}

Executor::Result Session::RunFirst(const Call& call, Args args, bool follows_pending,
                                   std::string& out) {
  if (!stuck_.Contains(*call.route.slot, services_.clock) &&
      !lateness_.IsTooLate(services_.clock)) {
    return RunOnSlot(call, args, follows_pending, out);
  }
  Mark("request.refused_behind_a_time_out");
  Reply reply(out, call.protocol);
  ReplyTryAgain(reply, "earlier requests on this connection have timed out");
  return {};
}

Executor::Result Session::RunOnSlot(const Call& call, Args args, bool follows_pending,
                                    std::string& out) {
  const Duration before = services_.executor.work();
  const auto result = services_.executor.Run(call, args, follows_pending, out);
  services_.turn_timer.NoteWork(services_.executor.work() - before);
  return result;
}

void Session::AdvanceProcedure() {
  if (!client_.procedure) return;
  if (queue_.empty()) lateness_.EndWait(services_.clock.Now());
  while (client_.procedure && queue_.empty()) {
    Reply reply(link_.Output(), client_.protocol);
    round_.late = round_.waited && services_.clock.Now() >= procedure_arrived_ + kProcedureTimeMax;
    const std::vector<Slot> slots = client_.procedure->NextRound(std::exchange(round_, {}), reply);
    if (slots.empty()) client_.procedure.reset();
    for (const Slot slot : slots) RunStep(slot);
  }
  if (client_.procedure) lateness_.BeginWait(services_.clock.Now());
}

void Session::RunStep(Slot slot) {
  const Call call{{.slot = slot, .writes = true, .procedure = client_.procedure.get()}};
  std::string error;
  const auto result = RunFirst(call, {}, false, error);
  if (!error.empty()) round_.error = std::move(error);
  if (result.wait.what == Wait::For::kNothing) return;
  round_.waited = true;
  QueueWaiting(call, {}, result, {});
}

void Session::CountNextReply() {
  ++services_.meters.answered_this_turn;
  if (queue_.empty()) return;
  ++queued_requests_;
  ++queue_.back().later_count;
  queue_.back().later_bytes += later_replies_.CountNew();
  Recount(queue_.back());
}

void Session::QueueWaiting(const Call& call, Args args, const Executor::Result& result,
                           std::string reply) {
  Request& request = queue_.emplace_back();
  request.session = this;
  request.call = call;
  request.reply = std::move(reply);
  request.was_held = result.wait.what != Wait::For::kCommit;
  if (request.was_held) request.args.Assign(args);
  ++held_;
  ++queued_requests_;
  const Instant now = services_.clock.Now();
  request.arrived = services_.meters.input_arrived.value_or(now);
  services_.waitlist.Enter(
      request, call.route.procedure != nullptr ? procedure_arrived_ : lateness_.Arrival(now));
  Advance(request, result);
}

void Session::Advance(Request& request, const Executor::Result& result) {
  request.ordered = result.ordered;
  services_.waitlist.Await(request, result.wait);
  if (result.wait.what == Wait::For::kCommit) SetState(request, State::kAwaitingCommit);
  Recount(request);
}

void Session::SetState(Request& request, State state) {
  --(request.state == State::kHeld ? held_ : awaiting_commit_);
  request.state = state;
  request.args.Clear();
  if (state == State::kAwaitingCommit) {
    ++awaiting_commit_;
  } else {
    services_.waitlist.Leave(request);
    NoteAnswered(request);
  }
}

void Session::NoteAnswered(const Request& request) {
  const Duration waited = services_.clock.Now() - request.arrived;
  const Route& route = request.call.route;
  if (route.command == nullptr) return;
  services_.meters.NoteWaited(waited, request.was_held);
  if (waited < SlowLog::kThreshold) return;
  services_.commands.slow_log().Add(
      {services_.clock.WallNow(), waited, NameOf(*route.command), *route.slot, client_.name});
}

void Session::Recount(Request& request) {
  const size_t bytes = request.args.MemoryBytes() + request.reply.size() + request.later_bytes;
  const auto change = static_cast<ptrdiff_t>(bytes - std::exchange(request.bytes, bytes));
  queued_bytes_ += change;
  services_.waitlist.AddBytes(change);
}

bool Session::MustFollowHeld(const Call& call, Args args, const Request* self) const {
  for (const Request& earlier : queue_) {
    if (&earlier == self) break;
    if (earlier.state != State::kHeld || earlier.call.route.slot != call.route.slot) continue;
    if (earlier.call.route.writes || call.route.writes) return true;
    if (MayShareAKey(earlier.call.route, earlier.args.args(), call.route, args) &&
        !Planted("read.overtakes_a_held_read")) {
      return true;
    }
  }
  return false;
}

void Session::Release(Request& request) {
  SetState(request, State::kAnswered);
  Wake();
}

void Session::GiveUp(Request& request, std::string_view why) {
  request.reply.clear();
  Reply reply(request.reply, request.call.protocol);
  if (request.ordered && request.call.route.writes && !Planted("write.refused_after_ordering")) {
    reply.Error(fmt::format("UNCERTAIN the write may or may not be applied: {}", why));
  } else {
    ReplyTryAgain(reply, why);
  }
  Release(request);
  Recount(request);
}

void Session::TimeOut(Request& request) {
  const Instant now = services_.clock.Now();
  if (!Ready() || stuck_.Any(now)) {
    stuck_.Add(services_.executor.TabletAround(*request.call.route.slot), now);
  }
  GiveUp(request, request.wait.what == Wait::For::kKey
                      ? "the key has not arrived yet"
                      : "the tablet's members are not all reachable");
}

void Session::Wake() {
  if (!std::exchange(woken_, true)) services_.waitlist.Schedule(*this);
}

void Session::Resume() {
  if (held_ > 0 && !postponed_) RunHeldRequests();
  woken_ = false;
  if (std::exchange(yielded_, false)) link_.Wake();
  if (queue_.empty() || queue_.front().state != State::kAnswered) return;
  while (!queue_.empty() && queue_.front().state == State::kAnswered) {
    Request& request = queue_.front();
    if (request.call.route.procedure == nullptr) {
      link_.Output() += request.reply;
    } else if (!request.reply.empty()) {
      round_.error = request.reply;
    }
    later_replies_.MoveFront(std::exchange(request.later_bytes, 0), link_.Output());
    request.reply.clear();
    Recount(request);
    queued_requests_ -= 1 + request.later_count;
    queue_.pop_front();
  }
  AdvanceProcedure();
  link_.Wake();
}

void Session::RunHeldRequests() {
  bool any_still_held = false;
  for (Request& request : queue_) {
    if (request.state != State::kHeld) continue;
    if (request.wait.what == Wait::For::kNothing &&
        !(any_still_held && MustFollowHeld(request.call, request.args.args(), &request))) {
      RunAgain(request);
      services_.turn_timer.NoteRequest(services_.clock);
      postponed_ = services_.turn_timer.IsUp();
      if (postponed_) return services_.waitlist.Postpone(*this);
    }
    any_still_held |= request.state == State::kHeld;
  }
}

void Session::RunAgain(Request& request) {
  if (queued_bytes_ + link_.Output().size() > kBufferedBytesHardMax) {
    return GiveUp(request, "too many replies are unread");
  }
  request.reply.reserve(kUsualReplyBytes);
  const auto result =
      RunOnSlot(request.call, request.args.args(), awaiting_commit_ > 0, request.reply);
  if (result.wait.what == Wait::For::kNothing) SetState(request, State::kAnswered);
  Advance(request, result);
}

}  // namespace gimbal
