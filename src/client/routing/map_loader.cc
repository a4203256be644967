#include "client/routing/map_loader.h"

#include <algorithm>
#include <utility>

namespace gimbal::client {
namespace {

// An outage makes every request doubt the map; these keep them from flooding the survivors.
constexpr Duration kMapIntervalFirst = 3ms;
constexpr Duration kMapIntervalMax = 30ms;
constexpr Duration kUsualFailover = 500ms;
constexpr Duration kTroubleIsOverAfter = 1s;
constexpr Duration kMapIntervalInOverload = 700ms;
// A load then begins again, and so can ask those that it was waiting for.
constexpr Duration kMapLoadTimeout = 50s;
// A map that is slower than this shows in the servers' silence, and is asked for elsewhere.
constexpr Duration kMapSourceSilenceMax = 5ms;
// While the servers of the map do not answer, one attempt in this many goes to a seed.
constexpr int kMapAttemptsPerSeed = 4;
// A seed's address can pass to another cluster too, so its own cluster has this long to answer.
constexpr Duration kStartAfreshAfter = 1s;
// A load is attended to this often, unless the caller does not poll or the process is paused.
constexpr Duration kAttentionGapMax = 2 * kUnpaidPause;

// The next in turn that the request does not await, and that is responsive if any is.
Remote* NextMapSource(std::span<Remote* const> all, size_t& turn, const Request& request,
                      Instant now) {
  Remote* fallback = nullptr;
  for (size_t tried = 0; tried < all.size(); ++tried) {
    Remote* candidate = all[turn++ % all.size()];
    if (request.Awaits(candidate)) continue;
    if (!candidate->Unresponsive(now, kMapSourceSilenceMax)) return candidate;
    fallback = candidate;
  }
  return fallback;
}

}  // namespace

MapLoader::MapLoader(Environment& environment, RoutingPolicy& policy, Remotes& remotes,
                     SlotRoutes& routes, Troubles& troubles)
    : environment_(environment),
      policy_(policy),
      remotes_(remotes),
      routes_(routes),
      troubles_(troubles),
      next_load_(environment, [this] { Load(); }),
      // At random, so that clients do not all ask the same one.
      server_turn_(environment.Entropy() / 2),
      seed_turn_(policy.keeps_to_first_cluster() ? 0 : environment.Entropy() / 2) {}

bool MapLoader::TakeFromBudget() {
  RepeatBudget* budget = policy_.budget();
  return budget == nullptr || budget->TakeForMap();
}

void MapLoader::LoadWithin(Duration of_last_load) {
  if (!is_loading_) next_load_.SetNoLaterThan(asked_at_ + of_last_load);
}

// The longer the trouble has lasted, the less likely is the next moment to end it. Trouble that
// goes on, such as lost packets, must not use up the budget that reads need to get round it.
void MapLoader::LoadSoon() {
  const Instant now = environment_.now();
  if (now - std::exchange(troubled_at_, now) > kTroubleIsOverAfter) trouble_began_at_ = now;
  const Duration age = now - trouble_began_at_;
  LoadWithin(age < kUsualFailover ? std::clamp(age / 2, kMapIntervalFirst, kMapIntervalMax)
                                  : kUnpaidPause);
}

// In an overload everything is late, and that says nothing of the map.
void MapLoader::NoteUnanswered(const Request& request, Instant now) {
  const RepeatBudget* budget = policy_.budget();
  const auto seems_gone = [&](const Remote* asked) {
    return asked->Unresponsive(now, kSilenceMax);
  };
  const bool is_urgent = budget == nullptr || !budget->IsSpent() ||
                         now - request.began > kSilenceMax ||
                         std::ranges::any_of(request.awaited, seems_gone);
  is_urgent ? LoadSoon() : LoadWithin(kMapIntervalInOverload);
}

void MapLoader::Load() {
  const Instant now = environment_.now();
  if (now < pace_.ready_at()) return next_load_.Set(pace_.ready_at());
  if (now < asked_at_ + kUnpaidPause && !TakeFromBudget()) {
    return next_load_.Set(asked_at_ + kUnpaidPause);
  }
  is_loading_ = true;
  BeginToWait(now);
  Request& request = requests_.Acquire(environment_, static_cast<Request::Owner&>(*this));
  request.verb = Verb::kLoadMap;
  request.began = now;
  request.deadline = now + kMapLoadTimeout;
  // Unlike any batch of the router's.
  request.batch = ~++troubles_.counters.map_loads;
  request.progress = {};
  Ask(request, now);
}

void MapLoader::BeginToWait(Instant now) {
  asked_at_ = attended_at_ = now;
  waited_ = {};
  attempts_ = 0;
}

void MapLoader::Ask(Request& request, Instant now) {
  waited_ += std::min(now - std::exchange(attended_at_, now), kAttentionGapMax);
  const Instant overdue_at = request.began + kSilenceMax * std::ssize(request.awaited);
  if (Remote* source =
          now >= overdue_at || TakeFromBudget() ? ChooseSource(request, now) : nullptr) {
    request.encoded.clear();
    policy_.AskForMap(*source, routes_, request.encoded);
    if (source->Send(request, false, now)) request.awaited.push_back(source);
  }
  if (request.awaited.empty()) return Retry(request, {});
  const Duration patience = std::max(policy_.Patience(request), pace_.Patience());
  request.alarm.Set(std::min(now + patience, request.deadline));
}

Remote* MapLoader::ChooseSource(const Request& request, Instant now) {
  const auto seed = [&] { return NextMapSource(remotes_.Seeds(), seed_turn_, request, now); };
  // A seed costs a connection and a whole map, which servers that are only busy must be spared.
  const bool may_be_lost = request.awaited.empty() || waited_ >= kStartAfreshAfter / 2;
  Remote* source = may_be_lost && ++attempts_ % kMapAttemptsPerSeed == 0 ? seed() : nullptr;
  if (source == nullptr) source = NextMapSource(remotes_.current(), server_turn_, request, now);
  return source != nullptr ? source : seed();
}

void MapLoader::OnAlarm(Request& request) {
  const Instant now = environment_.now();
  if (now >= request.deadline) return Finish(request, 0ns);
  request.progress.times_late += !request.awaited.empty();
  // Whatever another seed has said is more telling.
  if (!routes_.loaded() && troubles_.latest.empty() && !request.awaited.empty() &&
      now - request.began >= kSilenceMax) {
    troubles_.latest = request.awaited.front()->address() + " does not answer";
  }
  Ask(request, now);
}

void MapLoader::OnReply(Request& request, Remote& from, const RespValue& reply,
                        Duration /*round_trip*/) {
  const Instant now = environment_.now();
  if (from.IsSeed() && (routes_.loaded() || reply.type == RespValue::Type::kArray)) {
    from.CloseIdleSoon();
  }
  if (policy_.paces_maps()) pace_.NoteReply(reply, now);
  const bool is_put_off = reply.text.starts_with("TRYAGAIN");
  // The cluster is there, so its seeds are not needed, and must not lead to another.
  if (is_put_off && !from.IsSeed()) BeginToWait(now);
  if (!StillWanted(request, from, requests_)) return;
  if (Take(reply, from)) return Finish(request, policy_.MapLifetime(routes_));
  troubles_.latest = reply.text.empty() ? from.address() + " has no current map" : reply.text;
  Retry(request, is_put_off ? RetryHintIn(reply.text) : 0ns);
}

void MapLoader::OnBroken(Request& request, Remote& from, bool sent) {
  if (!StillWanted(request, from, requests_)) return;
  troubles_.latest = from.WhyBroken(sent);
  Retry(request, {});
}

void MapLoader::Retry(Request& request, std::optional<Duration> hint) {
  request.alarm.Set(environment_.now() + policy_.Backoff(request, hint));
  ++request.progress.retries;
  ++troubles_.counters.retries;
}

bool MapLoader::Take(const RespValue& reply, const Remote& from) {
  const bool may_start_afresh =
      from.IsSeed() && !policy_.keeps_to_first_cluster() && waited_ >= kStartAfreshAfter;
  if (!policy_.LoadMap(reply, routes_, may_start_afresh)) return false;
  troubles_.counters.cluster_changes = remotes_.cluster_changes();
  return true;
}

void MapLoader::Finish(Request& request, Duration until_next) {
  request.alarm.Cancel();
  request.progress.finished = true;
  if (request.awaited.empty()) requests_.Release(request);
  is_loading_ = false;
  next_load_.Set(environment_.now() + until_next);
}

}  // namespace gimbal::client
