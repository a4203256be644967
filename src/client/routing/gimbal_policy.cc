// Any member of a tablet gives linearizable reads, so a read goes to one that will not have to
// wait: one that is complete and has been answering. Writes go to the owner, under a name.

#include <random>

#include "client/resp_writer.h"
#include "client/routing/hedging.h"
#include "client/routing/hot_keys.h"
#include "client/routing/policy.h"

namespace gimbal::client {
namespace {

// A write that takes this long may be at an owner that has been replaced.
constexpr Duration kWritePatience = 20ms;
constexpr Duration kPatienceMax = 50ms;
constexpr Duration kBackoffFirst = 1ms;
constexpr Duration kBackoffMax = 20ms;
// Reading from a backup a little longer than needed costs less than thousands of clients polling.
constexpr Duration kMapLifetimeWhileFilling = 400ms;
constexpr Duration kMapLifetimeWhileChanging = 20ms;
constexpr Duration kMapLifetime = 10s;
// A remote is avoided once it has been silent for this many hedging delays.
constexpr int kDelaysUntilAvoided = 2;
// Longer than the queue of a shard that is merely busy.
constexpr Duration kSilenceUntilStranded = 2500us;

class GimbalPolicy final : public RoutingPolicy {
 public:
  explicit GimbalPolicy(const Options& options)
      : spread_hot_keys_(options.spread_hot_keys),
        gather_(options.gather),
        hedging_(options.hedge_share) {
    std::random_device entropy;
    last_write_.client = std::uniform_int_distribution<uint64_t>()(entropy);
    random_.seed(entropy());
  }

  void Configure(RemoteSettings& settings) const override {
    AppendCommand({"READONLY"}, settings.greeting.emplace_back());
    // This tells a move that it can pass ownership first without making reads wait.
    AppendCommand({"CLIENT", "CAPA", "SKIP-FILLING"}, settings.greeting.emplace_back());
    settings.writes_apart = true;
    settings.gathers = gather_;
  }

  void Prepare(const Operation& operation, const SlotRoutes& routes, Request& request) override {
    if (operation.verb == Verb::kLoadMap) return AppendCommand({"GIMBAL", "MAP"}, request.encoded);
    request.hot = request.IsRead() && spread_hot_keys_ && hot_keys_.Note(operation.key);
    last_write_.sequence += request.IsWrite();
    last_write_.since = routes.filling() ? routes.ReachedBy(request.slot) : 0;
    EncodeOperation(operation, last_write_, request.encoded);
  }

  bool LoadMap(const RespValue& reply, Remotes& remotes, SlotRoutes& routes) const override {
    return routes.LoadGimbalMap(reply, remotes);
  }

  Duration MapLifetime(const SlotRoutes& routes) override {
    if (routes.changing()) return Jittered(kMapLifetimeWhileChanging);
    return Jittered(routes.filling() ? kMapLifetimeWhileFilling : kMapLifetime);
  }

  Remote* Choose(const Request& request, std::span<RouteMember> route, Instant now) override {
    if (request.IsWrite()) return OwnerUnlessAwaited(request, route);
    const RouteMember* reader = BestReader(request, route, now);
    if (reader == nullptr) return nullptr;
    if (request.awaited.empty()) return reader->remote;
    // One that owes an answer as old as this one has a queue too, and more would only lengthen it.
    if (reader->remote->Unresponsive(now, hedging_.delay())) return nullptr;
    // Leaving a silent server adds no load to those that work, so it needs no credit.
    const bool stranded = std::ranges::all_of(request.awaited, [&](Remote* remote) {
      return Avoided(*remote, now) && remote->Unresponsive(now, kSilenceUntilStranded);
    });
    return stranded || hedging_.TakeCredit() ? reader->remote : nullptr;
  }

  // The new owner is probably filling, and the old backups probably stay: until the new map
  // comes, reads do better with them.
  Remote* Follow(const Request& request, Remote& from, Remote& owner, SlotRoutes& routes,
                 Instant now) override {
    const std::span<RouteMember> route = routes.Of(request.slot);
    for (RouteMember& member : route) member.complete &= member.remote != &from;
    if (request.IsWrite()) return &owner;
    const RouteMember* reader = BestReader(request, route, now);
    const bool usable = reader != nullptr && reader->complete && !Avoided(*reader->remote, now);
    return usable ? reader->remote : &owner;
  }

  Duration Patience(const Request& request) const override {
    // The first few delays are not doubled: they are what finds a silent server out.
    const int doublings = std::max(request.progress.times_late - kDelaysUntilAvoided, 0);
    return Doubled(request.IsRead() ? hedging_.delay() : kWritePatience, doublings, kPatienceMax);
  }

  Duration Backoff(const Request& request, Duration hint) override {
    // Another member can take a read at once; only once, or an overload would multiply.
    if (request.IsRead() && request.progress.retries == 0) return 0ns;
    return Jittered(std::max(hint, Doubled(kBackoffFirst, request.progress.retries, kBackoffMax)));
  }

  void OnReadAnswered(Duration round_trip) override { hedging_.NoteAnswer(round_trip); }

  bool names_writes() const override { return true; }

 private:
  bool Avoided(Remote& remote, Instant now) const {
    const bool silent = remote.Unresponsive(now, hedging_.delay() * kDelaysUntilAvoided);
    if (silent) remote.Probe(now);
    return silent;
  }

  // Among equals the owner wins, since it never waits for a write to commit, unless the key is
  // hot; the others take turns.
  const RouteMember* BestReader(const Request& request, std::span<RouteMember> route, Instant now) {
    const RouteMember* best = nullptr;
    uint64_t best_rank = 0;
    for (const RouteMember& member : route) {
      if (request.Awaits(member.remote)) continue;
      const bool answering =
          !Avoided(*member.remote, now) && member.remote != request.progress.failed_at;
      const bool preferred = &member == route.data() && !request.hot;
      if (answering && member.complete && preferred) return &member;
      const uint64_t merit = answering * 4 + member.complete * 2 + preferred;
      const uint64_t rank = merit << 32 | random_();
      if (rank > best_rank) {
        best = &member;
        best_rank = rank;
      }
    }
    return best;
  }

  // Up to half as long again, so that clients which saw the same event do not act together.
  Duration Jittered(Duration duration) {
    return duration + duration * static_cast<int>(random_() % 512) / 1024;
  }

  bool spread_hot_keys_;
  bool gather_;
  Hedging hedging_;
  HotKeys hot_keys_;
  WriteName last_write_{};
  std::minstd_rand random_;
};

}  // namespace

std::unique_ptr<RoutingPolicy> MakeGimbalPolicy(const Options& options) {
  return std::make_unique<GimbalPolicy>(options);
}

}  // namespace gimbal::client
