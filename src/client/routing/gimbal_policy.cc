// Any member of a tablet gives linearizable reads, so reads go to few servers, and to those that
// will not make them wait. Writes go to the owner, under a name.

#include <algorithm>
#include <optional>
#include <random>
#include <utility>
#include <vector>

#include "client/resp_writer.h"
#include "client/routing/copy_chooser.h"
#include "client/routing/hedging.h"
#include "client/routing/policy.h"

namespace gimbal::client {
namespace {

// A write that takes this long may be at an owner that has been replaced.
constexpr Duration kWritePatience = 20ms;
constexpr Duration kPatienceMax = 50ms;
// Several times the longest request that a ping may wait behind.
constexpr Duration kSilenceMax = 200ms;
constexpr Duration kBackoffFirst = 1ms;
constexpr Duration kBackoffMax = 20ms;
// Reading from a backup a little longer than needed costs less than thousands of clients polling.
constexpr Duration kMapLifetimeWhileFilling = 400ms;
constexpr Duration kMapLifetimeWhileChanging = 20ms;
constexpr Duration kMapLifetime = 10s;
// A read is looked at again after each hedging delay, this many times, and then ever more rarely.
constexpr int kPromptLooks = 2;
// Differences in speed below this are not worth another message.
constexpr Duration kUsualRoundTripMin = 500us;
// A slow server gets a ping from each client this often, or up to half as long again.
constexpr Duration kProbeInterval = 150ms;

class GimbalPolicy final : public RoutingPolicy {
 public:
  GimbalPolicy(const Reactor& reactor, const Options& options)
      : reactor_(reactor),
        gather_(options.gather),
        large_apart_(options.large_apart),
        hedging_(options.hedge_share),
        chooser_(std::random_device()()) {
    random_.seed(std::random_device()());
    probe_interval_ = Jittered(kProbeInterval);
  }

  void Configure(RemoteSettings& settings) const override {
    AppendCommand({"READONLY"}, settings.greeting.emplace_back());
    // This tells a move that it can pass ownership first without making reads wait.
    AppendCommand({"CLIENT", "CAPA", "SKIP-FILLING"}, settings.greeting.emplace_back());
    settings.is_timed = true;
    settings.gathers = gather_;
    settings.sets_deadlines = true;
    settings.large_apart = large_apart_;
  }

  void Prepare(const Operation& operation, const SlotRoutes& routes, Request& request) override {
    // Parent and child must not give different writes the same name.
    if (std::exchange(named_at_forks_, Reactor::Forks()) != Reactor::Forks()) {
      std::random_device entropy;
      last_write_.client = std::uniform_int_distribution<uint64_t>()(entropy);
    }
    last_write_.sequence += request.IsWrite();
    last_write_.since = routes.filling() ? routes.ReachedBy(request.slot) : 0;
    request.progress.is_named = EncodeOperation(operation, last_write_, request.encoded);
  }

  // A large cluster's map takes milliseconds to read, and in an outage it is asked for often. Only
  // servers that can multiplex understand the version. No map has version 0, which still tells a
  // server that the client can do without for a while.
  void AskForMap(const Remote* source, const SlotRoutes& routes, std::string& out) const override {
    if (routes.loaded() && source != nullptr && source->IsWholeServer()) {
      AppendCommand({"GIMBAL", "MAP", std::to_string(routes.exact_version().value_or(0))}, out);
    } else {
      AppendCommand({"GIMBAL", "MAP"}, out);
    }
  }

  bool LoadMap(const RespValue& reply, Remotes& remotes, SlotRoutes& routes,
               bool may_start_afresh) const override {
    return routes.LoadGimbalMap(reply, remotes, may_start_afresh);
  }

  Duration MapLifetime(const SlotRoutes& routes) override {
    if (routes.changing()) return Jittered(kMapLifetimeWhileChanging);
    return Jittered(routes.filling() ? kMapLifetimeWhileFilling : kMapLifetime);
  }

  bool paces_maps() const override { return true; }

  Remote* Choose(const Request& request, std::span<RouteMember> route, Instant now) override {
    if (!request.IsRead()) return OwnerUnlessAwaited(request, route);
    // A server that is cut off from the others still answers pings, but the map soon drops it.
    const auto is_awaited = [&](const RouteMember& member) {
      return request.Awaits(member.RemoteFor(request));
    };
    const bool starts_afresh = request.is_large && std::ranges::none_of(route, is_awaited);
    if (request.is_large && !starts_afresh && AwaitsALiveServer(request, now)) return nullptr;
    const RouteMember* reader = BestReader(request, route, now);
    if (reader == nullptr) return nullptr;
    Remote* remote = reader->RemoteFor(request);
    if (starts_afresh) return remote;
    // Leaving slow servers for a much quicker one adds no load in all, so it needs no credit.
    const Duration expected = Expected(*remote);
    const bool leaves = std::ranges::all_of(request.awaited, [&](Remote* asked) {
      return IsSlow(*asked) && Expected(*asked) > 2 * expected;
    });
    // More reads would only lengthen the queue of one that is late itself.
    return leaves || (expected <= Usual() && hedging_.TakeCredit()) ? remote : nullptr;
  }

