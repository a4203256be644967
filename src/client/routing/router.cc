#include "client/routing/router.h"

#include <cxxabi.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <span>
#include <stdexcept>
#include <utility>

#include "base/marks.h"
#include "base/once.h"
#include "client/command_kinds.h"
#include "client/login.h"
#include "client/names.h"
#include "client/resp_writer.h"
#include "client/routing/copy_chooser.h"

#include "base/x.h"
namespace gimbal::client {
namespace {

// Servers that keep pointing at each other are between maps, and asking faster will not help.
constexpr int kPromptRedirectsMax = 5;
// Until then, another copy is the better remedy.
constexpr Duration kReadDoubtsMapAfter = 20ms;
constexpr Duration kMapPoll = 1ms;
// A request's buffer is kept for the next one, unless it is this large.
constexpr size_t kKeptBytesMax = 16 * 1024;
// See Options::large_apart.
constexpr size_t kSmallRequestBytesMax = 64 * 1024;

constexpr std::string_view kTooLarge =
    "ERR request too large: it may have 8 MiB in 65536 arguments";

// If so, it ends at its alarm, since no callback runs inside the call that gave it.
bool IsRefused(Request& request, Instant now) {
  if (IsTooLarge(request.encoded)) request.progress.refusal = kTooLarge;
  if (request.progress.refusal.empty()) return false;
  request.alarm.Set(now);
  return true;
}

std::unique_ptr<RoutingPolicy> PolicyFor(Environment& environment, const Options& options) {
  if (options.policy == Policy::kStock) return MakeStockPolicy();
  return MakeGimbalPolicy(environment, options);
}

RemoteSettings SettingsFor(const Options& options, const RoutingPolicy& policy) {
  RemoteSettings settings{.tls_ca_file = options.login.tls_ca_file,
                          .connections = options.connections,
                          .home = options.home};
  if (const auto auth = AuthCommand(options.login); !auth.empty()) {
    AppendWords(auth, settings.login);
  }
  if (options.is_batch)
    AppendCommand({"CLIENT", "CAPA", "BATCH"}, settings.greeting.emplace_back());
  if (options.cost_max_ms != 0) {
    AppendCommand({"CLIENT", "CAPA", "MAX-COST-MS=" + std::to_string(options.cost_max_ms)},
                  settings.greeting.emplace_back());
  }
  settings.looks_up_ahead = options.looks_up_ahead;
  settings.carries_many = options.carries_many;
  policy.Configure(settings);
  return settings;
}

}  // namespace

Router::Router(Environment& environment, Options options, std::unique_ptr<RoutingPolicy> policy)
    : environment_(environment),
      options_(std::move(options)),
      policy_(policy != nullptr ? std::move(policy) : PolicyFor(environment, options_)),
      remotes_(environment, SettingsFor(options_, *policy_)),
      routes_(remotes_, options_.zone),
      maps_(environment, *policy_, remotes_, routes_, troubles_) {
  if (options_.seeds.empty()) throw std::invalid_argument("the client needs at least one seed");
  for (const std::string& seed : options_.seeds) {
    if (!remotes_.AddSeed(ReadAddress(seed))) {
      throw std::invalid_argument("the seed '" + seed + "' is not of the form host:port");
    }
  }
  maps_.Load();
}

bool Router::Submit(const Operation& operation, Client::Callback done, Client::HasRoom has_room) {
  if (room() == 0) return false;
  ++unfinished_;
  const Instant now = environment_.now();
  Request& request = Start(operation, now);
  request.done = std::move(done);
  request.has_room = std::move(has_room);
  request.progress.refusal = operation.refusal;
  if (IsRefused(request, now)) return true;
  if (policy_->chooses_together() && ready()) {
    // Also for a write, so that the reads are placed before its connection is flushed.
    FlushSoon();
    if (request.IsRead()) {
      new_reads_.push_back(&request);
      return true;
    }
  }
  Dispatch(request, now);
  return true;
}

bool Router::Submit(std::shared_ptr<ReadBatch> batch, std::optional<Duration> timeout) {
  if (room() <= batch->size() / ReadBatch::kReadsPerRequest) return false;
  const Instant now = environment_.now();
  batches_.Submit(std::move(batch), now,
                  now + std::min(timeout.value_or(options_.timeout), once::kTimeoutMax));
  FlushSoon();
  return true;
}

void Router::FlushSoon() {
  if (!std::exchange(flush_due_, true)) environment_.FlushSoon(*this);
}

void Router::Flush() {
  flush_due_ = false;
  const Instant now = environment_.now();
  for (std::span<Request* const> left = new_reads_; !left.empty();) {
    const auto reads = left.first(std::min(left.size(), CopyChooser::kReadsMax));
    std::array<Slot, CopyChooser::kReadsMax> slots;
    std::ranges::transform(reads, slots.begin(), &Request::slot);
    const auto remotes = policy_->ChooseTogether(std::span(slots).first(reads.size()),
                                                 reads.front()->began, routes_, now);
    for (size_t i = 0; i < reads.size(); ++i) SendTo(*reads[i], remotes[i], false, now);
    left = left.subspan(reads.size());
  }
  new_reads_.clear();
  batches_.SendNewReads(now);
}

Request& Router::Start(const Operation& operation, Instant now) {
  Request& request = requests_.Acquire(environment_, static_cast<Request::Owner&>(*this));
  request.verb = operation.verb;
  request.slot = SlotOfKey(operation.key);
  const bool may_be_a_repeat = request.IsWrite() && CarriesABareName(operation.words);
  request.began = now;
  request.deadline =
      now + std::min(operation.timeout.value_or(options_.timeout),
                     may_be_a_repeat ? once::kTimeoutOfARepeatMax : once::kTimeoutMax);
  request.batch = batch_;
  request.progress = {.is_unrepeatable = operation.repeats == Repeats::kNever &&
                                         !Planted("client.repeats_an_unnamed_write"),
                      .has_bare_name = may_be_a_repeat && policy_->names_writes(),
                      .is_a_writing_script = request.IsWrite() && IsAWritingScript(operation.words),
                      .forks = environment_.forks()};
  request.encoded.clear();
  policy_->Prepare(operation, routes_, time().At(now), request);
  request.is_large = options_.large_apart && request.encoded.size() > kSmallRequestBytesMax;
  return request;
}

Request& Router::Continue(const FirstAttempt& read, Instant began, Instant deadline) {
  ++unfinished_;
  Request& request = requests_.Acquire(environment_, static_cast<Request::Owner&>(*this));
  request.verb = Verb::kRead;
  request.slot = read.slot;
  request.began = began;
  request.deadline = deadline;
  request.batch = batch_;
  request.progress = {.forks = environment_.forks()};
  request.has_room = nullptr;
  request.settles = false;
  request.encoded = read.encoded;
  request.is_large = options_.large_apart && request.encoded.size() > kSmallRequestBytesMax;
  return request;
}

void Router::Dispatch(Request& request, Instant now) {
  if (!ready()) {
    request.alarm.Set(std::min(now + kMapPoll, request.deadline));
  } else {
    // Only now, since the cluster's time comes with the first map.
    if (std::exchange(request.progress.has_bare_name, false)) {
      DateBareNames(time().At(request.deadline - once::kBareNameAge), request.encoded);
    }
    // A date may have made it longer.
    if (!IsRefused(request, now)) SendTo(request, Choose(request, now), false, now);
  }
}

Remote* Router::Choose(const Request& request, Instant now) {
  const std::span<const RouteMember> route = routes_.Of(request.slot);
  if (route.empty()) {
    // Any server can say whether the slot is lost.
    const std::vector<Remote*>& servers = remotes_.current();
    if (servers.empty() || !request.awaited.empty()) return nullptr;
    return servers[(request.batch + request.progress.retries) % servers.size()];
  }
  if (maps_.IsSlow() && !request.IsRead()) {
    if (Remote* backup = policy_->ChooseStandIn(request, route, now)) return backup;
  }
  return policy_->Choose(request, route, now);
}

// Whatever happens, it leaves the request's alarm set.
void Router::SendTo(Request& request, Remote* remote, bool asking, Instant now) {
  if (request.progress.is_unrepeatable && request.progress.maybe_applied) {
    request.deadline = now;
    return request.alarm.Set(now);
  }
  if (request.progress.is_unrepeatable && !request.awaited.empty()) remote = nullptr;
  if (request.IsWrite() && request.awaited.empty() && !request.progress.maybe_applied) {
    request.progress.place = routes_.PlaceOf(request.slot);
    request.progress.place.sent_at = now.time_since_epoch();
  }
  if (remote != nullptr && !request.Awaits(remote) && remote->Send(request, asking, now)) {
    troubles_.counters.hedges += !request.awaited.empty();
    request.awaited.push_back(remote);
    if (request.progress.first_asked == nullptr) request.progress.first_asked = remote;
  }
  if (request.awaited.empty()) return Retry(request, remote);
  request.alarm.Set(std::min(now + policy_->Patience(request), request.deadline));
}

// Either side of a fork() may go on with a request that was begun before it.
void Router::NoteForks(Request& request) const {
  request.progress.maybe_applied |= request.progress.forks != environment_.forks();
}

void Router::OnAlarm(Request& request) {
  NoteForks(request);
  const Instant now = environment_.now();
  if (!request.progress.refusal.empty()) {
    return Finish(request, {.outcome = Outcome::kRefused, .error = request.progress.refusal});
  }
  if (request.settles && !Planted("client.tool_outruns_its_attempts")) {
    Request::Progress& progress = request.progress;
    if (!request.awaited.empty()) maps_.LoadWithin(kUnpaidPause);
    const Instant at = request.awaited.empty() ? progress.settled_at : progress.attempt_expires_at;
    if (now < at) return request.alarm.Set(at);
  }
  if (now >= request.deadline) return TimeOut(request, now);
  if (!request.awaited.empty()) {
    ++request.progress.times_late;
    if (!request.IsRead() || policy_->Patience(request) >= kReadDoubtsMapAfter)
      maps_.NoteUnanswered(request, now);
  }
  // Late at two members, it may be stuck behind one of its batch that none can answer yet.
  if (request.awaited.size() > 1) request.batch = ++batch_;
  Dispatch(request, now);
}

void Router::TimeOut(Request& request, Instant now) {
  // A request with a short timeout never lives to be called late.
  const bool doubts_map = std::ranges::any_of(request.awaited, [&](const Remote* asked) {
    return !request.IsRead() || asked->Unresponsive(now, kReadDoubtsMapAfter);
  });
  if (doubts_map) maps_.NoteUnanswered(request, now);
  std::string& own = request.progress.trouble;
  if (own.empty()) own = WhatHeldUp(request);
  Finish(request, {.outcome = Outcome::kTimedOut, .error = own});
}

std::string Router::WhatHeldUp(const Request& request) const {
  if (!request.awaited.empty()) return request.awaited.front()->address() + " does not answer";
  if (request.progress.failed_at != nullptr)
    return request.progress.failed_at->WhyNotSent(request.began);
  // Until there is a map, only its loads can have trouble.
  return ready() ? "" : troubles_.latest;
}

void Router::OnReply(Request& request, Remote& from, const RespValue& reply, Duration round_trip) {
  policy_->OnAnswered(request, from, round_trip);
  const bool is_of_latest_attempt = request.awaited.back() == &from;
  if (!StillWanted(request, from, requests_)) return;
  NoteForks(request);
  if (is_of_latest_attempt) request.progress.attempt_expires_at = {};
  if (request.settles && environment_.now() < request.progress.attempt_expires_at) {
    request.progress.maybe_applied = true;
    return;
  }
  if (reply.type == RespValue::Type::kError && HandleError(request, from, reply.text)) return;
  Result result = request.Interpret(reply);
  // Unless the error is kept under the name, another attempt may yet run, and end otherwise.
  const bool is_kept = request.progress.is_named && from.keeps_script_errors();
  if (result.outcome == Outcome::kScriptError && request.IsInDoubt() && !is_kept)
    result.outcome = Outcome::kUncertain;
  Finish(request, result);
}

void Router::OnBroken(Request& request, Remote& from, bool sent) {
  if (!StillWanted(request, from, requests_)) return;
  NoteTrouble(request, from.WhyBroken(sent));
  request.progress.maybe_applied |= sent && !Planted("client.forgets_a_lost_attempt");
  if (sent) request.progress.settled_at = request.progress.attempt_expires_at;
  Retry(request, &from);
}

// False if the error is the request's outcome.
bool Router::HandleError(Request& request, Remote& from, std::string_view error) {
  const std::string_view code = error.substr(0, error.find(' '));
  if (code == "MOVED" || code == "ASK") {
    Redirect(request, from, error);
    return true;
  }
  if (request.DropNameAfter(error) || request.RenameAfter(error)) {
    request.alarm.Set(environment_.now());
    return true;
  }
  // Several servers may have been asked before it was known to be large.
  if (code == "LARGE" && options_.large_apart) {
    const bool has_not_run = request.awaited.empty() && !request.progress.maybe_applied;
    if (has_not_run && request.has_room && !request.has_room()) {
      Finish(request, {.outcome = Outcome::kRefused, .error = Client::kNoRoom});
      return true;
    }
    request.is_large = true;
    if (request.awaited.empty()) request.alarm.Set(environment_.now());
    return true;
  }
  // Only the same name can tell whether it was applied, and expiring outcomes may make room for it.
  if (code == "OOM" && request.settles && request.progress.is_named &&
      request.progress.maybe_applied) {
    request.deadline = request.began + once::kTakesRoomFor;
    NoteTrouble(request, error);
    Retry(request, &from, 0ns);
    return true;
  }
  // Redis says CLUSTERDOWN during a failover, and LOADING while a replica starts.
  if (code != "TRYAGAIN" && code != "UNCERTAIN" && code != "CLUSTERDOWN" && code != "LOADING") {
    return false;
  }
  NoteTrouble(request, error);
  request.progress.maybe_applied |= code == "UNCERTAIN";
  // A floor only rises.
  if (error.starts_with(once::kTooOld) && request.awaited.empty()) return false;
  Retry(request, &from, RetryHintIn(error));
  return true;
}

// "MOVED <slot> <host>:<port>", or the same with ASK.
void Router::Redirect(Request& request, Remote& from, std::string_view error) {
  ++troubles_.counters.redirects;
  Remote* target = remotes_.Find(ReadRedirect(error));
  const Instant now = environment_.now();
  if (target == &from) from.NoteRedirectToItself(now);
  // Past its deadline a write must not be sent: the servers may have forgotten an earlier attempt.
  if (target == nullptr || now >= request.deadline ||
      ++request.progress.redirects > kPromptRedirectsMax) {
    request.progress.redirects = 0;
    NoteTrouble(request, error);
    return Retry(request, &from, 0ns);
  }
  const bool asking = error.starts_with("ASK");
  if (!asking) {
    target = policy_->Follow(request, from, *target, routes_, now);
    maps_.LoadWithin(0ns);
  }
  SendTo(request, target, asking, now);
}

void Router::NoteTrouble(Request& request, std::string_view trouble) {
  troubles_.latest = request.progress.trouble = trouble;
}

void Router::Retry(Request& request, Remote* failed_at, std::optional<Duration> hint) {
  request.alarm.Set(
      std::min(environment_.now() + policy_->Backoff(request, hint), request.deadline));
  request.progress.failed_at = failed_at;
  ++request.progress.retries;
  ++troubles_.counters.retries;
  maps_.LoadSoon();
}

void Router::Tell(const Client::Callback& done, const Result& result) {
  try {
    done(result);
  } catch (const abi::__forced_unwind&) {
    // A thread that is cancelled must go on unwinding.
    throw;
  } catch (...) {
    if (!thrown_) thrown_ = std::current_exception();
  }
}

void Router::RethrowAny() {
  if (thrown_) std::rethrow_exception(std::exchange(thrown_, nullptr));
}

void Router::Finish(Request& request, Result result) {
  request.alarm.Cancel();
  request.progress.finished = true;
  if (const Duration took = environment_.now() - request.began; request.IsRead() && took >= 10ms && policy_->budget() && getenv("XT")) {
    static FILE* file = fopen((std::string(getenv("XT")) + "/" + std::to_string(getpid())).c_str(), "w");
    static thread_local Instant last;
    if (file && request.began - last > 100us) {
      fprintf(file, "%.3f %s%s:%s%s%s\n", environment_.wall_now() / 1e3, options_.carries_many ? "G" : "", options_.zone == "c" ? "c" : "a", request.progress.why.c_str(), request.progress.retries || request.progress.redirects ? "R" : "", took > 40ms ? "!" : "");
      fflush(file);
    }
    last = request.began;
  }
  if (request.IsWrite()) {
    const bool in_doubt = request.IsInDoubt();
    const bool failed = result.outcome == Outcome::kRefused || result.outcome == Outcome::kTimedOut;
    if (in_doubt && failed) result.outcome = Outcome::kUncertain;
    result.may_repeat = in_doubt && !policy_->names_writes();
    if (!policy_->names_writes()) result.version = 0;
    // A script keeps what it wrote before its error.
    const bool got_an_error =
        result.outcome == Outcome::kRefused && request.progress.place.sent_at != Duration{};
    if (!failed || in_doubt || got_an_error) result.written = {&request.progress.place, 1};
    writes_.Add(result);
    policy_->OnWriteEnded(request);
  }
  --unfinished_;
  finishing_ = &request;
  Tell(std::exchange(request.done, nullptr), result);
  if (request.encoded.capacity() > kKeptBytesMax) std::string().swap(request.encoded);
  if (request.awaited.empty()) requests_.Release(request);
}

}  // namespace gimbal::client
