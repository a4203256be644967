#include "client/routing/router.h"

#include <algorithm>
#include <array>
#include <span>
#include <stdexcept>
#include <utility>

#include "client/command_kinds.h"
#include "client/login.h"
#include "client/resp_writer.h"
#include "client/routing/copy_chooser.h"

namespace gimbal::client {
namespace {

// Servers remember a named write for 60 s; a repeat must not outlive that.
constexpr Duration kTimeoutMax = 50s;
// Servers that keep pointing at each other are between maps, and asking faster will not help.
constexpr int kPromptRedirectsMax = 5;
// An outage makes every request doubt the map; this keeps them from flooding the survivors.
constexpr Duration kMapIntervalInTrouble = 20ms;
// A map that is slower than this shows in the servers' silence, and is asked for elsewhere.
constexpr Duration kMapSourcePatience = 5ms;
// While the servers of the map do not answer, one attempt in this many goes to a seed.
constexpr int kMapAttemptsPerSeed = 4;
// A seed's address can pass to another cluster too, so its own cluster has this long to answer.
constexpr Duration kStartAfreshAfter = 1s;
// Shards learn of a new map at different moments, so a short run of redirects proves nothing.
constexpr int kRetriesBeforeReconnecting = 8;
constexpr Duration kMapPoll = 1ms;
// A request's buffer is kept for the next one, unless it is this large.
constexpr size_t kKeptBytesMax = 16 * 1024;
// See Options::large_apart.
constexpr size_t kSmallRequestBytesMax = 64 * 1024;

constexpr std::string_view kTooLarge =
    "ERR request too large: it may have 8 MiB in 65536 arguments";

RemoteSettings SettingsFor(const Options& options, const RoutingPolicy& policy) {
  RemoteSettings settings{.tls = TlsFor(options.login), .connections = options.connections};
  if (const auto auth = AuthCommand(options.login); !auth.empty()) {
    AppendWords(auth, settings.greeting.emplace_back());
  }
  policy.Configure(settings);
  return settings;
}

}  // namespace

Router::Router(Reactor& reactor, Options options)
    : reactor_(reactor),
      options_(std::move(options)),
      policy_(options_.policy == Policy::kStock ? MakeStockPolicy()
                                                : MakeGimbalPolicy(reactor, options_)),
      remotes_(reactor, SettingsFor(options_, *policy_)),
      map_alarm_(reactor, [this] { LoadMap(); }) {
  if (options_.seeds.empty()) throw std::invalid_argument("the client needs at least one seed");
  for (const std::string& seed : options_.seeds) {
    if (!remotes_.AddSeed(ReadAddress(seed))) {
      throw std::invalid_argument("the seed '" + seed + "' is not of the form host:port");
    }
  }
  LoadMap();
}

bool Router::Submit(const Operation& operation, Client::Callback done) {
  if (room() == 0) return false;
  ++unfinished_;
  const Instant now = Reactor::Now();
  Request& request = Start(operation, now);
  request.done = std::move(done);
  request.progress.refusal = IsTooLarge(request.encoded) ? kTooLarge : operation.refusal;
  if (!request.progress.refusal.empty()) {
    // No callback runs inside the call that gave it.
    request.alarm.Set(now);
    return true;
  }
  if (policy_->chooses_together() && ready()) {
    // Also for a write, so that the reads are placed before its connection is flushed.
    if (!std::exchange(flush_due_, true)) reactor_.FlushSoon(*this);
    if (request.IsRead() && !request.in_order) {
      new_reads_.push_back(&request);
      return true;
    }
  }
  Dispatch(request, now);
  return true;
}

void Router::Flush() {
  flush_due_ = false;
  const Instant now = Reactor::Now();
  for (std::span<Request* const> left = new_reads_; !left.empty();) {
    const auto reads = left.first(std::min(left.size(), CopyChooser::kReadsMax));
    const auto remotes = policy_->ChooseTogether(reads, routes_, now);
    for (size_t i = 0; i < reads.size(); ++i) SendTo(*reads[i], remotes[i], false, now);
    left = left.subspan(reads.size());
  }
  new_reads_.clear();
}

Request& Router::Start(const Operation& operation, Instant now) {
  Request& request = requests_.Acquire(reactor_, static_cast<Request::Owner&>(*this));
  request.verb = operation.verb;
  request.in_order = operation.verb == Verb::kAskShard;
  request.slot = SlotOfKey(operation.key);
  const bool may_be_a_repeat = request.IsWrite() && CarriesAName(operation.words);
  request.began = now;
  request.deadline = now + std::min(operation.timeout.value_or(options_.timeout),
                                    may_be_a_repeat ? kTimeoutOfARepeatMax : kTimeoutMax);
  request.batch = batch_;
  request.progress = {.has_witnesses = remotes_.lost_time().HasWitnesses(now)};
  request.encoded.clear();
  if (operation.verb != Verb::kLoadMap) policy_->Prepare(operation, routes_, request);
  request.is_large = options_.large_apart && request.encoded.size() > kSmallRequestBytesMax;
  return request;
}

void Router::Dispatch(Request& request, Instant now) {
  if (request.verb == Verb::kLoadMap) {
    Remote* source = ChooseMapSource(request, now);
    request.encoded.clear();
    policy_->AskForMap(source, routes_, request.encoded);
    SendTo(request, source, false, now);
  } else if (!ready()) {
    request.alarm.Set(std::min(now + kMapPoll, request.deadline));
  } else {
    SendTo(request, Choose(request, now), false, now);
  }
}

Remote* Router::Choose(const Request& request, Instant now) {
  const std::span<RouteMember> route = routes_.Of(request.slot);
  if (route.empty()) {
    // Any server can say whether the slot is lost.
    Remote* shard = request.awaited.empty() ? remotes_.current().Next() : nullptr;
    return shard == nullptr || request.in_order ? shard : &shard->Preferred();
  }
  if (map_pace_.IsSlow() && !request.IsRead()) {
    if (Remote* backup = policy_->ChooseStandIn(request, route, now)) return backup;
  }
  return policy_->Choose(request, route, now);
}

// Whatever happens, it leaves the request's alarm set.
void Router::SendTo(Request& request, Remote* remote, bool asking, Instant now) {
  // In the child of a fork(), the parent may have gone on with it.
  request.progress.maybe_applied |= request.progress.forks != Reactor::Forks();
  if (request.progress.is_unrepeatable && request.progress.maybe_applied) {
    request.deadline = now;
    return request.alarm.Set(now);
  }
  if (request.progress.is_unrepeatable && !request.awaited.empty()) remote = nullptr;
  if (remote != nullptr && !request.Awaits(remote) && remote->Send(request, asking, now)) {
    counters_.hedges += !request.awaited.empty();
    request.awaited.push_back(remote);
  }
  if (request.awaited.empty()) return Retry(request, remote, 0ns);
  Duration patience = policy_->Patience(request);
  if (request.verb == Verb::kLoadMap) patience = std::max(patience, map_pace_.Patience());
  request.alarm.Set(std::min(now + patience, request.deadline));
}

void Router::OnAlarm(Request& request) {
  const Instant now = Reactor::Now();
  if (!request.progress.refusal.empty()) {
    return Finish(request, {.outcome = Outcome::kRefused, .error = request.progress.refusal});
  }
  if (now >= request.deadline) {
    // A request with a short timeout never lives to be called late.
    const bool doubts_map = std::ranges::any_of(request.awaited, [&](const Remote* asked) {
      return !request.IsRead() || asked->Unresponsive(now, kMapIntervalInTrouble);
    });
    if (doubts_map) LoadMapWithin(kMapIntervalInTrouble);
    const std::string& own = request.progress.trouble;
    return Finish(request,
                  {.outcome = Outcome::kTimedOut, .error = own.empty() ? last_trouble_ : own});
  }
  if (!request.awaited.empty()) {
    ++request.progress.times_late;
    if (policy_->Patience(request) >= kMapIntervalInTrouble) LoadMapWithin(kMapIntervalInTrouble);
  }
  // Late at two members, it may be stuck behind one of its batch that none can answer yet.
  if (request.awaited.size() > 1) request.batch = ++batch_;
  Dispatch(request, now);
}

void Router::OnReply(Request& request, Remote& from, const RespValue& reply, Duration round_trip) {
  if (request.IsRead() && !request.is_large) policy_->OnReadAnswered(round_trip);
  if (from.IsSeed() && (ready() || reply.type == RespValue::Type::kArray)) from.CloseIdleSoon();
  if (request.verb == Verb::kLoadMap) NoteMapReply(reply, from);
  if (!StillWanted(request, from)) return;
  if (reply.type == RespValue::Type::kError && HandleError(request, from, reply.text)) return;
  if (request.verb != Verb::kLoadMap) return Finish(request, request.Interpret(reply));
  if (TakeMap(reply, from)) return Finish(request, {.outcome = Outcome::kOk});
  last_trouble_ = reply.text.empty() ? "the server has no current map" : reply.text;
  Retry(request, &from, 0ns);
}

void Router::OnBroken(Request& request, Remote& from, bool sent) {
  if (!StillWanted(request, from)) return;
  const std::string trouble = sent ? "the connection to " + from.address() + " broke"
                                   : from.address() + " could not be reached";
  NoteTrouble(request, from.refusal().empty() ? trouble : from.refusal());
  request.progress.maybe_applied |= sent;
  Retry(request, &from, 0ns);
}

// False if the error is the request's outcome.
bool Router::HandleError(Request& request, Remote& from, std::string_view error) {
  const std::string_view code = error.substr(0, error.find(' '));
  if (code == "MOVED" || code == "ASK") {
    Redirect(request, from, error);
    return true;
  }
  if (request.DropNameAfter(error)) {
    request.alarm.Set(Reactor::Now());
    return true;
  }
  // Several servers may have been asked before it was known to be large.
  if (code == "LARGE" && options_.large_apart) {
    request.is_large = true;
    if (request.awaited.empty()) request.alarm.Set(Reactor::Now());
    return true;
  }
  // Redis says CLUSTERDOWN during a failover, and LOADING while a replica starts.
  if (code != "TRYAGAIN" && code != "UNCERTAIN" && code != "CLUSTERDOWN" && code != "LOADING") {
    return false;
  }
  NoteTrouble(request, error);
  request.progress.maybe_applied |= code == "UNCERTAIN";
  Retry(request, &from, RetryHintIn(error));
  return true;
}

// "MOVED <slot> <host>:<port>", or the same with ASK.
void Router::Redirect(Request& request, Remote& from, std::string_view error) {
  ++counters_.redirects;
  Remote* target = remotes_.Find(ReadRedirect(error));
  const Instant now = Reactor::Now();
  // Past its deadline a write must not be sent: the servers may have forgotten an earlier attempt.
  if (target == nullptr || now >= request.deadline ||
      ++request.progress.redirects > kPromptRedirectsMax) {
    request.progress.redirects = 0;
    // It keeps naming the address that was dialled, so the name led to another server.
    const bool names_itself =
        target != nullptr && (target == &from || &target->Preferred() == &from);
    if (names_itself && request.progress.retries >= kRetriesBeforeReconnecting)
      from.ReconnectSoon();
    NoteTrouble(request, error);
    return Retry(request, &from, 0ns);
  }
  const bool asking = error.starts_with("ASK");
  if (!asking) {
    target = policy_->Follow(request, from, *target, routes_, now);
    LoadMapWithin(0ns);
  }
  SendTo(request, target, asking, now);
}

void Router::NoteTrouble(Request& request, std::string_view trouble) {
  last_trouble_ = request.progress.trouble = trouble;
}

void Router::Retry(Request& request, Remote* failed_at, Duration hint) {
  request.alarm.Set(std::min(Reactor::Now() + policy_->Backoff(request, hint), request.deadline));
  request.progress.failed_at = failed_at;
  ++request.progress.retries;
  ++counters_.retries;
  LoadMapWithin(kMapIntervalInTrouble);
}

bool Router::StillWanted(Request& request, Remote& answered) {
  std::erase(request.awaited, &answered);
  if (!request.progress.finished) return true;
  if (request.awaited.empty()) requests_.Release(request);
  return false;
}

void Router::Finish(Request& request, Result result) {
  request.alarm.Cancel();
  request.progress.finished = true;
  if (request.IsWrite()) {
    const bool in_doubt = request.progress.maybe_applied || !request.awaited.empty();
    const bool failed = result.outcome == Outcome::kRefused || result.outcome == Outcome::kTimedOut;
    if (in_doubt && failed) result.outcome = Outcome::kUncertain;
    result.may_repeat = in_doubt && !policy_->names_writes();
    if (!policy_->names_writes()) result.version = 0;
  }
  if (request.verb == Verb::kLoadMap) {
    loading_map_ = false;
    const bool loaded = result.outcome == Outcome::kOk;
    map_alarm_.Set(Reactor::Now() + (loaded ? policy_->MapLifetime(routes_) : 0ns));
  } else {
    --unfinished_;
    std::exchange(request.done, nullptr)(result);
  }
  if (request.encoded.capacity() > kKeptBytesMax) std::string().swap(request.encoded);
  if (request.awaited.empty()) requests_.Release(request);
}

void Router::NoteMapReply(const RespValue& reply, const Remote& from) {
  const Instant now = Reactor::Now();
  if (policy_->paces_maps()) map_pace_.NoteReply(reply, now);
  // The cluster is there, so its seeds are not needed, and must not lead to another.
  if (!from.IsSeed() && reply.text.starts_with("TRYAGAIN")) {
    map_asked_at_ = now;
    map_attempts_ = 0;
  }
}

void Router::LoadMapWithin(Duration of_last_load) {
  if (!loading_map_) map_alarm_.SetNoLaterThan(map_asked_at_ + of_last_load);
}

void Router::LoadMap() {
  if (Reactor::Now() < map_pace_.ready_at()) return map_alarm_.Set(map_pace_.ready_at());
  loading_map_ = true;
  map_asked_at_ = Reactor::Now();
  map_attempts_ = 0;
  ++counters_.map_loads;
  StartBatch();
  Dispatch(Start({.verb = Verb::kLoadMap, .timeout = kTimeoutMax}, map_asked_at_), map_asked_at_);
  StartBatch();
}

bool Router::TakeMap(const RespValue& reply, Remote& from) {
  const bool may_start_afresh =
      from.IsSeed() && Reactor::Now() - map_asked_at_ >= kStartAfreshAfter;
  const int64_t cluster = remotes_.cluster();
  if (!policy_->LoadMap(reply, remotes_, routes_, may_start_afresh)) return false;
  remotes_.ReadClocks(Reactor::Now(), LostTime::kReadingInterval);
  counters_.cluster_changes += cluster != 0 && cluster != remotes_.cluster();
  return true;
}

Remote* Router::ChooseMapSource(const Request& request, Instant now) {
  std::array rotas{&remotes_.current(), &remotes_.seeds()};
  if (++map_attempts_ % kMapAttemptsPerSeed == 0) std::swap(rotas[0], rotas[1]);
  for (Rota* rota : rotas) {
    Remote* fallback = nullptr;
    for (size_t tried = 0; tried < rota->all.size(); ++tried) {
      Remote* candidate = &rota->Next()->Preferred();
      if (request.Awaits(candidate)) continue;
      if (!candidate->Unresponsive(now, kMapSourcePatience)) return candidate;
      fallback = candidate;
    }
    if (fallback != nullptr) return fallback;
  }
  return nullptr;
}

}  // namespace gimbal::client
