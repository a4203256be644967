#include "coordinator/watch/link_quality.h"

#include <algorithm>
#include <vector>

namespace gimbal::coordination {
namespace {

// The links of one server.
struct Samples {
  std::vector<Duration> round_trips;
  std::vector<double> losses;
  std::vector<double> sure_losses;
  LinkCounts recent;
  uint64_t bytes = 0;
};

template <typename T>
T LowerMedian(std::vector<T> values) {
  const auto middle = values.begin() + (values.size() - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

double Share(double part, double whole) { return whole > 0 ? std::max(part, 0.0) / whole : 0; }

}  // namespace

void LinkQuality::Take(ServerId from, const LinkReport& report) {
  if (report.overloaded) overloaded_.insert(from);
  for (const auto& [peer, counts] : report.links) {
    if (peer != from) links_[std::minmax(from, peer)].front().Add(counts);
  }
}

std::map<ServerId, SpeedEvidence> LinkQuality::EndPeriod() {
  std::erase_if(links_, [](const auto& entry) { return entry.second.front().pings == 0; });
  std::map<ServerId, Samples> servers;
  LinkCounts all;
  for (auto& [link, periods] : links_) {
    const LinkCounts current = periods.front();
    LinkCounts recent;
    for (const LinkCounts& period : periods) recent.Add(period);
    std::shift_right(periods.begin(), periods.end(), 1);
    periods.front() = {};

    for (const ServerId end : {link.first, link.second}) servers[end].bytes += current.bytes;
    if (overloaded_.contains(link.first) || overloaded_.contains(link.second)) continue;
    all.Add(recent);
    for (const ServerId end : {link.first, link.second}) {
      Samples& samples = servers[end];
      samples.round_trips.push_back(std::chrono::microseconds(current.ping_us / current.pings));
      samples.losses.push_back(Share(recent.segments_lost, recent.segments));
      samples.sure_losses.push_back(Share(recent.segments_lost - 1.0, recent.segments));
      samples.recent.Add(recent);
    }
  }
  overloaded_.clear();

  std::map<ServerId, SpeedEvidence> evidence;
  std::vector<Duration> round_trips;
  std::vector<double> rates;
  for (const auto& [id, samples] : servers) {
    rates.push_back(static_cast<double>(samples.bytes) / Seconds(kSpeedPeriod));
    if (samples.round_trips.size() < 2) continue;
    round_trips.push_back(LowerMedian(samples.round_trips));
    evidence[id] = {.round_trip = round_trips.back(),
                    .loss = LowerMedian(samples.losses),
                    .sure_loss = LowerMedian(samples.sure_losses),
                    .typical_loss = Share(all.segments_lost - samples.recent.segments_lost,
                                          all.segments - samples.recent.segments),
                    .bytes_per_second = rates.back()};
  }
  if (evidence.empty()) return evidence;
  const Duration typical_round_trip = LowerMedian(std::move(round_trips));
  const double typical_rate = LowerMedian(std::move(rates));
  for (auto& [id, server] : evidence) {
    server.typical_round_trip = typical_round_trip;
    server.typical_bytes_per_second = typical_rate;
  }
  return evidence;
}

}  // namespace gimbal::coordination