  // A backup holds the request until the owner is replaced, and then serves or redirects it.
  Remote* ChooseStandIn(const Request& request, std::span<RouteMember> route,
                        Instant now) override {
    if (AwaitsALiveServer(request, now)) return nullptr;
    const auto live = std::ranges::find_if(route, [&](const RouteMember& member) {
      return !member.RemoteFor(request)->Unresponsive(now, kSilenceMax);
    });
    return live == route.end() ? nullptr : live->RemoteFor(request);
  }

  bool chooses_together() const override { return true; }

  std::span<Remote* const> ChooseTogether(std::span<Request* const> reads, SlotRoutes& routes,
                                          Instant now) override {
    for (const Request* read : reads) AddRead(*read, routes.Of(read->slot), now);
    const std::span<const uint32_t> servers = chooser_.Choose();
    chosen_.clear();
    for (size_t i = 0; i < reads.size(); ++i) {
      const RouteMember* member = MemberAt(servers[i], *reads[i], routes.Of(reads[i]->slot));
      chosen_.push_back(member == nullptr ? nullptr : member->remote);
    }
    return chosen_;
  }

  // The new owner is probably filling, and the old backups probably stay: until the new map
  // comes, reads do better with them.
  Remote* Follow(const Request& request, Remote& from, Remote& owner, SlotRoutes& routes,
                 Instant now) override {
    const std::span<RouteMember> route = routes.Of(request.slot);
    routes.Doubt(request, from);
    const RouteMember* reader = request.IsRead() ? BestReader(request, route, now) : nullptr;
    if (reader != nullptr && reader->complete && !IsSlow(*reader->RemoteFor(request))) {
      return reader->RemoteFor(request);
    }
    return request.in_order ? &owner : &owner.Preferred();
  }

  Duration Patience(const Request& request) const override {
    const int doublings = std::max(request.progress.times_late - kPromptLooks, 0);
    const bool is_quick = request.IsRead() && !request.is_large;
    return Doubled(is_quick ? hedging_.delay() : kWritePatience, doublings, kPatienceMax);
  }

  Duration Backoff(const Request& request, Duration hint) override {
    // Another member can take a read at once; only once, or an overload would multiply.
    if (request.IsRead() && request.progress.retries == 0) return 0ns;
    return Jittered(std::max(hint, Doubled(kBackoffFirst, request.progress.retries, kBackoffMax)));
  }

  void OnReadAnswered(Duration round_trip) override { hedging_.NoteAnswer(round_trip); }

  bool names_writes() const override { return true; }

 private:
  Duration Usual() const { return std::max(hedging_.delay(), kUsualRoundTripMin); }
  Duration Expected(Remote& remote) const { return remote.speed().Expected(reactor_.polled_at()); }
  bool IsSlow(Remote& remote) const { return CopyChooser::IsSlow(Expected(remote), Usual()); }

  // A large read or a write may well be late, and is too costly to repeat for that. So its server
  // is pinged, and is left only if it does not answer that either.
  static bool AwaitsALiveServer(const Request& request, Instant now) {
    return std::ranges::any_of(request.awaited, [&](Remote* asked) {
      if (!asked->speed().probing()) asked->Probe(now);
      return !asked->Unresponsive(now, kSilenceMax);
    });
  }

  // Gives the chooser the members that the read may go to, and pings those that are in doubt.
  void AddRead(const Request& read, std::span<const RouteMember> route, Instant now) {
    const Duration usual = Usual();
    copies_.clear();
    for (const RouteMember& member : route) {
      Remote& remote = *member.RemoteFor(read);
      if (remote.speed().WantsProbe(reactor_.polled_at(), usual, probe_interval_)) {
        remote.Probe(now);
        probe_interval_ = Jittered(kProbeInterval);
      }
      if (read.Awaits(&remote)) continue;
      const Duration expected = Expected(remote);
      copies_.push_back(
          {.server = remote.id(),
           .cost = CopyChooser::CostOf(expected, remote.speed().reads_in_flight(), usual),
           .is_slow = CopyChooser::IsSlow(expected, usual) || &remote == read.progress.failed_at,
           .is_complete = member.complete,
           .is_owner = &member == route.data()});
    }
    chooser_.AddRead(copies_);
  }

  static const RouteMember* MemberAt(uint32_t server, const Request& read,
                                     std::span<const RouteMember> route) {
    const auto found = std::ranges::find(
        route, server, [&](const RouteMember& member) { return member.RemoteFor(read)->id(); });
    return found == route.end() ? nullptr : &*found;
  }

  const RouteMember* BestReader(const Request& read, std::span<const RouteMember> route,
                                Instant now) {
    AddRead(read, route, now);
    return MemberAt(chooser_.Choose().front(), read, route);
  }

  // Up to half as long again, so that clients which saw the same event do not act together.
  Duration Jittered(Duration duration) {
    return duration + duration * static_cast<int>(random_() % 512) / 1024;
  }

  const Reactor& reactor_;
  bool gather_;
  bool large_apart_;
  Hedging hedging_;
  CopyChooser chooser_;
  Duration probe_interval_{};
  std::vector<CopyChooser::Copy> copies_;
  std::vector<Remote*> chosen_;
  WriteName last_write_{};
  // Reactor::Forks() when the client's part of the names was drawn.
  std::optional<uint64_t> named_at_forks_;
  std::minstd_rand random_;
};

}  // namespace

std::unique_ptr<RoutingPolicy> MakeGimbalPolicy(const Reactor& reactor, const Options& options) {
  return std::make_unique<GimbalPolicy>(reactor, options);
}

}  // namespace gimbal::client
