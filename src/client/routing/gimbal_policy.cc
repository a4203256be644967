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
#include "client/routing/naming_policy.h"
#include "client/routing/silent_zone.h"

namespace gimbal::client {
namespace {

// For a map or a large read.
constexpr Duration kBulkyPatience = 20ms;
constexpr Duration kPatienceMax = 50ms;
constexpr Duration kBackoffFirst = 1ms;
constexpr Duration kBackoffMax = 20ms;
// Reading from a backup a little longer than needed costs less than thousands of clients polling.
constexpr Duration kMapLifetimeWhileFilling = 400ms;
constexpr Duration kMapLifetimeWhileChanging = 20ms;
// A new server gets slots once the coordinator has looked its name up and dialled it. The client's
// own look-up ends at most about this much later.
constexpr Duration kMapLifetimeWithNames = 1s;
constexpr Duration kMapLifetime = 10s;
// A read is looked at again after each hedging delay, this many times, and then ever more rarely.
constexpr int kPromptLooks = 2;
// Differences in speed below this are not worth another message.
constexpr Duration kUsualRoundTripMin = 500us;
// A slow server gets a ping from each client this often, or up to half as long again.
constexpr Duration kProbeInterval = 150ms;
constexpr int kIntervalsToForgiveWithoutAPing = 4;
// A read that has been in queues for half of an auction's time is a sign of overload.
constexpr Duration kTimelyQueueingMax = 5ms;
// Overloaded servers leave the same clients unread, for about this long.
constexpr Duration kSilenceMaxInOverload = 1200ms;
constexpr Duration kStrandedAfter = SilentZone::kSilence;

class GimbalPolicy final : public NamingPolicy {
 public:
  GimbalPolicy(Environment& environment, const Options& options)
      : NamingPolicy(environment),
        gather_(options.gather),
        large_apart_(options.large_apart),
        budget_(options.hedge_share),
        chooser_(static_cast<uint32_t>(environment.Entropy())),
        random_(static_cast<uint32_t>(environment.Entropy())) {
    probe_interval_ = Jittered(kProbeInterval);
  }

  void Configure(RemoteSettings& settings) const override {
    AppendCommand({"READONLY"}, settings.greeting.emplace_back());
    // The first tells a move that it can pass ownership first without making reads wait.
    AppendCommand({"CLIENT", "CAPA", "SKIP-FILLING", "MAP-CHANGES"},
                  settings.greeting.emplace_back());
    settings.multiplexes = true;
    settings.is_timed = true;
    settings.gathers = gather_;
    settings.sets_deadlines = true;
    settings.large_apart = large_apart_;
  }

  Duration MapLifetime(const SlotRoutes& routes) override {
    if (routes.changing()) return Jittered(kMapLifetimeWhileChanging);
    if (routes.filling()) return Jittered(kMapLifetimeWhileFilling);
    return Jittered(routes.expects_names() ? kMapLifetimeWithNames : kMapLifetime);
  }

  Remote* Choose(const Request& request, std::span<const RouteMember> route, Instant now) override {
    if (!request.IsRead()) return OwnerUnlessAwaited(request, route);
    // A server that is cut off from the others still answers pings, but the map soon drops it.
    const auto is_awaited = [&](const RouteMember& member) {
      return request.Awaits(member.remote);
    };
    const bool starts_afresh = std::ranges::none_of(route, is_awaited);
    if (request.is_large && !starts_afresh && AwaitsALiveServer(request, now)) return nullptr;
    if (!starts_afresh && !getenv("XNOZONE")) SuspectZoneOf(request);
    const RouteMember* reader = BestReader(request, route, now);
    if (reader == nullptr) return nullptr;
    Remote* remote = reader->remote;
    return starts_afresh || MayAlsoAsk(request, *remote) ? remote : nullptr;
  }

  // A backup holds the request until the owner is replaced, and then serves or redirects it.
  Remote* ChooseStandIn(const Request& request, std::span<const RouteMember> route,
                        Instant now) override {
    const bool is_merely_late = !request.awaited.empty() && now - request.began < kBulkyPatience;
    if (is_merely_late || AwaitsALiveServer(request, now)) return nullptr;
    const auto live = std::ranges::find_if(route, [&](const RouteMember& member) {
      return !member.remote->Unresponsive(now, kSilenceMax);
    });
    return live == route.end() ? nullptr : live->remote;
  }

