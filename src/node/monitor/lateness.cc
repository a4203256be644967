#include "node/monitor/lateness.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>
#include <vector>

namespace gimbal {
namespace {

constexpr WallMs kMinuteMs = 60'000;
// A spell begins when a report has this many late reads, and they are this share of its reads. One
// auction's keys at one server are fewer, and the share is the goal for whole auctions.
constexpr uint64_t kLateReadsMin = 5;
constexpr uint64_t kReadsPerLateOneMax = 1000;
// Enough for the hours that are kept, unless trouble comes and goes several times a minute.
constexpr size_t kSpellsKept = 1024;
constexpr size_t kServersNamedMax = 3;
// Among a thousand servers, the page would be megabytes of zeros.
constexpr size_t kServersShownMax = 64;

uint64_t CountLate(const LatencyCounts& reads) {
  const auto on_time = std::ranges::upper_bound(LatencyCounts::kEdges, Lateness::kLate) -
                       LatencyCounts::kEdges.begin();
  return std::accumulate(reads.buckets().begin() + on_time, reads.buckets().end(), uint64_t{0});
}

// The names with the most first.
std::vector<std::string> Ranked(const std::map<std::string, uint64_t>& counts, size_t at_most) {
  const auto keys = counts | std::views::keys;
  std::vector<std::string> names(keys.begin(), keys.end());
  std::ranges::stable_sort(names, std::greater(),
                           [&](const auto& name) { return counts.at(name); });
  names.resize(std::min(names.size(), at_most));
  return names;
}

}  // namespace

void Lateness::Tally::Add(const Tally& other) {
  reads.Add(other.reads);
  given_up += other.given_up;
  if (other.costliest && (!costliest || other.costliest->took > costliest->took)) {
    costliest = other.costliest;
  }
}

void Lateness::Take(const std::string& server, const LatencyReport& report) {
  const Tally tally{report.requests.Since(report.replicated), report.given_up, report.costliest};
  const uint64_t late = CountLate(tally.reads) + tally.given_up;
  const bool is_late = late >= kLateReadsMin && late >= tally.reads.Count() / kReadsPerLateOneMax;
  const Instant now = clock_.Now();

  const std::lock_guard lock(mutex_);
  TurnTheMinute();
  this_minute_[server].Add(tally);
  if (is_late && !spell_) spell_ = {.began_at = clock_.WallNow(), .began = now};
  if (is_late) spell_->last_late = now;
  if (is_late || (spell_ && spell_->servers.contains(server))) spell_->servers[server].Add(tally);
}

std::optional<std::string> Lateness::Advance() {
  const Instant now = clock_.Now();
  const std::lock_guard lock(mutex_);
  if (!spell_ || (now < spell_->last_late + kCalm && now < spell_->began + kSpellMax)) return {};
  if (past_spells_.size() == kSpellsKept) past_spells_.pop_front();
  past_spells_.push_back({spell_->began_at, Describe(*spell_)});
  spell_.reset();
  return past_spells_.back().text;
}

std::string Lateness::Describe(const Spell& spell) {
  std::map<std::string, uint64_t> late;
  uint64_t late_in_all = 0;
  uint64_t given_up = 0;
  for (const auto& [name, tally] : spell.servers) {
    if (const uint64_t count = CountLate(tally.reads); count > 0) late_in_all += late[name] = count;
    given_up += tally.given_up;
  }
  std::string text =
      fmt::format("for {} s, {} reads were over {} ms in a server",
                  (spell.last_late - spell.began) / 1s + 1, late_in_all, kLate / 1ms);
  std::string_view separator = ":";
  for (const std::string& name : Ranked(late, kServersNamedMax)) {
    const Tally& tally = spell.servers.at(name);
    text += fmt::format("{} {} at {}, with a p99 of {:.3g} ms", std::exchange(separator, ";"),
                        late[name], name, Seconds(tally.reads.Quantile(0.99)) * 1000);
    if (!tally.costliest) continue;
    text += fmt::format(", while it ran `{}` for {}", absl::CHexEscape(tally.costliest->what),
                        absl::CHexEscape(tally.costliest->client));
  }
  if (late.size() > kServersNamedMax) {
    text += fmt::format("; the rest at {} more", late.size() - kServersNamedMax);
  }
  if (given_up > 0) text += fmt::format(". Gateways gave up on {}", given_up);
  return text;
}

Lateness::Minute Lateness::Summarise(WallMs began_at, const Tallies& tallies) {
  Minute minute{began_at};
  for (const auto& [name, tally] : tallies) {
    minute.servers[name] = {tally.reads.Count(), CountLate(tally.reads), tally.given_up,
                            tally.reads.Quantile(0.99)};
  }
  return minute;
}

void Lateness::TurnTheMinute() {
  const WallMs began_at = clock_.WallNow() / kMinuteMs * kMinuteMs;
  if (began_at == minute_began_at_) return;
  if (!this_minute_.empty()) {
    if (minutes_.size() == kMinutesKept) minutes_.pop_front();
    minutes_.push_back(std::make_shared<Minute>(Summarise(minute_began_at_, this_minute_)));
  }
  this_minute_.clear();
  minute_began_at_ = began_at;
}

nlohmann::ordered_json Lateness::Show() const {
  using Json = nlohmann::ordered_json;
  std::unique_lock lock(mutex_);
  std::vector<std::shared_ptr<const Minute>> minutes(minutes_.begin(), minutes_.end());
  const WallMs began_at = minute_began_at_;
  const Tallies this_minute = this_minute_;
  const std::deque<PastSpell> spells = past_spells_;
  lock.unlock();
  if (!this_minute.empty()) {
    minutes.push_back(std::make_shared<Minute>(Summarise(began_at, this_minute)));
  }

  Json shown = {{"minutes", Json::array()}, {"servers", Json::array()}, {"spells", Json::array()}};
  std::map<std::string, uint64_t> trouble;
  for (const auto& minute : minutes) {
    shown["minutes"].push_back(minute->began_at);
    for (const auto& [name, had] : minute->servers) trouble[name] += had.late + had.given_up;
  }
  for (const std::string& name : Ranked(trouble, kServersShownMax)) {
    Json server = {{"name", name}};
    for (const auto& minute : minutes) {
      const auto found = minute->servers.find(name);
      const Figures had = found == minute->servers.end() ? Figures() : found->second;
      server["reads"].push_back(had.reads);
      server["late"].push_back(had.late);
      server["given_up"].push_back(had.given_up);
      server["p99_us"].push_back(had.p99 / 1us);
    }
    shown["servers"].push_back(std::move(server));
  }
  for (const PastSpell& spell : spells) {
    shown["spells"].push_back({{"at_ms", spell.began_at}, {"text", spell.text}});
  }
  return shown;
}

}  // namespace gimbal
