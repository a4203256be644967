#include "coordinator/watch/link_quality.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <vector>

namespace gimbal::coordination {
namespace {

// In each period. So a network that has become slower for good does not pass for full for ever.
constexpr Duration kUsualRisesBy = 20us;

// One of a server's links.
struct LinkSample {
  ServerId peer;
  Duration round_trip;
  double loss;
  double sure_loss;
};

struct Samples {
  std::vector<LinkSample> links;
  LinkCounts recent;
  uint64_t bytes = 0;
};

template <typename Range, typename Projection>
auto LowerMedian(const Range& range, Projection figure) {
  std::vector<std::remove_cvref_t<std::invoke_result_t<Projection, decltype(*range.begin())>>> all;
  for (const auto& one : range) all.push_back(std::invoke(figure, one));
  const auto middle = all.begin() + (all.size() - 1) / 2;
  std::ranges::nth_element(all, middle);
  return *middle;
}

// False if there are too few links to blame it for them.
bool TakeMedians(const std::vector<LinkSample>& links, SpeedEvidence& evidence) {
  if (links.size() < 2) return false;
  evidence.round_trip = LowerMedian(links, &LinkSample::round_trip);
  evidence.loss = LowerMedian(links, &LinkSample::loss);
  evidence.sure_loss = LowerMedian(links, &LinkSample::sure_loss);
  return true;
}

double Share(double part, double whole) { return whole > 0 ? std::max(part, 0.0) / whole : 0; }

}  // namespace

void LinkQuality::Take(ServerId from, const LinkReport& report) {
  if (report.overloaded) overloaded_.insert(from);
  Output& output = outputs_[from];
  output.sent_per_second +=
      (static_cast<double>(report.sent_per_second) - output.sent_per_second) / ++output.reports;
  output.link_is_full |= report.link_is_full;
  output.percent_stolen = std::max(output.percent_stolen, report.percent_stolen);
  for (const auto& [peer, counts] : report.links) {
    if (peer != from) links_[std::minmax(from, peer)].front().Add(counts);
  }
}

std::map<ServerId, SpeedEvidence> LinkQuality::EndPeriod() {
  std::erase_if(links_, [](const auto& entry) { return entry.second.front().pings == 0; });
  auto outputs = std::exchange(outputs_, {});
  const std::set<ServerId> overloaded = std::exchange(overloaded_, {});
  strain_ = {.links_in_use = links_.size()};
  if (links_.empty()) return {};
  const auto round_trip_of = [](const Periods& periods) -> Duration {
    return std::chrono::microseconds(periods.front().ping_us / periods.front().pings);
  };
  usual_round_trip_ = std::min(usual_round_trip_ + kUsualRisesBy,
                               LowerMedian(links_ | std::views::values, round_trip_of));
  strain_.typical_sent_per_second =
      LowerMedian(outputs | std::views::values, &Output::sent_per_second);

  std::map<ServerId, Samples> servers;
  LinkCounts all;
  for (auto& [link, periods] : links_) {
    const Duration round_trip = round_trip_of(periods);
    if (round_trip >= usual_round_trip_ + kStrain) strain_.links.push_back(link);
    for (const ServerId end : {link.first, link.second})
      servers[end].bytes += periods.front().bytes;
    LinkCounts recent;
    for (const LinkCounts& period : periods) recent.Add(period);
    std::shift_right(periods.begin(), periods.end(), 1);
    periods.front() = {};

    if (overloaded.contains(link.first) || overloaded.contains(link.second)) continue;
    all.Add(recent);
    for (const auto& [end, peer] : {link, Link(link.second, link.first)}) {
      servers[end].links.push_back({peer, round_trip, Share(recent.segments_lost, recent.segments),
                                    Share(recent.segments_lost - 1.0, recent.segments)});
      servers[end].recent.Add(recent);
    }
  }

  std::map<ServerId, SpeedEvidence> evidence;
  const double typical_bytes = LowerMedian(servers | std::views::values, &Samples::bytes);
  const int typical_stolen = LowerMedian(outputs | std::views::values, &Output::percent_stolen);
  for (const auto& [id, samples] : servers) {
    SpeedEvidence one{
        .typical_loss = Share(all.segments_lost - samples.recent.segments_lost,
                              all.segments - samples.recent.segments),
        .bytes_per_second = static_cast<double>(samples.bytes) / Seconds(kSpeedPeriod),
        .typical_bytes_per_second = typical_bytes / Seconds(kSpeedPeriod),
        .sent_per_second = outputs[id].sent_per_second,
        .typical_sent_per_second = strain_.typical_sent_per_second,
        .link_is_full = outputs[id].link_is_full,
        .percent_stolen = outputs[id].percent_stolen,
        .typical_percent_stolen = typical_stolen};
    if (TakeMedians(samples.links, one)) evidence[id] = one;
  }
  if (evidence.empty()) return evidence;
  const Duration typical = LowerMedian(evidence | std::views::values, &SpeedEvidence::round_trip);
  double sent_briskly = 0;
  std::set<ServerId> busy;
  for (auto& [id, one] : evidence) {
    one.typical_round_trip = typical;
    const Speed speed = JudgeSpeed(one, /*limping=*/true);
    if (speed == Speed::kNormal) sent_briskly = std::max(sent_briskly, one.sent_per_second);
    if (speed != Speed::kNormal && IsBusy(one)) busy.insert(id);
  }
  // The queue in front of a busy peer is not held against a server that has less to do.
  for (auto& [id, samples] : servers) {
    if (!evidence.contains(id)) continue;
    evidence[id].sent_briskly_per_second = sent_briskly;
    if (busy.contains(id)) continue;
    std::erase_if(samples.links, [&](const LinkSample& link) { return busy.contains(link.peer); });
    if (!TakeMedians(samples.links, evidence[id])) evidence.erase(id);
  }
  return evidence;
}

}  // namespace gimbal::coordination