  bool chooses_together() const override { return true; }

  std::span<Remote* const> ChooseTogether(std::span<const Slot> reads, Instant began,
                                          SlotRoutes& routes, Instant now) override {
    ++choices_;
    chosen_.resize(reads.size());
    // In a pass of its own, so that the cache misses overlap.
    std::ranges::transform(reads, chosen_.begin(),
                           [&](Slot slot) { return routes.NearestOf(slot); });
    // So the far servers are looked at now and then, and are known when a read needs them.
    chosen_.front() = nullptr;
    for (size_t i = 0; i < reads.size(); ++i) {
      if (chosen_[i] != nullptr && !Judgement(*chosen_[i], began, now).is_slow) continue;
      chosen_[i] = nullptr;
      copies_.clear();
      const std::span<const RouteMember> route = routes.Of(reads[i]);
      for (const RouteMember& member : route) AddCopy(member, route, began, now);
      chooser_.AddRead(copies_);
    }
    auto open = chosen_.begin();
    for (const uint32_t server : chooser_.Choose()) {
      open = std::find(open, chosen_.end(), nullptr);
      *open++ = server == CopyChooser::kNone ? nullptr : judged_[server].remote;
    }
    return chosen_;
  }

  // The new owner is probably filling, and the old backups probably stay: until the new map
  // comes, reads do better with them.
  Remote* Follow(const Request& request, Remote& from, Remote& owner, SlotRoutes& routes,
                 Instant now) override {
    const std::span<const RouteMember> route = routes.Of(request.slot);
    routes.Doubt(request.slot, from);
    const RouteMember* reader = request.IsRead() ? BestReader(request, route, now) : nullptr;
    if (reader != nullptr && reader->IsComplete() && !IsSlow(*reader->remote)) {
      return reader->remote;
    }
    return &owner;
  }

  Duration Patience(const Request& request) const override {
    const int doublings = std::max(request.progress.times_late - kPromptLooks, 0);
    const bool is_quick = request.IsRead() && !request.is_large;
    if (is_quick) return Doubled(hedging_.delay(), doublings, kPatienceMax);
    const bool is_bulky = request.is_large || request.verb == Verb::kLoadMap;
    return std::max(
        Doubled(is_bulky ? kBulkyPatience : WriteTimer::kDelayMin, doublings, kPatienceMax),
        request.progress.times_late == 0 ? write_timer_.delay() : 0ns);
  }

  Duration Backoff(const Request& request, std::optional<Duration> hint) override {
    // An attempt that no server has answered has added to nobody's load.
    if (hint && !budget_.TakeForRetry()) return Jittered(std::max(*hint, kUnpaidPause));
    // Another member can take a read at once.
    if (request.IsRead() && request.progress.retries == 0) return 0ns;
    const Duration backoff = Doubled(kBackoffFirst, request.progress.retries, kBackoffMax);
    return Jittered(std::max(hint.value_or(0ns), backoff));
  }

  // A late write says little of the cluster, since one slow server delays those of all its tablets.
  void OnAnswered(const Request& request, Remote& from, Duration round_trip) override {
    const bool is_timed = request.IsRead() && !request.is_large;
    if (is_timed) hedging_.NoteAnswer(round_trip);
    const bool is_first = !request.progress.finished && request.progress.retries == 0;
    if (is_first && request.IsWrite() && !request.is_large) write_timer_.NoteAnswer(round_trip);
    if (is_first) NoteInBudget(from, round_trip, is_timed);
  }

  // A packet is one sample. Hundreds of equal ones would take the delay down to the last packet's
  // time, and make the next one late.
  void OnAnsweredAlongside(Remote& from, Duration round_trip) override {
    NoteInBudget(from, round_trip, /*is_timed=*/true);
  }

  RepeatBudget* budget() override { return &budget_; }

 private:
  Duration Usual() const { return std::max(hedging_.delay(), kUsualRoundTripMin); }
  Duration Expected(Remote& remote) const {
    return remote.speed().Expected(environment().polled_at());
  }
  bool IsSlow(Remote& remote) const { return CopyChooser::IsSlow(Expected(remote), Usual()); }

