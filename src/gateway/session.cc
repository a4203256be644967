#include "gateway/session.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/once.h"
#include "client/command_kinds.h"
#include "command/arguments.h"
#include "command/confinement.h"
#include "command/data/handlers.h"
#include "command/multi/multi.h"
#include "command/script/scripts.h"
#include "command/table.h"
#include "gateway/relay.h"
#include "gateway/request_kinds.h"
#include "gateway/run.h"

namespace gimbal::gateway {
namespace {

using client::Outcome;
using State = RelayedRequest::State;

// Deep enough for a hundred auctions, or for a pipeline of writes to fill a round trip.
constexpr size_t kRequestsMax = 512;
// While the library is half full, so that many long pipelines slow down instead of being refused.
constexpr size_t kRequestsMaxInACrowd = 8;
// No more requests are read while a session holds this much. One of any size is let past.
constexpr size_t kBufferedBytesMax = 1 * kMiB;
// Closed connections cannot be evicted, so while they hold more than this, large requests are
// turned away.
constexpr size_t kOrphanedBytesMax = 16 * kMiB;

// Once the library has this many requests, a connection may have only an equal share of them in
// flight. So this bounds what a request can find ahead of it, unless there are more connections.
constexpr size_t kSharedRequestsMax = 2048;
// The replies that a connection has asked for may be expected to take this much.
constexpr size_t kExpectedBytesMax = 4 * kMiB;

// After this much work on one connection, the others have their turn.
constexpr Duration kTurnWorkMax = 200us;
constexpr Duration kWorkPerRequest = 300ns;

bool KeepsItsDeadline(const RelayedRequest& request, const Timeouts& timeouts) {
  return request.has_read_deadline && timeouts.read;
}

}  // namespace

Session::Session(SessionServices& services, Link& link) : services_(services), link_(&link) {
  ++services_.traffic.sessions_opened;
  client_.id = ++services_.commands.shared().last_client_id;
  client_.rights = services_.commands.FirstRights();
  client_.may_span_slots = true;
  client_.address = link.PeerAddress();
  client_.connected_at = services_.clock.Now();
  services_.commands.clients()[client_.id] = {&client_, [&link] { link.Disconnect(); }};
  ReviewTerms();
}

Session::~Session() {
  services_.commands.clients().erase(client_.id);
  if (link_ == nullptr) services_.orphaned_bytes -= bytes_;
}

bool Session::HasRoom() const {
  const bool is_crowded =
      terms_.HaveALane() && terms_.lane().cluster.load() >= services_.requests_max / 2;
  return Weigh(unanswered_) < (is_crowded ? kRequestsMaxInACrowd : kRequestsMax) &&
         bytes_ + link_->Unsent() < kBufferedBytesMax;
}

bool Session::Ready() const {
  return !client_.quit && !last_runs_alone_ && !IsSpreading() && costly_ == nullptr &&
         !IsSurveying() && !terms_.AreChanging() && HasRoom();
}

bool Session::CanResendFirst() const {
  return !requests_.empty() && requests_.front().state == State::kPostponed &&
         link_->Unsent() < kBufferedBytesMax;
}

bool Session::CanResume() const {
  return CanResendFirst() || MaySpread() || (IsSurveying() && !survey_sleeps_);
}

size_t Session::Receive(std::string_view input) {
  const size_t offered = input.size();
  ++round_;
  now_ = services_.clock.Now();
  if (output_stuck_since_) excused_ += now_ - *std::exchange(output_stuck_since_, now_);
  if (!stalled_ && !input.empty()) {
    const Instant earliest = backlog_.EarliestArrival(services_.pauses, services_.FullTime(now_));
    input_arrival_ = {now_, std::max(earliest, dates_.sent_after()), excused_};
    catch_up_.NoteInput(input.size(), now_);
  }
  if (offered > 0) {
    client_.heard_at = now_;
    places_.BeginInput(now_, requests_.size());
    if (!stops_.empty() && Idle()) stops_.ForgetBefore(places_.last());
  }
  if (terms_.AreOlderThan(services_.lanes)) ReviewTerms();
  if (IsSurveying()) GoOnSurveying();
  if (CanResendFirst()) ResendFirst();
  Spread();
  auto status = RequestParser::Status::kRequest;
  for (Duration work{}; status == RequestParser::Status::kRequest && Ready() && work < kTurnWorkMax;
       work += kWorkPerRequest) {
    status = parser_.Parse(input);
    if (status == RequestParser::Status::kRequest && !parser_.args().empty()) {
      work += Dispatch(parser_.args(), /*is_last=*/input.empty());
    } else if (status == RequestParser::Status::kError) {
      local_reply_.clear();
      Reply(local_reply_, client_.protocol).Error(parser_.error());
      Answer(local_reply_);
      client_.quit = true;
      input = {};
    }
  }
  if (offered > 0 && input.empty()) {
    places_.BeginPause(now_);
    catch_up_.NoteAllParsed();
  }
  SendRow();
  stalled_ = !input.empty() && status == RequestParser::Status::kRequest;
  Settle();
  return offered - input.size();
}

void Session::NoteFlushed() {
  if (output_stuck_since_.has_value() == (link_->Unsent() >= kBufferedBytesMax)) return;
  const Instant now = services_.clock.Now();
  if (!output_stuck_since_) {
    output_stuck_since_ = now;
  } else {
    excused_ += now - *std::exchange(output_stuck_since_, std::nullopt);
    output_stuck_at_ = now;
  }
}

// The requests have waited for their connection's earlier replies, which is not held against them.
// Their wait for other connections is, so a crowd that asks for too much is refused in time.
void Session::ResendFirst() {
  for (RelayedRequest& request : requests_) {
    if (&request == &requests_.front() || !KeepsItsDeadline(request, terms_.timeouts())) {
      request.deadline = DeadlineFor(request, now_) - (lost_to_others_ - request.lost_before);
      request.excused_before = excused_;
    }
  }
  requests_.front().state = State::kBlocked;
  unblocked_.push_front(&requests_.front());
}

Duration Session::Dispatch(Args args, bool is_last) {
  if (client_.is_passed_on && !header_) return NoteHeader(args);
  ++services_.traffic.commands;
  places_.Next();
  local_reply_.clear();
  Reply reply(local_reply_, client_.protocol);
  const Route route = Resolve(args, reply);
  route_ = route;
  refusal_ = WhyTurnedAway(args, is_last);
  Duration work = std::ssize(args) * 30ns + std::exchange(client_.matching_work, {});
  if (route.command == nullptr) {
    Answer(local_reply_);
  } else if (route.must_be_split && refusal_ == Refusal::kOverloaded && IsMGet(args)) {
    RefuseKeys(args.size() - 1);
  } else if (route.must_be_split) {
    BeginSpreading(*route.command, args);
  } else if (route.slot && route.command->on_slot != handlers::EvalSha) {
    RelayOnKeys(route, args);
  } else {
    work += RunLocally(*route.command, args, kTurnWorkMax);
  }
  return work;
}

void Session::RelayOnKeys(const Route& route, Args args) {
  const Command& command = *route.command;
  if (command.on_slot == handlers::Get && GetInARow(*route.slot, args[1])) return;
  const bool is_exec = command.in_multi == InMulti::kExecutes;
  const Form form = is_exec ? Form::kExec : IsMGet(args) ? Form::kMGet : Form::kPlain;
  const bool sweeps = route.counted_as->sweeps || route.spans_slots;
  last_runs_alone_ |= MustAwaitEarlierOnes(route);
  RelayedRequest& request = sweeps ? EnqueueAlone(form, args, route.writes)
                                   : Enqueue(form, args, !route.writes && !is_exec);
  if (is_exec && !route.writes) NoteThatItOnlyReads(request);
  request.may_share_result &= !command.is_random && command.carries == Carries::kNothing;
  request.may_join_a_run = !sweeps && Run::MayCarry(command);
  order_.Add(request, *route.slot);
  Admit(request);
}

RelayedRequest& Session::EnqueueAlone(Form form, Args args, bool writes) {
  last_runs_alone_ = true;
  RelayedRequest& request = Enqueue(form, args, /*is_read=*/false);
  if (!writes) NoteThatItOnlyReads(request);
  request.hides_keys = std::exchange(client_.hides_keys, false);
  const client::CommandKind kind = client::KindOf(args[0]);
  request.is_sweep = kind == client::CommandKind::kCountKeys ||
                     kind == client::CommandKind::kFlush || kind == client::CommandKind::kWaitAof;
  request.writes_any_key |= kind == client::CommandKind::kFlush;
  return request;
}

// WATCH is a part of a transaction that writes, and has that one's time. WAIT waits for writes.
void Session::NoteThatItOnlyReads(RelayedRequest& request) const {
  request.too_old_at = request.repeat_by = Instant::max();
  const std::string_view name = request.args.args()[0];
  if (request.form == Form::kWatch || request.form == Form::kWait || IsWord(name, "waitaof"))
    return;
  request.deadline -= DeadlineFor(request, now_) - now_;
  request.has_read_deadline = true;
  request.deadline += DeadlineFor(request, now_) - now_;
}

void Session::Answer(std::string_view reply) {
  SendRow();
  if (!route_.must_be_split) services_.commands.counts().NoteReply(route_.counted_as, reply);
  if (requests_.empty()) {
    link_->Output() += reply;
    return;
  }
  RelayedRequest& place = requests_.emplace_back();
  place.state = State::kAnswered;
  place.reply = reply;
  Recount(place);
}

RelayedRequest& Session::Enqueue(Form form, Args args, bool is_read) {
  SendRow();
  RelayedRequest& request = requests_.emplace_back();
  ++unanswered_;
  request.form = form;
  request.counted_as = route_.counted_as;
  request.refusal = refusal_;
  request.key_at = route_.key_at;
  request.writes = route_.writes;
  request.writes_any_key = route_.writes && terms_.is_ordered();
  request.place = places_.last();
  request.protocol = client_.protocol;
  request.is_read = request.may_share_result = request.has_read_deadline = is_read;
  request.round = round_;
  const Arrival& arrival = route_.must_be_split ? spread_arrival_ : input_arrival_;
  request.arrived = arrival.at;
  request.deadline =
      DeadlineFor(request, std::min(now_, arrival.at + excused_ - arrival.excused_before));
  if (!is_read) request.too_old_at = client_.writes_deadline;
  if (!is_read && MayBeARepeat(form, args)) {
    backlog_.NoteRepeat();
    request.repeat_by = arrival.earliest + once::kTimeoutOfARepeatMax;
  }
  request.lost_before = lost_to_others_;
  request.excused_before = excused_;
  request.args.Assign(args);
  return request;
}

// One that runs alone has one more blocker, until it is first in line.
void Session::Admit(RelayedRequest& request) {
  Recount(request);
  request.blockers += last_runs_alone_ && requests_.size() > 1;
  if (request.blockers == 0) unblocked_.push_back(&request);
}

Instant Session::DeadlineFor(const RelayedRequest& request, Instant now) const {
  const Timeouts& timeouts = terms_.timeouts();
  return now + (KeepsItsDeadline(request, timeouts) ? *timeouts.read : timeouts.request);
}

// Every connection may have one request in flight, so the end of one always lets it go on.
bool Session::MaySend() const {
  if (in_flight_ == 0) return true;
  if (in_flight_ * expected_reply_bytes_ >= kExpectedBytesMax) return false;
  return terms_.lane().cluster.load() < kSharedRequestsMax ||
         Weigh(in_flight_) < kSharedRequestsMax / terms_.lane().sessions_in_flight;
}

// For a request that is about to be sent.
void Session::ReviewDeadline(RelayedRequest& request) {
  // It may have waited for its turn behind the connection's own large replies.
  if (!KeepsItsDeadline(request, terms_.timeouts())) {
    request.deadline =
        std::min(request.deadline + (excused_ - std::exchange(request.excused_before, excused_)),
                 DeadlineFor(request, now_));
  }
  if (catch_up_.IsOn(now_) && !request.is_sweep) {
    request.deadline = catch_up_.DeadlineOf(Waiting(request), now_);
  }
  request.deadline = std::min(request.deadline, services_.answer_by);
}

CatchUp::Request Session::Waiting(const RelayedRequest& request) const {
  const auto slot = static_cast<Slot>(request.slots.empty() ? 0 : request.slots.front());
  return {.arrived = request.arrived,
          .deadline = request.deadline,
          .timeout = DeadlineFor(request, now_) - now_,
          .tablet = terms_.lane().cluster.TabletOf(slot),
          .writes = request.writes};
}

void Session::Send(RelayedRequest& request) {
  if (request.form == Form::kWhole) return FinishWhole(request);
  // The library dates a bare name by the end of its timeout.
  if (request.repeat_by != Instant::max()) {
    const Instant repeat_by = now_ + (request.repeat_by - services_.FullTime(now_));
    request.too_old_at = std::min(request.too_old_at, repeat_by);
  }
  if (now_ >= request.too_old_at) {
    Finish(request, request.round,
           {.outcome = Outcome::kUncertain, .error = "this attempt is too old to be run"});
    return;
  }
  if ((!stops_.empty() && IsStopped(request)) || IsTurnedAway(request)) return;
  ReviewDeadline(request);
  const bool may_go = now_ < request.deadline && (request.bytes <= kSmallBytesMax ||
                                                  services_.orphaned_bytes < kOrphanedBytesMax);
  if (may_go && request.form == Form::kWait) {
    const client::Reply backups{.type = client::Reply::Type::kInteger, .integer = kCopies - 1};
    Finish(request, request.round, {.outcome = Outcome::kOk, .reply = &backups});
  } else if (may_go && Submit(request)) {
    request.state = State::kSent;
    request.round = round_;
    NoteSent(1);
  } else {
    const std::string_view why = now_ < request.deadline ? "too many requests are waiting" : "";
    Finish(request, request.round, {.outcome = Outcome::kTimedOut, .error = why});
  }
}

void Session::NoteSent(size_t requests) {
  if (std::exchange(in_flight_, in_flight_ + requests) > 0) return;
  ++terms_.lane().sessions_in_flight;
  waiting_since_ = now_;
  large_bytes_before_ = services_.large_reply_bytes;
}

bool Session::Submit(RelayedRequest& request) {
  const Duration timeout = std::min(request.deadline, request.too_old_at) - now_;
  const auto done = [this, &request](const auto& result) { OnResult(request, result); };
  const auto kind =
      request.is_sweep ? client::KindOf(request.args.args()[0]) : client::CommandKind{};
  if (kind == client::CommandKind::kWaitAof) {
    const auto time_left = [this, began = now_] { return TimeLeftForDisks(began); };
    return terms_.lane().cluster.WaitAof(writes_, request.args.args(), time_left, done);
  }
  if (kind == client::CommandKind::kCountKeys) {
    return terms_.lane().cluster.CountKeys(
        [this, timeout] { return std::min(timeout, TimeLeftUntil(Instant::max())); }, done);
  }
  if (kind != client::CommandKind::kFlush) {
    if (const Run run = GatherRun(request); run.size() > 1)
      return run.Send(timeout, terms_.lane().cluster, done);
    const auto has_room = [this, &request] { return link_ != nullptr && ReserveReply(request); };
    return SendToCluster(request, timeout, terms_.lane().cluster, done, has_room);
  }
  const auto time_left = [this, timeout, too_old_at = request.too_old_at] {
    return std::min(timeout, TimeLeftForFlush(too_old_at));
  };
  return terms_.lane().flush.Join(time_left, done);
}

void Session::OnResult(RelayedRequest& request, const client::Result& result) {
  terms_.lane().sessions_in_flight -= --in_flight_ == 0;
  const size_t reply_bytes = ReplyBytesOf(result);
  now_ = services_.clock.Now();
  // Close() has freed the request.
  AccountForWait(reply_bytes,
                 link_ != nullptr && request.is_sweep && result.outcome == Outcome::kOk);
  if (link_ == nullptr) return;
  reserved_replies_ -= std::exchange(request.has_reserved_reply, false);
  writes_.Add(result);
  NoteReplySize(reply_bytes / request.run_size);
  if (now_ >= request.deadline && result.reply == nullptr && !request.is_sweep)
    NoteTimeOut(request);
  if (request.run_size > 1) {
    FinishRun(request, result);
  } else {
    run_size_max_ = std::min(run_size_max_ + 1, Run::kSizeMax);
    FinishWithTwins(&request, request.round, result);
  }
  if (requests_.front().state != State::kSent || HasOtherNews()) SettleAndWake();
}

void Session::NoteTimeOut(const RelayedRequest& request) {
  catch_up_.NoteTimeOut(Waiting(request), stalled_ || IsSpreading() || !unblocked_.empty(), now_);
}

void Session::SettleAndWake() {
  Settle();
  bytes_at_wake_ = bytes_;
  link_->Wake();
}

void Session::FinishWithTwins(RelayedRequest* request, uint64_t sent_in_round,
                              const client::Result& result) {
  while (request != nullptr && HasRoomForReply(*request, result)) {
    request = Finish(*request, sent_in_round, result);
  }
  if (request != nullptr) request->state = State::kPostponed;
}

RelayedRequest* Session::Finish(RelayedRequest& request, uint64_t sent_in_round,
                                const client::Result& result) {
  const bool is_late = result.outcome == Outcome::kTimedOut;
  const bool is_next = &request == &requests_.front() && !request.IsPart();
  Reply reply(is_next ? link_->Output() : request.reply, request.protocol);
  WriteResult(request, result, reply);
  if (request.form == Form::kWatch) NoteWatched(request, result, client_.multi, reply);
  Count(request, result, reply.Written());
  StopOthersIfRefused(request, reply.Written());
  if (request.hides_keys) HideForeignKeys(*client_.user, reply);
  client_.multi.exec_failed |= request.form == Form::kExec && reply.Written().starts_with('-');
  request.state = State::kAnswered;
  --unanswered_;

  RelayedRequest* twin = nullptr;
  order_.Remove(request, [&](RelayedRequest& follower) {
    // It went in the same run.
    if (follower.state == State::kSent) return;
    // Both were waiting when the read left, so its result is a right one for both.
    if (!is_late && twin == nullptr && follower.round <= sent_in_round &&
        request.IsSameReadAs(follower)) {
      twin = &follower;
    } else {
      unblocked_.push_back(&follower);
    }
  });
  request.args.Clear();
  Recount(request);
  return twin;
}

// Sends the requests that have become free to go, and passes on the replies that are next.
void Session::Settle() {
  do {
    while (!unblocked_.empty() && MaySend()) {
      RelayedRequest& request = *unblocked_.front();
      unblocked_.pop_front();
      Send(request);
    }
    bool passed_any = false;
    for (; !requests_.empty(); passed_any = true) {
      if (requests_.front().row != nullptr) AdvanceRow(requests_.front());
      if (requests_.front().state != State::kAnswered) break;
      PassOn(requests_.front());
      bytes_ -= requests_.front().bytes;
      requests_.pop_front();
    }
    last_runs_alone_ &= !requests_.empty();
    if (last_runs_alone_ && passed_any && requests_.size() == 1 &&
        --requests_.front().blockers == 0) {
      unblocked_.push_back(&requests_.front());
    }
  } while (!unblocked_.empty() && MaySend());
  if (requests_.empty() && !IsSpreading()) terms_.Change();
  if (IsSpreading() && bytes_ >= kBufferedBytesMax) JoinLastElements();
}

void Session::Recount(RelayedRequest& request) {
  const size_t before = std::exchange(request.bytes, request.MemoryBytes());
  bytes_ += request.bytes - before;
}

size_t Session::MemoryBytes() const {
  size_t of_split_multis = 0;
  for (const SplitTransaction& one : split_multis_) of_split_multis += one.MemoryBytes();
  // The library keeps a copy of each request for its retries, and a large one may also wait in its
  // link's output. Such a request is the last, since nothing is read behind it.
  const size_t unsent = requests_.empty() ? 0 : requests_.back().args.MemoryBytes();
  return 2 * bytes_ + unsent + of_split_multis + split_.MemoryBytes() + costly_args_.MemoryBytes() +
         order_.MemoryBytes() + parser_.MemoryBytes() + local_reply_.capacity() +
         client_.MemoryBytes() + writes_.MemoryBytes() + stops_.MemoryBytes() +
         catch_up_.MemoryBytes();
}

void Session::ReleaseSpareMemory() {
  parser_.ReleaseMemory();
  order_.ReleaseSpareMemory();
  std::string().swap(local_reply_);
}

}  // namespace gimbal::gateway
