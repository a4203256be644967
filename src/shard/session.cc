#include "shard/session.h"

#include <fmt/format.h>

#include <mutex>
#include <utility>

#include "base/marks.h"
#include "shard/forwarder.h"
#include "shard/read_relay.h"
#include "shard/request_runner.h"
#include "shard/shared_reader.h"
#include "shard/standstill_watch.h"

namespace gimbal {
namespace {

// Deep enough for a pipeline of writes to fill a round trip to the backups.
constexpr size_t kQueuedRequestsMax = 512;
// No more requests are read while this much is unsent. One reply of any size is let past.
constexpr size_t kBufferedBytesMax = size_t{1} * 1024 * 1024;
// The writes that a busy client sends one server during a failover. Only beyond these do held
// requests keep a multiplexed connection's other requests waiting.
constexpr size_t kMultiplexedRequestsMax = 4096;
constexpr size_t kMultiplexedBytesMax = size_t{8} * 1024 * 1024;
// After this much input at once, other users of a shared connection are likely to wait behind it.
constexpr size_t kFullReadBytes = size_t{16} * 1024;
// Requests are forwarded far faster than costly ones run, and those that time out or lose their
// connections together are dropped in one turn. So once a thread's connections have as many in
// flight as a waitlist holds, each may have only a few.
constexpr size_t kInFlightOfThreadMax = 65536;
constexpr size_t kInFlightAssured = 16;

constexpr size_t kLargeRequestBytes = size_t{256} * 1024;
// The transport must count a longer reply at once, even if it cannot be sent yet.
constexpr size_t kUncountedReplyBytesMax = 4096;

// To log in, name itself and load the map.
constexpr uint64_t kGreetingRequestsMax = 16;

// Other commands without keys either change the connection, or wait for its earlier requests.
bool MayBeMultiplexed(const Command& without_keys) {
  return NameOf(without_keys) == "ping" || NameOf(without_keys) == "gimbal|map";
}

}  // namespace

Session::Session(SessionServices& services, ClientLink& link, PortOffset port)
    : services_(services), link_(link) {
  client_.port = port;
  client_.id = ++services_.commands.shared().last_client_id;
  ++services_.sessions_opened;
  client_.rights = services_.commands.FirstRights();
  client_.address = link.PeerAddress();
  client_.dialled_host = link.DialledHost();
  client_.connected_at = services_.clock.Now();
  services_.commands.clients()[client_.id] = {&client_, [&link] { link.Disconnect(); }};
  ++services_.sessions;
}

Session::~Session() {
  if (in_flight_.size() > 0) {
    const std::lock_guard lock(address_->procedure_mutex);
    address_->closed = true;
    services_.requests_in_flight -= in_flight_.size();
    services_.forwarder.AnnounceClosing();
  }
  services_.run_queue.Remove(*this);
  services_.commands.clients().erase(client_.id);
  if (client_.id != 0) --services_.sessions;
}

bool Session::Ready() const {
  if (client_.quit || client_.procedure || yielded_) return false;
  const size_t unsent = link_.Output().size();
  if (in_flight_.IsIdle()) return unsent < kBufferedBytesMax;
  if (in_flight_.HasUnsent() || in_flight_.HasCostly()) return false;
  if (services_.requests_in_flight >= kInFlightOfThreadMax &&
      in_flight_.size() >= kInFlightAssured) {
    return false;
  }
  if (client_.multiplexed) {
    // Numbered replies must not pass the ordered ones from before the switch.
    return replies_.empty() && unsent < kBufferedBytesMax &&
           in_flight_.size() < kMultiplexedRequestsMax && in_flight_.bytes() < kMultiplexedBytesMax;
  }
  return replies_.replies() < kQueuedRequestsMax &&
         in_flight_.bytes() + replies_.bytes() + unsent < kBufferedBytesMax;
}

size_t Session::Receive(std::string_view input, uint64_t requests_max) {
  const Instant now = services_.clock.Now();
  client_.clock_doubted_at = std::max(client_.clock_doubted_at, services_.standstills.Check(now));
  received_at_ = now;
  input_waited_ = now - services_.meters.input_arrived.value_or(now);
  const size_t offered = input.size();
  size_t unforeseen = offered;
  if (const std::optional<Instant> arrived = services_.meters.input_arrived) {
    if (!input_waits_) deadlines_.NoteInput(*arrived, now);
    deadlines_.NoteOffered(now);
  }
  if (offered > 0) {
    client_.heard_at = now;
    places_.BeginInput(services_.meters.input_arrived.value_or(now), replies_.replies());
    if (HasStops() && in_flight_.IsIdle()) address_->stops.ForgetBefore(places_.last());
    if (!redirects_.empty() && in_flight_.IsIdle()) redirects_.ForgetBefore(places_.last());
  }
  if (client_.multiplexed && offered >= kFullReadBytes) services_.run_queue.ExpectMoreInput();
  if (Ready() && !services_.run_queue.BeginSlice()) Yield(Lane::kReady);
  const uint64_t requests_before = client_.requests;
  while (!input.empty() && Ready() && client_.requests - requests_before < requests_max) {
    if (services_.run_queue.SliceIsSpent()) {
      Yield(Lane::kPipelines);
      break;
    }
    if (input.size() <= unforeseen) {
      unforeseen = input.size() - services_.lookahead.Note(input);
      services_.lookahead.Fetch();
    }
    const auto status = parser_.Parse(input);
    if (status == RequestParser::Status::kNeedMore) {
      if (input.size() >= kLargeRequestBytes) PaceLargeRequest(input.size());
      break;
    }
    if (status == RequestParser::Status::kError) {
      // It answers no request, and so has no number.
      std::string& out = replies_.is_numbered() ? link_.Output() : replies_.Begin(link_.Output());
      Reply(out, client_.protocol).Error(parser_.error());
      replies_.End();
      client_.quit = true;
      input = {};
    } else {
      Dispatch(parser_.args());
    }
  }
  if (offered > 0 && input.empty()) places_.BeginPause(now);
  input_waits_ = !input.empty() && !Ready();
  Settle();
  return offered - input.size();
}

bool Session::MayBePutOff() const {
  const bool is_greeting =
      !has_named_a_key_ && client_.requests > 0 && client_.requests < kGreetingRequestsMax;
  return !is_greeting && !deadlines_.IsOverdue(services_.clock);
}

void Session::NoteOutputTaken() {
  if (address_ == nullptr) return;
  const size_t unsent = link_.Output().size() + replies_.bytes();
  // Other threads read it for each request, so a small change is not worth a write.
  const size_t rounded = unsent - unsent % kLargeRequestBytes;
  if (std::exchange(published_bytes_, rounded) != rounded) {
    address_->bytes_unsent.store(rounded, std::memory_order_relaxed);
  }
  if (MayResend()) services_.run_queue.Enqueue(*this, Lane::kReady);
}

void Session::ReleaseSpareMemory() {
  parser_.ReleaseMemory();
  replies_.ReleaseSpareMemory();
  in_flight_.ReleaseSpareMemory();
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
  const bool is_by_choice =
      client_.procedure && in_flight_.IsIdle() && client_.procedure->HasItsOwnTimeout();
  const bool has_more = input_waits_ || in_flight_.HasUnsent();
  deadlines_.SetBlocked(has_more && !Ready() && AwaitsTheShard() && !is_by_choice, services_.clock);
  NoteOutputTaken();
}

void Session::Dispatch(Args args) {
  if (args.empty()) return services_.run_queue.Charge({});
  ++services_.requests;
  places_.Next();
  if (unhurried_slot_) HurryTheLastWrite();
  if (client_.multiplexed && !replies_.is_numbered()) replies_.BeginNumbering();
  std::string& out = replies_.Begin(link_.Output());
  const size_t begin = out.size();
  Reply reply(out, client_.protocol);
  Call call{.route = services_.commands.Resolve(args, client_, reply),
            .protocol = client_.protocol,
            .backups_may_read = client_.read_only,
            .skips_filling = client_.skips_filling,
            .small_only = client_.multiplexed && client_.keeps_large_apart,
            .keeps_order = !client_.multiplexed};
  ChargeMatching();
  call.may_be_relayed = services_.read_relay.IsExpected(client_, call.route);
  if (const std::optional<Slot> watched = client_.multi.watch_follows_moved) {
    call.may_be_relayed |= call.route.slot == watched && call.ReadsKeys() &&
                           !redirects_.Reaches(*watched, places_.last());
  }
  const bool is_stopped = IsStopped(call, args, out);
  if (call.route.command == nullptr || is_stopped || IsRefusedForItsRate(call.route, reply)) {
    services_.run_queue.Charge({});
  } else if (call.route.slot) {
    has_named_a_key_ = true;
    if (call.route.writes) ChooseHaste(call);
    if (!StartOnSlot(call, args, out)) return;
  } else if (client_.multiplexed && !MayBeMultiplexed(*call.route.command)) {
    services_.run_queue.Charge({});
    reply.Error(fmt::format("ERR '{}' is not allowed on a multiplexed connection",
                            NameOf(*call.route.command)));
  } else if (!StartOnNode(call, args, out)) {
    return;
  }
  if (const std::string_view written = std::string_view(out).substr(begin);
      call.StopsItsPipeline(written) && !is_stopped) {
    Address()->stops.Add(call.AsAsked(places_.last(), args), written, received_at_);
  }
  NoteReply(call, places_.last(), args, out, begin);
  if (!client_.procedure) {
    ++services_.meters.answered_this_turn;
    if (input_waited_ >= SlowLog::kThreshold) NoteLateInput(call.route, args);
    return replies_.End();
  }
  AdvanceProcedure();
}

bool Session::IsStopped(const Call& call, Args args, std::string& out) {
  return HasStops() && call.MayBeStopped() &&
         address_->stops.Stop(call.AsAsked(places_.last(), args), received_at_, out);
}

// Commands without keys are free, so that a client can always read the map and the clock.
bool Session::IsRefusedForItsRate(const Route& route, Reply& reply) {
  if (client_.rate_limit == nullptr || !route.slot ||
      client_.rate_limit->Take(route.commands, client_.user->rate_max, received_at_)) {
    return false;
  }
  ReplyTryAgain(reply, "this user has passed its max-rate");
  return true;
}

void Session::ChooseHaste(Call& write) {
  ++writes_;
  const bool is_pipelined = !client_.multiplexed && !in_flight_.IsIdle();
  static const bool kWait = getenv("K_WAIT");
  write.can_wait =
      (pace_.NoteWrite(received_at_) && !is_pipelined) || (kWait && client_.multiplexed);
  if (write.can_wait && !client_.multiplexed) unhurried_slot_ = write.route.slot;
}

void Session::HurryTheLastWrite() {
  const Slot slot = *std::exchange(unhurried_slot_, std::nullopt);
  if (in_flight_.IsIdle()) return;
  Mark("write.hurried_for_a_reply_behind_it");
  services_.forwarder.Hurry(ShardOf(slot), slot);
}

bool Session::StartOnNode(const Call& call, Args args, std::string& out) {
  if (RunOnNode(call, args, out)) return true;
  in_flight_.KeepUnsent(ReserveUnrun(call, args));
  return false;
}

bool Session::RunOnNode(const Call& call, Args args, std::string& out) {
  const MeteredRun run = services_.commands.RunOnNode(*call.route.command, args, client_, out,
                                                      services_.run_queue.RequestBudget());
  services_.run_queue.Charge(run.work);
  services_.commands.counts().NoteWork(call.route.counted_as, run.work);
  if (client_.procedure) procedure_deadline_ = DeadlineAt(services_.clock.Now());
  return !run.stopped;
}

uint16_t Session::ShardOf(Slot slot) const {
  const uint16_t self = services_.self.shard;
  return client_.id == 0 ? self : services_.group.directory().ShardOf(slot, self);
}

bool Session::IsRefusedForLateness(const Call& call, std::string& out) {
  if (refusal_.empty() && !deadlines_.HavePassed(services_.clock)) return false;
  services_.run_queue.Charge({});
  Reply reply(out, call.protocol);
  if (!refusal_.empty()) {
    reply.Error(refusal_);
    return true;
  }
  Mark("request.refused_behind_a_time_out");
  ReplyTryAgain(reply, kEarlierTimedOut);
  return true;
}

bool Session::StartOnSlot(Call& call, Args args, std::string& out) {
  if (IsRefusedForLateness(call, out)) return true;
  const uint16_t shard = ShardOf(*call.route.slot);
  if (!in_flight_.Prepare(call, shard)) {
    Mark("request.awaited_those_at_a_former_shard");
    in_flight_.KeepUnsent(ReserveUnrun(call, args));
    return false;
  }
  using Outcome = SharedReader::Outcome;
  Outcome outcome = Outcome::kDeclined;
  if (!call.route.writes && (!call.follows || Planted("read.overtakes_a_forwarded_write"))) {
    outcome = services_.reader.TryRead(shard, call, args, out);
    services_.run_queue.Charge(services_.reader.work());
    services_.commands.counts().NoteWork(call.route.counted_as, services_.reader.work());
    if (outcome == Outcome::kAnswered) return true;
  }
  if (shard == services_.self.shard && outcome != Outcome::kCostly) {
    return StartHere(call, args, out);
  }
  services_.run_queue.Charge({});
  std::unique_ptr<Request> request = ReserveUnrun(call, args);
  request->costly = outcome == Outcome::kCostly;
  Send(shard, std::move(request));
  return false;
}

bool Session::StartHere(const Call& call, Args args, std::string& out) {
  RequestRunner& runner = services_.runner;
  const bool is_step = call.route.procedure != nullptr;
  // Another thread may be running an earlier step.
  const bool step_may_wait = is_step && (call.ahead > 0 || services_.run_queue.SliceIsSpent());
  if (step_may_wait || (call.follows && (call.may_be_relayed || runner.HoldsAnyOf(*address_)))) {
    Send(services_.self.shard, ReserveUnrun(call, args));
    return false;
  }
  const size_t begin = out.size();
  const Executor::Result result = runner.RunAtOnce(call, args, out);
  if (result.IsAnswered()) {
    if (call.StandsForEarlierWrites()) WrittenThrough({*call.route.slot, *call.route.slot});
    return true;
  }
  std::string reply = out.substr(begin);
  out.resize(begin);
  std::unique_ptr<Request> request = result.wait.what == Wait::For::kCommit && !call.ReadsKeys()
                                         ? Reserve(call, args)
                                         : ReserveUnrun(call, args);
  request->reply = std::move(reply);
  if (result.costly && (call.keeps_order || !call.route.writes)) in_flight_.NoteCostly(*request);
  in_flight_.NoteSent(*request, services_.self.shard);
  ++services_.requests_in_flight;
  runner.Keep(std::move(request), result);
  return false;
}

const std::shared_ptr<ReturnAddress>& Session::Address() {
  if (address_ == nullptr) {
    address_ = std::make_shared<ReturnAddress>(services_.self.shard, static_cast<Requester&>(*this),
                                               client_.id != 0);
  }
  return address_;
}

std::unique_ptr<Request> Session::Reserve(const Call& call, Args args) {
  auto request = std::make_unique<Request>(Address(), call);
  request->place = places_.last();
  const Instant now = services_.clock.Now();
  request->arrived = services_.meters.input_arrived.value_or(now);
  request->deadline = call.route.procedure != nullptr ? procedure_deadline_ : DeadlineAt(now);
  request->at_connection.number = replies_.Reserve(link_.Output());
  request->at_connection.sent_at = now;
  if (call.route.key_at != 0) request->at_connection.key.Assign(args[call.route.key_at]);
  return request;
}

std::unique_ptr<Request> Session::ReserveUnrun(const Call& call, Args args) {
  std::unique_ptr<Request> request = Reserve(call, args);
  request->args.Assign(args);
  return request;
}

void Session::Send(uint16_t shard, std::unique_ptr<Request> request) {
  if (request->costly && !request->call.route.writes) in_flight_.NoteCostly(*request);
  in_flight_.NoteSent(*request, shard);
  ++services_.requests_in_flight;
  services_.forwarder.Send(shard, std::move(request));
}

Instant Session::DeadlineAt(Instant now) const {
  return deadlines_.ForNewRequest(now, services_.executor.CutOffFor(now));
}

bool Session::MayResend() const {
  return in_flight_.MayResend() && link_.Output().size() < kBufferedBytesMax;
}

// A request that has come back at once is like input that has not been read yet.
void Session::Resend() {
  address_->recalled = false;
  while (in_flight_.HasUnsent() && !in_flight_.HasCostly() && !address_->recalled) {
    if (services_.run_queue.SliceIsSpent() && MayResend()) return Yield(Lane::kPipelines);
    Request& request = in_flight_.FirstUnsent();
    Call& call = request.call;
    if (!call.route.slot) {
      if (!services_.run_queue.IsServingCostly()) return Yield(Lane::kCostly);
      RunOnNode(call, request.args.args(), request.reply);
      Complete(*in_flight_.TakeFirstUnsent());
    } else if (IsRefusedForLateness(call, request.reply)) {
      request.StopOthersIfRefused(services_.clock);
      Complete(*in_flight_.TakeFirstUnsent());
    } else if (const uint16_t shard = ShardOf(*call.route.slot); in_flight_.Prepare(call, shard)) {
      const Instant now = services_.clock.Now();
      request.at_connection.sent_at = now;
      request.deadline = request.at_connection.has_waited || call.route.procedure != nullptr
                             ? std::max(request.deadline, now + RequestDeadlines::kOrdinaryWaitMax)
                             : DeadlineAt(now);
      services_.run_queue.Charge({});
      Send(shard, in_flight_.TakeFirstUnsent());
    } else {
      return;
    }
  }
}

void Session::OnReturned(std::unique_ptr<Request> request) {
  RunQueue& run_queue = services_.run_queue;
  const bool was_ready = Ready();
  const size_t output_before = link_.Output().size();
  const bool is_long = request->reply.size() > kUncountedReplyBytesMax;
  in_flight_.NoteReturned(*request);
  --services_.requests_in_flight;
  if (request->timed_out) {
    deadlines_.NoteTimeOut();
    // The session may be queued behind many others.
    run_queue.Remove(*this);
    Yield(Lane::kOverdue);
  } else if (request->costly && input_waits_) {
    Yield(Lane::kPipelines);
  }
  if (request->state == Request::State::kAnswered) {
    Complete(*request);
  } else {
    const Duration away = services_.clock.Now() - request->at_connection.sent_at;
    request->at_connection.has_waited |= away >= RequestDeadlines::kOrdinaryWaitMax;
    in_flight_.KeepUnsent(std::move(request));
  }
  if (client_.procedure && in_flight_.IsIdle()) run_queue.Enqueue(*this, Lane::kReady);
  Settle();
  if (is_long || link_.Output().size() != output_before || Ready() != was_ready) link_.Wake();
}

void Session::OnCostlyRequestRan(Request& request) {
  in_flight_.NoteRan(request);
  if (input_waits_) Yield(Lane::kPipelines);
}

void Session::Complete(Request& request) {
  const Route& route = request.call.route;
  if (request.written) client_.written.Add(*request.written);
  if (request.uncertain) client_.uncertain.Add(*request.uncertain);
  if (route.procedure != nullptr) {
    // A step has no reply of its own. What it wrote is an error, for its procedure.
    if (!request.reply.empty()) round_.error = std::exchange(request.reply, {});
    round_.waited |= request.waited.has_value();
  } else {
    NoteReply(request.call, request.place, request.args.args(), request.reply, 0);
    NoteDelay(request);
  }
  replies_.Complete(request.at_connection.number, std::move(request.reply), link_.Output());
}

void Session::RunSlice() {
  const bool had_yielded = std::exchange(yielded_, false);
  if (MayResend()) {
    deadlines_.SetBlocked(false, services_.clock);
    Resend();
  }
  AdvanceProcedure();
  Settle();
  if (had_yielded && Ready()) link_.Reoffer();
  link_.Wake();
}

}  // namespace gimbal