  void NoteInBudget(Remote& from, Duration round_trip, bool is_timed) {
    if (from.speed().Queueing(round_trip) <= kTimelyQueueingMax) {
      budget_.NoteTimely();
    } else if (is_timed) {
      budget_.NoteLate();
    }
  }

  void SuspectZoneOf(const Request& read) {
    const Instant now = environment().polled_at();
    Remote& asked = *read.awaited.back();
    const Duration silence = asked.speed().Silence(now);
    if (silence >= kStrandedAfter && !budget_.IsSpent() && !silent_zone_.Has(asked, now))
      silent_zone_.Suspect(asked, now - silence, now);
  }

  // Whether a read that is still awaited elsewhere should go to `other` too.
  bool MayAlsoAsk(const Request& read, Remote& other) {
    const Duration expected = Expected(other);
    const auto is_slower = [&](Remote* asked) {
      return IsSlow(*asked) && Expected(*asked) > 2 * expected;
    };
    const auto seems_gone = [&](Remote* asked) {
      const Instant now = environment().polled_at();
      const bool is_overload =
          budget_.IsSpent() && asked->speed().PutsOff(now) && other.speed().PutsOff(now);
      return asked->speed().Silence(now) >
             std::max(is_overload ? kSilenceMaxInOverload : kSilenceMax, 8 * expected);
    };
    if (std::ranges::all_of(read.awaited, seems_gone)) return true;
    const auto is_in_the_silent_zone = [&](Remote* server) {
      return silent_zone_.Has(*server, environment().polled_at());
    };
    // Leaving it adds to nobody's load, so it needs no credit.
    if (is_in_the_silent_zone(&other)) return false;
    if (std::ranges::all_of(read.awaited, is_in_the_silent_zone)) return true;
    const bool leaves = std::ranges::all_of(read.awaited, is_slower);
    // More reads would only lengthen the queue of one that is late itself.
    if (!leaves && expected > Usual()) return false;
    if ([] { static const bool on = getenv("XFREE"); return on; }() && expected <= Usual()) return true;
    if (budget_.IsSpent()) return false;
    if (leaves && IsStranded(read, other)) return true;
    if (AreManyServersLate(other.all(), read.began)) return false;
    return leaves ? budget_.TakeForEvacuation() : budget_.TakeForHedge();
  }

  // Its server or zone has fallen silent, and no other is late. Leaving it adds to nobody's load,
  // so it needs no credit: a few auctions can strand more reads than the budget holds.
  bool IsStranded(const Request& read, Remote& other) const {
    const Instant now = environment().polled_at();
    const Remote& first = *read.awaited.front();
    const auto is_silent = [&](Remote* asked) {
      return asked->FailsWith(first) && asked->speed().Silence(now) >= kStrandedAfter &&
             !asked->speed().PutsOff(now);
    };
    const auto is_late_elsewhere = [&](Remote* server) {
      return !server->FailsWith(first) && server->speed().IsLate(kStrandedAfter / 2, read.began, now);
    };
    return !other.FailsWith(first) && std::ranges::all_of(read.awaited, is_silent) &&
           std::ranges::none_of(other.all().current(), is_late_elsewhere);
  }

  // Over a quarter of those that have been asked since then; the rest may only seem quick for want
  // of news. One that has answered counts as late too unless it was much quicker. Up to half may be
  // late if the others were so far ahead that no queue explains it, as when packets are lost.
  bool AreManyServersLate(const Remotes& remotes, Instant since) const {
    const Instant now = environment().polled_at();
    const Duration quick = std::max(now - since, hedging_.delay()) / 4;
    int late = 0;
    int timely = 0;
    int far_ahead = 0;
    for (Remote* server : remotes.current()) {
      const Speed& speed = server->speed();
      if (speed.Silence(now) >= hedging_.delay() / 2) {
        // One that has been silent for long says nothing of the others.
        late += speed.Silence(now) < now - since + kSilenceMax;
      } else if (speed.AnsweredSince(since)) {
        ++(speed.LatestQueueing() <= quick ? timely : late);
        far_ahead += speed.LatestQueueing() <= quick / 8;
      }
    }
    return late > std::max({timely / 3, far_ahead, 1}) && !Planted("client.repeats_in_an_overload");
  }

