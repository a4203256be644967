#include "tablet/cluster_clock.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "base/marks.h"

namespace gimbal {
namespace {

// Clock rates differ by at most 2%.
constexpr int kClockDriftShare = 50;
constexpr Duration kQuickClockReading = 10ms;
// Between zones, sound readings differ this much in width.
constexpr WallMs kClockSlack = kQuickClockReading / 1ms;
// A leap of the monotonic clock looks like a stall of the thread. None ends a key earlier than by
// this, and after a longer stall a round trip is needed to learn the time, as it is to read.
constexpr Duration kGapBetweenVotesMax = 200ms;
constexpr Duration kClockReadingTimeout = 5s;
// It keeps the arithmetic from overflowing, whatever a peer sends.
constexpr WallMs kWallReadingMax = WallMs{1} << 48;

bool IsTooOldToTellTime(Instant then, Instant now) {
  return then < now - (Planted("clock.readings_outlive_a_leap") ? 24h : kClockReadingTimeout);
}

}  // namespace

ClusterClock::Bounds ClusterClock::Bounds::After(Duration time) const {
  const Micros passed = std::chrono::floor<Micros>(time);
  const Micros drift = passed / kClockDriftShare + 1us;
  return {low + passed - drift, high + passed + drift};
}

WallMs ClusterClock::Bounds::NearestTo(WallMs own) const {
  return std::clamp<WallMs>(own, low / 1ms, high / 1ms);
}

bool ClusterClock::Note(ServerId server, WallMs wall, Instant asked) {
  const Instant now = clock_.Now();
  ForgetReadingsAcrossALeap(now);
  if (server == self_ || HasForgotten(asked) || IsTooOldToTellTime(asked, now)) return false;
  if (const auto old = readings_.find(server);
      old != readings_.end() && IsTooOldToTellTime(old->second.asked, now)) {
    readings_.erase(old);
  }
  const Micros shown = std::clamp<WallMs>(wall, 0, kWallReadingMax) * 1ms;
  Bounds bounds{shown, Bounds{shown, shown + 1ms}.After(now - asked).high};
  const auto [found, is_first] = readings_.try_emplace(server, Reading{asked, now, bounds, now});
  Reading& reading = found->second;
  if (asked < reading.asked) return false;
  // An answer that was long on its way says less than the one before.
  const Bounds before = reading.bounds.After(now - reading.answered);
  const bool was_stepped = before.high < bounds.low || bounds.high < before.low;
  if (!was_stepped) bounds = {std::max(before.low, bounds.low), std::min(before.high, bounds.high)};
  reading.asked = asked;
  reading.answered = now;
  reading.bounds = bounds;
  const bool gains_a_vote =
      !reading.votes && (now - asked <= kQuickClockReading || asked >= reading.first_answered ||
                         Planted("clock.a_late_answer_votes"));
  reading.votes |= gains_a_vote;
  if (was_stepped || gains_a_vote) Vote();
  return is_first && !reading.votes;
}

ClusterClock::Bounds ClusterClock::Ranked(std::vector<Bounds> votes, size_t low_rank,
                                          size_t high_rank) {
  std::ranges::sort(votes, {}, &Bounds::low);
  const Micros low = votes[low_rank].low;
  std::ranges::sort(votes, {}, &Bounds::high);
  return {low, votes[high_rank].high};
}

// With an even number of votes, all that lies between the middle two is allowed.
ClusterClock::Bounds ClusterClock::Median(std::vector<Bounds> votes) {
  const size_t count = votes.size();
  return Ranked(std::move(votes), (count - 1) / 2, count / 2);
}

// What is left of the median if no vote gains from being wider than the narrowest.
ClusterClock::Bounds ClusterClock::MedianAsIfFresh(const std::vector<Bounds>& votes) {
  Micros width = Micros::max();
  for (const Bounds& vote : votes) width = std::min(width, vote.high - vote.low);
  std::vector<Bounds> narrowed = votes;
  for (Bounds& vote : narrowed) {
    const bool is_own = vote.low == Micros{};
    if (!is_own) vote = {vote.high - width, vote.low + width};
  }
  return Median(std::move(narrowed));
}

bool ClusterClock::MayHaveLeapt(Instant now) const {
  return voted_at_ < now - kGapBetweenVotesMax && !Planted("clock.readings_outlive_a_leap");
}

void ClusterClock::ForgetReadingsAcrossALeap(Instant now) {
  if (!MayHaveLeapt(now)) return;
  readings_.clear();
  is_known_ = false;
  // Questions that have been asked since the gap are sound.
  forgot_at_ = std::max({forgot_at_, voted_at_ + kGapBetweenVotesMax, now - kGapBetweenVotesMax});
  voted_at_ = now;
}

std::string_view ClusterClock::HostOf(ServerId server) const {
  const ServerInfo* info = map_.FindServer(server);
  if (info == nullptr || Planted("clock.a_machine_votes_twice")) return {};
  return info->host;
}

void ClusterClock::Vote() {
  const Instant now = clock_.Now();
  ForgetReadingsAcrossALeap(now);
  voted_at_ = now;
  std::erase_if(readings_,
                [&](const auto& at) { return IsTooOldToTellTime(at.second.asked, voted_at_); });
  // This server's own clock is read afresh each time, and agrees with itself whatever it shows.
  constexpr Bounds kOwn{Micros{}, 2 * kWallReadingMax * 1ms};
  std::map<std::string_view, std::vector<Bounds>> by_machine{{HostOf(self_), {kOwn}}};
  size_t others = 0;
  for (const auto& [server, reading] : readings_) {
    if (!reading.votes) continue;
    by_machine[HostOf(server)].push_back(reading.bounds.After(voted_at_ - reading.answered));
    ++others;
  }
  is_known_ = others >= 2 && (by_machine.size() > 1 || !has_peers_elsewhere_ ||
                              Planted("clock.one_machine_decides_until_it_hears"));
  std::vector<Bounds> votes;
  votes.reserve(by_machine.size());
  for (auto& [host, servers] : by_machine) votes.push_back(Median(std::move(servers)));
  as_if_fresh_ = votes.size() > 2 ? MedianAsIfFresh(votes) : kOwn;
  if (votes.size() == 2) {
    earliest_ = Ranked(votes, 0, 0);
    latest_ = Ranked(votes, 1, 1);
    // A third machine would settle a dispute. It has as long to answer as a reading counts.
    if (is_known_ && forgot_at_ > now - kClockReadingTimeout) {
      const WallMs own = clock_.WallNow();
      const auto is_unheard = [&](ServerId peer) {
        return map_.IsLive(peer) && !by_machine.contains(HostOf(peer));
      };
      is_known_ = latest_.NearestTo(own) - earliest_.NearestTo(own) <= kClockSlack ||
                  std::ranges::none_of(peers_, is_unheard);
    }
    if (Planted("clock.a_tie_shortens_lives")) latest_ = earliest_;
  } else {
    earliest_ = latest_ = Median(std::move(votes));
  }
  if (Planted("clock.trusts_its_own")) earliest_ = latest_ = as_if_fresh_ = kOwn;
}

void ClusterClock::SetPeers(const std::vector<ServerId>& servers) {
  peers_ = servers;
  has_peers_elsewhere_ =
      std::ranges::any_of(servers, [&](ServerId peer) { return HostOf(peer) != HostOf(self_); });
  const auto is_gone = [&](const auto& at) {
    return !std::ranges::binary_search(servers, at.first);
  };
  std::erase_if(readings_, is_gone);
  Vote();
}

void ClusterClock::ForgetReadings() {
  if (Planted("clock.readings_outlive_a_standstill")) return;
  readings_.clear();
  is_known_ = false;
  forgot_at_ = clock_.Now();
}

bool ClusterClock::IsKnownAt(Instant now) const { return is_known_ && !MayHaveLeapt(now); }

std::optional<ClusterClock::Time> ClusterClock::At(Instant now) const {
  const WallMs own = clock_.WallNow();
  if (!IsKnownAt(now)) {
    if (Planted("clock.trusts_its_own_until_it_hears")) return Time{own, own};
    return std::nullopt;
  }
  const Duration age = now - voted_at_;
  const Time loose{earliest_.After(age).NearestTo(own), latest_.After(age).NearestTo(own)};
  const Bounds fresh = as_if_fresh_.After(age);
  const WallMs low = fresh.low / 1ms;
  const WallMs high = fresh.high / 1ms;
  // A clock that is outside even the loose bounds has no say.
  if (const WallMs bound = loose.latest;
      bound == loose.earliest && std::abs(own - bound) > kClockSlack) {
    const WallMs time = own > bound ? std::min(bound, high) : std::max(bound, low);
    return Time{time, time};
  }
  return Time{std::min(loose.earliest, high + kClockSlack),
              std::max(loose.latest, low - kClockSlack)};
}

bool ClusterClock::IsBefore(WallMs deadline, Instant now) const {
  return IsKnownAt(now) && earliest_.After(now - voted_at_).high / 1ms < deadline;
}

WallMs ClusterClock::OwnError() const {
  if (!IsKnown()) return 0;
  // Bounds from both sides of the reading, so that a pause in between raises no alarm.
  const Duration before = clock_.Now() - voted_at_;
  const WallMs own = clock_.WallNow();
  const Duration after = clock_.Now() - voted_at_;
  const WallMs ahead = own - earliest_.After(after).high / 1ms;
  return ahead > 0 ? ahead : std::min<WallMs>(own - latest_.After(before).low / 1ms, 0);
}

}  // namespace gimbal
