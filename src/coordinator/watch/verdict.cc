#include "coordinator/watch/verdict.h"

#include <algorithm>
#include <array>
#include <bit>
#include <iterator>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/watch/reports.h"

namespace gimbal::coordination {
namespace {

// The promises are made for this many faults at once.
constexpr size_t kFaultsMax = kCopies - 1;
// So many silent servers, unless they fail together, are a network that is full.
constexpr size_t kCrowd = 10;
constexpr Duration kCongestionGrace = 30s;

// After the coordinator was cut off, its connections come back one by one.
constexpr Duration kReconnectTime = 2s;

// A crash, a pause, and the complaints of a server that has just woken are all over sooner.
constexpr Duration kLinkTimeout = 180ms;
// A link that is only short of room lets a ping through sooner.
constexpr Duration kLinkTimeoutInDisruption = 5s;
// The more links there are, the likelier that a silent one has only stalled. No crash is found by
// its links, so this grace takes nothing from the 2 s.
constexpr Duration kLinkGracePerServer = 50ms;
constexpr Duration kLinkGraceMax = 700ms;
constexpr size_t kServersWithoutLinkGrace = 16;

// A connection that has stalled is dialled again within a second, so even a full link lets some
// answer through in this time.
constexpr Duration kFullGrace = 5s;
// What has piled up behind a full link takes seconds to drain, so it counts for 16 periods.
constexpr uint32_t kDrainingPeriods = (1 << 16) - 1;
// Of what the typical server sends: near the cluster's capacity, a full link carries hardly more. A
// relief leaves the second share. And no link is full with less than the margin.
constexpr double kBusyFrom = 0.9;
constexpr double kRelievedTo = 0.75;
constexpr double kSentPerSecondMargin = 250e3;
// If another server sends this many times as much with ease, the traffic is no excuse.
constexpr double kEasilyFactor = 1.5;
// A change shows its effect within the first time, and a halving lasts for the second.
constexpr Duration kChangeShowsWithin = 10s;
constexpr Duration kHalvedFor = 15s;
constexpr int kHalvingsMax = 8;

// A server is slow if a figure is this many times the typical one, plus a margin for noise.
constexpr int kSlowFactor = 3;
constexpr Duration kRoundTripMargin = 8ms;
constexpr double kLossMargin = 0.004;
constexpr double kBytesPerSecondMargin = 10e6;

// Under load all round trips are long, and those of a machine that has half its CPU time are no
// longer three times the others'. Half as long again will do, if it also sends far less than they
// do.
constexpr int kPercentStolenMin = 40;

// It limps once it has been slow in six periods of seven, which a host that steals its CPU for a
// second or two does not cause. It is well after 30 periods in which it was not slow at all.
constexpr uint32_t kRecentPeriods = (1 << 7) - 1;
constexpr int kSlowPeriodsToLimp = 6;
constexpr uint32_t kProbationPeriods = (1 << 30) - 1;
// A capped link or CPU looks well while it is idle, so each relapse costs four times as long.
constexpr Duration kLimpTimeMin = 15s;
constexpr int kRelapsesCountedMax = 4;
// If more than one server in this many is slow, the cause is more likely one that they all share.
constexpr size_t kServersPerLimper = 4;

// A zone's servers get their verdicts together. Auctions are late while any tablet changes hands,
// and each round of proposals would begin that anew. See journal/one-verdict-on-a-zone.md.
Duration ServerGrace(const ServerEvidence& evidence, const Network& network) {
  if (!evidence.in_disruption) {
    return network.state == NetworkState::kSteady ? 0ms : (getenv("EARLY") ? 100ms : kUnsteadyGrace) - evidence.behind_its_zone;
  }
  // The last of a crowd to come back are confined too, so they get the time to reconnect.
  const bool has_company = network.confined_for < kDisruptionGrace;
  return network.state == NetworkState::kCongested && has_company ? kCongestionGrace
                                                                  : kDisruptionGrace;
}

// It counts only those outside the zone, if one is named.
size_t CountMachines(std::span<const ServerInfo* const> servers, std::string_view zone = {}) {
  std::set<std::string_view> hosts;
  for (const ServerInfo* server : servers) {
    if (zone.empty() || server->zone != zone) hosts.insert(server->host);
  }
  return hosts.size();
}

// Links that two places explain may still be all that there are, as in a network that is full.
bool JoinEveryTwoMachines(std::span<const LinkEnds> links, size_t machines) {
  std::set<std::pair<std::string_view, std::string_view>> pairs;
  for (const auto& [one, other] : links) {
    if (one->host != other->host) pairs.emplace(std::minmax(one->host, other->host));
  }
  return machines > kFaultsMax && pairs.size() == machines * (machines - 1) / 2;
}

// Blames either end of the first link, with its machine or its zone, and goes on with the rest.
bool CanBeBlamed(std::span<const LinkEnds> links, std::span<const ServerInfo* const> silent,
                 std::span<const ServerInfo* const> heard, size_t faults_left) {
  if (links.empty()) return IsConfined(silent, heard);
  if (faults_left == 0) return false;
  const auto blame = [&](std::string ServerInfo::*place, const ServerInfo* end) {
    const auto is_there = [&](const ServerInfo* server) { return server->*place == end->*place; };
    std::vector<LinkEnds> rest;
    std::ranges::copy_if(links, std::back_inserter(rest), [&](const LinkEnds& link) {
      return !is_there(link.first) && !is_there(link.second);
    });
    std::vector<const ServerInfo*> blamed(silent.begin(), silent.end());
    std::vector<const ServerInfo*> sound;
    for (const ServerInfo* server : heard) (is_there(server) ? blamed : sound).push_back(server);
    return CanBeBlamed(rest, blamed, sound, faults_left - 1);
  };
  return std::ranges::any_of(std::array{links[0].first, links[0].second}, [&](const auto* end) {
    return blame(&ServerInfo::host, end) || (!end->zone.empty() && blame(&ServerInfo::zone, end));
  });
}

Duration LinkGrace(const Network& network) {
  const size_t beyond = network.servers - std::min(network.servers, kServersWithoutLinkGrace);
  const Duration for_size = std::min<Duration>(kLinkGracePerServer * beyond, kLinkGraceMax);
  // A silent link is noticed one report later than a silent server.
  const Duration for_state =
      network.state == NetworkState::kSteady ? 0ms : kUnsteadyGrace - kReportInterval;
  return std::max({network.grace_min, for_size, for_state});
}

}  // namespace

bool IsConfined(std::span<const ServerInfo* const> silent,
                std::span<const ServerInfo* const> heard) {
  if (silent.size() <= kFaultsMax) return true;
  // A place explains a silence only if servers elsewhere are heard.
  const auto is_elsewhere = [&](const ServerInfo* one) {
    return std::ranges::find(silent, one->host, &ServerInfo::host) == silent.end();
  };
  if (CountMachines(silent) <= kFaultsMax && std::ranges::any_of(heard, is_elsewhere)) return true;

  std::set<std::string_view> zones;
  for (const ServerInfo* server : silent) zones.insert(server->zone);
  if (zones.size() > kFaultsMax || silent.size() > heard.size()) return false;
  return std::ranges::any_of(zones, [&](std::string_view zone) {
    return !zone.empty() && CountMachines(silent, zone) < kFaultsMax &&
           CountMachines(heard, zone) > 0;
  });
}

bool AreConfined(std::span<const LinkEnds> links, std::span<const ServerInfo* const> silent,
                 std::span<const ServerInfo* const> heard) {
  return !JoinEveryTwoMachines(links, CountMachines(heard)) &&
         CanBeBlamed(links, silent, heard, kFaultsMax);
}

NetworkState JudgeNetwork(const NetworkEvidence& evidence) {
  // If most servers are unheard, the rest could not take their place anyway.
  const size_t unheard = evidence.servers - evidence.heard;
  const bool crowd =
      evidence.long_silences >= kCrowd || unheard >= std::max(kCrowd, evidence.heard);
  if (crowd && (!evidence.confined || evidence.was_congested)) return NetworkState::kCongested;
  if (evidence.faults > kFaultsMax) return NetworkState::kDisrupted;
  if (evidence.late > kFaultsMax || evidence.held_up_messages) return NetworkState::kUnsteady;
  return NetworkState::kSteady;
}

ServerVerdict JudgeServer(const ServerEvidence& evidence, const Network& network) {
  const Duration grace = std::max({network.grace_min, ServerGrace(evidence, network),
                                   evidence.partly_heard ? kUnsteadyGrace : Duration{},
                                   evidence.is_only_full ? kFullGrace : Duration{}});
  if (evidence.unheard < kUnheard + (evidence.hung_up ? 0ms : grace)) return ServerVerdict::kUp;
  if (evidence.accused && network.hears_most_for) return ServerVerdict::kDown;
  if (evidence.unheard < kUnwitnessedTimeout) return ServerVerdict::kUp;
  if (evidence.accused) return ServerVerdict::kDown;
  if (evidence.has_witness) return ServerVerdict::kUp;
  return network.hears_most_for >= kReconnectTime ? ServerVerdict::kDownWithoutWitness
                                                  : ServerVerdict::kMissing;
}

bool IsLinkBroken(const LinkEvidence& evidence, const Network& network) {
  const Duration grace = LinkGrace(network);
  // The time in which an end was unheard uses up some of the grace, and leaves some to redial.
  const Duration silent = evidence.silent + std::min(evidence.silent_before, grace / 2);
  if (evidence.was_broken) return silent >= kLinkTimeout;
  if (network.state == NetworkState::kCongested) return silent >= kCongestionGrace;
  if (evidence.is_only_full) {
    return silent >= std::max(grace, network.lacks_capacity ? kCongestionGrace : kFullGrace);
  }
  if (evidence.in_disruption) return silent >= std::max(kLinkTimeoutInDisruption, grace);
  // A repair has had its grace, and a second one would take it past 2 s.
  return silent >= kLinkTimeout + (evidence.delays_a_repair ? 0ms : grace);
}

bool HasSlowRoundTrips(const SpeedEvidence& evidence, bool limping) {
  const Duration margin = limping ? kRoundTripMargin / 2 : kRoundTripMargin;
  return evidence.round_trip > kSlowFactor * evidence.typical_round_trip + margin;
}

bool LosesPackets(double loss, double typical_loss) {
  return loss > kSlowFactor * typical_loss + kLossMargin;
}

Speed JudgeSpeed(const SpeedEvidence& evidence, bool limping) {
  const double loss = limping ? evidence.loss : evidence.sure_loss;
  const bool is_robbed =
      2 * evidence.round_trip > 3 * evidence.typical_round_trip &&
      evidence.percent_stolen >= std::max(kPercentStolenMin, 2 * evidence.typical_percent_stolen) &&
      evidence.sent_per_second + kSentPerSecondMargin <
          kRelievedTo * evidence.typical_sent_per_second;
  if (!is_robbed && !evidence.link_is_full && !HasSlowRoundTrips(evidence, limping) &&
      !LosesPackets(loss, evidence.typical_loss)) {
    return Speed::kNormal;
  }
  const bool flooded = evidence.bytes_per_second >
                       kSlowFactor * evidence.typical_bytes_per_second + kBytesPerSecondMargin;
  if (flooded || evidence.filling) return Speed::kExcused;
  return IsBusy(evidence) ? Speed::kBusy : Speed::kSlow;
}

bool IsBusy(const SpeedEvidence& evidence) {
  const double sent = evidence.sent_per_second;
  return sent > kBusyFrom * evidence.typical_sent_per_second + kSentPerSecondMargin &&
         evidence.sent_briskly_per_second < kEasilyFactor * sent;
}

double ExcessOf(const SpeedEvidence& evidence) {
  return 1 - kRelievedTo * evidence.typical_sent_per_second / evidence.sent_per_second;
}

bool IsSuspectedOfLimping(const LimpEvidence& evidence) {
  return evidence.limping_for ||
         std::popcount(evidence.slow_periods & kRecentPeriods) >= kSlowPeriodsToLimp / 2;
}

bool JudgeLimping(const LimpEvidence& evidence, size_t suspects, size_t servers) {
  if (!evidence.limping_for) {
    return std::popcount(evidence.slow_periods & kRecentPeriods) >= kSlowPeriodsToLimp &&
           suspects <= std::max<size_t>(1, servers / kServersPerLimper);
  }
  const int relapses = std::clamp(evidence.limps - 1, 0, kRelapsesCountedMax);
  return (evidence.slow_periods & kProbationPeriods) != 0 ||
         *evidence.limping_for < kLimpTimeMin * (1 << 2 * relapses);
}

// In the first period after a relief its queues are still draining. It goes on holding its clients
// back for some seconds more, but its pings are then quick. And a link that has just shrunk passes
// for busy only in the period in which it did.
bool WasLatelyBusy(const LimpEvidence& evidence, const SpeedEvidence& latest,
                   bool budget_is_whole) {
  const bool is_recovering = latest.link_is_full && !HasSlowRoundTrips(latest, /*limping=*/false) &&
                             std::popcount(evidence.busy_periods & kDrainingPeriods) > 2;
  const bool is_in_doubt = is_recovering || !budget_is_whole;
  const bool stays_slow = (evidence.slow_periods & 0b11) == 0b11;
  return (evidence.busy_periods & (stays_slow && !is_in_doubt ? 0b11 : kDrainingPeriods)) != 0;
}

Pace JudgePace(const LimpEvidence& evidence, uint32_t full_periods, bool answers_slowly) {
  if (evidence.limping_for) return Pace::kLimping;
  if ((full_periods & kDrainingPeriods) != 0) return Pace::kFull;
  return answers_slowly || IsSuspectedOfLimping(evidence) ? Pace::kSlow : Pace::kBrisk;
}

bool IsWidespread(size_t strained_links, size_t links) {
  return strained_links * kServersPerLimper > links;
}

// The pings that have waited behind a cut are all late when it is mended, so one period is enough
// only under traffic.
bool LacksCapacity(uint32_t strained_periods, double typical_sent_per_second, bool lacked_it) {
  if (lacked_it) return (strained_periods & kDrainingPeriods) != 0;
  return std::popcount(strained_periods & kRecentPeriods) >= kSlowPeriodsToLimp / 2 ||
         ((strained_periods & 1) != 0 && typical_sent_per_second > 4 * kSentPerSecondMargin);
}

void ChangeBudget::NoteOverload(Instant now) {
  if (changed_at_ < now - kChangeShowsWithin) return;
  changed_at_ = Instant::min();
  whole_at_ = std::min(std::max(whole_at_, now) + kHalvedFor, now + kHalvingsMax * kHalvedFor);
}

size_t ChangeBudget::ShareOf(size_t servers, Instant now) const {
  return IsWhole(now) ? servers : servers >> (1 + (whole_at_ - now) / kHalvedFor);
}

}  // namespace gimbal::coordination