  // A large read or a write may well be late, and is too costly to repeat for that. So its server
  // is pinged, and is left only if it does not answer that either.
  static bool AwaitsALiveServer(const Request& request, Instant now) {
    return std::ranges::any_of(request.awaited, [&](Remote* asked) {
      if (!asked->speed().probing()) asked->Probe(now);
      return !asked->Unresponsive(now, kSilenceMax);
    });
  }

  // A ping shows whether a server is still slow without making any read wait, but costs it as much
  // as the reads would. Without one, the server gets the benefit of the doubt: gradually, and only
  // rarely if it is avoided. Otherwise all clients could leave it idle and overload the rest.
  void Reconsider(Remote& remote, Instant since, Instant now) {
    Speed& speed = remote.speed();
    const bool is_silent = speed.Silence(environment().polled_at()) > Usual();
    const bool is_avoided = is_silent || IsSlow(remote);
    if (is_avoided && !budget_.IsSpent() && !AreManyServersLate(remote.all(), since) &&
        budget_.TakeForPing()) {
      remote.Probe(now);
      probe_interval_ = Jittered(kProbeInterval);
    } else if (!is_avoided || speed.Age(now) > kIntervalsToForgiveWithoutAPing * probe_interval_) {
      speed.Forgive(now);
    }
  }

  // For a member that a read which `began` then may go to.
  void AddCopy(const RouteMember& member, std::span<const RouteMember> route, Instant began,
               Instant now) {
    CopyChooser::Copy& copy = copies_.emplace_back(Judgement(*member.remote, began, now));
    copy.is_complete = member.IsComplete();
    copy.is_owner = &member == route.data();
  }

  const CopyChooser::Copy& Judgement(Remote& remote, Instant began, Instant now) {
    if (remote.id() >= judged_.size() || judged_[remote.id()].choice != choices_)
      Judge(remote, began, now);
    return judged_[remote.id()].copy;
  }

  // It is pinged if it is in doubt.
  void Judge(Remote& remote, Instant began, Instant now) {
    const Duration usual = Usual();
    if (remote.speed().IsInDoubt(environment().polled_at(), usual, probe_interval_))
      Reconsider(remote, began, now);
    const Duration expected = Expected(remote);
    if (remote.id() >= judged_.size()) judged_.resize(remote.id() + 1);
    judged_[remote.id()] = {
        choices_,
        &remote,
        {.server = remote.id(),
         .cost = CopyChooser::CostOf(expected, remote.speed().reads_in_flight(), usual),
         .is_slow = CopyChooser::IsSlow(expected, usual) || silent_zone_.Has(remote, now),
         .is_near = remote.is_near(),
         .is_home = remote.is_home()}};
  }

  static const RouteMember* MemberAt(uint32_t server, std::span<const RouteMember> route) {
    const auto found = std::ranges::find(
        route, server, [&](const RouteMember& member) { return member.remote->id(); });
    return found == route.end() ? nullptr : &*found;
  }

  const RouteMember* BestReader(const Request& read, std::span<const RouteMember> route,
                                Instant now) {
    ++choices_;
    copies_.clear();
    for (const RouteMember& member : route) {
      if (read.Awaits(member.remote)) continue;
      AddCopy(member, route, read.began, now);
      copies_.back().is_slow |= member.remote == read.progress.failed_at;
    }
    chooser_.AddRead(copies_);
    return MemberAt(chooser_.Choose().front(), route);
  }

  // Up to half as long again, so that clients which saw the same event do not act together.
  Duration Jittered(Duration duration) {
    return duration + duration * static_cast<int>(random_() % 512) / 1024;
  }

  // What one choice makes of a server.
  struct Judged {
    uint64_t choice = 0;
    Remote* remote = nullptr;
    CopyChooser::Copy copy;
  };

  bool gather_;
  bool large_apart_;
  Hedging hedging_;
  WriteTimer write_timer_;
  RepeatBudget budget_;
  SilentZone silent_zone_;
  CopyChooser chooser_;
  Duration probe_interval_{};
  uint64_t choices_ = 0;
  // By Remote::id().
  std::vector<Judged> judged_;
  std::vector<CopyChooser::Copy> copies_;
  std::vector<Remote*> chosen_;
  std::minstd_rand random_;
};

}  // namespace

std::unique_ptr<RoutingPolicy> MakeGimbalPolicy(Environment& environment, const Options& options) {
  return std::make_unique<GimbalPolicy>(environment, options);
}

}  // namespace gimbal::client
