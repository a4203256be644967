#include "coordinator/watch/paces.h"

#include <algorithm>
#include <vector>

#include "base/marks.h"

namespace gimbal::coordination {
namespace {

// For each limp in a row. A server that cannot bear its load gets it back at once, and soon
// relapses.
constexpr Duration kLimpCountsFor = 1min;
// Longer than any silence is excused.
constexpr Duration kAnswersKeptFor = 1min;

bool IsFilling(const Reports::Server& server) {
  return std::ranges::any_of(server.shards, [](const Reports::Shard& shard) {
    return std::ranges::any_of(shard.report.copy_sizes, [](const CopySize& size) {
      return size.bytes_whole > 0 && !size.lacks_memory;
    });
  });
}

}  // namespace

void Paces::Take(ServerId from, const LinkReport& report) {
  link_quality_.Take(from, report);
  for (const auto& [peer, counts] : report.links) {
    if (peer == from) continue;
    // The kernel of a process that hangs goes on taking bytes.
    if (counts.pings > 0) answered_at_[{peer, peer}] = clock_.Now();
    if (counts.pings > 0 || counts.bytes > 0) answered_at_[std::minmax(from, peer)] = clock_.Now();
    // A surge silences links in less than a period. Output also backs up at a server that is cut
    // off, but no ping of its is answered.
    if (counts.pings > 0 && report.link_is_full) NoteFull(histories_[from]);
  }
}

void Paces::NoteFull(History& history) {
  if (history.pace < Pace::kFull) budget_.NoteOverload(clock_.Now());
  history.pace = std::max(history.pace, Pace::kFull);
  history.full_periods |= 1;
}

Duration Paces::Unanswered(Link link) const {
  const auto found = answered_at_.find(link);
  return found == answered_at_.end() ? kAnswersKeptFor : clock_.Now() - found->second;
}

Pace Paces::Of(ServerId id) const {
  const auto found = histories_.find(id);
  return std::max(found == histories_.end() ? Pace::kBrisk : found->second.pace,
                  lacks_capacity_ ? Pace::kFull : Pace::kBrisk);
}

void Paces::Review() {
  const Instant now = clock_.Now();
  if (now < period_ends_at_) return;
  period_ends_at_ = now + kSpeedPeriod;
  absl::erase_if(answered_at_, [&](const auto& at) { return now - at.second > kAnswersKeptFor; });
  const auto is_gone = [&](const auto& entry) {
    return reports_.Find(entry.first) == nullptr || reports_.HasHungUp(entry.first);
  };
  std::erase_if(histories_, is_gone);
  for (auto& [id, history] : histories_) history.full_periods <<= 1;
  std::map<ServerId, SpeedEvidence> period = link_quality_.EndPeriod();
  std::erase_if(period, is_gone);
  ReviewCapacity();
  if (!lacks_capacity_) ReviewZones(period);

  excesses_.clear();
  size_t suspects = 0;
  for (auto& [id, latest] : period) {
    NotePeriod(id, latest);
    if (IsSuspectedOfLimping(histories_.at(id).evidence)) ++suspects;
  }
  for (const auto& [id, latest] : period) {
    ReviewLimp(id, latest, suspects, budget_.ShareOf(period.size(), now));
  }
  for (auto& [id, history] : histories_) {
    const auto latest = period.find(id);
    history.pace = JudgePace(history.evidence, history.full_periods,
                             latest != period.end() && HasSlowRoundTrips(latest->second, false));
  }
}

// Full links that one or two places explain are those places' fault, and the rest can do without.
void Paces::ReviewCapacity() {
  const LinkQuality::Strain& strain = link_quality_.strain();
  bool is_wide = IsWidespread(strain.links.size(), strain.links_in_use);
  if (is_wide) {
    std::vector<const ServerInfo*> servers;
    for (const auto& [id, server] : reports_.servers()) {
      if (Unanswered(id) < kAnswersKeptFor && !reports_.HasHungUp(id))
        servers.push_back(&server.info);
    }
    std::vector<LinkEnds> links;
    for (const auto& [one, other] : strain.links) {
      if (reports_.Find(one) == nullptr || reports_.Find(other) == nullptr) continue;
      links.emplace_back(&reports_.Find(one)->info, &reports_.Find(other)->info);
    }
    is_wide = !AreConfined(links, {}, servers);
  }
  strained_periods_ = strained_periods_ << 1 | (is_wide ? 1 : 0);
  const bool lacks =
      LacksCapacity(strained_periods_, strain.typical_sent_per_second, lacks_capacity_);
  if (std::exchange(lacks_capacity_, lacks) == lacks) return;
  Mark("coordinator.found_the_links_full");
  events_.Add("network", "{}",
              lacks ? "the links are full, so no server that still answers is replaced"
                    : "the links are no longer full");
}

// A zone's losses are in the links of every server, and so raise the typical loss that each of its
// own is judged by. But most servers elsewhere lose nothing on most of their links.
void Paces::ReviewZones(const std::map<ServerId, SpeedEvidence>& period) {
  std::map<std::string, std::vector<double>> losses;
  for (const auto& [id, latest] : period)
    losses[reports_.Find(id)->info.zone].push_back(latest.loss);
  for (auto& [zone, own] : losses) {
    std::vector<double> others;
    for (const auto& [other, theirs] : losses) {
      if (other != zone) others.insert(others.end(), theirs.begin(), theirs.end());
    }
    if (zone.empty() || own.size() < 2 || others.size() <= own.size()) continue;
    std::ranges::sort(own);
    std::ranges::sort(others);
    const double loss = own[(own.size() - 1) / 3];
    LimpEvidence& evidence = zones_[zone];
    evidence.slow_periods <<= 1;
    evidence.slow_periods |= coordination::LosesPackets(loss, others[(others.size() - 1) / 2]);
    const bool was_lossy = evidence.limping_for.has_value();
    if (was_lossy) *evidence.limping_for += kSpeedPeriod;
    if (JudgeLimping(evidence, lossy_.empty() ? 1 : 2, 1) == was_lossy) continue;
    evidence.limping_for = was_lossy ? std::nullopt : std::optional(Duration{});
    events_.Add("network", "zone {} {}", zone,
                was_lossy ? "no longer loses packets"
                          : fmt::format("loses {:.1f}% of its packets", 100 * loss));
    break;
  }
  lossy_.clear();
  for (const auto& [id, server] : reports_.servers()) {
    const auto zone = zones_.find(server.info.zone);
    if (zone != zones_.end() && zone->second.limping_for) lossy_.insert(id);
  }
}

void Paces::NotePeriod(ServerId id, SpeedEvidence& latest) {
  History& history = histories_[id];
  LimpEvidence& evidence = history.evidence;
  latest.filling = IsFilling(*reports_.Find(id));
  const Speed speed = JudgeSpeed(latest, evidence.limping_for.has_value());
  if (speed != Speed::kNormal && IsBusy(latest)) NoteFull(history);
  if (speed == Speed::kExcused || lacks_capacity_) return;
  evidence.slow_periods = evidence.slow_periods << 1 | (speed != Speed::kNormal ? 1 : 0);
  evidence.busy_periods = evidence.busy_periods << 1 | (speed == Speed::kBusy ? 1 : 0);
}

void Paces::ReviewLimp(ServerId id, const SpeedEvidence& latest, size_t suspects, size_t servers) {
  auto& [evidence, changed_at, full_periods, pace] = histories_.at(id);
  const Duration unchanged_for = clock_.Now() - changed_at;
  const bool was_limping = evidence.limping_for.has_value();
  if (was_limping) evidence.limping_for = unchanged_for;
  const bool was_busy = WasLatelyBusy(evidence, latest, budget_.IsWhole(clock_.Now()));
  // A handover costs less than an ejection, so it is made with twice as many suspects.
  if (lacks_capacity_ ||
      JudgeLimping(evidence, suspects, was_busy ? 2 * servers : servers) == was_limping)
    return;

  const std::string& name = reports_.Find(id)->info.name;
  if (was_limping) {
    Mark("coordinator.limp_ended");
    changed_at = clock_.Now();
    evidence.limping_for.reset();
    return events_.Add("server", "{} is no longer limping", name);
  }
  budget_.NoteChange(clock_.Now());
  if (was_busy) {
    if (IsBusy(latest)) excesses_[id] = ExcessOf(latest);
    return;
  }
  Mark("coordinator.found_a_limp");
  changed_at = clock_.Now();
  evidence.limping_for = Duration{};
  evidence.limps = unchanged_for < kLimpCountsFor * evidence.limps ? evidence.limps + 1 : 1;
  events_.Add("server",
              "{} is limping: a round trip takes {:.1f} ms and {:.1f}% of packets are lost, "
              "against {:.1f} ms and {:.1f}% for the others{}",
              name, 1e3 * Seconds(latest.round_trip), 100 * latest.loss,
              1e3 * Seconds(latest.typical_round_trip), 100 * latest.typical_loss,
              latest.percent_stolen > 2 * latest.typical_percent_stolen + 10
                  ? fmt::format("; its host takes {}% of its CPU time", latest.percent_stolen)
                  : "");
}

}  // namespace gimbal::coordination
